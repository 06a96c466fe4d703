package wulan.server;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.rest.cluster.ReadinessHandler;
import wulan.rest.http.ActiveRequests;
import wulan.rest.http.Authorizer;
import wulan.rest.http.HttpServer;
import wulan.rest.http.OriginGuard;
import wulan.rest.http.RequestGuard;
import wulan.rest.security.AuditLog;
import wulan.rest.security.CredentialGuard;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.server.runtime.DataDirectory;
import wulan.server.runtime.DirectoryStamp;
import wulan.server.runtime.HeapMonitor;
import wulan.server.runtime.ProcessRuntime;
import wulan.server.runtime.StallMonitor;
import wulan.server.security.HandshakeExecutors;
import wulan.server.security.NodeCredentials;
import wulan.server.security.SecurityDirectory;
import wulan.transport.ChannelSecurity;
import wulan.transport.EventLoops;
import wulan.transport.LoopScheduler;

/** A running node: its runtime, its modules and its two ports. */
public final class Node implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /**
   * Below this many processors for each HTTP thread, HTTP runs on the search loop without
   * hand-offs.
   */
  private static final int PROCESSORS_PER_HTTP_THREAD = 6;

  private final ProcessRuntime runtime;
  private final NodeAssembly assembly;
  private final EventLoopGroup httpLoops;
  private final GracefulStop gracefulStop;

  /** Starts a node. {@code haltAction} ends it abruptly after a failed fsync or a defect. */
  public Node(NodeOptions options, Runnable haltAction) throws IOException {
    options.validateOptions();

    NodeCredentials security =
        options.securityDirectory == null
            ? null
            : new NodeCredentials(new SecurityDirectory(options.securityDirectory));
    runtime =
        new ProcessRuntime(
            options.isTemporary()
                ? DataDirectory.openTemporaryDirectory(options.dataDirectory)
                : DataDirectory.openDirectory(options.dataDirectory),
            options.transportAddress,
            options.isMasterEligible(),
            security == null ? ChannelSecurity.PLAINTEXT : security,
            options.sockets,
            haltAction);
    if (options.isMasterEligible() && !options.isTemporary()) {
      DirectoryStamp.writeStamp(options.dataDirectory, runtime.getIdentity().bootId());
    }
    if (options.ownsProcess) {
      HeapMonitor.startMonitor(runtime.getMemory().guard);
    }
    LoopScheduler dataLoop = runtime.getScheduler(Lane.Kind.DATA);
    int httpThreadCount = Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_HTTP_THREAD;
    httpLoops =
        httpThreadCount == 0
            ? runtime.getScheduler(Lane.Kind.SEARCH).getLoop().parent()
            : EventLoops.createGroup(
                "http",
                httpThreadCount,
                EventLoops.Polling.COALESCED,
                runtime.getMemory()::bindTask);
    try {
      IndexSchemas schemas = new IndexSchemas();
      Optional<LuceneStoreProvider> stores =
          runtime
              .getMemory()
              .callBound(
                  () -> Optional.ofNullable(NodeAssembly.openStores(runtime, options, schemas)));
      new WarmUp(options).runWarmUp();
      assembly =
          runtime
              .getMemory()
              .callBound(() -> new NodeAssembly(runtime, options, schemas, stores.orElse(null)));
    } catch (IOException | RuntimeException exception) {
      stopRuntime();
      throw exception;
    }
    RequestGuard guard =
        security == null
            ? new OriginGuard(
                NodeOptions.isLoopback(options.getHttpBindAddress()),
                false,
                _ -> Authorizer.UNRESTRICTED)
            : new OriginGuard(
                false,
                true,
                ReadinessHandler.exemptProbe(
                    new CredentialGuard(security::getAdminSecretHash, assembly.getClusterView())));
    if (security != null) {
      assembly.getMetrics().addCertificateExpiry(security::getCertificateExpiry);
      runtime.scheduleMaintenance(NodeCredentials.RELOAD_INTERVAL, security::reloadIfChanged);
    }
    ActiveRequests activeRequests = new ActiveRequests(ReadinessHandler.PATH);
    activeRequests.setLeaseCheck(assembly.getClusterView()::hasRecentLease);
    HttpServer httpServer =
        new HttpServer(
            assembly.getRouter(),
            dataLoop,
            runtime.getMemory(),
            runtime.getPool(NodeRuntime.Pool.REQUEST),
            guard,
            options.isTemporary()
                ? assembly.getMetrics()
                : assembly.getMetrics().addObserver(new AuditLog(dataLoop)),
            activeRequests,
            runtime.getRequestPacer(),
            security == null ? null : security::getHttpContext,
            HandshakeExecutors.createExecutor("http-tls"),
            options.getMaxBodyBytes());
    ChannelFuture transportBinding =
        runtime.getTransport().bindAddress(options.getTransportBindAddress());
    ChannelFuture httpBinding =
        httpServer.bindAddress(
            options.sockets.createServerBootstrap(httpLoops, options.getHttpBindAddress()));
    gracefulStop =
        new GracefulStop(
            assembly.getServices(),
            httpBinding.channel(),
            activeRequests,
            options.getShutdownGraceNanos(),
            options.getShutdownCatchUpTimeoutNanos());
    runtime.startLoops();
    if (httpThreadCount > 0) {
      httpLoops.forEach(
          loop ->
              runtime
                  .getStallMonitor()
                  .watchLoop("http loop", loop, () -> 0, StallMonitor.LONG_STALL_TIMEOUT));
    }
    awaitBinding(transportBinding, options.getTransportBindAddress());
    awaitBinding(httpBinding, options.getHttpBindAddress());
    LOG.info(
        "node {} ({}) started: http {}, transport {}",
        options.name,
        runtime.getIdentity().id(),
        options.httpAddress,
        options.transportAddress);
  }

  /** Moves this node's clients, primaries and mastership to other nodes, waiting a bounded time. */
  public void stopGracefully() {
    gracefulStop.stopNode();
  }

  ProcessRuntime getRuntime() {
    return runtime;
  }

  NodeAssembly getAssembly() {
    return assembly;
  }

  /** Stops at once, as a kill would, and releases the threads, ports and files. */
  @Override
  public void close() throws IOException {
    stopRuntime();
    assembly.close();
  }

  private void stopRuntime() throws IOException {
    var httpTermination = httpLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    runtime.close();
    httpTermination.awaitUninterruptibly();
  }

  private void awaitBinding(ChannelFuture binding, NodeAddress address) throws IOException {
    if (!binding.awaitUninterruptibly().isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
  }
}
