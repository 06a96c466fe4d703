package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.coordinator.search.protocol.SearchMessages.QueryResult;
import wulan.coordinator.search.protocol.SearchMessages.ShardsOperation;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResponse;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResult;
import wulan.coordinator.search.routing.CopyDirectory;
import wulan.coordinator.search.routing.CopySelector;
import wulan.coordinator.search.routing.HedgeDelay;
import wulan.coordinator.search.routing.OfflinePeers;
import wulan.coordinator.search.routing.Preference;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;

/**
 * Runs one operation on one copy of each of a list of shards, with one request a node. A shard that
 * fails moves to its next copy, and the shards of a silent node are also sent to their other
 * copies. Every shard ends in exactly one {@link Part} or in one failure (P5). Search loop only.
 */
public final class ScatterRound {
  /** The wait for a copy to become readable, in the first pass over a shard's copies. */
  private static final long SHORT_READ_WAIT_NANOS = Nanos.ofMillis(10);

  /** The wait in the second pass, which covers the promotion of a new primary. */
  private static final long LONG_READ_WAIT_NANOS = Nanos.ofSeconds(3);

  /**
   * How long the second pass is repeated for a copy that is not readable, while a master is known.
   * A restarted copy can need that master to remove a silent one, which is slower under overload.
   */
  private static final long MAX_UNREADABLE_RETRY_NANOS = Nanos.ofSeconds(30);

  /** The delay of the second pass, which lets a routing change reach this node. */
  private static final long SECOND_PASS_DELAY_NANOS = Nanos.ofMillis(50);

  /**
   * A request is hedged after this long, or half of its timeout, even if its node answers others.
   */
  private static final long MAX_HEDGE_DELAY_NANOS = Nanos.ofSeconds(5);

  private static final long MAX_RETRY_INTERVAL_NANOS = Nanos.ofSeconds(2);

  /** One node's reduced result for {@code shards}. */
  public record Part(
      SearchPeer peer,
      List<SearchTargets.Shard> shards,
      ShardsOperation operation,
      ShardsResult result) {
    long estimateBytes() {
      return result instanceof QueryResult query ? query.resultBytes() : 0;
    }
  }

  public record Outcome(List<Part> parts, List<ShardFailure> failures) {}

  /** A node that is tried before all others if {@code isPreferred}, and otherwise after them. */
  record PeerHint(SearchPeer peer, boolean isPreferred) {}

  /** Creates the operation for a node that is given {@code shardCount} shards. */
  @FunctionalInterface
  public interface OperationFactory {
    ShardsOperation createOperation(int shardCount);
  }

  /** The node and the shards of a part of the outcome, and the time that its request took. */
  private record Answer(SearchPeer peer, List<ShardState> states, long latencyNanos) {}

  private static final class ShardState {
    final SearchTargets.Shard shard;

    /** The nodes that have a request for this shard or have failed it in this pass. */
    final List<SearchPeer> triedPeers = new ArrayList<>(2);

    int inFlightCount;

    /** How many of the requests in flight are stalled. */
    int stalledCount;

    boolean secondPass;

    /** Whether a copy has answered in this pass that it is not readable. */
    boolean copyUnreadable;

    boolean finished;
    @Nullable ShardFailure lastFailure;

    /** The answer that has finished this shard, if any. */
    @Nullable Answer answer;

    ShardState(SearchTargets.Shard shard) {
      this.shard = shard;
    }
  }

  private final Lane lane;
  private final SearchServices services;
  private final SearchTask task;
  private final SearchTargets targets;
  private final long startNanos;
  private final long deadlineNanos;
  private final long unreadableRetryEndNanos;
  private final OperationFactory operationFactory;
  private final Consumer<Outcome> listener;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Outcome outcome = new Outcome(new ArrayList<>(), new ArrayList<>());

  /** Holds the size of each part in the outcome. */
  private final ResponseBudget budget;

