package wulan.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wulan.runtime.Units;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.network.NodeAddress;
import wulan.server.security.SecurityDirectory;
import wulan.state.ClusterState;
import wulan.transport.Sockets;

/** The options of {@code wulan node}. Each can also come from the environment or a YAML file. */
public final class NodeOptions {
  /** What a node does beside serving clients. */
  enum Role {
    MASTER,
    DATA
  }

  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::", "[::]");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A YAML file of options, keyed by their names without the leading dashes.")
  @Nullable Path configFile;

  @Option(names = "--name", description = "The node's name.")
  String name = "node-0";

  @Option(
      names = "--cluster-name",
      paramLabel = "NAME",
      description =
          "The only cluster that this node joins. The first master gives a cluster its name.")
  String clusterName = ClusterState.DEFAULT_NAME;

  @Option(
      names = "--roles",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "ROLE",
      defaultValue = "master,data",
      description = "master, data or both.")
  Set<Role> roles = Set.of();

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Where the node keeps its data.")
  Path dataDirectory = Path.of("data");

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "The address for clients.")
  NodeAddress httpAddress = new NodeAddress("127.0.0.1", 9200);

  @Option(
      names = "--transport",
      paramLabel = "HOST:PORT",
      description = "The address for other nodes.")
  NodeAddress transportAddress = new NodeAddress("127.0.0.1", 9700);

  @Option(
      names = "--http-bind",
      paramLabel = "HOST:PORT",
      description = "The address to listen on, if it differs from --http.")
  @Nullable NodeAddress httpBindAddress;

  @Option(
      names = "--transport-bind",
      paramLabel = "HOST:PORT",
      description = "The address to listen on, if it differs from --transport.")
  @Nullable NodeAddress transportBindAddress;

  @Option(
      names = "--masters",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST:PORT",
      description =
          "The transport addresses of all masters. Without it, this node is the only master.")
  List<NodeAddress> masterAddresses = new ArrayList<>();

  @Option(
      names = "--zone",
      description = "The failure domain. Copies of a shard go to different zones.")
  String zone = "";

  @Option(
      names = "--pid-file",
      paramLabel = "FILE",
      description = "A file for the JVM's process ID.")
  @Nullable Path pidFile;

  @Option(
      names = "--security-dir",
      paramLabel = "DIR",
      description =
          "Turns on mutual TLS between nodes and authenticated HTTPS, with the files of `wulan admin create-certificates`.")
  @Nullable Path securityDirectory;

  @Option(
      names = "--repository-path",
      paramLabel = "DIR",
      description =
          "The directory that contains every fs snapshot repository. All nodes must share it.")
  @Nullable Path repositoryPath;

  @Option(
      names = "--insecure",
      description = "Allows a non-loopback address without TLS and authentication.")
  boolean insecure;

  @Option(
      names = "--max-content-length",
      paramLabel = "SIZE",
      description = "The largest request body, after decompression.")
  String maxContentLength = "100mb";

  @Option(
      names = "--block-cache-size",
      paramLabel = "SIZE",
      description =
          "The memory outside the heap for verified index blocks. Default: 60%% of what the heap"
              + " leaves of the machine's or container's memory.")
  @Nullable String blockCacheSize;

  @Option(
      names = "--shutdown-grace",
      paramLabel = "TIME",
      description =
          "How long the node keeps accepting connections after SIGTERM, while /_ready fails. It applies if"
              + " /_ready was requested in the last minute.")
  String shutdownGrace = "7s";

  @Option(
      names = "--shutdown-catch-up-timeout",
      paramLabel = "TIME",
      description =
          "How long SIGTERM waits while the node has a shard's only serving copy, or a vote that"
              + " the quorum needs, and another node is catching up.")
  String shutdownCatchUpTimeout = "60s";

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description =
          "How long the node serves generated requests before it joins, so that the JVM compiles its code."
              + " auto is 3,000 requests or 30s for a data node that has 256 MB of shards or a master on another machine, unless it is the only master.")
  String warmUp = "auto";

  /** No option: only the temporary nodes of a {@link WarmUp} use other sockets. */
  Sockets sockets = Sockets.TCP;

  /** No option: whether the process is this node's, so that the node guards its heap. */
  boolean ownsProcess;

  /** Returns whether the node belongs to a {@link WarmUp}, so that its data need not be durable. */
  boolean isTemporary() {
    return sockets.usesDomainSockets();
  }

  /** Returns null for {@code auto}. */
  @Nullable Duration getWarmUpDuration() {
    return warmUp.equals("auto") ? null : Duration.ofNanos(Units.parseNanos("--warm-up", warmUp));
  }

  /** Returns whether the node is configured for a cluster of several machines. */
  boolean hasRemotePeers() {
    return getMasterAddresses().stream()
        .anyMatch(master -> !master.host().equals(transportAddress.host()));
  }

  long getShutdownGraceNanos() {
    return Units.parseNanos("--shutdown-grace", shutdownGrace);
  }

  long getShutdownCatchUpTimeoutNanos() {
    return Units.parseNanos("--shutdown-catch-up-timeout", shutdownCatchUpTimeout);
  }

  NodeMemory createNodeMemory() {
    NodeMemory measured = NodeMemory.measureProcess();
    return blockCacheSize == null
        ? measured
        : new NodeMemory(
            measured.heapBytes(), Units.parseBytes("--block-cache-size", blockCacheSize));
  }

  NodeAddress getHttpBindAddress() {
    return Objects.requireNonNullElse(httpBindAddress, httpAddress);
  }

  NodeAddress getTransportBindAddress() {
    return Objects.requireNonNullElse(transportBindAddress, transportAddress);
  }

  List<NodeAddress> getMasterAddresses() {
    return masterAddresses.isEmpty()
        ? List.of(transportAddress)
        : masterAddresses.stream().distinct().toList();
  }

  long getMaxBodyBytes() {
    return Units.parseBytes("--max-content-length", maxContentLength);
  }

  boolean isMasterEligible() {
    return roles.contains(Role.MASTER);
  }

  boolean isDataNode() {
    return roles.contains(Role.DATA);
  }

  /** Throws if the options contradict each other or would expose an unprotected node. */
  void validateOptions() throws IOException {
    // An unset shell variable leaves an empty argument, which Java reads as the working directory.
    if (Stream.of(dataDirectory, securityDirectory, pidFile, repositoryPath)
        .anyMatch(Path.of("")::equals)) {
      throw new IllegalArgumentException(
          "--data-dir, --security-dir, --pid-file and --repository-path must not be empty");
    }
    if (name.isBlank()) {
      throw new IllegalArgumentException("--name must not be blank");
    }
    if (clusterName.isEmpty() || !clusterName.equals(clusterName.strip())) {
      throw new IllegalArgumentException(
          "--cluster-name must not be empty, or start or end with a space, but was ["
              + clusterName
              + "]");
    }
    if (createNodeMemory().blockCacheBytes() < NodeMemory.MIN_BLOCK_CACHE_BYTES) {
      throw new IllegalArgumentException(
          "--block-cache-size must be at least 32mb, but was " + blockCacheSize);
    }
    Duration warmUpDuration = getWarmUpDuration();
    if (warmUpDuration != null && warmUpDuration.isNegative()) {
      throw new IllegalArgumentException(
          "--warm-up must be auto or not negative, but was " + warmUp);
    }
    if (getShutdownGraceNanos() < 0) {
      throw new IllegalArgumentException(
          "--shutdown-grace must not be negative, but was " + shutdownGrace);
    }
    if (getShutdownCatchUpTimeoutNanos() < 0) {
      throw new IllegalArgumentException(
          "--shutdown-catch-up-timeout must not be negative, but was " + shutdownCatchUpTimeout);
    }
    if (getMaxBodyBytes() < 1) {
      throw new IllegalArgumentException(
          "--max-content-length must be positive, but was " + maxContentLength);
    }
    if (securityDirectory != null) {
      new SecurityDirectory(securityDirectory).validateFiles(Instant.now());
    }
    if (WILDCARD_HOSTS.contains(transportAddress.host())
        && !getMasterAddresses().equals(List.of(transportAddress))) {
      throw new IllegalArgumentException(
          "--transport must be an address that other nodes can reach, but was "
              + transportAddress
              + "; pass that as --transport-bind");
    }
    // Without the data role the WAL stays closed, and the masters would take the copies for stale.
    if (!isDataNode() && hasShardCopies()) {
      throw new IllegalArgumentException(
          "--roles must include data, because --data-dir "
              + dataDirectory
              + " holds shard copies; run `wulan admin drain` before removing that role");
    }
    if (isMasterEligible() != getMasterAddresses().contains(transportAddress)) {
      throw new IllegalArgumentException(
          isMasterEligible()
              ? "--masters "
                  + masterAddresses
                  + " must list this master's --transport "
                  + transportAddress
              : "--masters must list the masters' transport addresses, and not this data node's "
                  + transportAddress);
    }
    for (NodeAddress address : List.of(getHttpBindAddress(), getTransportBindAddress())) {
      if (!insecure && securityDirectory == null && !isLoopback(address)) {
        throw new IllegalArgumentException(
            address + " is not a loopback address; it needs --security-dir, or else --insecure");
      }
    }
  }

  private boolean hasShardCopies() throws IOException {
    try (Stream<Path> copies = Files.list(dataDirectory.resolve("shards"))) {
      return copies.anyMatch(path -> !path.endsWith("shared")); // Those indexes are derived.
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  static boolean isLoopback(NodeAddress address) throws UnknownHostException {
    return InetAddress.getByName(address.host()).isLoopbackAddress();
  }
}
