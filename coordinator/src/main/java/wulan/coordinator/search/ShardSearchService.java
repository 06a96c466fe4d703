package wulan.coordinator.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.coordinator.search.SearchMessages.CollectStatistics;
import wulan.coordinator.search.SearchMessages.ContextOpened;
import wulan.coordinator.search.SearchMessages.FetchRequest;
import wulan.coordinator.search.SearchMessages.FetchResponse;
import wulan.coordinator.search.SearchMessages.IndexShards;
import wulan.coordinator.search.SearchMessages.OpenContext;
import wulan.coordinator.search.SearchMessages.QueryResult;
import wulan.coordinator.search.SearchMessages.RenewContext;
import wulan.coordinator.search.SearchMessages.RunQuery;
import wulan.coordinator.search.SearchMessages.ShardsRequest;
import wulan.coordinator.search.SearchMessages.ShardsResponse;
import wulan.coordinator.search.SearchMessages.ShardsResult;
import wulan.coordinator.search.SearchMessages.StatisticsResult;
import wulan.replication.ReadableCopies;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ResponseBudget;
import wulan.runtime.Scheduler;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterView;
import wulan.state.IndexState;
import wulan.state.ShardSearchCounter;
import wulan.state.admin.SearchLoadReport;

/**
 * Serves the searches of one data node: one request for all of its shards, which are searched once
 * they are {@linkplain ReadableCopies readable}, and reduced to one result. Data loop only.
 */
public final class ShardSearchService {
  /**
   * While searches take longer than this, one that finds the pool idle is split among its threads.
   */
  private static final long MIN_SPLIT_NANOS = Nanos.ofMillis(3);

  private static final int MAX_TASK_COUNT = 8;

  /**
   * The most searches that wait for the state lease or a readable copy; a further one is rejected.
   */
  static final int MAX_WAIT_COUNT = 10_000;

  private static final Failure WAIT_REJECTION =
      WulanException.createRejection(
              MAX_WAIT_COUNT + " shard searches already wait for a copy on this node")
          .getFailure();

  private final Lane lane;
  private final Scheduler scheduler;
  private final ClusterView clusterView;
  private final ReadableCopies copies;
  private final NodeSearcher searcher;
  private final ShardSearchCounter counter;
  private final LongConsumer latencyListener;
  private final SearchQueue queue;
  private final ReaderContexts contexts;
  private final PendingFetches pendingFetches;
  private long meanRunNanos;
  private int waitCount;

