package wulan.simulator.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.routing.Preference;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.simulator.check.Checks;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.history.ClientHistory;
import wulan.simulator.history.GetCall;
import wulan.simulator.history.RefreshCall;
import wulan.simulator.history.SearchCall;
import wulan.simulator.history.WriteCall;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;

/**
 * Sends writes, gets, refreshes and searches for indices that are never deleted, and records them.
 */
public final class DocumentClient {
  private static final Logger LOG = LoggerFactory.getLogger(DocumentClient.class);

  private final ClientHistory history;
  private final GuaranteeChecker checker;
  private final RandomGenerator random;
  private final WriteGenerator generator;
  private final List<Failure> failures = new ArrayList<>();

  public DocumentClient(ClientHistory history, GuaranteeChecker checker, RandomGenerator random) {
    this.checker = checker;
    this.history = history;
    this.random = random;
    this.generator = new WriteGenerator(random);
  }

  /**
   * Returns the failures of requests, items and shards since the previous call, except refusals of
   * a document.
   */
  public List<Failure> takeFailures() {
    List<Failure> taken = List.copyOf(failures);
    failures.clear();
    return taken;
  }

  /** Writes a new source for each of {@code ids} in one request. */
  public List<WriteCall> indexDocuments(
      NodeProcess process, IndexMetadata index, List<String> ids, WriteOptions options) {
    return sendWrites(
        process,
        index,
        ids.stream().map(id -> generator.createIndexItem(index, id)).toList(),
        options,
        false);
  }

  /**
   * Sends one request with a random kind of write for each of {@code ids}. Like a feed's connector,
   * it then often sends the retryable items again, in order.
   */
  public List<WriteCall> writeDocuments(
      NodeProcess process, IndexMetadata index, List<String> ids, WriteOptions options) {
    return sendWrites(
        process,
        index,
        ids.stream().map(id -> generator.drawItem(index, id)).toList(),
        options,
        random.nextBoolean());
  }

  public void getDocuments(NodeProcess process, IndexMetadata index, List<String> ids) {
    long startTick = history.advanceTick();
    history.sendRequest(
        process,
        "get",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .readDocuments(toReads(index, ids), callback),
        Callback.<List<ReadOutcome>>createCallback(
            outcomes -> {
              for (int i = 0; i < ids.size(); i++) {
                recordGet(index, startTick, ids.get(i), outcomes.get(i));
              }
            },
            failure -> recordFailure(failure.getFailure())));
  }

  /** Refreshes the shards of {@code ids}. */
  public void refreshShards(
      NodeProcess process, IndexMetadata index, List<String> ids, Runnable onRefreshed) {
    long startTick = history.advanceTick();
    history.sendRequest(
        process,
        "refresh",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .refreshShards(toReads(index, ids), callback),
        Callback.<Unit>createCallback(
            _ -> {
              ids.forEach(
                  id ->
                      history.addCall(
                          new RefreshCall(index, startTick, history.advanceTick(), id, -1)));
              onRefreshed.run();
            },
            failure -> recordFailure(failure.getFailure())));
  }

  /**
   * Searches for all documents. Half of the searches ask for explanations, which need a fetch
   * round.
   */
  public void searchIndex(
      NodeProcess process,
      IndexMetadata index,
      Preference preference,
      long timeoutNanos,
      boolean allowPartialResults) {
    FetchOptions fetch =
        new FetchOptions(
            SourceFilter.ALL,
            true,
            true,
            true,
            random.nextBoolean(),
            List.of(),
            List.of(),
            null,
            List.of(),
            false,
            List.of());
    SearchRequest request =
        new SearchRequest(
            new SearchScope(List.of(index.name()), IndexOptions.DEFAULT, List.of(), preference),
            SearchBody.createBody(
                Query.MATCH_ALL, new HitsRequest(0, 10_000, List.of(), false, fetch)),
            timeoutNanos,
            allowPartialResults,
            random.nextInt(8) == 0);
    long startTick = history.advanceTick();
    Supplier<Set<ShardId>> staleShards = checker.getStaleReads().startSearch();
    history.sendRequest(
        process,
        "search",
        callback -> process.services().getSearchCoordinator().executeSearch(request, callback),
        Callback.<SearchResponse>createCallback(
            response -> {
              response.failures().forEach(failure -> recordFailure(failure.reason()));
              history.addCall(
                  new SearchCall(
                      index,
                      startTick,
                      history.advanceTick(),
                      allowPartialResults,
                      response,
                      staleShards.get()));
            },
            failure -> recordFailure(failure.getFailure())));
  }

  /** Sends {@code items} without their routing values, and the retryable ones once more. */
  public List<WriteCall> sendItems(
      NodeProcess process, IndexMetadata index, List<WriteItem> items, WriteOptions options) {
    return sendWrites(process, index, generator.renewTokens(index, items), options, true);
  }

