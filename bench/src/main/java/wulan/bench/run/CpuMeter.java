package wulan.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Accumulates the user and system CPU time of the nodes on this machine from its construction on,
 * across restarts of a node. On Linux the JDK reads it from {@code /proc/PID/stat}. Not
 * thread-safe.
 */
public final class CpuMeter {
  private final Map<String, Path> pidFilesByNode;
  private final Map<Long, Duration> previousTimesByPid = new HashMap<>();
  private final Map<String, Double> secondsByNode = new TreeMap<>();
  private final Duration initialGeneratorTime = readGeneratorTime();

  public CpuMeter(Map<String, Path> pidFilesByNode) {
    this.pidFilesByNode = pidFilesByNode;
    sampleNodes();
    secondsByNode.clear();
  }

  /** Adds the time since the last sample. A killed node's time after its last sample is lost. */
  public void sampleNodes() {
    pidFilesByNode.forEach(
        (node, pidFile) -> findProcess(pidFile).ifPresent(process -> sampleProcess(node, process)));
  }

  public Map<String, Double> getSecondsByNode() {
    return secondsByNode;
  }

  double getGeneratorSeconds() {
    return readGeneratorTime().minus(initialGeneratorTime).toNanos() / 1e9;
  }

  private void sampleProcess(String node, ProcessHandle process) {
    Optional<Duration> time = process.info().totalCpuDuration();
    if (time.isPresent()) {
      Duration previous = previousTimesByPid.getOrDefault(process.pid(), Duration.ZERO);
      previousTimesByPid.put(process.pid(), time.get());
      secondsByNode.merge(node, time.get().minus(previous).toNanos() / 1e9, Double::sum);
    }
  }

  private static Optional<ProcessHandle> findProcess(Path pidFile) {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty(); // The node is stopped, is starting, or runs on another machine.
    }
  }

  private static Duration readGeneratorTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
