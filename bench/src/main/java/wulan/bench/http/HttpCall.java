package wulan.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

/** An HTTP request with a JSON or newline-delimited JSON body, which may be empty. */
public record HttpCall(String method, String path, byte[] body) {
  public static HttpCall createCall(String method, String path) {
    return new HttpCall(method, path, new byte[0]);
  }

  public static HttpCall createCall(String method, String path, CharSequence body) {
    return new HttpCall(method, path, body.toString().getBytes(UTF_8));
  }
}
