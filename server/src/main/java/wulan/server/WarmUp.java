package wulan.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import wulan.bench.http.ClientSettings;
import wulan.engine.index.KernelTrainer;
import wulan.rest.security.CredentialGuard;
import wulan.runtime.Nanos;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.network.NodeAddress;
import wulan.server.security.CertificateAuthority;
import wulan.transport.Sockets;

/**
 * Has the JVM compile the paths of writes and searches before a node joins its cluster. It runs
 * three temporary nodes in this process, on Unix domain sockets and in a subdirectory of the data
 * directory, and sends them a {@link WarmUpLoad}. See journal/decisions/cold-processes.md.
 */
final class WarmUp {
  /** A node fills two WAL segments with zeros when it starts. */
  static final int WAL_SEGMENT_BYTES = 1 << 20;

  private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String DIRECTORY_NAME = "warm-up";
  private static final String HOST = "127.0.0.1";
  private static final int NODE_COUNT = 3;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_AUTOMATIC_DURATION = Duration.ofSeconds(30);

  /**
   * An automatic warm-up ends after this many operations, whatever processors the node has. By
   * then, the code that each request runs once has left the interpreter.
   */
  private static final long AUTOMATIC_OPERATION_COUNT = 3000;

  private static final Duration KERNEL_TIMEOUT = Duration.ofSeconds(3);

  /** A local node with less data is taken for a developer's, which should start at once. */
  private static final long MIN_LOCAL_STORE_BYTES = 256L << 20;

  private static final long MIN_FREE_BYTES = 1L << 30;

  private static final Duration DEFAULT_OVERRUN_TIMEOUT = Duration.ofSeconds(10);

  private final NodeOptions options;
  private final Path directory;
  private final Duration overrunTimeout;

  /** The caller holds the lock of the data directory of {@code options}. */
  WarmUp(NodeOptions options) {
    this(options, DEFAULT_OVERRUN_TIMEOUT);
  }

  /** The load is abandoned {@code overrunTimeout} after its end. */
  WarmUp(NodeOptions options, Duration overrunTimeout) {
    this.overrunTimeout = overrunTimeout;
    this.options = options;
    this.directory = options.dataDirectory.resolve(DIRECTORY_NAME);
  }

  /**
   * Blocks for at most about the time of {@code --warm-up}. Logs a failure and returns false; the
   * node then starts cold.
   */
  boolean runWarmUp() {
    try {
      IOUtils.rm(directory); // A process can be killed during its warm-up.
      Duration duration = selectDuration();
      if (duration.isZero()) {
        return true;
      } else if (Files.getFileStore(options.dataDirectory).getUsableSpace() < MIN_FREE_BYTES) {
        throw new IOException("the disk has less than " + MIN_FREE_BYTES + " bytes free");
      }
      LOG.info("warming up for at most {} s before joining; see --warm-up", duration.toSeconds());
      long startNanos = System.nanoTime();
      // The optimizing compiler is idle while the temporary nodes load their classes.
      Thread trainer =
          Thread.ofPlatform()
              .name("warm-up-kernels")
              .daemon()
              .start(() -> KernelTrainer.trainKernels(duration));
      long operationCount = runSilently(duration);
      trainer.join();
      // A class that the load has initialized can have invalidated a compiled kernel.
      KernelTrainer.trainKernels(KERNEL_TIMEOUT);
      LOG.info(
          "the warm-up has served {} operations in {} ms",
          operationCount,
          Nanos.toMillis(System.nanoTime() - startNanos));
      return true;
    } catch (IOException | ExecutionException | TimeoutException | InterruptedException exception) {
      LOG.warn("the warm-up did not complete: {}", exception.toString());
      return false;
    }
  }

  Duration selectDuration() throws IOException {
    Duration configured = options.getWarmUpDuration();
    if (configured != null) {
      return configured;
    }
    // Without its only master a cluster cannot fail over, and a single node serves nothing.
    boolean soleMaster = options.isMasterEligible() && options.getMasterAddresses().size() == 1;
    return options.isDataNode()
            && !soleMaster
            && (options.hasRemotePeers() || measureStoreBytes() >= MIN_LOCAL_STORE_BYTES)
        ? MAX_AUTOMATIC_DURATION
        : Duration.ZERO;
  }

