package wulan.coordinator.search.scatter;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.coordinator.search.protocol.SearchMessages.OpenContext;
import wulan.coordinator.search.protocol.SearchMessages.ShardsOperation;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResponse;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResult;
import wulan.coordinator.search.routing.CopyChooser;
import wulan.coordinator.search.routing.HedgePolicy;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.ShardAttemptTracker.Attempt;
import wulan.coordinator.search.scatter.ShardAttemptTracker.Completion;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;

/**
 * Runs one operation on one copy of each of a list of shards, with one request for each node. This
 * class sends the requests and sets the timers. {@link ShardAttemptTracker} keeps the state, {@link
 * CopyChooser} lists the copies, and {@link HedgePolicy} and {@link RetryPolicy} decide when a
 * shard is sent again. Search loop only.
 */
public final class ScatterRound {
  /** Creates the operation for a node that is given {@code shardCount} shards. */
  @FunctionalInterface
  public interface OperationFactory {
    ShardsOperation createOperation(int shardCount);
  }

  /**
   * What a round runs.
   *
   * @param shards a subset of the shards of {@code targets}, in ascending ordinal order
   * @param deadlineNanos the time at which the shards without a result fail
   * @param responseListener receives the sender of each response, also of an unused or a late one
   */
  public record Plan(
      SearchTargets targets,
      List<SearchTargets.Shard> shards,
      CopyChooser.@Nullable PeerHint hint,
      OperationFactory operationFactory,
      long deadlineNanos,
      Consumer<SearchPeer> responseListener) {
    public Plan(
        SearchTargets targets,
        List<SearchTargets.Shard> shards,
        CopyChooser.@Nullable PeerHint hint,
        OperationFactory operationFactory,
        long deadlineNanos) {
      this(targets, shards, hint, operationFactory, deadlineNanos, _ -> {});
    }
  }

  private final SearchServices services;
  private final Scheduler scheduler;
  private final SearchTask task;
  private final Plan plan;
  private final Consumer<RoundOutcome> listener;
  private final ShardAttemptTracker tracker;
  private final CopyChooser chooser;
  private final long startNanos;
  private final long copyWaitEndNanos;

  /** The shards that wait for {@link CopyChooser#confirmState}. */
  private final List<ShardProgress> unconfirmedShards = new ArrayList<>(0);

  private Cancellable hedgeTimer = () -> {};

  /** The longest time that a request of this round has spent in queues and on the network. */
  private long maxQueueNanos;

  private int refusalRetryCount;
  private long nextRefusalRetryNanos;
  private boolean completed;

  private ScatterRound(
      SearchServices services,
      SearchTask task,
      Plan plan,
      ResponseBudget budget,
      Consumer<RoundOutcome> listener) {
    this.services = services;
    this.scheduler = services.lane().scheduler();
    this.task = task;
    this.plan = plan;
    this.listener = listener;
    this.tracker = new ShardAttemptTracker(plan.shards(), budget, plan.targets().contextId() != 0);
    this.chooser = new CopyChooser(services, plan.targets(), plan.hint());
    this.startNanos = scheduler.getNanos();
    this.copyWaitEndNanos =
        startNanos + RetryPolicy.computeCopyWaitNanos(plan.deadlineNanos() - startNanos);
  }

  /**
   * Starts a round. It calls {@code listener} once, possibly inline, unless {@code task} ends
   * first. The parts of the outcome are reserved in {@code budget}.
   */
  public static void startRound(
      SearchServices services,
      SearchTask task,
      Plan plan,
      ResponseBudget budget,
      Consumer<RoundOutcome> listener) {
    ScatterRound round = new ScatterRound(services, task, plan, budget, listener);
    round.dispatchAllShards();
    round.scheduleHedge();
  }

  private void dispatchAllShards() {
    Map<SearchPeer, BitSet> cover =
        task.isEnded() || startNanos >= plan.deadlineNanos()
            ? null
            : chooser.findIndexCover(plan.shards(), startNanos);
    if (cover == null) {
      dispatchShards(tracker.getShards());
    } else {
      sendRequests(cover, this::sendFirstRequest);
    }
  }