  /** From 0 to 1. Nodes whose traffic share is not above it are used only if they must be. */
  private final double trafficFraction;

  private @Nullable SearchPeer avoidedPeer;
  private @Nullable SearchPeer preferredPeer;
  private Cancellable hedgeTimer = () -> {};
  private long maxDelayNanos;
  private long nextRetryNanos;
  private int unfinishedCount;

  /** The shards that failed with a 400, and the state version of the node that refused each. */
  private final Map<ShardState, Long> versionsByRefusedShard = new LinkedHashMap<>();

  /** The shards that wait for {@link #confirmedState}. */
  private final List<ShardState> unconfirmedStates = new ArrayList<>(0);

  /**
   * Was read from the master after this round began. A write is acknowledged without a copy only
   * after that copy's removal has committed, so its in-sync copies have every earlier write.
   */
  private @Nullable ClusterState confirmedState;

  private boolean confirmationEnded;

  private long maxStateVersion;
  private long minStateVersion;

  /** Whether a shard has failed because its copies are overloaded. */
  private boolean rejected;

  private boolean completed;

  /** A request in flight. */
  private static final class Attempt {
    final SearchPeer peer;
    final List<ShardState> states;
    final ShardsOperation operation;
    final long sendNanos;

    /** When the request counts as stalled although its node answers others. */
    final long stallNanos;

    boolean stalled;

    /** See {@link ShardsResponse#stateVersion}; 0 until the response. */
    long stateVersion;

    Attempt(
        SearchPeer peer,
        List<ShardState> states,
        ShardsOperation operation,
        long sendNanos,
        long stallNanos) {
      this.sendNanos = sendNanos;
      this.operation = operation;
      this.peer = peer;
      this.states = states;
      this.stallNanos = stallNanos;
    }
  }

  public ScatterRound(
      SearchServices services,
      SearchTask task,
      SearchTargets targets,
      ResponseBudget budget,
      long deadlineNanos,
      OperationFactory operationFactory,
      Consumer<Outcome> listener) {
    this.lane = services.lane();
    this.services = services;
    this.task = task;
    this.targets = targets;
    this.budget = budget;
    this.deadlineNanos = deadlineNanos;
    this.startNanos = lane.scheduler().getNanos();
    // Ends before the deadline, so that the failure names its cause instead of the timeout.
    this.unreadableRetryEndNanos =
        startNanos + Math.min(MAX_UNREADABLE_RETRY_NANOS, (deadlineNanos - startNanos) / 4 * 3);
    this.operationFactory = operationFactory;
    this.listener = listener;
    this.trafficFraction = targets.preference().drawTrafficFraction(lane.scheduler().getRandom());
  }

  /** Starts the round, which can complete inline. */
  public void startRound(List<SearchTargets.Shard> shards, @Nullable PeerHint hint) {
    avoidedPeer = hint != null && !hint.isPreferred() ? hint.peer() : null;
    preferredPeer = hint != null && hint.isPreferred() ? hint.peer() : null;
    unfinishedCount = shards.size();
    dispatchShards(shards.stream().map(ShardState::new).toList());
    scheduleHedge();
  }

