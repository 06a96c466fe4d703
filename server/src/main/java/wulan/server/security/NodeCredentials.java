package wulan.server.security;

import io.netty.channel.ChannelPipeline;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.transport.ChannelSecurity;

/**
 * The contents of a {@link SecurityDirectory} that new connections and requests use. Open
 * connections keep the certificate of their handshake. Thread-safe.
 */
public final class NodeCredentials implements ChannelSecurity {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCredentials.class);

  public static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);

  private record Contents(
      SslContext httpContext,
      SslContext serverContext,
      SslContext clientContext,
      String adminSecretHash,
      Instant expiry) {}

  private final SecurityDirectory directory;
  private final Executor handshakeExecutor = HandshakeExecutors.createExecutor("node-tls");
  private volatile Contents contents;

  /** The text of the files that {@code contents} was loaded from. */
  private List<String> loadedTexts;

  /** The failure of the last call of {@link #reloadIfChanged}, so that it is logged once. */
  private @Nullable String lastFailure;

  public NodeCredentials(SecurityDirectory directory) throws IOException {
    this.directory = directory;
    loadedTexts = directory.readTexts();
    contents = loadContents();
  }

  public SslContext getHttpContext() {
    return contents.httpContext();
  }

  public String getAdminSecretHash() {
    return contents.adminSecretHash();
  }

  public Instant getCertificateExpiry() {
    return contents.expiry();
  }

  @Override
  public void addHandlers(ChannelPipeline pipeline, boolean outbound) {
    SslContext context = outbound ? contents.clientContext() : contents.serverContext();
    pipeline.addLast(context.newHandler(pipeline.channel().alloc(), handshakeExecutor));
  }

  /**
   * Adopts changed files if they are usable together, which a half-finished copy is not. The next
   * call retries a failure, because it can depend on a read or on the time. Blocks.
   */
  public synchronized void reloadIfChanged() {
    try {
      List<String> texts = directory.readTexts();
      if (!texts.equals(loadedTexts)) {
        adoptFiles(texts);
      }
      lastFailure = null;
    } catch (IOException | IllegalArgumentException exception) {
      if (!exception.toString().equals(lastFailure)) {
        lastFailure = exception.toString();
        LOG.warn(
            "keeping the earlier certificates, because {} cannot be loaded: {}",
            directory.path(),
            lastFailure);
      }
    }
  }

  private void adoptFiles(List<String> texts) throws IOException {
    Contents loaded = loadContents();
    checkHandshake(loaded);
    // A file that has changed during the load is loaded at the next call.
    if (directory.readTexts().equals(texts)) {
      contents = loaded;
      loadedTexts = texts;
      LOG.info(
          "reloaded {}; the node certificate expires at {}", directory.path(), loaded.expiry());
    }
  }

  private Contents loadContents() throws IOException {
    return new Contents(
        directory.createHttpContext(),
        directory.createServerContext(),
        directory.createClientContext(),
        directory.readAdminSecretHash(),
        directory.readCertificateExpiry());
  }

  /** Connects the node to itself in memory, which checks the key, the issuer and the validity. */
  private static void checkHandshake(Contents candidate) throws SSLException {
    EmbeddedChannel client = new EmbeddedChannel();
    EmbeddedChannel server = new EmbeddedChannel();
    SslHandler serverHandler = candidate.serverContext().newHandler(server.alloc());
    try {
      server.pipeline().addLast(serverHandler);
      client.pipeline().addLast(candidate.clientContext().newHandler(client.alloc()));
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        deliverMessages(client, server);
        deliverMessages(server, client);
      }
    } catch (RuntimeException exception) {
      throw new SSLException("the key, the certificate and the CA do not match", exception);
    } finally {
      client.close();
      server.close();
      client.releaseOutbound();
      server.releaseOutbound();
    }
    if (!serverHandler.handshakeFuture().isSuccess()) {
      throw new SSLException("the TLS handshake with the new files has not completed");
    }
  }

  private static void deliverMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object message = sender.readOutbound(); message != null; message = sender.readOutbound()) {
      receiver.writeInbound(message);
    }
  }
}
