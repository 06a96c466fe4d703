package wulan.faults.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.network.NodeAddress;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeProcess;

/**
 * Three masters and some data nodes, each its own process, and the faults that can be injected into
 * them. All transport connections pass through a {@link PartitionProxy}. {@code
 * -Dwulan.node_class_path} runs the nodes on another build. Used by one thread.
 */
public final class ProcessCluster implements AutoCloseable {
  /** The heap and JVM options of each node. */
  public enum JvmProfile {
    /** Starts quickly and uses little memory. */
    TEST,
    /** Those of {@code wulan cluster start}. */
    DEFAULT
  }

  private static final int MASTER_COUNT = 3;

  private final PortBlock ports;
  private final PartitionProxy proxy = new PartitionProxy();
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final Map<NodeProcess, Process> processes = new ConcurrentHashMap<>();
  private final Map<NodeProcess, Path> classOverrides = new HashMap<>();
  private final Thread shutdownHook =
      new Thread(() -> processes.values().forEach(Process::destroyForcibly));

  /**
   * Lays the cluster out under {@code directory} without starting a node. Without {@code
   * dedicatedMasters}, the first three data nodes are the masters.
   */
  public ProcessCluster(
      Path directory, int dataNodeCount, boolean dedicatedMasters, JvmProfile jvmProfile)
      throws IOException, InterruptedException {
    ports = PortBlock.reservePorts();
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    options.masterCount = dedicatedMasters ? MASTER_COUNT : 0;
    options.dataNodeCount = dataNodeCount;
    options.firstHttpPort = ports.firstPort();
    options.processorCount = 2;
    options.classPath = System.getProperty("wulan.node_class_path", options.classPath);
    if (jvmProfile == JvmProfile.TEST) {
      TestJvm.configureNodes(options);
    }
    options.masterAddresses =
        Manifest.planCluster(options).nodes().stream()
            .limit(MASTER_COUNT)
            .map(node -> NodeAddress.parseAddress(node.transport()))
            .toList();
    for (NodeProcess node : Manifest.planCluster(options).nodes()) {
      int boundPort = ports.getBoundTransportPort(nodes.size());
      proxy.addNode(getAdvertisedPort(node), boundPort);
      nodes.add(
          node.withCommand(
              Stream.concat(
                      node.command().stream(),
                      Stream.of("--transport-bind", "127.0.0.1:" + boundPort))
                  .toList()));
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Appends {@code arguments} to the command of each node. No node may have started. */
  public void addNodeArguments(List<String> arguments) {
    nodes.replaceAll(
        node ->
            node.withCommand(Stream.concat(node.command().stream(), arguments.stream()).toList()));
  }

  public List<NodeProcess> getNodes() {
    return List.copyOf(nodes);
  }

  public List<NodeProcess> getMasters() {
    return getNodes().subList(0, MASTER_COUNT);
  }

  public List<NodeProcess> getDataNodes() {
    return nodes.stream().filter(node -> node.roles().contains("data")).toList();
  }

  public List<NodeProcess> getNodesExcept(List<NodeProcess> excludedNodes) {
    return nodes.stream().filter(node -> !excludedNodes.contains(node)).toList();
  }

  public NodeProcess getNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node is named [" + name + "]"));
  }

  /** Starts those of {@code targets} that are not running, without waiting for them to join. */
  public void startNodes(List<NodeProcess> targets) throws IOException {
    for (NodeProcess node : targets) {
      if (!processes.containsKey(node)) {
        processes.put(node, applyClassOverrides(node).startProcess());
      }
    }
  }

  /**
   * Makes the classes in {@code directory} replace those of this build when {@code node} starts
   * again. With null, the node starts on this build.
   */
  public void setClassOverrides(NodeProcess node, @Nullable Path directory) {
    classOverrides.compute(node, (_, _) -> directory);
  }

  /** Sends SIGKILL to all of {@code targets} at once, and waits for them to exit. */
  public void killNodes(List<NodeProcess> targets) throws IOException, InterruptedException {
    stopNodes("KILL", targets);
  }

  /** Sends SIGTERM and waits for the exit. */
  public void terminateNode(NodeProcess node) throws IOException, InterruptedException {
    stopNodes("TERM", List.of(node));
  }

  public void pauseNodes(List<NodeProcess> targets) throws IOException, InterruptedException {
    sendSignal("STOP", targets);
  }

  public void resumeNodes(List<NodeProcess> targets) throws IOException, InterruptedException {
    sendSignal("CONT", targets);
  }

  /** Blocks what {@code sources} send to {@code destinations}, but not the opposite direction. */
  public void blockOneWay(List<NodeProcess> sources, List<NodeProcess> destinations) {
    for (NodeProcess source : sources) {
      destinations.forEach(
          destination ->
              proxy.blockDirection(getAdvertisedPort(source), getAdvertisedPort(destination)));
    }
  }

  /** Blocks both directions between two sets of nodes. A node in neither set reaches both. */
  public void blockBothWays(List<NodeProcess> first, List<NodeProcess> second) {
    blockOneWay(first, second);
    blockOneWay(second, first);
  }

  /** Cuts {@code targets} off from all other nodes, but not from clients. */
  public void isolateNodes(List<NodeProcess> targets) {
    blockBothWays(targets, getNodesExcept(targets));
  }

  /** Blocks the transport port of {@code node}. The connections that it opens keep working. */
  public void blockTransportPort(NodeProcess node) {
    proxy.blockPort(getAdvertisedPort(node));
  }

  /** Closes every transport connection, losing the messages in flight. */
  public void resetConnections() {
    proxy.resetConnections();
  }

  /** Ends every partition, resumes the paused nodes and starts the stopped ones. */
  public void endFaults() throws IOException, InterruptedException {
    proxy.unblockAll();
    resumeNodes(nodes);
    startNodes(nodes);
  }

  /** Deletes the data directory of a stopped node. */
  public void wipeDisk(NodeProcess node) throws IOException, InterruptedException {
    runCommand(List.of("rm", "-rf", node.dataDirectory()));
  }

  /** Copies the data directory of a stopped or paused node, for {@link #restoreDisk}. */
  public void backUpDisk(NodeProcess node) throws IOException, InterruptedException {
    runCommand(List.of("rm", "-rf", getBackupDirectory(node)));
    runCommand(List.of("cp", "-a", node.dataDirectory(), getBackupDirectory(node)));
  }

  /** Replaces the data directory of a stopped node with its backup. */
  public void restoreDisk(NodeProcess node) throws IOException, InterruptedException {
    wipeDisk(node);
    Files.move(Path.of(getBackupDirectory(node)), Path.of(node.dataDirectory()));
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    proxy.close();
    ports.close();
  }

  private NodeProcess applyClassOverrides(NodeProcess node) {
    Path directory = classOverrides.get(node);
    if (directory == null) {
      return node;
    }
    List<String> command = new ArrayList<>(node.command());
    int classPathIndex = command.indexOf("-cp") + 1;
    command.set(classPathIndex, directory + File.pathSeparator + command.get(classPathIndex));
    return node.withCommand(command);
  }

  private void stopNodes(String signal, List<NodeProcess> targets)
      throws IOException, InterruptedException {
    sendSignal(signal, targets);
    for (NodeProcess node : targets) {
      Process process = processes.get(node);
      if (process != null) {
        process.waitFor();
        processes.remove(node);
      }
    }
  }

  /** Skips the stopped nodes, and fails if a node has exited by itself. */
  private void sendSignal(String signal, List<NodeProcess> targets)
      throws IOException, InterruptedException {
    List<String> pids = new ArrayList<>();
    for (NodeProcess node : targets) {
      Process process = processes.get(node);
      if (process != null) {
        if (!process.isAlive()) {
          throw new IllegalStateException(
              node.name()
                  + " exited by itself with status "
                  + process.exitValue()
                  + "; see "
                  + node.logFile());
        }
        pids.add(Long.toString(process.pid()));
      }
    }
    if (!pids.isEmpty()) {
      // The shell's built-in needs no package besides the shell.
      runCommand(List.of("sh", "-c", "kill -s " + signal + " " + String.join(" ", pids)));
    }
  }

  private static void runCommand(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command + " exited with status " + process.exitValue() + ": " + output);
    }
  }

  private static String getBackupDirectory(NodeProcess node) {
    return node.dataDirectory() + ".backup";
  }

  private static int getAdvertisedPort(NodeProcess node) {
    return NodeAddress.parseAddress(node.transport()).port();
  }
}
