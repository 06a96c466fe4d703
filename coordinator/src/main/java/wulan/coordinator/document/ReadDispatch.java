package wulan.coordinator.document;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.coordinator.admission.Permit;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.GetRequest;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.ClusterState;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/** Delivers the gets of one request. They are safe to repeat. */
final class ReadDispatch extends PrimaryDispatch<DocumentRead, GetResponse> {
  /** Each filter is tested against every large value of a shard batch. */
  private static final int MAX_FILTER_COUNT = 8;

  private final Callback<List<ReadOutcome>> callback;
  private final Permit permit;
  private final ResponseBudget budget;
  private ReadOutcome[] outcomes = {};

  /** The reads, by item index, whose index was removed. Their names are resolved again. */
  private final Map<Integer, DocumentRead> reroutedReads = new LinkedHashMap<>();

  /** For each shard with a corrupt document, how many of its first items an attempt carries. */
  private final Map<ShardId, Integer> maxItemCounts = new HashMap<>();

  ReadDispatch(
      DispatchContext context,
      long deadlineNanos,
      Permit permit,
      Callback<List<ReadOutcome>> callback) {
    super(context, deadlineNanos);
    this.budget = context.memory().createResponseBudget();
    this.permit = permit;
    this.callback = budget.closeBefore(callback);
  }

  void startReads(List<DocumentRead> reads) {
    ClusterState state = context.clusterView().getState();
    outcomes = new ReadOutcome[reads.size()];
    for (int i = 0; i < outcomes.length; i++) {
      DocumentRead read = reads.get(i);
      try {
        IndexResolver.DocumentTarget target =
            IndexResolver.resolveReadTarget(state, read.index(), read.routing());
        IndexBlock.checkReadable(target.index().metadata());
        addItem(target, read.id(), i, read);
      } catch (WulanException failure) {
        outcomes[i] = new ReadOutcome(null, null, failure.getFailure());
      }
    }
    startDelivery();
  }

  @Override
  protected GetRequest createRequest(
      long stateVersion, long timeoutNanos, List<ShardBatch<DocumentRead>> nodeBatches) {
    List<GetRequest.Shard> shards = new ArrayList<>(nodeBatches.size());
    for (ShardBatch<DocumentRead> batch : nodeBatches) {
      List<String> ids = new ArrayList<>(batch.items.size());
      Set<SourceFilter> filters = new LinkedHashSet<>();
      for (DocumentRead read : batch.items.subList(0, countSentItems(batch))) {
        ids.add(read.id());
        if (read.sourceFilter().enabled()) {
          filters.add(read.sourceFilter());
        }
      }
      shards.add(
          new GetRequest.Shard(
              batch.shardId,
              ids,
              filters.size() > MAX_FILTER_COUNT
                  ? List.of(SourceFilter.ALL)
                  : List.copyOf(filters)));
    }
    return new GetRequest(stateVersion, timeoutNanos, shards);
  }

  @Override
  protected void handleOutcome(
      ShardBatch<DocumentRead> batch, GetResponse response, int outcomeIndex) {
    permit.recordDelay(response.queueNanos());
    switch (response.shards().get(outcomeIndex)) {
      case GetResponse.Completed completed -> {
        IndexMetadata index = findCoveringMetadata(batch, completed);
        if (index == null) {
          batch.lastProblem = "this node has not applied the mapping of the document";
          return;
        }
        try {
          for (StoredDocument document : completed.documents()) {
            budget.reserveBytes(StoredDocument.countSourceBytes(document));
          }
        } catch (WulanException failure) {
          failBatch(batch, failure.getFailure());
          return;
        }
        for (int i = 0; i < completed.documents().size(); i++) {
          outcomes[batch.itemIndices.get(i)] =
              new ReadOutcome(index, completed.documents().get(i), null);
        }
        removeSentItems(batch);
      }
      case GetResponse.Failed(Failure failure)
          when failure.type().equals(ShardFailures.CORRUPT_RECORD)
              || failure.type().equals(ShardFailures.READ_FAILED) ->
          isolateCorruptItem(batch, failure);
      case GetResponse.Failed(Failure failure) -> handleRefusal(batch, failure);
    }
  }

  private int countSentItems(ShardBatch<DocumentRead> batch) {
    return Math.min(
        batch.items.size(), maxItemCounts.getOrDefault(batch.shardId, batch.items.size()));
  }

  /**
   * One corrupt or unreadable document fails a whole attempt, so attempts are halved until it is
   * alone.
   */
  private void isolateCorruptItem(ShardBatch<DocumentRead> batch, Failure failure) {
    int sentCount = countSentItems(batch);
    if (sentCount > 1) {
      maxItemCounts.put(batch.shardId, sentCount / 2);
      batch.prepared = true;
    } else {
      outcomes[batch.itemIndices.getFirst()] = new ReadOutcome(batch.index, null, failure);
      removeSentItems(batch);
    }
  }

  /** Called once the sent items have their outcomes. Any others are sent at once. */
  private void removeSentItems(ShardBatch<DocumentRead> batch) {
    int sentCount = countSentItems(batch);
    if (sentCount == batch.items.size()) {
      finishBatch(batch);
      return;
    }
    batch.items.subList(0, sentCount).clear();
    batch.itemIndices.subList(0, sentCount).clear();
    maxItemCounts.put(batch.shardId, 2 * sentCount);
    batch.prepared = true;
  }

  /** Returns metadata with every mapping version that {@code batch} needs, or null if none has. */
  private @Nullable IndexMetadata findCoveringMetadata(
      ShardBatch<DocumentRead> batch, GetResponse.Completed completed) {
    long requiredVersion = 0;
    for (int i = 0; i < completed.documents().size(); i++) {
      StoredDocument document = completed.documents().get(i);
      if (document != null && batch.items.get(i).needsMapping()) {
        requiredVersion = Math.max(requiredVersion, document.mappingVersion());
      }
    }
    if (batch.index.mapping().version() >= requiredVersion) {
      return batch.index;
    }
    IndexState current = context.clusterView().getState().getIndex(batch.index.uuid());
    return current != null && current.metadata().mapping().version() >= requiredVersion
        ? current.metadata()
        : null;
  }

  @Override
  protected void recordFailure(ShardBatch<DocumentRead> batch, Failure failure) {
    Failure reported =
        failure.type().equals(ShardFailures.NOT_PRIMARY)
            ? failure.withType("no_shard_available_action_exception")
            : failure;
    for (int i = 0; i < batch.items.size(); i++) {
      outcomes[batch.itemIndices.get(i)] = new ReadOutcome(batch.index, null, reported);
      if (isIndexRemoved(batch)) {
        reroutedReads.put(batch.itemIndices.get(i), batch.items.get(i));
      }
    }
  }

  @Override
  protected void completeRequest() {
    if (reroutedReads.isEmpty()) {
      callback.onSuccess(Arrays.asList(outcomes));
      return;
    }
    Callback<List<ReadOutcome>> merge =
        callback.onResult(
            newOutcomes -> {
              Iterator<ReadOutcome> remaining = newOutcomes.iterator();
              reroutedReads.keySet().forEach(itemIndex -> outcomes[itemIndex] = remaining.next());
              callback.onSuccess(Arrays.asList(outcomes));
            });
    new ReadDispatch(context, deadlineNanos, permit, merge)
        .startReads(List.copyOf(reroutedReads.values()));
  }
}
