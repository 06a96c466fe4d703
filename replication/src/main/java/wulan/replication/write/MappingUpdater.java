package wulan.replication.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import wulan.api.write.WriteResult;
import wulan.replication.ReplicationContext;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.index.IndexState;
import wulan.state.index.PutMappingRequest;

/** Commits the dynamic mapping changes that a write needs, before it is resolved again. */
final class MappingUpdater {
  private final ReplicationContext context;
  private final IndexUuid indexUuid;

  MappingUpdater(ReplicationContext context, IndexUuid indexUuid) {
    this.context = context;
    this.indexUuid = indexUuid;
  }

  /** Returns the union of patches, each of which adds to the mapping that the earlier ones give. */
  static JsonNode combinePatches(Collection<JsonNode> patches) {
    ObjectNode combined = Json.createObject();
    ObjectNode fields = combined.putObject("properties");
    patches.forEach(patch -> patch.path("properties").forEachEntry(fields::set));
    return combined;
  }

  /**
   * Submits the combined patch. If the master refuses it, submits each distinct patch alone, and
   * fails the items whose patch is refused. Fails the callback if the master does not answer.
   */
  void updateMapping(
      PendingWrite write,
      WriteResolver.MappingNeeded needed,
      long mappingVersion,
      Callback<Unit> callback) {
    submitPatch(
        write,
        needed.combinedPatch(),
        Callback.createCallback(
            _ -> {
              if (getMappingVersion() == mappingVersion) {
                // Resolving again would ask for the same change without end.
                failItems(
                    write,
                    needed.patches().keySet(),
                    new Failure(
                        400,
                        "mapper_parsing_exception",
                        "the mapping cannot hold the document's new fields"));
              }
              callback.onSuccess(Unit.INSTANCE);
            },
            failure -> {
              if (!isRefusal(failure)) {
                callback.onFailure(failure);
              } else if (getMappingVersion() > mappingVersion) {
                callback.onSuccess(Unit.INSTANCE); // A concurrent change may decide the fields.
              } else {
                submitSeparately(write, needed.patches(), callback);
              }
            }));
  }

  private void submitSeparately(
      PendingWrite write, SortedMap<Integer, JsonNode> patches, Callback<Unit> callback) {
    Map<JsonNode, List<Integer>> itemsByPatch = new LinkedHashMap<>();
    patches.forEach(
        (itemIndex, patch) ->
            itemsByPatch.computeIfAbsent(patch, _ -> new ArrayList<>()).add(itemIndex));
    submitNext(write, itemsByPatch.entrySet().iterator(), callback);
  }

  private void submitNext(
      PendingWrite write,
      Iterator<Map.Entry<JsonNode, List<Integer>>> patches,
      Callback<Unit> callback) {
    if (!patches.hasNext()) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    Map.Entry<JsonNode, List<Integer>> patch = patches.next();
    submitPatch(
        write,
        patch.getKey(),
        Callback.createCallback(
            _ -> submitNext(write, patches, callback),
            failure -> {
              if (isRefusal(failure)) {
                failItems(write, patch.getValue(), failure.getFailure());
                submitNext(write, patches, callback);
              } else {
                callback.onFailure(failure);
              }
            }));
  }

  /**
   * The items that need no new field must still have the time to be executed. So without a master,
   * a request with several items waits for half of its remaining time.
   */
  private void submitPatch(PendingWrite write, JsonNode patch, Callback<ClusterState> callback) {
    if (!write.canFailItemsAlone()) {
      submitPatch(patch, write.call.deadlineNanos - context.scheduler.getNanos(), callback);
      return;
    }
    long halfNanos = (write.call.lastPartNanos - context.scheduler.getNanos()) / 2;
    submitPatch(
        patch,
        halfNanos,
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              long remainingNanos = write.call.lastPartNanos - context.scheduler.getNanos();
              if (failure.getFailure().isRetryable()
                  && context.masterClient.hasResponsiveMaster()) {
                submitPatch(patch, remainingNanos, callback);
              } else {
                callback.onFailure(failure);
              }
            }));
  }

  private void submitPatch(JsonNode patch, long timeoutNanos, Callback<ClusterState> callback) {
    context.masterClient.submitRequest(
        new PutMappingRequest(List.of(indexUuid), patch, true),
        MasterClient.Completion.APPLIED_LOCALLY,
        Math.max(1, timeoutNanos),
        callback);
  }

  private long getMappingVersion() {
    IndexState index = context.clusterView.getState().getIndex(indexUuid);
    return index == null ? Long.MAX_VALUE : index.metadata().mapping().version();
  }

  private static boolean isRefusal(WulanException failure) {
    return failure.getKind() == FailureKind.INVALID_REQUEST;
  }

  private static void failItems(
      PendingWrite write, Collection<Integer> itemIndexes, Failure failure) {
    itemIndexes.forEach(
        itemIndex -> write.knownResults[itemIndex] = new WriteResult.Failed(failure));
  }
}