  /** Leaves out the shared indexes, whose files are being opened and deleted. */
  private long measureStoreBytes() throws IOException {
    long byteCount = 0;
    try (DirectoryStream<Path> stores =
        Files.newDirectoryStream(
            options.dataDirectory.resolve("shards"), path -> !path.endsWith("shared"))) {
      for (Path store : stores) {
        try (Stream<Path> files = Files.walk(store)) {
          byteCount += files.mapToLong(file -> file.toFile().length()).sum();
        }
      }
    } catch (NoSuchFileException _) {
      // The node has never had a store.
    }
    return byteCount;
  }

  /**
   * The elections and joins of the temporary nodes would look like those of the real cluster.
   * Returns the number of successful operations.
   */
  private long runSilently(Duration duration)
      throws IOException, ExecutionException, TimeoutException, InterruptedException {
    Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    Level level = rootLogger.getLevel();
    rootLogger.setLevel(Level.OFF);
    Deque<Closeable> resources = new ArrayDeque<>();
    resources.push(() -> rootLogger.setLevel(level));
    resources.push(() -> IOUtils.rm(directory));
    try (Closeable _ = () -> IOUtils.close(resources)) {
      Instant end = Instant.now().plus(duration);
      // The path of a socket is limited to about 100 bytes, which a data directory can exceed.
      Path socketDirectory = Files.createTempDirectory("wulan");
      resources.push(() -> IOUtils.rm(socketDirectory));
      Sockets sockets = new Sockets(socketDirectory);
      ClientSettings settings = createClientSettings(sockets);
      Closeable lastNode = startNodes(sockets, resources);
      WarmUpLoad load =
          new WarmUpLoad(
              settings,
              options.getWarmUpDuration() == null ? AUTOMATIC_OPERATION_COUNT : Long.MAX_VALUE);
      resources.push(load::close);
      FutureTask<Long> task = new FutureTask<>(() -> load.sendLoad(end, lastNode));
      Thread.ofPlatform().name("warm-up").daemon().start(task);
      return task.get(duration.plus(overrunTimeout).toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** The temporary nodes of a secured node have a CA and a credential of their own. */
  private ClientSettings createClientSettings(Sockets sockets) throws IOException {
    Path caCertificate = null;
    String credential = null;
    if (options.securityDirectory != null) {
      CertificateAuthority authority = createAuthority();
      credential =
          CredentialGuard.ADMIN_NAME
              + ":"
              + authority.createFiles(List.of(HOST), Duration.ofDays(365)).orElseThrow();
      caCertificate = authority.getNodeDirectory().getCaCertificate();
    }
    String scheme = caCertificate == null ? "http://" : "https://";
    return new ClientSettings(
        IntStream.range(0, NODE_COUNT)
            .mapToObj(index -> URI.create(scheme + getHttpAddress(index)))
            .toList(),
        REQUEST_TIMEOUT,
        caCertificate,
        credential,
        (loop, url) ->
            sockets
                .createBootstrap(loop)
                .remoteAddress(sockets.resolveAddress(new NodeAddress(HOST, url.getPort()))));
  }

  /** The first node is the master. Returns what closes the last one, at most once. */
  private Closeable startNodes(Sockets sockets, Deque<Closeable> resources) throws IOException {
    for (int index = 0; index < NODE_COUNT; index++) {
      NodeOptions temporary = new NodeOptions();
      temporary.name = DIRECTORY_NAME + "-" + index;
      temporary.clusterName = DIRECTORY_NAME;
      temporary.roles =
          index == 0 ? Set.of(NodeOptions.Role.values()) : Set.of(NodeOptions.Role.DATA);
      temporary.dataDirectory = directory.resolve(temporary.name);
      temporary.sockets = sockets;
      temporary.transportAddress = getTransportAddress(index);
      temporary.httpAddress = getHttpAddress(index);
      temporary.masterAddresses = List.of(getTransportAddress(0));
      temporary.securityDirectory =
          options.securityDirectory == null ? null : createAuthority().getNodeDirectory().path();
      temporary.blockCacheSize = NodeMemory.MIN_BLOCK_CACHE_BYTES + "b";
      temporary.warmUp = "0";
      // A temporary node that fails only ends the load early.
      AtomicReference<@Nullable Node> node = new AtomicReference<>(new Node(temporary, () -> {}));
      resources.push(() -> IOUtils.close(node.getAndSet(null)));
    }
    return resources.element();
  }

  private CertificateAuthority createAuthority() {
    return new CertificateAuthority(directory.resolve("security"));
  }

  private static NodeAddress getTransportAddress(int index) {
    return new NodeAddress(HOST, 1 + index);
  }

  private static NodeAddress getHttpAddress(int index) {
    return new NodeAddress(HOST, 1 + NODE_COUNT + index);
  }
}