  private List<WriteCall> sendWrites(
      NodeProcess process,
      IndexMetadata index,
      List<WriteItem> items,
      WriteOptions options,
      boolean retries) {
    long startTick = history.advanceTick();
    Map<String, WriteCall> predecessors = new HashMap<>();
    List<WriteCall> calls = new ArrayList<>();
    for (WriteItem item : items) {
      calls.add(
          predecessors.compute(
              item.id(), (_, predecessor) -> new WriteCall(index, startTick, item, predecessor)));
    }
    calls.forEach(history::addCall);
    LOG.info("sending {} with {}", calls, options);
    List<DocumentWrite> writes =
        items.stream()
            .map(
                item ->
                    new DocumentWrite(
                        index.name(),
                        item.id(),
                        item.routing(),
                        item.action(),
                        item.condition(),
                        false))
            .toList();
    history.sendRequest(
        process,
        "write",
        callback ->
            process.services().getDocumentCoordinator().writeDocuments(writes, options, callback),
        Callback.<List<WriteOutcome>>createCallback(
            outcomes -> {
              for (int i = 0; i < calls.size(); i++) {
                recordWrite(calls.get(i), outcomes.get(i).result(), options);
              }
              List<WriteItem> retryable = listRetryableItems(calls, outcomes);
              if (retries && !retryable.isEmpty()) {
                history.countEvent("write sent again");
                sendWrites(process, index, generator.renewTokens(index, retryable), options, false);
              }
            },
            failure ->
                calls.forEach(
                    call ->
                        recordWrite(call, new WriteResult.Failed(failure.getFailure()), options))));
    return calls;
  }

  /** Checks that sending the retryable items again would undo no later item of their documents. */
  private static List<WriteItem> listRetryableItems(
      List<WriteCall> calls, List<WriteOutcome> outcomes) {
    List<WriteItem> retryable = new ArrayList<>();
    for (int i = 0; i < calls.size(); i++) {
      WriteItem item = calls.get(i).getItem();
      switch (outcomes.get(i).result()) {
        case WriteResult.Failed(Failure failure) -> {
          if (failure.isRetryable()) {
            retryable.add(item);
          }
        }
        case WriteResult.Success _ ->
            Checks.checkCondition(
                retryable.stream().noneMatch(earlier -> earlier.id().equals(item.id())),
                () ->
                    "an item is retryable although a later one of its document succeeded: "
                        + outcomes);
      }
    }
    return retryable;
  }

  private void recordWrite(WriteCall call, WriteResult result, WriteOptions options) {
    call.completeCall(history.advanceTick(), result);
    LOG.info("completed {}", call);
    String id = call.getItem().id();
    switch (result) {
      case WriteResult.Success success -> {
        history.countEvent("write item " + success.kind());
        checker.checkDurability(call.computeShardId(id), success.seqNo());
        generator.observeDocument(
            call.getIndex(), id, success.seqNo(), success.primaryTerm(), success.version());
        Checks.checkCondition(
            success.kind() == WriteResult.Kind.NOOP
                || success.successfulCopyCount() >= options.requiredCopyCount(),
            () -> "fewer copies than required hold " + call);
        if (options.refresh() != RefreshPolicy.NONE) {
          history.addCall(
              new RefreshCall(
                  call.getIndex(), call.getStartTick(), call.getEndTick(), id, success.seqNo()));
        }
      }
      case WriteResult.Failed(Failure failure) -> {
        history.countEvent("write item " + failure.type());
        if (failure.status() > 409 || failure.type().equals(IndexResolver.INDEX_NOT_FOUND)) {
          recordFailure(failure);
        }
      }
    }
  }

  private void recordGet(IndexMetadata index, long startTick, String id, ReadOutcome outcome) {
    if (outcome.failure() != null) {
      recordFailure(outcome.failure());
      return;
    }
    StoredDocument document = outcome.document();
    GetCall get = new GetCall(index, startTick, history.advanceTick(), id, document);
    history.addCall(get);
    if (document != null) {
      checker.checkDurability(get.computeShardId(id), document.seqNo());
      generator.observeDocument(
          index, id, document.seqNo(), document.primaryTerm(), document.version());
    }
  }

  private void recordFailure(Failure failure) {
    failures.add(failure);
    LOG.info("the client receives {}", failure);
    for (Failure cause = failure; cause != null; cause = cause.cause()) {
      String type = cause.type();
      Checks.checkCondition(
          !type.equals(IndexResolver.INDEX_NOT_FOUND),
          () -> "P3: an acknowledged index is missing: " + failure);
      Checks.checkCondition(
          !type.equals("internal_error"), () -> "a request hit a defect: " + failure);
    }
  }

  private static List<DocumentRead> toReads(IndexMetadata index, List<String> ids) {
    return ids.stream().map(id -> new DocumentRead(index.name(), id, null, true)).toList();
  }
}