  /** {@code latencyListener} receives the nanoseconds from each search's arrival to its answer. */
  public ShardSearchService(
      NodeRuntime runtime,
      ClusterView clusterView,
      ReadableCopies copies,
      NodeSearcher searcher,
      ShardSearchCounter counter,
      LongConsumer latencyListener) {
    this.lane = runtime.getLane(Lane.Kind.DATA);
    this.scheduler = lane.scheduler();
    this.clusterView = clusterView;
    this.copies = copies;
    this.searcher = searcher;
    this.counter = counter;
    this.latencyListener = latencyListener;
    this.queue =
        new SearchQueue(scheduler, runtime.getExecutor(NodeRuntime.Pool.SEARCH, scheduler));
    this.contexts = new ReaderContexts(scheduler);
    this.pendingFetches = new PendingFetches(scheduler, runtime.getIdentity().bootId());
    lane.rpc()
        .registerHandler(
            ShardsRequest.class,
            (sender, request, reply) -> {
              queue.checkCapacity();
              new Execution(sender, request, reply).startExecution();
            });
    lane.rpc().registerHandler(FetchRequest.class, this::fetchHits);
    lane.network()
        .registerHandler(
            RenewContext.class,
            (_, message) -> contexts.renewContext(message.contextId(), message.keepAliveNanos()));
    clusterView.addListener(
        (previous, current, _) -> {
          if (previous.indexNames() != current.indexNames()) {
            contexts.closeDeleted(current);
          }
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
    for (Shard shard : shards) {
      shard.reader().releaseReference();
    }
  }

  /** {@code shards} are sorted by ordinal, so those of one index are adjacent. */
  private void countSearches(List<Shard> shards) {
    for (int start = 0, end = 0; start < shards.size(); start = end) {
      IndexUuid index = shards.get(start).id().index();
      long documentCount = 0;
      for (; end < shards.size() && shards.get(end).id().index().equals(index); end++) {
        documentCount += shards.get(end).reader().getDocumentCount();
      }
      counter.addSearches(index, new SearchLoadReport.Work(end - start, documentCount));
    }
  }

  private int chooseTaskCount(int shardCount) {
    return meanRunNanos > MIN_SPLIT_NANOS && queue.getLength() == 0
        ? Math.min(shardCount, MAX_TASK_COUNT)
        : 1;
  }

  private void fetchHits(NodeIdentity sender, FetchRequest request, Callback<FetchResponse> reply) {
    PendingFetches.Entry entry = pendingFetches.findFetch(request.fetchId());
    if (entry == null) {
      throw SearchFailures.createContextMissing(Long.toString(request.fetchId())).toException();
    }
    entry.shards().forEach(shard -> shard.reader().retainReference());
    ResponseBudget budget = new ResponseBudget();
    queue.submitTask(
        () -> {
          try {
            List<Hit> hits = Arrays.stream(request.ranks()).mapToObj(entry.hits()::get).toList();
            List<Hit> fetchedHits = searcher.fetchHits(entry.job(), entry.shards(), hits);
            budget.reserveBytes(fetchedHits.stream().mapToLong(Hit::estimateContentBytes).sum());
            return new FetchResponse(fetchedHits);
          } finally {
            releaseReaders(entry.shards());
          }
        },
        budget.closeAfterReply(lane, sender.address(), reply));
  }

  /** One request. Its fields pass from the data loop to one pool task and back. */
  private final class Execution {
    private final ShardsRequest request;
    private final Callback<ShardsResponse> reply;
    private final long startNanos = scheduler.getNanos();
    private final List<Shard> shards = new ArrayList<>();
    private final ShardsWork work;
    private final Map<Integer, Failure> failures;
    private int pendingAcquireCount = 1;
    private long readWaitNanos;

    Execution(NodeIdentity sender, ShardsRequest request, Callback<ShardsResponse> reply) {
      this.request = request;

      this.work = new ShardsWork(scheduler, startNanos + request.timeoutNanos());
      this.reply = work.getBudget().closeAfterReply(lane, sender.address(), reply);
      this.failures = work.getFailures();
    }

    /**
     * A node without the state lease may have missed the removal of its copies, so it does not
     * search them. The readers of a scroll or a point in time do not depend on the state.
     */
    void startExecution() {
      if (request.contextId() != 0) {
        acquireShards();
        return;
      }
      if (waitCount >= MAX_WAIT_COUNT) {
        throw WAIT_REJECTION.toException();
      }
      waitCount++;
      clusterView.awaitLease(
          request.readWaitNanos(),
          Callback.createCallback(
              _ -> {
                waitCount--;
                acquireShards();
              },
              _ -> {
                waitCount--;
                failAllShards(
                    SearchFailures.createNoCopy(
                        "neither a master nor most data nodes confirm that the copy is in sync"));
              }));
    }

    private void failAllShards(Failure failure) {
      for (IndexShards index : request.indices()) {
        for (int number : index.shardNumbers()) {
          failures.put(index.firstOrdinal() + number, failure);
        }
      }
      completeAcquire();
    }

    private void acquireShards() {
      for (IndexShards index : request.indices()) {
        IndexState indexState = clusterView.getState().getIndex(index.index());
        for (int number : index.shardNumbers()) {
          ShardId shardId = new ShardId(index.index(), number);
          if (request.contextId() != 0) {
            acquireKeptShard(index.firstOrdinal() + number);
          } else if (copies.isReadable(shardId)) {
            acquireLatestShard(index, shardId, indexState);
          } else {
            awaitReadable(index, shardId);
          }
        }
      }
      completeAcquire();
    }

    private void awaitReadable(IndexShards index, ShardId shardId) {
      if (waitCount >= MAX_WAIT_COUNT) {
        failures.put(index.firstOrdinal() + shardId.number(), WAIT_REJECTION);
        return;
      }
      waitCount++;
      pendingAcquireCount++;
      copies.awaitReadable(
          shardId,
          request.readWaitNanos(),
          Callback.createCallback(
              _ -> {
                waitCount--;
                acquireLatestShard(index, shardId, clusterView.getState().getIndex(index.index()));
                completeAcquire();
              },
              failure -> {
                waitCount--;
                failures.put(index.firstOrdinal() + shardId.number(), failure.getFailure());
                completeAcquire();
              }));
    }

    private void acquireKeptShard(int ordinal) {
      Shard shard = contexts.acquireShard(request.contextId(), ordinal);
      if (shard == null) {
        failures.put(
            ordinal, SearchFailures.createContextMissing(Long.toString(request.contextId())));
      } else {
        shards.add(shard);
      }
    }

    private void acquireLatestShard(
        IndexShards index, ShardId shardId, @Nullable IndexState indexState) {
      int ordinal = index.firstOrdinal() + shardId.number();
      NodeSearcher.ShardReader reader = indexState == null ? null : searcher.acquireReader(shardId);
      if (indexState == null || reader == null) {
        failures.put(ordinal, SearchFailures.createNoCopy("the copy is not open on this node"));
      } else {
        shards.add(new Shard(ordinal, shardId, indexState.metadata(), index.filter(), reader));
      }
    }

    private void completeAcquire() {
      if (--pendingAcquireCount > 0) {
        return;
      }
      readWaitNanos = scheduler.getNanos() - startNanos;
      if (shards.isEmpty()) {
        sendResult(null);
        return;
      }
      shards.sort(Comparator.comparingInt(Shard::ordinal));
      countSearches(shards);
      switch (request.operation()) {
        case RunQuery query ->
            new NodeQuery(searcher, query, shards, work)
                .runQuery(
                    queue,
                    chooseTaskCount(shards.size()),
                    Callback.createCallback(this::completeQuery, this::failExecution));
        case CollectStatistics(SharedJob job) ->
            queue.submitTask(
                () ->
                    ScoreStatistics.sumStatistics(
                        work.runIsolatingFailures(
                            shards, subset -> searcher.collectStatistics(job.toJob(), subset))),
                Callback.createCallback(
                    statistics -> {
                      releaseReaders(shards);
                      sendResult(new StatisticsResult(statistics));
                    },
                    this::failExecution));
        case OpenContext open ->
            queue.submitTask(
                this::switchToLongLivedReaders,
                Callback.createCallback(_ -> openContext(open), this::failExecution));
      }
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
      try {
        contexts.openContext(open.contextId(), shards, open.keepAliveNanos());
      } catch (WulanException failure) {
        failExecution(failure);
        return;
      }
      releaseReaders(shards);
      sendResult(new ContextOpened());
    }

    private void completeQuery(NodeQuery.Outcome outcome) {
      meanRunNanos += (work.getRunNanos() - meanRunNanos) / 4;
      long latencyNanos = scheduler.getNanos() - startNanos;
      long fetchId = 0;
      if (outcome.fullyFetched()) {
        releaseReaders(shards);
      } else {
        fetchId =
            pendingFetches.addFetch(outcome.job(), shards, outcome.rankedHits(), latencyNanos);
      }
      latencyListener.accept(latencyNanos);
      sendResult(new QueryResult(outcome.result(), fetchId, outcome.truncated()));
    }

    private void sendResult(@Nullable ShardsResult result) {
      reply.onSuccess(
          new ShardsResponse(
              result, failures, queue.getLength(), readWaitNanos + work.getRunNanos()));
    }

    private void failExecution(WulanException failure) {
      releaseReaders(shards);
      reply.onFailure(failure);
    }
  }
}