  /** Sends each shard to an untried copy. One without a copy or a request in flight is failed. */
  private void dispatchShards(List<ShardState> states) {
    if (task.isEnded()) {
      completed = true;
      outcome.parts().clear();
      return;
    }
    long nowNanos = lane.scheduler().getNanos();
    List<ShardState> sendableStates = new ArrayList<>(states.size());
    List<List<SearchPeer>> candidates = new ArrayList<>(states.size());
    List<ShardState> secondPassStates = new ArrayList<>();
    SearchTargets.Index index = null;
    List<List<CopyDirectory.Copy>> copiesByShard = List.of();
    for (ShardState state : states) {
      if (state.finished) {
        continue;
      }
      if (state.shard.index() != index) {
        index = state.shard.index();
        copiesByShard = services.directory().getCopiesByShard(index.metadata().uuid());
      }
      List<SearchPeer> peers =
          nowNanos < deadlineNanos ? listCandidates(state, copiesByShard, nowNanos) : List.of();
      if (!peers.isEmpty()) {
        sendableStates.add(state);
        candidates.add(peers);
      } else if (state.inFlightCount == 0) {
        handleExhaustedShard(state, nowNanos, secondPassStates);
      }
    }
    if (!sendableStates.isEmpty()) {
      Preference preference = targets.preference();
      boolean sticky =
          preference.rule() == Preference.Rule.STICKY
              || (preference.rule() == Preference.Rule.BY_QUERY
                  && !CopySelector.isCongested(candidates, nowNanos));
      long seed =
          sticky ? preference.arguments().hashCode() : lane.scheduler().getRandom().nextLong();
      CopySelector.selectCover(candidates, seed, sticky, nowNanos)
          .forEach(
              (peer, indices) ->
                  sendRequest(
                      peer, indices.stream().mapToObj(sendableStates::get).toList(), nowNanos));
    }
    if (!secondPassStates.isEmpty()) {
      lane.scheduler()
          .scheduleTask(SECOND_PASS_DELAY_NANOS, () -> dispatchShards(secondPassStates));
    }
    if (unfinishedCount == 0 && !completed && !retryOutdatedRefusals()) {
      completed = true;
      hedgeTimer.cancelTask();
      services
          .admission()
          .recordRound(targets, outcome.parts().size(), rejected ? Long.MAX_VALUE : maxDelayNanos);
      // A request that has lost against its hedge keeps this object reachable.
      List<Part> parts = List.copyOf(outcome.parts());
      outcome.parts().clear();
      listener.accept(new Outcome(parts, outcome.failures()));
    }
  }

  /**
   * Sends once more the shards that a node refused with an older state than another node has: it
   * may lack a field that an acknowledged write has added. Returns whether there are any.
   */
  private boolean retryOutdatedRefusals() {
    if (minStateVersion > 0 || versionsByRefusedShard.isEmpty()) {
      return false;
    }
    minStateVersion = maxStateVersion;
    List<ShardState> states = new ArrayList<>();
    versionsByRefusedShard.forEach(
        (state, version) -> {
          if (version < minStateVersion) {
            outcome.failures().remove(state.lastFailure);
            state.finished = false;
            state.triedPeers.clear();
            states.add(state);
          }
        });
    if (states.isEmpty()) {
      return false;
    }
    unfinishedCount += states.size();
    states.sort(Comparator.comparingInt(state -> state.shard.getOrdinal()));
    dispatchShards(states);
    return true;
  }

  /** Returns the untried copies of the best class: responsive, then preferred, then warm. */
  private List<SearchPeer> listCandidates(
      ShardState state, List<List<CopyDirectory.Copy>> copiesByShard, long nowNanos) {
    if (targets.contextId() != 0) {
      return state.triedPeers.isEmpty()
          ? List.of(requireNonNull(targets.contextPeers().get(state.shard.getOrdinal())))
          : List.of();
    } else if (copiesByShard.isEmpty()) {
      return List.of();
    }
    List<SearchPeer> peers =
        selectBestPeers(state, copiesByShard.get(state.shard.number()), nowNanos);
    return peers.isEmpty() && confirmedState != null
        ? selectBestPeers(state, listOfflineCopies(state, OfflinePeers.Status.REACHABLE), nowNanos)
        : peers;
  }

  /** Returns the untried in-sync copies on offline nodes that have {@code status}. */
  private List<CopyDirectory.Copy> listOfflineCopies(ShardState state, OfflinePeers.Status status) {
    return services.directory().listOfflineCopies(state.shard.getId(), confirmedState).stream()
        .filter(
            copy ->
                isEligible(state, copy)
                    && services.offlinePeers().checkStatus(copy.peer()) == status)
        .toList();
  }

