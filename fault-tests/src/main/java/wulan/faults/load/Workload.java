package wulan.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.faults.history.Call;
import wulan.faults.history.Event;
import wulan.faults.history.Event.Recovery;
import wulan.faults.history.History;
import wulan.faults.load.HttpSession.Response;

/**
 * Sends an open-loop load to every node, whatever its state, and records the history. Each
 * operation runs on its own virtual thread. The public methods are called by one thread.
 */
public final class Workload implements AutoCloseable {
  private static final int METADATA_CHANGES_PER_SECOND = 4;
  private static final int METADATA_READS_PER_SECOND = 8;
  private static final long PROBE_KEYS_PER_SHARD = 12;
  private static final Duration STATE_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration SWAP_INTERVAL = Duration.ofMillis(400);

  private final List<String> nodes;
  private final WorkloadOptions options;
  private final Recording recording = new Recording();
  private final OperationMix mix;
  private final MetadataClient metadataClient;
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofVirtual()
              .uncaughtExceptionHandler((_, exception) -> this.clientFailure = exception)
              .factory());
  private final ExecutorService generatorExecutor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
  private final Set<HttpSession> runningSessions = ConcurrentHashMap.newKeySet();
  private final LiveReindexClient reindexClient;
  private volatile boolean stopped;
  private volatile @Nullable Throwable clientFailure;

  /** {@code nodes} are base URLs. */
  public Workload(List<String> nodes, WorkloadOptions options) {
    this.nodes = nodes;
    this.options = options;
    this.mix = new OperationMix(options.bulkSize);
    this.metadataClient = new MetadataClient(options);
    RandomGenerator nodeRandom = new SplittableRandom(options.seed);
    this.reindexClient =
        new LiveReindexClient(
            options, () -> HttpSession.createProbe(recording, chooseNode(nodeRandom)));
  }

  public Recording getRecording() {
    return recording;
  }

  /** Creates the index, waits until every node reports green, and starts the load. */
  public void startLoad() throws TimeoutException {
    createIndex();
    waitUntilGreen(createDeadline());
    SplittableRandom random = new SplittableRandom(options.seed);
    startGenerator(
        options.operationsPerSecond,
        random.split(),
        (session, operationRandom) ->
            mix.runOperation(
                operationRandom,
                new IndexClient(session, options),
                new IndexClient(new HttpSession(recording, chooseNode(operationRandom)), options)));
    startGenerator(
        METADATA_CHANGES_PER_SECOND,
        random.split(),
        (session, _) -> metadataClient.changeMetadata(session));
    startGenerator(
        METADATA_READS_PER_SECOND,
        random.split(),
        (session, _) -> metadataClient.readMetadata(session));
    if (options.liveReindex) {
      executor.execute(this::swapAliasRepeatedly);
    }
    for (String node : nodes) {
      executor.execute(
          () -> {
            while (!stopped) {
              metadataClient.pollState(new HttpSession(recording, node));
              LockSupport.parkNanos(STATE_POLL_INTERVAL.toNanos());
            }
          });
    }
  }

  /** Waits until every node reports green and counts all of {@code nodes}. */
  public void waitUntilGreen() throws TimeoutException {
    waitUntilGreen(createDeadline());
  }

  /** Waits until the operations that are running now have ended. */
  public void waitForRunningOperations() throws TimeoutException {
    List<HttpSession> sessions = List.copyOf(runningSessions);
    createDeadline()
        .waitUntil(
            () -> sessions.stream().noneMatch(runningSessions::contains),
            () -> "the running operations");
  }

  /** Stops the load, waits for its responses and for green, and reads every key and copy. */
  public History finishHistory() {
    stopGenerators();
    executor.close();
    if (clientFailure != null) {
      throw new IllegalStateException(
          "a client thread failed, so the history is incomplete", clientFailure);
    }
    long startMicros = recording.getTimeMicros();
    String problem = "";
    try {
      Deadline deadline = createDeadline();
      waitUntilGreen(deadline);
      FinalReader reader =
          new FinalReader(new HttpSession(recording, nodes.getLast()), options, deadline);
      reader.readAll(mix.createFinalEdits());
      reader.runSearches(new IndexClient(new HttpSession(recording, nodes.getFirst()), options));
      for (String node : nodes) {
        deadline.waitUntil(
            () -> metadataClient.readMetadata(new HttpSession(recording, node)).succeeded(),
            () -> "the mappings of " + node);
      }
    } catch (TimeoutException exception) {
      problem = exception.toString();
    }
    recording.addEvent(
        new Recovery(
            new Call(nodes.getLast(), startMicros, startMicros, recording.getTimeMicros(), 200, ""),
            problem));
    return recording.getHistory();
  }

  /**
   * Writes enough new keys through {@code node} to reach every shard, and returns whether all
   * succeeded.
   */
  public boolean writeToAllShards(String node) {
    return new IndexClient(new HttpSession(recording, node), options)
            .sendBulk(
                Stream.generate(mix::createNewKeyEdit)
                    .limit(PROBE_KEYS_PER_SHARD * options.shardCount)
                    .toList(),
                "false")
            .stream()
            .allMatch(Event::succeeded);
  }

  @Override
  public void close() {
    stopGenerators();
    executor.shutdownNow();
    recording.close();
  }

  /** Returns how many live reindexes have moved the alias. */
  public int getSwapCount() {
    return reindexClient.getSwapCount();
  }

  /**
   * Returns the body that creates the load's index. {@code aliases} are members of a JSON object.
   */
  static String describeIndex(WorkloadOptions options, String aliases) {
    return """
        {"settings": {"number_of_shards": %d, "number_of_replicas": %d}, "mappings": %s, "aliases": {%s}}"""
        .formatted(options.shardCount, options.replicaCount, Sources.MAPPINGS, aliases);
  }

  private void swapAliasRepeatedly() {
    try {
      while (!stopped) {
        reindexClient.swapAlias(createDeadline());
        // Every index is kept, so the intervals grow and a long run stays within the shard limit.
        LockSupport.parkNanos(SWAP_INTERVAL.toNanos() * reindexClient.getSwapCount());
      }
    } catch (TimeoutException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private void createIndex() throws TimeoutException {
    HttpSession session = new HttpSession(recording, nodes.getLast());
    createDeadline()
        .waitUntil(
            () ->
                session.sendGet("/_cluster/health").json().path("number_of_nodes").asInt()
                    >= nodes.size(),
            () -> nodes.size() + " nodes to join: " + session.sendGet("/_cluster/health"));
    Response response =
        session.sendRequest(
            "PUT",
            "/"
                + (options.liveReindex
                    ? LiveReindexClient.formatIndexName(options, 0)
                    : options.indexName),
            describeIndex(options, options.liveReindex ? "\"" + options.indexName + "\": {}" : ""));
    if (!response.json().path("acknowledged").asBoolean()) {
      throw new IllegalStateException(
          "could not create index " + options.indexName + ": " + response);
    }
  }

  private void waitUntilGreen(Deadline deadline) throws TimeoutException {
    for (String node : nodes) {
      HttpSession session = new HttpSession(recording, node);
      deadline.waitUntil(
          () -> isGreen(session.sendGet("/_cluster/health").json()),
          () ->
              "green: "
                  + session.sendGet("/_cluster/health")
                  + ", "
                  + session.sendGet("/_cluster/allocation/explain").json());
    }
  }

  private boolean isGreen(JsonNode health) {
    return health.path("status").asText().equals("green")
        && health.path("discovered_cluster_manager").asBoolean()
        && health.path("number_of_nodes").asInt() >= nodes.size();
  }

  private void startGenerator(
      int operationsPerSecond,
      SplittableRandom random,
      BiConsumer<HttpSession, RandomGenerator> operation) {
    generatorExecutor.execute(
        () -> {
          long startMicros = recording.getTimeMicros();
          for (long count = 0; !stopped; count++) {
            long scheduledMicros = startMicros + count * 1_000_000 / operationsPerSecond;
            LockSupport.parkNanos((scheduledMicros - recording.getTimeMicros()) * 1000);
            HttpSession session = new HttpSession(recording, chooseNode(random), scheduledMicros);
            RandomGenerator operationRandom = random.split();
            runningSessions.add(session);
            executor.execute(
                () -> {
                  operation.accept(session, operationRandom);
                  runningSessions.remove(session);
                });
          }
        });
  }

  private void stopGenerators() {
    stopped = true;
    generatorExecutor.close();
  }

  private String chooseNode(RandomGenerator random) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private Deadline createDeadline() {
    return new Deadline(Duration.ofSeconds(options.recoveryTimeoutSeconds));
  }
}
