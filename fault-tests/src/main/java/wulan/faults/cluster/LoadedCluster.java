package wulan.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import wulan.faults.history.Event;
import wulan.faults.history.History;
import wulan.faults.load.Deadline;
import wulan.faults.load.HttpSession;
import wulan.faults.load.Workload;
import wulan.faults.load.WorkloadOptions;
import wulan.server.launcher.NodeProcess;

/**
 * A {@link Workload} on a {@link ProcessCluster}, and the waits and queries that scenarios need.
 * Used by one thread.
 */
public final class LoadedCluster implements AutoCloseable {
  private final Path directory;
  private final ProcessCluster cluster;
  private final WorkloadOptions options;
  private final Workload workload;

  public LoadedCluster(Path directory, ProcessCluster cluster, WorkloadOptions options) {
    this.directory = directory;
    this.cluster = cluster;
    this.options = options;
    this.workload =
        new Workload(cluster.getNodes().stream().map(NodeProcess::http).toList(), options);
  }

  /** Starts the nodes and the load, and returns once the cluster is green. */
  public void startCluster() throws IOException, InterruptedException, TimeoutException {
    cluster.startNodes(cluster.getNodes());
    workload.startLoad();
    NodeProcess node = cluster.getNodes().getFirst();
    node.createClient().disableDiskWatermarks(node.http());
  }

  public long getTimeMicros() {
    return workload.getRecording().getTimeMicros();
  }

  /** Appends {@code text} to {@code steps.log} with the history's time and the logs' time. */
  public void logStep(String text) throws IOException {
    Files.writeString(
        directory.resolve("steps.log"),
        Instant.now() + " " + getTimeMicros() + " " + text + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /** Lets the load run for {@code duration}, which sets how long a fault lasts. */
  public void runLoad(Duration duration) throws IOException, InterruptedException {
    logStep("running the load for " + duration);
    Thread.sleep(duration);
  }

  /** Ends all faults and waits until every node reports green and accepts writes. */
  public void recoverCluster() throws IOException, InterruptedException, TimeoutException {
    logStep("ending all faults");
    cluster.endFaults();
    workload.waitUntilGreen();
    waitUntilWritable(cluster.getNodes());
    // The first wait can pass before the master has noticed a fault.
    workload.waitUntilGreen();
    logStep("green");
  }

  /** Waits until each of {@code nodes} has acknowledged a write to every shard. */
  public void waitUntilWritable(List<NodeProcess> nodes) throws TimeoutException {
    for (NodeProcess node : nodes) {
      waitUntil(
          () -> workload.writeToAllShards(node.http()), () -> "writes through " + node.name());
    }
  }

  /** Waits until a metadata change that is sent from now on is acknowledged. */
  public void waitUntilMetadataChanges() throws TimeoutException {
    long startMicros = getTimeMicros();
    waitUntil(
        () ->
            workload
                .getRecording()
                .streamEvents()
                .anyMatch(
                    event ->
                        event instanceof Event.MetadataChange
                            && event.succeeded()
                            && event.call().startMicros() > startMicros),
        () -> "an acknowledged metadata change");
  }

  /** Waits until the latest 200 searches have each succeeded within 1 s of their scheduled time. */
  public void waitUntilNoBacklog() throws TimeoutException {
    waitUntil(
        () ->
            workload
                    .getRecording()
                    .streamEvents()
                    .filter(Event.Search.class::isInstance)
                    .toList()
                    .reversed()
                    .stream()
                    .takeWhile(
                        search ->
                            search.succeeded()
                                && search.call().endMicros() - search.call().scheduledMicros()
                                    < 1_000_000)
                    .count()
                >= 200,
        () -> "the cluster to sustain the load");
  }

  public void waitForRunningOperations() throws TimeoutException {
    workload.waitForRunningOperations();
  }

  public void waitUntil(BooleanSupplier condition, Supplier<String> description)
      throws TimeoutException {
    new Deadline(Duration.ofSeconds(options.recoveryTimeoutSeconds))
        .waitUntil(condition, description);
  }

  /** Opens a session whose requests are not part of the history. */
  public HttpSession openSession(NodeProcess node) {
    return HttpSession.createProbe(workload.getRecording(), node.http());
  }

  /** Returns the elected master as the first master knows it. */
  public NodeProcess fetchElectedMaster() {
    return cluster.getNode(
        fetchJson("/_cat/cluster_manager?format=json").path(0).path("node").asText());
  }

  /**
   * Returns the nodes with a started copy of a shard of the workload's index, the primary first.
   */
  public List<NodeProcess> fetchCopyHolders(int shardNumber) {
    return fetchCopyHolders(options.indexName, shardNumber);
  }

  /** Like {@link #fetchCopyHolders(int)}, for the index {@code indexName}. */
  public List<NodeProcess> fetchCopyHolders(String indexName, int shardNumber) {
    return fetchJson("/_cat/shards/" + indexName + "?format=json&s=prirep")
        .valueStream()
        .filter(
            copy ->
                copy.path("shard").asInt() == shardNumber
                    && List.of("STARTED", "RELOCATING").contains(copy.path("state").asText()))
        .map(copy -> cluster.getNode(copy.path("node").asText().split(" -> ")[0]))
        .toList();
  }

  /**
   * Ends all faults and the load, and completes the history, which is also saved as {@code
   * history.jsonl}.
   */
  public History finishHistory() throws IOException, InterruptedException {
    logStep("ending all faults and the load");
    cluster.endFaults();
    History history = workload.finishHistory();
    history.writeHistory(directory.resolve("history.jsonl"));
    return history;
  }

  @Override
  public void close() {
    workload.close();
  }

  private JsonNode fetchJson(String path) {
    HttpSession.Response response = openSession(cluster.getMasters().getFirst()).sendGet(path);
    if (!response.isOk()) {
      throw new IllegalStateException("GET " + path + " failed: " + response);
    }
    return response.json();
  }

  /** Returns once a live reindex that has not ended yet has moved the alias. */
  public void waitForSwap() throws TimeoutException {
    int swapCount = workload.getSwapCount();
    waitUntil(() -> workload.getSwapCount() > swapCount, () -> "a live reindex");
  }
}