  private boolean isEligible(ShardState state, CopyDirectory.Copy copy) {
    return !state.triedPeers.contains(copy.peer())
        && (!targets.preference().isExclusive() || isPreferred(copy));
  }

  private boolean isPreferred(CopyDirectory.Copy copy) {
    return targets
        .preference()
        .matchesNode(copy.peer().getNode(), copy.peer().isLocal(), copy.primary());
  }

  private List<SearchPeer> selectBestPeers(
      ShardState state, List<CopyDirectory.Copy> copies, long nowNanos) {
    List<SearchPeer> peers = new ArrayList<>(2);
    int bestPenalty = Integer.MAX_VALUE;
    for (CopyDirectory.Copy copy : copies) {
      SearchPeer peer = copy.peer();
      if (!isEligible(state, copy)) {
        continue;
      }
      int penalty =
          (peer == avoidedPeer || peer.checkAvoided(nowNanos, services.hedgeDelay().getNanos())
                  ? 4
                  : 0)
              + (peer == preferredPeer ? 0 : 8)
              + (isPreferred(copy) ? 0 : 2)
              + (peer.getTrafficShare(nowNanos) <= trafficFraction ? 1 : 0);
      if (penalty < bestPenalty) {
        bestPenalty = penalty;
        peers.clear();
      }
      if (penalty == bestPenalty) {
        peers.add(peer);
      }
    }
    return peers;
  }

  private void handleExhaustedShard(
      ShardState state, long nowNanos, List<ShardState> secondPassStates) {
    ShardFailure failure = state.lastFailure;
    if (nowNanos >= deadlineNanos) {
      failShard(
          state,
          state.shard.toFailure(
              state.triedPeers.isEmpty() ? null : state.triedPeers.getLast(),
              SearchFailures.createTimeout()));
    } else if (failure != null
        && ((!state.secondPass && failure.reason().getKind() == FailureKind.UNAVAILABLE)
            || (state.copyUnreadable && mayRetryUnreadable(nowNanos)))) {
      state.copyUnreadable = false;
      state.secondPass = true;
      state.triedPeers.clear();
      secondPassStates.add(state);
    } else if (targets.contextId() != 0
        || !tryAwaitInactiveCopy(state, nowNanos, secondPassStates)) {
      failShard(
          state,
          failure != null
              ? failure
              : state.shard.toFailure(
                  null,
                  SearchFailures.createNoCopy(
                      targets.preference().isExclusive()
                          ? "no active copy of the shard matches [preference]"
                          : "the shard has no active copy")));
    }
  }

  /**
   * Returns whether the shard will be dispatched again, because an in-sync copy runs on a node that
   * is marked offline or has restarted.
   */
  private boolean tryAwaitInactiveCopy(
      ShardState state, long nowNanos, List<ShardState> delayedStates) {
    if (nowNanos >= unreadableRetryEndNanos) {
      return false;
    }
    boolean mayConfirm =
        !confirmationEnded
            && (services.masterKnown().getAsBoolean()
                || !services.stateConfirmer().hasLastReadFailed());
    if (mayConfirm && !listOfflineCopies(state, OfflinePeers.Status.REACHABLE).isEmpty()) {
      unconfirmedStates.add(state);
      if (unconfirmedStates.size() == 1) {
        Cancellable timer =
            lane.scheduler()
                .scheduleTask(unreadableRetryEndNanos - nowNanos, () -> endConfirmation(null));
        services
            .stateConfirmer()
            .confirmState(
                latest -> {
                  timer.cancelTask();
                  endConfirmation(latest);
                });
      }
      return true;
    } else if (!listOfflineCopies(state, OfflinePeers.Status.UNKNOWN).isEmpty()
        || (mayRetryUnreadable(nowNanos)
            && services
                .directory()
                .checkActivating(state.shard.getId(), MAX_UNREADABLE_RETRY_NANOS))) {
      delayedStates.add(state);
      return true;
    }
    return false;
  }

