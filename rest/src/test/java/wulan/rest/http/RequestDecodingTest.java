package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.memory.MemoryBudgets;

/** The decoding of a request's target and body. Each character of a URI stands for one byte. */
class RequestDecodingTest {
  private static final String CONTENT = "{\"title\":\"sepeda\"}".repeat(2000);

  private static Map<String, String> decodeParameters(String uri) {
    RestRouter router = new RestRouter();
    router.registerRoute("PUT", null, _ -> _ -> {}, "/{index}/_doc/{id}");
    RequestTarget target = RequestTarget.parseTarget(uri);
    router.findRoute("PUT", target.rawPath(), target.parameters());
    return target.parameters();
  }

  private static byte[] encodeContent(String framing) throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, framing.equals("raw"));
        OutputStream output =
            switch (framing) {
              case "plain" -> encoded;
              case "gzip" -> new GZIPOutputStream(encoded);
              default -> new DeflaterOutputStream(encoded, deflater);
            }) {
      output.write(CONTENT.getBytes(UTF_8));
    }
    return encoded.toByteArray();
  }

  private static String decodeBody(String header, String value, byte[] encoded) {
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    request.headers().set(header, value).setInt("Content-Length", encoded.length);
    RequestBody body = new RequestBody(new BodyBudget(new MemoryBudgets(), 1 << 20));
    body.readHeaders(request, "");
    body.appendChunk(Unpooled.wrappedBuffer(encoded));
    body.inflateUpTo(Integer.MAX_VALUE);
    return new String(body.takeBytes(), UTF_8);
  }

  private static void ignoreBody(String body) {
    new RestRequest(
            "POST",
            "/_refresh",
            Map.of(),
            body.getBytes(UTF_8),
            Authorizer.UNRESTRICTED,
            () -> false)
        .checkFullyRead();
  }

  @ParameterizedTest
  @CsvSource({
    "A#2, A#2",
    "caf%C3%A9, café",
    "caf\303\251, café",
    "caf\303%A9, café",
    "a;b=c, a;b=c",
    "%2Fa%2F, /a/"
  })
  void keepsAnIdAndARoutingValueExactly(String encoded, String expected) {
    assertThat(decodeParameters("/a/_doc/" + encoded + "?routing=" + encoded + "&refresh"))
        .isEqualTo(Map.of("index", "a", "id", expected, "routing", expected, "refresh", ""));
  }

  @ParameterizedTest
  @CsvSource({
    "caf%E9, UTF-8",
    "caf\351, UTF-8",
    "%ED%A0%80, UTF-8",
    "%C0%AF, UTF-8",
    "1?routing=caf%E9, UTF-8",
    "/A, encode it as [%2F]",
    "A/, encode it as [%2F]"
  })
  void refusesAValueThatWouldBeDecodedWithLoss(String suffix, String expectedMessage) {
    assertThatThrownBy(() -> decodeParameters("/a/_doc/" + suffix))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      Content-Encoding | deflate | zlib
      Content-Encoding | deflate | raw
      Content-Encoding | X-Deflate | raw
      Content-Encoding | gzip, identity | gzip
      Transfer-Encoding | gzip, chunked | gzip
      Content-Encoding | UTF-8 | plain
      Content-Encoding | `` | plain
      """)
  void decodesABody(String header, String value, String framing) throws IOException {
    assertThat(decodeBody(header, value, encodeContent(framing))).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"br", "gzip, deflate"})
  void refusesAnUnsupportedCompressionOnlyIfThereIsABody(String coding) {
    assertThatThrownBy(() -> decodeBody("Content-Encoding", coding, new byte[1]))
        .hasMessageContaining("[" + coding + "] is not supported");
    assertThat(decodeBody("Content-Encoding", coding, new byte[0])).isEmpty();
  }

  @Test
  void ignoresOnlyABodyWithoutContent() {
    List.of("{}", " \r\n", "{ }\n", "[]", "null").forEach(RequestDecodingTest::ignoreBody);
    assertThatThrownBy(() -> ignoreBody("{\"a\":1}"))
        .hasMessageContaining("does not support having a body");
  }

  @Test
  void keepsEveryParameter() {
    assertThat(decodeParameters("/listings/_doc/1?" + "pretty&".repeat(1100) + "op_type=create"))
        .containsEntry("op_type", "create");
  }

  @Test
  void refusesAPresetDictionary() throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater();
        OutputStream output = new DeflaterOutputStream(encoded, deflater)) {
      deflater.setDictionary("title".getBytes(UTF_8));
      output.write(CONTENT.getBytes(UTF_8));
    }

    assertThatThrownBy(() -> decodeBody("Content-Encoding", "deflate", encoded.toByteArray()))
        .hasMessageContaining("preset dictionary");
  }

  @ParameterizedTest
  @CsvSource({"gzip, gzip", "zlib, deflate", "raw, deflate"})
  void refusesBytesAfterTheCompressedData(String framing, String coding) throws IOException {
    byte[] member = encodeContent(framing);
    for (int extraLength = 1; extraLength < 10; extraLength++) {
      byte[] encoded = Arrays.copyOf(member, member.length + extraLength);
      System.arraycopy(member, 0, encoded, member.length, extraLength);

      assertThatThrownBy(() -> decodeBody("Content-Encoding", coding, encoded))
          .hasMessageContaining("malformed request body");
    }
  }

  /** The members end at every distance from the end of the inflater's buffer. */
  @Test
  void decodesEveryMemberOfAGzipBody() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    StringBuilder expected = new StringBuilder();
    for (int number = 0; members.size() < 200_000; number++) {
      String text = Integer.toString(number * 7919 % 100_003);
      try (OutputStream output = new GZIPOutputStream(members)) {
        output.write(text.getBytes(UTF_8));
      }
      expected.append(text);
      if (members.size() % 8192 < 64) {
        assertThat(decodeBody("Content-Encoding", "gzip", members.toByteArray()))
            .isEqualTo(expected.toString());
      }
    }
  }
}
