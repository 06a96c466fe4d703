package wulan.coordinator.search.shard;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchLoopView;
import wulan.coordinator.search.admission.SearchQueue;
import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.coordinator.search.protocol.SearchMessages.CollectStatistics;
import wulan.coordinator.search.protocol.SearchMessages.ContextOpened;
import wulan.coordinator.search.protocol.SearchMessages.FetchRequest;
import wulan.coordinator.search.protocol.SearchMessages.FetchResponse;
import wulan.coordinator.search.protocol.SearchMessages.FetchTopHits;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.coordinator.search.protocol.SearchMessages.OpenContext;
import wulan.coordinator.search.protocol.SearchMessages.QueryResult;
import wulan.coordinator.search.protocol.SearchMessages.RenewContext;
import wulan.coordinator.search.protocol.SearchMessages.RunQuery;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResponse;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResult;
import wulan.coordinator.search.protocol.SearchMessages.SmallQueryResult;
import wulan.coordinator.search.protocol.SearchMessages.StatisticsResult;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.replication.ReadableCopies;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.admin.SearchLoadReport;
import wulan.state.shard.ShardSearchCounter;

/**
 * Serves the searches of one data node: one request for all of its shards, which are searched once
 * they are {@linkplain ReadableCopies readable}, and reduced to one result. Search loop only.
 */
public final class ShardSearchService {
  /** Longer than the interval at which the count of copied bytes is updated. */
  private static final long COPY_ACTIVITY_NANOS = Nanos.ofSeconds(2);

  /** A result of up to this size is encoded and decoded on the event loops, with its response. */
  private static final long MAX_SMALL_RESULT_BYTES = 32 << 10;

  /** A fetch of up to this many hits is expected to be short. */
  private static final int MAX_SHORT_FETCH_COUNT = 20;

  @FunctionalInterface
  private interface Fetcher {
    List<Hit> fetchHits(Runnable checkDeadline) throws IOException;
  }

  private final Lane lane;
  private final Scheduler scheduler;
  private final MemoryBudgets memory;
  private final NodeFormat format;
  private final NodeIdentity identity;
  private final ShardAcquisition.Services acquisitionServices;
  private final SearchLoopView clusterView;
  private final NodeSearcher searcher;
  private final ShardSearchCounter counter;
  private final LongConsumer latencyListener;
  private final SearchQueue queue;
  private final ReaderContexts contexts;
  private final PendingFetches pendingFetches;
  private final LongSupplier copiedBytes;
  private long lastCopiedBytes;
  private long copyingUntilNanos;

  /**
   * {@code latencyListener} receives the nanoseconds from each search's arrival to its answer.
   * {@code copiedBytes} returns the bytes that recoveries have sent and received so far.
   */
  public ShardSearchService(
      NodeRuntime runtime,
      ClusterView clusterView,
      ReadableCopies copies,
      NodeSearcher searcher,
      ShardSearchCounter counter,
      LongSupplier copiedBytes,
      LongConsumer latencyListener) {
    this.lane = runtime.getLane(Lane.Kind.SEARCH);
    this.scheduler = lane.scheduler();
    this.memory = runtime.getMemory();
    this.format = runtime.getFormat();
    this.identity = runtime.getIdentity();
    this.acquisitionServices =
        new ShardAcquisition.Services(
            runtime.getLane(Lane.Kind.DATA).scheduler(),
            clusterView,
            copies,
            searcher,
            new AtomicInteger());
    this.searcher = searcher;
    this.counter = counter;
    this.copiedBytes = copiedBytes;
    this.latencyListener = latencyListener;
    this.queue = new SearchQueue(scheduler, runtime.getSearchExecutor());
    this.contexts = new ReaderContexts(scheduler, memory.searchState);
    this.pendingFetches = new PendingFetches(scheduler, memory, runtime.getIdentity().bootId());
    lane.rpc()
        .registerAbortableHandler(
            ShardsRequest.class,
            (sender, request, call, reply) ->
                new Execution(sender, request, call, reply).startExecution());
    lane.rpc().registerAbortableHandler(FetchRequest.class, this::fetchHits);
    lane.rpc().registerAbortableHandler(FetchTopHits.class, this::fetchTopHits);
    lane.rpc()
        .registerHandler(
            SearchMessages.ProbeRequest.class,
            (_, request, reply) -> {
              checkBootId(request.bootId());
              acquisitionServices
                  .dataLoop()
                  .executeTask(() -> reply.dispatchOn(scheduler).onSuccess(Unit.INSTANCE));
            });
    lane.network()
        .registerHandler(
            RenewContext.class,
            (_, message) -> contexts.renewContext(message.contextId(), message.keepAliveNanos()));
    this.clusterView = new SearchLoopView(clusterView, runtime);
    this.clusterView.addIndexListener(
        state -> {
          contexts.closeDeleted(state);
          queue.removeDeletedIndices(state);
        });
  }

