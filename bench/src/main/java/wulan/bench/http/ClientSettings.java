package wulan.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that an {@link HttpClient} sends to, and how.
 *
 * @param caFile PEM certificates to trust for HTTPS instead of the JDK's trust store
 * @param credentials {@code USER:PASSWORD} for basic authentication
 * @param connector null for TCP connections to the host and port of each URL
 */
public record ClientSettings(
    List<URI> urls,
    Duration timeout,
    @Nullable Path caFile,
    @Nullable String credentials,
    @Nullable Connector connector) {
  /** Opens connections of another kind than TCP. */
  public interface Connector {
    /** {@code loop} uses epoll where that is available, and otherwise NIO. */
    Bootstrap createBootstrap(EventLoop loop, URI url);
  }

  public ClientSettings(
      List<URI> urls, Duration timeout, @Nullable Path caFile, @Nullable String credentials) {
    this(urls, timeout, caFile, credentials, null);
  }

  public ClientSettings {
    urls = List.copyOf(urls);
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls must contain at least one URL, but was empty");
    }
    for (URI url : urls) {
      boolean isHttp = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
      if (!isHttp || url.getHost() == null || url.getPort() < 0) {
        throw new IllegalArgumentException(
            "each URL must have the form http[s]://HOST:PORT, but one was " + url);
      }
    }
  }

  /** Returns settings without authentication and with a timeout of 30 s. */
  public static ClientSettings createSettings(List<URI> urls) {
    return new ClientSettings(urls, Duration.ofSeconds(30), null, null);
  }

  @Override
  public String toString() {
    return "ClientSettings" + urls;
  }
}
