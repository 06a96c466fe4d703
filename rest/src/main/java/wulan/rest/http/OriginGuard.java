package wulan.rest.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.regex.Pattern;
import wulan.runtime.WulanException;

/**
 * Keeps web pages of other origins out. {@code Origin} must match {@code Host}, and an
 * unauthenticated node on a loopback address accepts only a loopback {@code Host}, which defeats
 * DNS rebinding.
 *
 * @param tls whether the node serves HTTPS. One that does not can be behind a proxy that does.
 */
public record OriginGuard(boolean loopback, boolean tls, RequestGuard nextGuard)
    implements RequestGuard {
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  /** Clients repeat one header, which is then matched once. A data race only repeats the match. */
  private static String lastLoopbackHost = "localhost";

  private static boolean isLoopbackHost(String host) {
    if (!host.equals(lastLoopbackHost)) {
      if (!LOOPBACK_HOST.matcher(host).matches()) {
        return false;
      }
      lastLoopbackHost = host;
    }
    return true;
  }

  @Override
  public Authorizer admitRequest(HttpRequest request) {
    String host = request.headers().get(HttpHeaderNames.HOST);
    if (loopback && host != null && !isLoopbackHost(host)) {
      throw new WulanException(
          403, "security_exception", "Host header [" + host + "] is not a loopback address");
    }
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && (tls || !origin.equalsIgnoreCase("http://" + host))
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw new WulanException(
          403,
          "security_exception",
          "Origin header ["
              + origin
              + "] does not match the scheme and the Host header ["
              + host
              + "]");
    }
    // An image, a frame or a script sends a GET without Origin. A link that the user follows is
    // safe.
    String site = request.headers().get(FETCH_SITE);
    if (site != null
        && !site.equals("same-origin")
        && !site.equals("none")
        && !request.headers().contains("sec-fetch-user")) {
      throw new WulanException(
          403,
          "security_exception",
          "Sec-Fetch-Site header [" + site + "] names a page of another origin");
    }
    return nextGuard.admitRequest(request);
  }
}
