package wulan.simulator.client;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.history.ClientCall;
import wulan.simulator.history.ClientHistory;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.settings.Settings;

/**
 * Creates and deletes one index name again and again, also implicitly by writes. It checks that a
 * document is gone once its index is deleted, and stays until then.
 */
public final class TemporaryIndexClient {
  private static final String NAME = "temporary";

  private record Document(String id, long startTick, long endTick) {}

  private final ClientHistory history;
  private final AdminClient admin;
  private final GuaranteeChecker checker;
  private final List<Document> documents = new ArrayList<>();

  /** When the deletion of each index was first acknowledged, or {@link ClientCall#NEVER}. */
  private final Map<IndexUuid, Long> deletionTicks = new TreeMap<>();

  public TemporaryIndexClient(ClientHistory history, AdminClient admin, GuaranteeChecker checker) {
    this.history = history;
    this.admin = admin;
    this.checker = checker;
  }

  public void createIndex(NodeProcess process) {
    admin.submitRequest(process, admin.describeIndex(NAME, 2, 1, Settings.EMPTY), _ -> {});
  }

  public void deleteIndex(NodeProcess process) {
    IndexUuid uuid = process.getState().indexNames().get(NAME);
    if (uuid != null) {
      deletionTicks.putIfAbsent(uuid, ClientCall.NEVER);
      admin.deleteIndex(
          process, uuid, () -> deletionTicks.merge(uuid, history.advanceTick(), Math::min));
    }
  }

  public void writeDocument(NodeProcess process) {
    long startTick = history.advanceTick();
    String id = "temporary-" + startTick;
    DocumentWrite write =
        new DocumentWrite(
            NAME,
            id,
            id,
            new WriteItem.Create(Json.toBytes(Map.of("write", startTick))),
            WriteItem.Condition.NONE,
            false);
    history.sendRequest(
        process,
        "temporary write",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .writeDocuments(List.of(write), WriteOptions.DEFAULT, callback),
        Callback.<List<WriteOutcome>>createCallback(
            outcomes -> {
              WriteResult result = outcomes.getFirst().result();
              checkCondition(
                  !(result instanceof WriteResult.Failed(Failure failure)
                      && failure.status() == 409),
                  () -> "the creation of " + id + " conflicted with its own retry");
              if (result instanceof WriteResult.Success) {
                documents.add(new Document(id, startTick, history.advanceTick()));
              }
            },
            _ -> {}));
  }

  /** Reads the document of the latest acknowledged write, if there is one. */
  public void getDocument(NodeProcess process) {
    if (documents.isEmpty()) {
      return;
    }
    Document document = documents.getLast();
    long startTick = history.advanceTick();
    history.sendRequest(
        process,
        "temporary get",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .readDocuments(List.of(new DocumentRead(NAME, document.id, null, true)), callback),
        Callback.<List<ReadOutcome>>createCallback(
            outcomes -> checkOutcome(document, startTick, outcomes.getFirst()), _ -> {}));
  }

  private void checkOutcome(Document document, long startTick, ReadOutcome outcome) {
    IndexMetadata index = outcome.index();
    Failure failure = outcome.failure();
    if (outcome.document() != null) {
      checkCondition(
          deletionTicks.getOrDefault(requireNonNull(index).uuid(), ClientCall.NEVER) > startTick,
          () -> "P3: " + document + " was read from a deleted index");
    } else if (failure == null || failure.type().equals(IndexResolver.INDEX_NOT_FOUND)) {
      boolean mayBeDeleted =
          deletionTicks.values().stream().anyMatch(tick -> tick > document.startTick);
      boolean mayBeRolledBack =
          index != null
              && !checker.isChecked(
                  new ShardId(
                      index.uuid(), DocumentRouting.computeShardNumber(index, document.id)));
      checkCondition(
          mayBeDeleted || mayBeRolledBack,
          () -> "P1 or P3: " + document + " is missing, but its index was not deleted: " + outcome);
    }
  }
}
