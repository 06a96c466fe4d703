package wulan.server.launcher;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wulan.runtime.Units;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.network.NodeAddress;

/** The content of {@code cluster.json}. */
public record Manifest(List<NodeProcess> nodes) {
  private static final String FILE_NAME = "cluster.json";
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  public static Path getPath(Path directory) {
    return directory.resolve(FILE_NAME);
  }

  public static Manifest readManifest(Path directory) throws IOException {
    return MAPPER.readValue(Files.readAllBytes(getPath(directory)), Manifest.class);
  }

  /** Replaces the file atomically, so that power loss leaves the old or the new content. */
  public void writeManifest(Path directory) throws IOException {
    Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
    Files.write(
        temporaryPath,
        MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryPath, getPath(directory), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Lays out the nodes that {@code options} describe, without starting them. */
  public static Manifest planCluster(ClusterOptions options) {
    int nodeCount = options.masterCount + options.dataNodeCount;
    if (options.masterCount < 0
        || options.dataNodeCount < 0
        || nodeCount < 1
        || nodeCount > ClusterOptions.TRANSPORT_PORT_OFFSET) {
      throw new IllegalArgumentException(
          "--masters plus --data-nodes must be from 1 to "
              + ClusterOptions.TRANSPORT_PORT_OFFSET
              + ", but they were "
              + options.masterCount
              + " and "
              + options.dataNodeCount);
    }
    int maxFirstPort = 65_536 - ClusterOptions.TRANSPORT_PORT_OFFSET - nodeCount;
    if (options.firstHttpPort < 1 || options.firstHttpPort > maxFirstPort) {
      throw new IllegalArgumentException(
          "--http-port must be from 1 to " + maxFirstPort + ", but was " + options.firstHttpPort);
    }
    if (!options.heapSize.matches("(?i)[0-9]+[mg]")) {
      throw new IllegalArgumentException(
          "--heap must be a size such as 512m or 8g, but was " + options.heapSize);
    }
    List<NodeAddress> masters =
        !options.masterAddresses.isEmpty()
            ? options.masterAddresses
            : IntStream.range(0, Math.max(1, options.masterCount))
                .mapToObj(index -> getTransportAddress(options, index))
                .toList();
    return new Manifest(
        IntStream.range(0, nodeCount)
            .mapToObj(index -> planNode(options, index, masters))
            .toList());
  }

  /** Kills every node that is running, and waits until they have exited. */
  public void killAll() {
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(NodeProcess::awaitExit);
  }

  private static NodeProcess planNode(
      ClusterOptions options, int index, List<NodeAddress> masters) {
    boolean dedicatedMaster = index < options.masterCount;
    NodeAddress transport = getTransportAddress(options, index);
    NodeAddress http = new NodeAddress(options.host, options.firstHttpPort + index);
    String name =
        options.namePrefix
            + (dedicatedMaster ? "master-" + index : "data-" + (index - options.masterCount));
    List<String> roles =
        dedicatedMaster
            ? List.of("master")
            : masters.contains(transport) ? List.of("master", "data") : List.of("data");
    Path directory = options.directory.toAbsolutePath().normalize().resolve(name);
    String dataDirectory = directory.resolve("data").toString();
    String pidFile = directory.resolve("pid").toString();
    List<String> command = createJavaCommand(options, pidFile);
    command.addAll(
        List.of(
            "node",
            "--name",
            name,
            "--roles",
            String.join(",", roles),
            "--data-dir",
            dataDirectory,
            "--http",
            http.toString(),
            "--transport",
            transport.toString(),
            "--masters",
            masters.stream().map(NodeAddress::toString).collect(Collectors.joining(",")),
            "--pid-file",
            pidFile));
    if (options.bindHost != null) {
      command.addAll(
          List.of(
              "--http-bind",
              options.bindHost + ":" + http.port(),
              "--transport-bind",
              options.bindHost + ":" + transport.port()));
    }
    if (!options.zones.isEmpty()) {
      command.addAll(List.of("--zone", options.zones.get(index % options.zones.size())));
    }
    if (options.securityDirectory != null) {
      command.addAll(
          List.of("--security-dir", options.securityDirectory.toAbsolutePath().toString()));
    }
    if (options.insecure) {
      command.add("--insecure");
    }
    if (roles.contains("data") && !options.nodeOptions.contains("--block-cache-size")) {
      command.addAll(List.of("--block-cache-size", computeBlockCacheBytes(options) + "b"));
    }
    command.addAll(splitWords(options.nodeOptions));
    return new NodeProcess(
        name,
        roles,
        (options.securityDirectory == null ? "http://" : "https://") + http,
        transport.toString(),
        dataDirectory,
        directory.resolve("node.log").toString(),
        pidFile,
        command);
  }

  /** Each node would otherwise size its block cache as if it had the machine to itself. */
  private static long computeBlockCacheBytes(ClusterOptions options) {
    long heapBytes = parseHeapBytes(options);
    long dataNodeBytes = NodeMemory.measureTotalBytes() - options.masterCount * heapBytes;
    return NodeMemory.divideMemory(heapBytes, dataNodeBytes / Math.max(1, options.dataNodeCount))
        .blockCacheBytes();
  }

  private static long parseHeapBytes(ClusterOptions options) {
    return Units.parseBytes("--heap", options.heapSize.toLowerCase(Locale.ROOT) + "b");
  }

  private static List<String> createJavaCommand(ClusterOptions options, String pidFile) {
    int processorCount =
        options.processorCount > 0
            ? options.processorCount
            : Math.ceilDiv(
                Runtime.getRuntime().availableProcessors(), Math.max(1, options.dataNodeCount));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("wulan.home"), "config", "jvm.options"),
                "@" + Path.of(System.getProperty("wulan.home"), "config", "node.options"),
                // Identifies the process: the JDK shows only the first 4 KiB of a command line.
                "-Dwulan.pid_file=" + pidFile,
                // A heap that may shrink is collected ten times as often
                // (journal/decisions/runtime-tuning.md).
                "-Xms" + options.heapSize,
                "-Xmx" + options.heapSize,
                "-XX:ActiveProcessorCount=" + processorCount));
    // Page faults double a new process's pauses. A smaller heap is a developer's, and may stay
    // unused.
    if (parseHeapBytes(options) >= 2L << 30) {
      command.add("-XX:+AlwaysPreTouch");
    }
    command.addAll(splitWords(options.javaOptions));
    command.addAll(List.of("-cp", options.classPath, "wulan.server.Wulan"));
    return command;
  }

  private static NodeAddress getTransportAddress(ClusterOptions options, int index) {
    return new NodeAddress(
        options.host, options.firstHttpPort + ClusterOptions.TRANSPORT_PORT_OFFSET + index);
  }

  private static List<String> splitWords(String text) {
    return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
  }
}
