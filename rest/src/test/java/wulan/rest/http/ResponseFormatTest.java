package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.runtime.Json;

class ResponseFormatTest {
  private static String renderResponse(ResponseFormat format, JsonNode body) throws IOException {
    FullHttpResponse response =
        format.renderResponse(RestResponse.ofJson(200, body), UnpooledByteBufAllocator.DEFAULT);
    try {
      return response.content().toString(UTF_8);
    } finally {
      response.release();
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void treatsRepeatedDepthWildcardsAsOne() throws IOException {
    ResponseFormat format =
        new ResponseFormat(false, FilterPath.parseFilter("**.".repeat(5_000) + "price"));
    assertThat(
            renderResponse(format, Json.parseJson("{\"a\":{\"b\":{\"price\":1,\"c\":2}},\"d\":3}")))
        .isEqualTo("{\"a\":{\"b\":{\"price\":1}}}");
  }

  @Test
  void printsLongStringOfStoredDocumentPretty() throws IOException {
    String text = "x".repeat(21_000_000);
    assertThat(
            renderResponse(new ResponseFormat(true, null), Json.createObject().put("a", text))
                .contains(text))
        .isTrue();
  }
}
