package wulan.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import wulan.faults.history.Event.MetadataChange;
import wulan.faults.history.Event.MetadataRead;
import wulan.faults.history.Event.StatePoll;
import wulan.faults.load.HttpSession.Response;

/**
 * Changes and reads the metadata of indices beside the workload's own, and records it. Thread-safe.
 */
final class MetadataClient {
  private static final int CHANGES_PER_INDEX = 20;
  private static final int CHANGES_PER_ALIAS = 4;
  private static final int RETAINED_INDEX_COUNT = 3;
  private static final String TIMEOUT_PARAMETERS = "?timeout=20s&cluster_manager_timeout=20s";

  private final WorkloadOptions options;
  private final AtomicInteger changeCount = new AtomicInteger();

  /**
   * The indices whose creation was acknowledged and whose deletion has not been sent; oldest first.
   */
  private final Deque<String> indexNames = new ArrayDeque<>();

  MetadataClient(WorkloadOptions options) {
    this.options = options;
  }

  /** Creates an index, adds a field or an alias to the newest one, or deletes the oldest one. */
  void changeMetadata(HttpSession session) {
    int changeNumber = changeCount.getAndIncrement();
    String newestIndex;
    String obsoleteIndex;
    synchronized (indexNames) {
      newestIndex = indexNames.peekLast();
      obsoleteIndex = indexNames.size() > RETAINED_INDEX_COUNT ? indexNames.removeFirst() : null;
    }
    if (obsoleteIndex != null) {
      recordChange(
          session,
          obsoleteIndex,
          true,
          session.sendRequest("DELETE", "/" + obsoleteIndex + TIMEOUT_PARAMETERS, ""));
    } else if (changeNumber % CHANGES_PER_INDEX == 0) {
      String indexName = options.indexName + "-" + changeNumber;
      Response response =
          session.sendRequest(
              "PUT",
              "/" + indexName + TIMEOUT_PARAMETERS + "&wait_for_active_shards=0",
              "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": "
                  + options.replicaCount
                  + "}}");
      if (recordChange(session, indexName, false, response)) {
        synchronized (indexNames) {
          indexNames.addLast(indexName);
        }
      }
    } else if (newestIndex != null && changeNumber % CHANGES_PER_ALIAS == 0) {
      String aliasName = "alias-" + options.indexName + "-" + changeNumber;
      recordChange(
          session,
          newestIndex + "/" + aliasName,
          false,
          session.sendRequest(
              "PUT", "/" + newestIndex + "/_alias/" + aliasName + TIMEOUT_PARAMETERS, ""));
    } else if (newestIndex != null) {
      String fieldName = "field_" + changeNumber;
      recordChange(
          session,
          newestIndex + "/" + fieldName,
          false,
          session.sendRequest(
              "PUT",
              "/" + newestIndex + "/_mapping" + TIMEOUT_PARAMETERS,
              "{\"properties\": {\"" + fieldName + "\": {\"type\": \"keyword\"}}}"));
    }
  }

  MetadataRead readMetadata(HttpSession session) {
    Response response = session.sendGet("/" + options.indexName + "-*?cluster_manager_timeout=5s");
    Set<String> names = new TreeSet<>();
    if (response.isOk()) {
      response
          .json()
          .forEachEntry(
              (indexName, index) -> {
                names.add(indexName);
                index
                    .path("aliases")
                    .forEachEntry((aliasName, _) -> names.add(indexName + "/" + aliasName));
                index
                    .at("/mappings/properties")
                    .forEachEntry((fieldName, _) -> names.add(indexName + "/" + fieldName));
              });
    }
    return session.recording.addEvent(new MetadataRead(response.call(), names));
  }

  void pollState(HttpSession session) {
    Response response = session.sendGet("/_cluster/state/version,cluster_manager_node?local=true");
    JsonNode json = response.json();
    session.recording.addEvent(
        new StatePoll(
            response.call(),
            json.path("cluster_uuid").asText(),
            json.path("version").asLong(),
            json.path("state_uuid").asText(),
            json.path("cluster_manager_node").asText("")));
  }

  private static boolean recordChange(
      HttpSession session, String name, boolean deletion, Response response) {
    return session
        .recording
        .addEvent(
            new MetadataChange(
                response.call(), name, deletion, response.json().path("acknowledged").asBoolean()))
        .succeeded();
  }
}