  /** Returns the number of queued and running searches. */
  public int getQueueLength() {
    return queue.getLength();
  }

  /** Returns the number of scrolls and points in time that keep readers on this node. */
  public int getContextCount() {
    return contexts.getCount();
  }

  static void releaseReaders(List<Shard> shards) {
    AlignedShards.listReferences(shards).forEach(NodeSearcher.ShardReader::releaseReference);
  }

  /** {@code shards} are sorted by ordinal, so those of one index are adjacent. */
  private void countSearches(List<Shard> shards) {
    if (shards instanceof AlignedShards aligned) {
      counter.addSearches(
          shards.getFirst().id().index(),
          new SearchLoadReport.Work(shards.size(), aligned.getReader().getDocumentCount()));
      return;
    }
    for (int start = 0, end = 0; start < shards.size(); start = end) {
      IndexUuid index = shards.get(start).id().index();
      long documentCount = 0;
      for (; end < shards.size() && shards.get(end).id().index().equals(index); end++) {
        documentCount += shards.get(end).reader().getDocumentCount();
      }
      counter.addSearches(index, new SearchLoadReport.Work(end - start, documentCount));
    }
  }

  private void checkBootId(long bootId) {
    if (bootId != identity.bootId()) {
      throw SearchFailures.createNoCopy("the node has restarted").toException();
    }
  }

  private boolean isCopyingFiles() {
    long byteCount = copiedBytes.getAsLong();
    if (byteCount != lastCopiedBytes) {
      lastCopiedBytes = byteCount;
      copyingUntilNanos = scheduler.getNanos() + COPY_ACTIVITY_NANOS;
    }
    return scheduler.getNanos() < copyingUntilNanos;
  }

  private void fetchHits(
      NodeIdentity sender,
      FetchRequest request,
      Rpc.RunningCall call,
      Callback<FetchResponse> reply) {
    PendingFetches.Entry entry = pendingFetches.takeEntry(request.fetchId(), false);
    List<Hit> hits = Arrays.stream(request.ranks()).mapToObj(entry.hits()::get).toList();
    runFetch(
        sender,
        entry,
        hits.size(),
        request.timeoutNanos(),
        call,
        reply,
        checkDeadline -> searcher.fetchHits(entry.request(), entry.shards(), hits, checkDeadline));
  }

  private void fetchTopHits(
      NodeIdentity sender,
      FetchTopHits request,
      Rpc.RunningCall call,
      Callback<FetchResponse> reply) {
    PendingFetches.Entry entry = pendingFetches.takeEntry(request.fetchId(), true);
    runFetch(
        sender,
        entry,
        request.hits().size(),
        request.timeoutNanos(),
        call,
        reply,
        checkDeadline ->
            searcher.fetchTopHits(entry.request(), entry.shards(), request.hits(), checkDeadline));
  }

  /** Runs {@code fetcher} in the pool, and releases {@code entry}. */
  private void runFetch(
      NodeIdentity sender,
      PendingFetches.Entry entry,
      int hitCount,
      long timeoutNanos,
      Rpc.RunningCall call,
      Callback<FetchResponse> reply,
      Fetcher fetcher) {
    ShardsWork work =
        new ShardsWork(
            scheduler,
            memory,
            queue,
            entry.shards().getFirst().id().index(),
            call,
            scheduler.getNanos() + timeoutNanos);
    work.setUsageListener(call::reportHeapUsage);
    work.setLatestShards(entry.shards());
    work.setShort(hitCount <= MAX_SHORT_FETCH_COUNT);
    ResponseBudget budget = work.getBudget();
    work.submitTask(
        () -> {
          try {
            List<Hit> fetchedHits = fetcher.fetchHits(work::checkDeadline);
            budget.reserveBytes(fetchedHits.stream().mapToLong(Hit::estimateContentBytes).sum());
            return new FetchResponse(fetchedHits);
          } finally {
            entry.releaseEntry();
          }
        },
        budget.closeAfterReply(lane, sender.address(), reply));
  }

