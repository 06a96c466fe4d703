package wulan.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.SearchKind;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Key;
import wulan.faults.load.HttpSession.Response;
import wulan.faults.load.IndexClient.Edit;

/** Reads every key and every copy once the load has stopped, repeating the requests that fail. */
final class FinalReader {
  private static final int BATCH_SIZE = 500;
  private static final int SEARCHED_GROUP = OperationMix.MOST_WRITTEN_GROUP;

  /** A write whose client timed out can still apply between the scans of two copies. */
  private static final int MAX_SCAN_COUNT = 3;

  private final HttpSession session;
  private final WorkloadOptions options;
  private final IndexClient client;
  private final Deadline deadline;
  private int round;

  FinalReader(HttpSession session, WorkloadOptions options, Deadline deadline) {
    this.session = session;
    this.options = options;
    this.client = new IndexClient(session, options);
    this.deadline = deadline;
  }

  void readAll(List<Edit> finalEdits) throws TimeoutException {
    Stream<Key> keys =
        session.recording.getHistory().selectEvents(Write.class).stream()
            .map(Write::key)
            .distinct();
    for (List<Key> batch : keys.gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
      deadline.waitUntil(
          () -> client.sendMultiGet(batch).stream().allMatch(Get::succeeded),
          () -> "the final gets");
    }
    // The final edits overwrite deleted keys, which would hide a copy that missed a delete.
    recordScans();
    finalEdits.stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .forEach(batch -> client.sendBulk(batch, "false"));
    recordScans();
  }

  /**
   * Repeats every kind of search until it succeeds, because a fault can have ended each earlier
   * one. The final edits have created all documents of {@link #SEARCHED_GROUP}.
   */
  void runSearches(IndexClient pageClient) throws TimeoutException {
    long startMicros = session.recording.getTimeMicros();
    Supplier<Set<SearchKind>> missingKinds =
        () ->
            session
                .recording
                .getHistory()
                .sliceHistory(startMicros, Long.MAX_VALUE)
                .findMissingSearchKinds();
    RandomGenerator random = new SplittableRandom(options.seed);
    deadline.waitUntil(
        () -> {
          client.sendSearchesOfBothKinds(SEARCHED_GROUP, random);
          client.sendScroll(SEARCHED_GROUP);
          client.searchPointInTime(SEARCHED_GROUP, pageClient);
          return missingKinds.get().isEmpty();
        },
        () -> "the final searches of the kinds " + missingKinds.get());
  }

  private void recordScans() throws TimeoutException {
    boolean superseded = true;
    for (int scanCount = 1; superseded; scanCount++) {
      List<CopyScan> scans = new ArrayList<>();
      deadline.waitUntil(
          () -> client.sendRefresh().succeeded() && scanCopies(scans),
          () -> "the final refresh and the scan of every copy");
      superseded = scanCount < MAX_SCAN_COUNT && !areCopiesEqual(scans);
      for (CopyScan scan : scans) {
        session.recording.addEvent(superseded ? scan.markSuperseded() : scan);
      }
      round++;
    }
  }

  /** Replaces the content of {@code scans}, and returns whether every copy was read. */
  private boolean scanCopies(List<CopyScan> scans) {
    scans.clear();
    Response response =
        session.sendGet("/_cat/shards/" + options.indexName + "?format=json&h=shard,state,node");
    for (JsonNode copy : response.json()) {
      if (List.of("STARTED", "RELOCATING").contains(copy.path("state").asText())) {
        // A relocating copy's node is followed by its target.
        CopyScan scan =
            client.scanCopy(
                round, copy.path("shard").asInt(), copy.path("node").asText().split(" -> ")[0]);
        if (scan == null) {
          return false;
        }
        scans.add(scan);
      }
    }
    return scans.size() >= options.shardCount * (options.replicaCount + 1);
  }

  private boolean areCopiesEqual(List<CopyScan> scans) {
    return scans.stream()
            .map(scan -> Map.entry(scan.shardNumber(), scan.documents()))
            .distinct()
            .count()
        == options.shardCount;
  }
}