  private void endConfirmation(@Nullable ClusterState latest) {
    if (!confirmationEnded && !completed) {
      confirmationEnded = true;
      confirmedState = latest;
      unconfirmedStates.sort(Comparator.comparingInt(state -> state.shard.getOrdinal()));
      dispatchShards(unconfirmedStates);
    }
  }

  /** Returns null unless {@code peer} is from {@link #listOfflineCopies}. */
  private SearchMessages.@Nullable InSyncProof createProof(
      SearchPeer peer, List<ShardState> states) {
    if (confirmedState == null || !services.offlinePeers().containsPeer(peer)) {
      return null;
    }
    Map<IndexUuid, SearchMessages.IndexDefinition> definitions = new LinkedHashMap<>();
    for (ShardState state : states) {
      IndexMetadata index =
          requireNonNull(confirmedState.getIndex(state.shard.getId().index())).metadata();
      definitions.put(
          index.uuid(),
          new SearchMessages.IndexDefinition(index.mapping().version(), index.settings()));
    }
    return new SearchMessages.InSyncProof(peer.getNode().identity().bootId(), definitions);
  }

  /** A request with a proof, or for the readers of a context, needs no state lease on its node. */
  private boolean canAnswer(SearchPeer peer) {
    return services.directory().isOnline(peer)
        || ((targets.contextId() != 0 || confirmedState != null)
            && services.offlinePeers().checkStatus(peer) != OfflinePeers.Status.UNREACHABLE);
  }

  private boolean mayRetryUnreadable(long nowNanos) {
    return nowNanos < unreadableRetryEndNanos && services.masterKnown().getAsBoolean();
  }

  private void failShard(ShardState state, ShardFailure failure) {
    state.finished = true;
    unfinishedCount--;
    rejected |= failure.reason().getKind() == FailureKind.REJECTED;
    outcome.failures().add(failure);
  }

  private void sendRequest(SearchPeer peer, List<ShardState> states, long nowNanos) {
    boolean secondPass = false;
    for (ShardState state : states) {
      state.triedPeers.add(peer);
      state.inFlightCount++;
      secondPass |= state.secondPass;
    }
    long timeoutNanos = deadlineNanos - nowNanos;
    long readWaitNanos =
        Math.min(timeoutNanos / 4, secondPass ? LONG_READ_WAIT_NANOS : SHORT_READ_WAIT_NANOS);
    Attempt attempt =
        new Attempt(
            peer,
            states,
            operationFactory.createOperation(states.size()),
            nowNanos,
            nowNanos + Math.min(timeoutNanos / 2, MAX_HEDGE_DELAY_NANOS));
    attempts.add(attempt);
    ShardsRequest request =
        new ShardsRequest(
            groupByIndex(states),
            targets.contextId(),
            readWaitNanos,
            timeoutNanos,
            attempt.operation,
            minStateVersion,
            createProof(peer, states));
    peer.callPeer(
        lane,
        task,
        request,
        timeoutNanos,
        Callback.createCallback(
            response -> {
              long arrivalNanos = lane.scheduler().getNanos();
              long delayNanos = arrivalNanos - nowNanos - response.serviceNanos();
              peer.recordResponse(response, delayNanos, arrivalNanos);
              if (!completed) {
                services.hedgeDelay().recordLatency(arrivalNanos - nowNanos);
              }
              services.latencyListener().accept(arrivalNanos - nowNanos);
              maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
              maxStateVersion = Math.max(maxStateVersion, response.stateVersion());
              attempt.stateVersion = response.stateVersion();
              if (request.inSyncProof() == null) {
                markUnreadableCopies(states, response.failures());
              }
              completeAttempt(attempt, response.result(), response.failures());
            },
            failure -> failAttempt(attempt, failure)));
  }

