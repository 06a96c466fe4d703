package wulan.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import wulan.master.service.StoredState;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.server.runtime.DataDirectory;
import wulan.server.runtime.FileDisk;
import wulan.state.node.NodeInfo;

/** Keeps a directory of release 0.1.0 unconverted while its cluster still runs that release. */
final class FirstReleaseCheck {
  /** A stored address can belong to another program by now, and no option removes it. */
  private static final long DATA_NODE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** See {@link FirstReleaseProbe#isFirstRelease}. */
  @FunctionalInterface
  interface Probe {
    boolean isFirstRelease(NodeAddress address, long silenceTimeoutNanos);
  }

  private FirstReleaseCheck() {}

  /** Throws if a listed master, or a data node in this master's log, runs release 0.1.0. Blocks. */
  static void checkNoNodeRuns(NodeOptions options, Probe probe) throws IOException {
    Path directory = options.dataDirectory;
    if (DataDirectory.isConverted(directory)) {
      return;
    }
    // A new directory has nothing to convert, so it does not wait for a silent master.
    long masterTimeoutNanos = Files.exists(directory.resolve("node")) ? Long.MAX_VALUE : 0;
    checkAddresses(options, "masters", options.masterAddresses, probe, masterTimeoutNanos);
    if (Files.isDirectory(directory.resolve("raft"))) {
      List<NodeAddress> dataNodes =
          StoredState.readState(new FileDisk(directory)).nodes().values().stream()
              .filter(node -> !node.masterEligible())
              .map(NodeInfo::getAddress)
              .distinct()
              .toList();
      checkAddresses(options, "data nodes", dataNodes, probe, DATA_NODE_TIMEOUT_NANOS);
    }
  }

  private static void checkAddresses(
      NodeOptions options,
      String role,
      List<NodeAddress> addresses,
      Probe probe,
      long silenceTimeoutNanos)
      throws IOException {
    List<NodeAddress> oldNodes;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Map<NodeAddress, CompletableFuture<Boolean>> results = new TreeMap<>();
      for (NodeAddress address : addresses) {
        if (!address.equals(options.transportAddress)) {
          results.put(
              address,
              CompletableFuture.supplyAsync(
                  () -> probe.isFirstRelease(address, silenceTimeoutNanos), executor));
        }
      }
      oldNodes =
          results.keySet().stream()
              .filter(address -> requireNonNull(results.get(address)).join())
              .toList();
    }
    if (!oldNodes.isEmpty()) {
      throw new IOException(
          "the "
              + role
              + " at "
              + oldNodes
              + " run release 0.1.0, which cannot form a cluster with this release; stop all nodes of"
              + " 0.1.0 first. The data directory is unchanged.");
    }
  }
}