  /** Sends each unfinished one of {@code shards} to an untried copy, or else delays or fails it. */
  private void dispatchShards(List<ShardProgress> shards) {
    if (completed || task.isEnded()) {
      completed = true;
      tracker.releaseResults();
      return;
    }
    long nowNanos = scheduler.getNanos();
    List<ShardProgress> sendableShards = new ArrayList<>(shards.size());
    List<List<SearchPeer>> candidates = new ArrayList<>(shards.size());
    List<ShardProgress> exhaustedShards = new ArrayList<>(0);
    for (ShardProgress shard : shards) {
      if (shard.isFinished()) {
        continue;
      }
      List<SearchPeer> peers =
          nowNanos < plan.deadlineNanos()
              ? chooser.listCandidates(shard.shard, shard.triedPeers, nowNanos)
              : List.of();
      if (!peers.isEmpty()) {
        sendableShards.add(shard);
        candidates.add(peers);
      } else if (shard.inFlightCount == 0) {
        exhaustedShards.add(shard);
      }
    }
    if (!exhaustedShards.isEmpty()) {
      handleExhaustedShards(exhaustedShards, nowNanos);
    }
    if (!sendableShards.isEmpty()) {
      Map<SearchPeer, BitSet> cover = chooser.selectCover(candidates, nowNanos);
      if (plan.hint() != null || !sendableShards.getFirst().triedPeers.isEmpty()) {
        services.hedgePolicy().chargeFurtherRequests(cover.size() - 1);
      }
      sendRequests(
          cover,
          (peer, indices) -> sendRequest(peer, selectShards(sendableShards, indices), nowNanos));
    }
    if (tracker.isFinished()) {
      completeRound();
    }
  }

  /**
   * The local request comes last, so that the others are on the network while its readers are
   * acquired.
   */
  private static void sendRequests(
      Map<SearchPeer, BitSet> cover, BiConsumer<SearchPeer, BitSet> sender) {
    SearchPeer localPeer = null;
    for (Map.Entry<SearchPeer, BitSet> entry : cover.entrySet()) {
      if (entry.getKey().isLocal()) {
        localPeer = entry.getKey();
      } else {
        sender.accept(entry.getKey(), entry.getValue());
      }
    }
    if (localPeer != null) {
      sender.accept(localPeer, requireNonNull(cover.get(localPeer)));
    }
  }

  private static List<ShardProgress> selectShards(List<ShardProgress> shards, BitSet indices) {
    List<ShardProgress> selected = new ArrayList<>(indices.cardinality());
    for (int i = indices.nextSetBit(0); i >= 0; i = indices.nextSetBit(i + 1)) {
      selected.add(shards.get(i));
    }
    return selected;
  }

  private void completeRound() {
    List<ShardProgress> outdatedShards = tracker.reopenOutdatedRefusals();
    if (!outdatedShards.isEmpty()) {
      dispatchShards(outdatedShards);
      return;
    }
    completed = true;
    hedgeTimer.cancelTask();
    RoundOutcome outcome = tracker.takeOutcome();
    if (outcome.hasFailure(FailureKind.REJECTED)) {
      task.getPermit().recordRejection();
    } else {
      task.getPermit().recordRoundDelay(startNanos, scheduler.getNanos(), maxQueueNanos);
    }
    listener.accept(outcome);
  }