  private static void markUnreadableCopies(
      List<ShardState> states, Map<Integer, Failure> failures) {
    if (failures.isEmpty()) {
      return;
    }
    for (ShardState state : states) {
      Failure failure = failures.get(state.shard.getOrdinal());
      state.copyUnreadable |= failure != null && SearchFailures.isNoCopy(failure);
    }
  }

  private void failAttempt(Attempt attempt, WulanException failure) {
    Map<Integer, Failure> failures = new HashMap<>();
    attempt.states.forEach(state -> failures.put(state.shard.getOrdinal(), failure.getFailure()));
    completeAttempt(attempt, null, failures);
  }

  private static List<IndexShards> groupByIndex(List<ShardState> states) {
    List<IndexShards> groups = new ArrayList<>(1);
    for (int start = 0; start < states.size(); ) {
      SearchTargets.Index index = states.get(start).shard.index();
      int end = start + 1;
      while (end < states.size() && states.get(end).shard.index() == index) {
        end++;
      }
      int[] numbers = new int[end - start];
      for (int i = 0; i < numbers.length; i++) {
        numbers[i] = states.get(start + i).shard.number();
      }
      groups.add(
          new IndexShards(index.metadata().uuid(), index.firstOrdinal(), index.filter(), numbers));
      start = end;
    }
    return groups;
  }

  private void completeAttempt(
      Attempt attempt, @Nullable ShardsResult result, Map<Integer, Failure> failures) {
    if (completed || !attempts.remove(attempt)) {
      return;
    }
    List<ShardState> answeredStates = new ArrayList<>(attempt.states.size());
    boolean overlaps = false;
    for (ShardState state : attempt.states) {
      state.inFlightCount--;
      state.stalledCount -= attempt.stalled ? 1 : 0;
      Failure failure = failures.isEmpty() ? null : failures.get(state.shard.getOrdinal());
      if (failure == null) {
        answeredStates.add(state);
        overlaps |= state.finished;
      } else if (!state.finished) {
        state.lastFailure = state.shard.toFailure(attempt.peer, failure);
        if (failure.getKind()
            == FailureKind
                .INVALID_REQUEST) { // Every copy with the same mapping would refuse the request.
          failShard(state, state.lastFailure);
          if (attempt.stateVersion > 0 && !ResponseBudget.isSizeFailure(failure)) {
            // The readers of a context keep the mapping of the time when it was opened.
            versionsByRefusedShard.put(state, targets.contextId() == 0 ? attempt.stateVersion : 0);
          }
        }
      }
    }
    long latencyNanos = lane.scheduler().getNanos() - attempt.sendNanos;
    List<ShardState> reopenedStates = new ArrayList<>(0);
    if (overlaps && isWorthReplacingAnswers(answeredStates, latencyNanos)) {
      answeredStates.forEach(state -> dropAnswer(state.answer, reopenedStates));
      overlaps = false;
    }
    if (overlaps) {
      // A reduced result cannot be split, so it is dropped, and its node can be asked again.
      answeredStates.forEach(state -> state.triedPeers.remove(attempt.peer));
    } else if (!answeredStates.isEmpty()) {
      Part part =
          new Part(
              attempt.peer,
              answeredStates.stream().map(state -> state.shard).toList(),
              attempt.operation,
              requireNonNull(result));
      try {
        budget.reserveBytes(part.estimateBytes());
        Answer answer = new Answer(attempt.peer, answeredStates, latencyNanos);
        for (ShardState state : answeredStates) {
          state.finished = true;
          state.answer = answer;
        }
        unfinishedCount -= answeredStates.size();
        outcome.parts().add(part);
      } catch (WulanException failure) {
        answeredStates.forEach(
            state -> failShard(state, state.shard.toFailure(attempt.peer, failure.getFailure())));
      }
    }
    // A failed hedge moves on to the next copy at once, since the first request may never return.
    Stream<ShardState> unansweredStates =
        failures.isEmpty() && !overlaps
            ? Stream.empty()
            : attempt.states.stream()
                .filter(
                    state ->
                        state.inFlightCount == 0 || failures.containsKey(state.shard.getOrdinal()));
    dispatchShards(
        Stream.concat(
                unansweredStates, reopenedStates.stream().filter(state -> state.inFlightCount == 0))
            .distinct()
            .toList());
  }

