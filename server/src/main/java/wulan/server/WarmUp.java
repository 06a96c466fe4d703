package wulan.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.LoggerFactory;
import wulan.rest.security.CredentialGuard;
import wulan.runtime.Unit;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.network.NodeAddress;
import wulan.server.security.CertificateAuthority;
import wulan.server.security.SecurityDirectory;

/**
 * Has the JVM compile the paths of writes and searches before a node joins its cluster. It runs two
 * temporary nodes in this process, on loopback ports and in a subdirectory of the data directory,
 * and sends them a {@link WarmUpLoad}. See journal/decisions/cold-processes.md.
 */
final class WarmUp {
  private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String DIRECTORY_NAME = "warm-up";
  private static final int NODE_COUNT = 2;
  private static final Duration AUTOMATIC_DURATION = Duration.ofSeconds(20);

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
   * Blocks for the time of {@code --warm-up}. Logs a failure and returns false; the node then
   * starts cold.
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
      LOG.info("warming up for {} s before joining; see --warm-up", duration.toSeconds());
      runSilently(duration);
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
        ? AUTOMATIC_DURATION
        : Duration.ZERO;
  }

  private long measureStoreBytes() throws IOException {
    try (Stream<Path> files = Files.walk(options.dataDirectory.resolve("shards"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  /** The elections and joins of the temporary nodes would look like those of the real cluster. */
  private void runSilently(Duration duration)
      throws IOException, ExecutionException, TimeoutException, InterruptedException {
    Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    Level level = rootLogger.getLevel();
    rootLogger.setLevel(Level.OFF);
    Deque<Closeable> resources = new ArrayDeque<>();
    resources.push(() -> rootLogger.setLevel(level));
    resources.push(() -> IOUtils.rm(directory));
    try (Closeable _ = () -> IOUtils.close(resources)) {
      Instant end = Instant.now().plus(duration);
      WarmUpLoad load = startNodes(resources);
      FutureTask<Unit> task =
          new FutureTask<>(
              () -> {
                load.sendLoad(end);
                return Unit.INSTANCE;
              });
      Thread.ofPlatform().name("warm-up").daemon().start(task);
      task.get(duration.plus(overrunTimeout).toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** The temporary nodes of a secured node have a CA and a credential of their own. */
  private WarmUpLoad startNodes(Deque<Closeable> resources) throws IOException {
    SecurityDirectory security = null;
    String credential = null;
    if (options.securityDirectory != null) {
      CertificateAuthority authority = new CertificateAuthority(directory.resolve("security"));
      credential =
          CredentialGuard.ADMIN_NAME
              + ":"
              + authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(365)).orElseThrow();
      security = authority.getNodeDirectory();
    }
    List<URI> urls = new ArrayList<>();
    List<NodeAddress> addresses = reserveAddresses(2 * NODE_COUNT, resources);
    for (int i = 0; i < NODE_COUNT; i++) {
      NodeOptions temporary = new NodeOptions();
      temporary.name = DIRECTORY_NAME + "-" + i;
      temporary.clusterName = DIRECTORY_NAME;
      temporary.roles = i == 0 ? Set.of(NodeOptions.Role.values()) : Set.of(NodeOptions.Role.DATA);
      temporary.dataDirectory = directory.resolve(temporary.name);
      temporary.transportAddress = addresses.get(i);
      temporary.httpAddress = addresses.get(NODE_COUNT + i);
      temporary.masterAddresses = addresses.subList(0, 1);
      temporary.securityDirectory = security == null ? null : security.path();
      temporary.blockCacheSize = NodeMemory.MIN_BLOCK_CACHE_BYTES + "b";
      temporary.warmUp = "0";
      // A temporary node that fails only ends the load early.
      resources.push(new Node(temporary, () -> {}));
      urls.add(URI.create((security == null ? "http://" : "https://") + temporary.httpAddress));
    }
    return new WarmUpLoad(urls, security == null ? null : security.getCaCertificate(), credential);
  }

  /**
   * Returns loopback addresses that stay bound until {@code resources} are closed, so that Linux
   * gives their ports to no other socket. A server with {@code SO_REUSEADDR} can still listen on
   * them, because these sockets do not.
   */
  static List<NodeAddress> reserveAddresses(int count, Deque<Closeable> resources)
      throws IOException {
    List<NodeAddress> addresses = new ArrayList<>();
    while (addresses.size() < count) {
      Socket socket = new Socket();
      resources.push(socket);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      addresses.add(new NodeAddress("127.0.0.1", socket.getLocalPort()));
    }
    return addresses;
  }
}