  /** Delays or fails {@code shards}, which have neither an untried copy nor a request in flight. */
  private void handleExhaustedShards(List<ShardProgress> shards, long nowNanos) {
    List<ShardProgress> delayedShards = new ArrayList<>();
    int backoffCount = Integer.MAX_VALUE;
    boolean wasConfirming = !unconfirmedShards.isEmpty();
    for (ShardProgress shard : shards) {
      if (nowNanos >= plan.deadlineNanos()) {
        SearchPeer peer = shard.triedPeers.isEmpty() ? null : shard.triedPeers.getLast();
        tracker.failShard(shard, shard.shard.toFailure(peer, SearchFailures.createTimeout()));
      } else if (RetryPolicy.repeatsPass(shard, mayWaitForCopy(nowNanos))) {
        backoffCount = Math.min(backoffCount, shard.passNumber);
        tracker.startNextPass(shard);
        delayedShards.add(shard);
      } else {
        switch (nowNanos < copyWaitEndNanos
            ? chooser.findInactiveCopy(shard.shard, shard.triedPeers)
            : CopyChooser.InactiveCopy.NONE) {
          case UNCONFIRMED -> unconfirmedShards.add(shard);
          case PENDING -> {
            backoffCount = 0; // Polling for a copy sends no request.
            delayedShards.add(shard);
          }
          case NONE ->
              tracker.failShard(
                  shard,
                  Objects.requireNonNullElseGet(
                      shard.findReportedFailure(),
                      () -> shard.shard.toFailure(null, chooser.createNoCopyFailure())));
        }
      }
    }
    if (!delayedShards.isEmpty()) {
      scheduler.scheduleTask(
          RetryPolicy.PASS_BACKOFF.computeDelayNanos(backoffCount),
          () -> dispatchShards(delayedShards));
    }
    if (!wasConfirming && !unconfirmedShards.isEmpty()) {
      chooser.confirmState(
          copyWaitEndNanos - nowNanos,
          () -> {
            unconfirmedShards.sort(Comparator.comparingInt(shard -> shard.shard.getOrdinal()));
            dispatchShards(unconfirmedShards);
          });
    }
  }

  private boolean mayWaitForCopy(long nowNanos) {
    return nowNanos < copyWaitEndNanos && services.masterKnown().getAsBoolean();
  }

  /** The round has all shards of one index, so {@code numbers} are also their indices. */
  private void sendFirstRequest(SearchPeer peer, BitSet numbers) {
    Attempt attempt =
        tracker.startFirstAttempt(
            peer,
            numbers,
            plan.operationFactory().createOperation(numbers.cardinality()),
            startNanos);
    IndexShards shards =
        createIndexShards(
            plan.shards().getFirst().index(), ((ShardSelection) attempt.targetShards).indices);
    callPeer(attempt, List.of(shards), 0);
  }

  private void sendRequest(SearchPeer peer, List<ShardProgress> shards, long nowNanos) {
    int passNumber = 0;
    for (ShardProgress shard : shards) {
      passNumber = Math.max(passNumber, shard.passNumber);
    }
    Attempt attempt =
        tracker.startAttempt(
            peer, shards, plan.operationFactory().createOperation(shards.size()), nowNanos);
    callPeer(attempt, groupByIndex(shards), passNumber);
  }

  private void callPeer(Attempt attempt, List<IndexShards> indices, int passNumber) {
    SearchPeer peer = attempt.peer;
    long timeoutNanos = plan.deadlineNanos() - attempt.sendNanos;
    boolean usesContext =
        plan.targets().contextId() != 0 || attempt.operation instanceof OpenContext;
    ShardsRequest request =
        new ShardsRequest(
            indices,
            plan.targets().contextId(),
            RetryPolicy.computeReadWaitNanos(passNumber, refusalRetryCount, timeoutNanos),
            timeoutNanos,
            attempt.operation,
            tracker.getMinStateVersion(),
            chooser.createProof(peer, indices),
            usesContext ? peer.getNode().identity().bootId() : 0);
    attempt.call =
        peer.callPeer(
            services.lane(),
            task,
            request,
            timeoutNanos,
            Callback.createCallback(
                response -> handleResponse(attempt, response),
                failure -> failAttempt(attempt, failure.getFailure())));
  }

  private static List<IndexShards> groupByIndex(List<ShardProgress> shards) {
    List<IndexShards> groups = new ArrayList<>(1);
    for (int start = 0; start < shards.size(); ) {
      SearchTargets.Index index = shards.get(start).shard.index();
      int end = start + 1;
      while (end < shards.size() && shards.get(end).shard.index() == index) {
        end++;
      }
      int[] numbers = new int[end - start];
      for (int i = 0; i < numbers.length; i++) {
        numbers[i] = shards.get(start + i).shard.number();
      }
      groups.add(createIndexShards(index, numbers));
      start = end;
    }
    return groups;
  }

  private static IndexShards createIndexShards(SearchTargets.Index index, int[] numbers) {
    return new IndexShards(index.metadata().uuid(), index.firstOrdinal(), index.filter(), numbers);
  }

