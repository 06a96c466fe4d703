package wulan.coordinator.document;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.routing.Preference;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/** Serves gets with {@code realtime=false}, which see what a search sees. Data loop only. */
public final class RefreshedReader {
  private static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private final Scheduler scheduler;
  private final ClusterView clusterView;
  private final MemoryBudgets memory;
  private final SearchCoordinator searchCoordinator;

  public RefreshedReader(
      NodeRuntime runtime, ClusterView clusterView, SearchCoordinator searchCoordinator) {
    this.scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.memory = runtime.getMemory();
    this.clusterView = clusterView;
    this.searchCoordinator = searchCoordinator;
  }

  /** Reads the documents one after another, and calls back with one outcome for each. */
  public void readDocuments(
      List<DocumentRead> reads, Preference preference, Callback<List<ReadOutcome>> callback) {
    ResponseBudget budget = memory.createResponseBudget();
    clusterView.awaitLease(
        LEASE_TIMEOUT_NANOS,
        callback.onResult(
            _ ->
                readRemaining(
                    reads,
                    preference,
                    budget,
                    new HashMap<>(),
                    new ArrayList<>(),
                    budget.closeBefore(callback))));
  }

  private void readRemaining(
      List<DocumentRead> reads,
      Preference preference,
      ResponseBudget budget,
      Map<ShardId, Failure> unavailableShards,
      List<ReadOutcome> outcomes,
      Callback<List<ReadOutcome>> callback) {
    if (outcomes.size() == reads.size()) {
      callback.onSuccess(outcomes);
      return;
    }
    readDocument(
        reads.get(outcomes.size()),
        preference,
        unavailableShards,
        outcome -> {
          Failure rejection = outcome.failure();
          // Each further search would wait as long for its own rejection.
          if (rejection != null && rejection.getKind() == FailureKind.REJECTED) {
            callback.onFailure(rejection.toException());
            return;
          }
          try {
            budget.reserveBytes(StoredDocument.countSourceBytes(outcome.document()));
          } catch (WulanException failure) {
            callback.onFailure(failure);
            return;
          }
          outcomes.add(outcome);
          scheduler.executeTask(
              () ->
                  readRemaining(reads, preference, budget, unavailableShards, outcomes, callback));
        });
  }

  /**
   * A shard in {@code unavailableShards} is not searched again, because that could wait as long.
   */
  private void readDocument(
      DocumentRead read,
      Preference preference,
      Map<ShardId, Failure> unavailableShards,
      Consumer<ReadOutcome> next) {
    IndexResolver.DocumentTarget target;
    String routingValue;
    try {
      target =
          IndexResolver.resolveReadTarget(clusterView.getState(), read.index(), read.routing());
      routingValue = PrimaryDispatch.getRoutingValue(target, read.id());
    } catch (WulanException failure) {
      next.accept(new ReadOutcome(null, null, failure.getFailure()));
      return;
    }
    IndexMetadata index = target.index().metadata();
    ShardId shardId =
        new ShardId(index.uuid(), DocumentRouting.computeShardNumber(index, routingValue));
    if (unavailableShards.containsKey(shardId)) {
      next.accept(new ReadOutcome(index, null, unavailableShards.get(shardId)));
      return;
    }
    // The routing selects the shard, so a list of shards could only hide the document.
    Preference copyPreference =
        new Preference(List.of(), preference.rule(), preference.arguments());
    SearchScope scope =
        new SearchScope(
            List.of(index.name()), IndexOptions.DEFAULT, List.of(routingValue), copyPreference);
    SearchRequest request =
        new SearchRequest(
            scope,
            SearchBody.createBody(
                new Query.Ids(List.of(read.id())), createHitsRequest(read.sourceFilter())),
            SearchRequest.DEFAULT_TIMEOUT_NANOS,
            false,
            false);
    Callback<SearchResponse> callback =
        Callback.createCallback(
            response ->
                next.accept(
                    new ReadOutcome(
                        getLatestMetadata(index),
                        response.hits().hits().stream()
                            .findFirst()
                            .map(RefreshedReader::toDocument)
                            .orElse(null),
                        null)),
            exception -> {
              Failure failure = exception.getFailure();
              if (failure.getKind() == FailureKind.UNAVAILABLE
                  || failure.getKind() == FailureKind.TIMEOUT) {
                unavailableShards.put(shardId, failure);
              }
              next.accept(new ReadOutcome(index, null, failure));
            });
    if (read.needsMapping()) {
      searchCoordinator.searchAndAwaitMappings(request, callback);
    } else {
      searchCoordinator.executeSearch(request, callback);
    }
  }

  private IndexMetadata getLatestMetadata(IndexMetadata index) {
    IndexState latest = clusterView.getState().getIndex(index.uuid());
    return latest == null ? index : latest.metadata();
  }

  private static HitsRequest createHitsRequest(SourceFilter sourceFilter) {
    return new HitsRequest(
        0,
        1,
        List.of(),
        false,
        new FetchOptions(
            sourceFilter,
            true,
            true,
            true,
            false,
            List.of(),
            List.of(),
            null,
            List.of(),
            false,
            List.of()));
  }

  /** A hit lacks the components that only a primary uses. */
  private static StoredDocument toDocument(Hit hit) {
    HitContent content = requireNonNull(hit.content());
    return new StoredDocument(
        content.primaryTerm(),
        hit.seqNo(),
        content.version(),
        false,
        content.routing(),
        content.source(),
        0,
        content.externalVersion(),
        0);
  }
}