  /**
   * Returns whether a late result for {@code states} should replace the answers that have some of
   * them. It should if that saves asking its node again for a shard that no other node is asked
   * for, and the nodes of those answers were faster.
   */
  private static boolean isWorthReplacingAnswers(List<ShardState> states, long latencyNanos) {
    return states.stream().anyMatch(state -> !state.finished && state.inFlightCount == 0)
        && states.stream()
            .allMatch(
                state ->
                    !state.finished
                        || (state.answer != null && state.answer.latencyNanos() < latencyNanos));
  }

  /** Removes {@code answer} from the outcome, and adds its shards to {@code reopenedStates}. */
  private void dropAnswer(@Nullable Answer answer, List<ShardState> reopenedStates) {
    if (answer == null) {
      return;
    }
    for (Iterator<Part> parts = outcome.parts().iterator(); parts.hasNext(); ) {
      Part part = parts.next();
      if (part.shards().getFirst().getOrdinal() == answer.states().getFirst().shard.getOrdinal()) {
        parts.remove();
        budget.releaseBytes(part.estimateBytes());
      }
    }
    for (ShardState state : answer.states()) {
      state.finished = false;
      state.answer = null;
      state.triedPeers.remove(answer.peer());
      unfinishedCount++;
      reopenedStates.add(state);
    }
  }

  private void scheduleHedge() {
    if (!completed) {
      hedgeTimer = lane.scheduler().scheduleTask(HedgeDelay.MIN_NANOS, this::hedgeStalledShards);
    }
  }

  /**
   * Sends the shards whose requests are all stalled to other copies, again and again if those
   * refuse.
   */
  private void hedgeStalledShards() {
    long nowNanos = lane.scheduler().getNanos();
    for (Attempt attempt : List.copyOf(attempts)) {
      if (!canAnswer(attempt.peer)) {
        failAttempt(
            attempt, SearchFailures.createNoCopy("the node left the cluster").toException());
      } else if (!attempt.stalled
          && (nowNanos >= attempt.stallNanos
              || attempt.peer.isSilent(nowNanos, services.hedgeDelay().getNanos()))) {
        attempt.stalled = true;
        attempt.states.forEach(state -> state.stalledCount++);
      }
    }
    Map<ShardState, List<SearchPeer>> peersByStalledShard = new LinkedHashMap<>();
    for (Attempt attempt : attempts) {
      for (ShardState state : attempt.states) {
        if (state.stalledCount == state.inFlightCount) {
          peersByStalledShard.computeIfAbsent(state, _ -> new ArrayList<>()).add(attempt.peer);
        }
      }
    }
    // Backs off with age, because all stalled searches of a cluster repeat to the same few copies.
    boolean retryDue = nowNanos >= nextRetryNanos;
    if (retryDue) {
      nextRetryNanos = nowNanos + Math.min((nowNanos - startNanos) / 4, MAX_RETRY_INTERVAL_NANOS);
    }
    peersByStalledShard.forEach(
        (state, stalledPeers) -> {
          FailureKind kind =
              state.lastFailure == null ? null : state.lastFailure.reason().getKind();
          // A copy that refused for now, as one does while it is promoted, may answer before the
          // stalled one.
          if (retryDue
              && ((kind == FailureKind.UNAVAILABLE
                      && (!state.secondPass || mayRetryUnreadable(nowNanos)))
                  || kind == FailureKind.REJECTED)) {
            state.triedPeers.retainAll(stalledPeers);
          }
        });
    dispatchShards(List.copyOf(peersByStalledShard.keySet()));
    scheduleHedge();
  }
}