  private void handleResponse(Attempt attempt, ShardsResponse response) {
    long nowNanos = scheduler.getNanos();
    long latencyNanos = nowNanos - attempt.sendNanos;
    long delayNanos = latencyNanos - response.serviceNanos();
    attempt.peer.recordResponse(response, delayNanos, nowNanos);
    services.latencyListener().accept(latencyNanos);
    plan.responseListener().accept(attempt.peer);
    if (!completed) {
      services.hedgePolicy().recordLatency(latencyNanos);
      maxQueueNanos = Math.max(maxQueueNanos, response.queueNanos());
      task.getTrace()
          .recordResponse(
              attempt.peer.getNode(),
              () -> describeShards(attempt.targetShards),
              latencyNanos,
              response);
      completeAttempt(attempt, response.result(), response.failures(), response.stateVersion());
    }
  }

  private static String describeShards(List<SearchTargets.Shard> shards) {
    Map<String, String> numbersByIndex =
        shards.stream()
            .collect(
                Collectors.groupingBy(
                    shard -> shard.index().metadata().name(),
                    TreeMap::new,
                    Collectors.mapping(
                        shard -> Integer.toString(shard.number()), Collectors.joining(","))));
    return numbersByIndex.entrySet().stream()
        .map(entry -> "[" + entry.getKey() + "][" + entry.getValue() + "]")
        .collect(Collectors.joining());
  }

  private void failAttempt(Attempt attempt, Failure failure) {
    if (!completed) {
      task.getTrace().recordWait(attempt.peer.getNode(), scheduler.getNanos() - attempt.sendNanos);
      Map<Integer, Failure> failures = new HashMap<>();
      attempt.targetShards.forEach(shard -> failures.put(shard.getOrdinal(), failure));
      completeAttempt(attempt, null, failures, 0);
    }
  }

  private void completeAttempt(
      Attempt attempt,
      @Nullable ShardsResult result,
      Map<Integer, Failure> failures,
      long stateVersion) {
    Completion completion =
        new Completion(result, failures, stateVersion, services.directory().isOnline(attempt.peer));
    dispatchShards(tracker.completeAttempt(attempt, completion, scheduler.getNanos()));
  }

  private void scheduleHedge() {
    if (!completed) {
      hedgeTimer =
          scheduler.scheduleTask(HedgePolicy.CHECK_INTERVAL_NANOS, this::hedgeStalledShards);
    }
  }

  /**
   * Sends the shards whose requests are all stalled to other copies, repeatedly if those refuse.
   */
  private void hedgeStalledShards() {
    long nowNanos = scheduler.getNanos();
    for (Attempt attempt : tracker.listInFlightAttempts()) {
      task.getTrace().recordWait(attempt.peer.getNode(), nowNanos - attempt.sendNanos);
      Rpc.CallHandle call = requireNonNull(attempt.call);
      if (!chooser.canRespond(attempt.peer)) {
        failAttempt(
            attempt, call.explainLoss(SearchFailures.createNoCopy("the node left the cluster")));
      } else if (!attempt.isStalled()
          && !call.isAllocating()
          && services
              .hedgePolicy()
              .tryStartHedge(attempt.peer, attempt.sendNanos, plan.deadlineNanos(), nowNanos)) {
        tracker.markStalled(attempt);
      }
    }
    List<ShardProgress> stalledShards = tracker.listStalledShards();
    boolean mayWait = !stalledShards.isEmpty() && mayWaitForCopy(nowNanos);
    List<ShardProgress> refusedShards =
        stalledShards.stream()
            .filter(shard -> RetryPolicy.repeatsRefusedRequests(shard, mayWait))
            .toList();
    if (!refusedShards.isEmpty() && nowNanos >= nextRefusalRetryNanos) {
      nextRefusalRetryNanos =
          nowNanos + RetryPolicy.REFUSAL_BACKOFF.computeDelayNanos(refusalRetryCount++);
      refusedShards.forEach(tracker::reopenCopies);
    }
    dispatchShards(stalledShards);
    scheduleHedge();
  }
}