  /**
   * One request. Its fields pass from the search loop, through the data loop and the pool, back to
   * the search loop.
   */
  private final class Execution {
    private final ShardsRequest request;
    private final IndexUuid firstIndex;
    private final boolean local;
    private final Callback<ShardsResponse> reply;
    private final long startNanos = scheduler.getNanos();
    private final ShardsWork work;
    private final Map<Integer, Failure> failures;
    private List<Shard> shards = List.of();
    private long readWaitNanos;
    private long stateVersion;

    Execution(
        NodeIdentity sender,
        ShardsRequest request,
        Rpc.RunningCall call,
        Callback<ShardsResponse> reply) {
      this.request = request;
      this.firstIndex = request.indices().getFirst().index();
      this.local = sender.bootId() == identity.bootId();
      this.work =
          new ShardsWork(
              scheduler, memory, queue, firstIndex, call, startNanos + request.timeoutNanos());
      work.setUsageListener(call::reportHeapUsage);
      this.reply = work.getBudget().closeAfterReply(lane, sender.address(), reply);
      this.failures = work.getFailures();
    }

    /** The readers of a scroll or a point in time do not depend on the state. */
    void startExecution() {
      if (request.contextId() != 0 && request.operation() instanceof OpenContext renewal) {
        contexts.renewContext(request.contextId(), renewal.keepAliveNanos());
        sendResult(new ContextOpened());
        return;
      }
      queue.checkCapacity(firstIndex);
      if (request.inSyncProof() != null) {
        checkBootId(request.inSyncProof().bootId());
      }
      if (request.contextId() == 0 && request.bootId() != 0) {
        checkBootId(request.bootId());
      }
      if (request.minStateVersion() == 0) {
        acquireShards();
        return;
      }
      Callback<ClusterState> callback =
          Callback.createCallback(
              _ -> acquireShards(),
              _ -> {
                Failure failure =
                    SearchFailures.createNoCopy("the node has not applied the latest mapping");
                for (IndexShards index : request.indices()) {
                  for (int number : index.shardNumbers()) {
                    failures.put(index.firstOrdinal() + number, failure);
                  }
                }
                sendResult(null);
              });
      clusterView.awaitVersion(request.minStateVersion(), request.readWaitNanos(), callback);
    }

    private void acquireShards() {
      ClusterState state = clusterView.view().getState();
      if (request.contextId() != 0) {
        List<Shard> keptShards = acquireKeptShards();
        if (request.minStateVersion() > 0) {
          ShardAcquisition.applyMetadata(keptShards, state);
        }
        runOperation(keptShards, state.version());
      } else {
        new ShardAcquisition(acquisitionServices, request, failures, this::runOperation)
            .acquireShards();
      }
    }

    private List<Shard> acquireKeptShards() {
      boolean isSameProcess = request.bootId() == 0 || request.bootId() == identity.bootId();
      List<Shard> keptShards = new ArrayList<>();
      for (IndexShards index : request.indices()) {
        for (int number : index.shardNumbers()) {
          int ordinal = index.firstOrdinal() + number;
          Shard shard = isSameProcess ? contexts.acquireShard(request.contextId(), ordinal) : null;
          if (shard == null) {
            failures.put(
                ordinal, SearchFailures.createContextMissing(Long.toString(request.contextId())));
          } else {
            keptShards.add(shard);
          }
        }
      }
      keptShards.sort(Comparator.comparingInt(Shard::ordinal));
      return keptShards;
    }

