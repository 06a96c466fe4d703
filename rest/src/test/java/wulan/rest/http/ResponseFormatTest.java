package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;

class ResponseFormatTest {
  private static String renderResponse(ResponseFormat format, JsonNode body) throws IOException {
    FullHttpResponse response =
        format.renderResponse(
            RestResponse.ofJson(200, body),
            UnpooledByteBufAllocator.DEFAULT,
            new MemoryBudgets().responses);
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
        new ResponseFormat(
            false,
            OptionLimits.parseAccepted(
                () -> FilterPath.parseFilter("**.".repeat(5_000) + "price")));
    assertThat(
            renderResponse(format, Json.parseJson("{\"a\":{\"b\":{\"price\":1,\"c\":2}},\"d\":3}")))
        .isEqualTo("{\"a\":{\"b\":{\"price\":1}}}");
  }

  @Test
  void refusesATreeOverTheSizeLimitWithItsOwnFailure() {
    long defaultBytes = Limit.RESPONSE_SIZE.getValue();
    Limit.RESPONSE_SIZE.setValue(1 << 20);
    RestResponse response =
        RestResponse.ofJson(
            200,
            generator -> {
              ResponseStream.enforceSizeLimit(generator);
              generator.writeTree(Json.createObject().put("a", "x".repeat(2 << 20)));
            });
    try {
      assertThatThrownBy(
              () ->
                  ResponseFormat.DEFAULT.renderResponse(
                      response, UnpooledByteBufAllocator.DEFAULT, new MemoryBudgets().responses))
          .isInstanceOf(WulanException.class)
          .hasMessageContaining("http.max_response_size");
    } finally {
      Limit.RESPONSE_SIZE.setValue(defaultBytes);
    }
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