    /** Runs on the search loop or on the data loop. */
    private void runOperation(List<Shard> acquiredShards, long appliedVersion) {
      stateVersion = appliedVersion;
      shards = acquiredShards;
      readWaitNanos = scheduler.getNanos() - startNanos;
      if (shards.isEmpty()) {
        scheduler.executeTask(() -> sendResult(null));
        return;
      }
      countSearches(shards);
      if (request.contextId() == 0) {
        work.setLatestShards(shards);
      }
      switch (request.operation()) {
        case RunQuery query -> runQuery(query);
        case CollectStatistics(EncodedShardRequest encoded) ->
            work.submitTask(
                () -> {
                  ShardSearchRequest decoded = encoded.decodeRequest();
                  return ScoreStatistics.sumStatistics(
                      work.runIsolatingFailures(
                          shards,
                          false,
                          subset ->
                              searcher.collectStatistics(decoded, subset, work::checkDeadline)));
                },
                Callback.createCallback(
                    statistics -> {
                      releaseReaders(shards);
                      sendResult(new StatisticsResult(statistics));
                    },
                    this::failExecution));
        case OpenContext open ->
            work.submitTask(
                this::switchToLongLivedReaders,
                Callback.createCallback(_ -> openContext(open), this::failExecution));
      }
    }

    private void runQuery(RunQuery query) {
      int shapeHash = query.request().shapeHash();
      work.setShort(queue.isShort(firstIndex, shapeHash));
      new NodeQuery(searcher, query, shards, work, MAX_SMALL_RESULT_BYTES, this::wrapResult)
          .runQuery(
              queue.chooseTaskCount(firstIndex, shapeHash, shards.size()),
              Callback.createCallback(
                  outcome -> completeQuery(query, outcome), this::failExecution));
    }

    /** Encodes a result for another node on the pool thread, whose caches still hold it. */
    private EncodedMessage wrapResult(PartialResult result) {
      return local
          ? EncodedMessage.encodeMessage(result)
          : EncodedMessage.encodeNow(
              result, format.getBootRecord().formatVersion(), result.estimateEncodedBytes());
    }

    private Unit switchToLongLivedReaders() throws IOException {
      for (int i = 0; i < shards.size(); i++) {
        Shard shard = shards.get(i);
        NodeSearcher.ShardReader reader = searcher.acquireLongLivedReader(shard);
        shards.set(
            i, new Shard(shard.ordinal(), shard.id(), shard.index(), shard.filter(), reader));
        shard.reader().releaseReference();
      }
      return Unit.INSTANCE;
    }

    private void openContext(OpenContext open) {
      // The long-lived readers are later than the acquired ones, and can have further fields.
      ShardAcquisition.applyMetadata(shards, clusterView.view().getState());
      try {
        contexts.openContext(open, shards);
      } catch (WulanException failure) {
        failExecution(failure);
        return;
      }
      releaseReaders(shards);
      sendResult(new ContextOpened());
    }

    private void completeQuery(RunQuery query, NodeQuery.Outcome outcome) {
      queue.recordRunTime(firstIndex, query.request().shapeHash(), work.getRunNanos());
      long latencyNanos = scheduler.getNanos() - startNanos;
      long fetchId = 0;
      if (outcome.fullyFetched() && !outcome.hasDeferredHits()) {
        releaseReaders(shards);
      } else {
        fetchId = pendingFetches.addFetch(outcome, shards, latencyNanos);
      }
      latencyListener.accept(latencyNanos);
      sendResult(
          outcome.result() != null
              ? new SmallQueryResult(
                  outcome.result(), outcome.resultBytes(), fetchId, outcome.truncated())
              : new QueryResult(
                  requireNonNull(outcome.encodedResult()),
                  outcome.resultBytes(),
                  fetchId,
                  outcome.truncated(),
                  outcome.hasDeferredHits()));
    }

    private void sendResult(@Nullable ShardsResult result) {
      reply.onSuccess(
          new ShardsResponse(
              result,
              failures,
              queue.getLength(),
              readWaitNanos + work.getRunNanos(),
              isCopyingFiles(),
              stateVersion,
              work.getQueueNanos() + (local ? 0 : lane.lagMeter().sampleBacklogNanos()),
              searcher.isImportingCopies()));
    }

    private void failExecution(WulanException failure) {
      releaseReaders(shards);
      reply.onFailure(failure);
    }
  }
}
