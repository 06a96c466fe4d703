package wulan.coordinator.search.scatter;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.protocol.SearchMessages.ShardsOperation;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResponse;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResult;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Invariants;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Rpc;

/**
 * Accounts for the shards of one round while several requests for a shard can be in flight. A
 * node's result is reduced over its shards and cannot be split, so it is accepted or dropped as a
 * whole.
 *
 * <p>Invariant: a finished shard is in exactly one accepted result, or has one final failure. This
 * class performs no I/O: events are its arguments, and it returns the shards to send again.
 *
 * <p>In most rounds each shard is in one request, which succeeds. So the {@link ShardProgress} of
 * the shards is created only when an event concerns one of them by itself.
 */
final class ShardAttemptTracker {
  /** One request to one node. */
  static final class Attempt {
    final SearchPeer peer;
    final List<SearchTargets.Shard> targetShards;
    final ShardsOperation operation;
    final long sendNanos;

    /** Null until the request is sent. */
    Rpc.@Nullable CallHandle call;

    /** Parallel to {@link #targetShards}; empty until {@link #getShards} is called. */
    private List<ShardProgress> shards = List.of();

    private boolean stalled;
    private long latencyNanos;

    /** Null unless the result is accepted. */
    private @Nullable NodePart part;

    private Attempt(
        SearchPeer peer,
        List<SearchTargets.Shard> targetShards,
        ShardsOperation operation,
        long sendNanos) {
      this.peer = peer;
      this.targetShards = targetShards;
      this.operation = operation;
      this.sendNanos = sendNanos;
    }

    boolean isStalled() {
      return stalled;
    }
  }

  /**
   * The end of an attempt.
   *
   * @param result covers each shard of the attempt that is not in {@code failuresByOrdinal}
   * @param stateVersion as {@link ShardsResponse#stateVersion}; 0 if the node has not responded
   * @param isPeerOnline whether the master has not marked the node offline
   */
  record Completion(
      @Nullable ShardsResult result,
      Map<Integer, Failure> failuresByOrdinal,
      long stateVersion,
      boolean isPeerOnline) {}

  private final List<SearchTargets.Shard> targetShards;

  /** Empty until {@link #getShards} is called. */
  private List<ShardProgress> shards = List.of();

  /** The indices of the shards of {@link #startFirstAttempt}. */
  private final BitSet sentIndices = new BitSet();

  private final ResponseBudget budget;
  private final boolean readsContext;
  private final List<Attempt> inFlightAttempts = new ArrayList<>();
  private final List<Attempt> acceptedAttempts = new ArrayList<>();

  /**
   * The shards that were refused as invalid, with the state version of the refusing node's mapping.
   */
  private final Map<ShardProgress, Long> versionsByRefusedShard = new LinkedHashMap<>();

  private int unfinishedCount;
  private long maxStateVersion;
  private long minStateVersion;

  /**
   * @param budget holds the size of each accepted result
   * @param readsContext whether the round searches the readers of a context, which keep the mapping
   *     of the time when it was opened
   */
  ShardAttemptTracker(
      List<SearchTargets.Shard> targetShards, ResponseBudget budget, boolean readsContext) {
    this.targetShards = targetShards;
    this.budget = budget;
    this.readsContext = readsContext;
    this.unfinishedCount = targetShards.size();
  }

  List<ShardProgress> getShards() {
    if (shards.isEmpty()) {
      shards = targetShards.stream().map(ShardProgress::new).toList();
      inFlightAttempts.forEach(attempt -> addShards(attempt, selectShards(attempt.targetShards)));
      for (Attempt attempt : acceptedAttempts) {
        addShards(attempt, selectShards(attempt.targetShards));
        for (ShardProgress shard : attempt.shards) {
          shard.inFlightCount--;
          shard.acceptedAttempt = attempt;
        }
      }
    }
    return shards;
  }

  /** {@code selection} is that of a {@link #startFirstAttempt}. */
  private List<ShardProgress> selectShards(List<SearchTargets.Shard> selection) {
    return Arrays.stream(((ShardSelection) selection).indices).mapToObj(shards::get).toList();
  }

  List<Attempt> listInFlightAttempts() {
    return List.copyOf(inFlightAttempts);
  }

  boolean isFinished() {
    return unfinishedCount == 0;
  }

  /** Returns the {@link ShardsRequest#minStateVersion} of the next attempt. */
  long getMinStateVersion() {
    return minStateVersion;
  }

  /** Records the first request for the shards at {@code indices} of the round's list. */
  Attempt startFirstAttempt(
      SearchPeer peer, BitSet indices, ShardsOperation operation, long nowNanos) {
    Invariants.checkInvariant(!sentIndices.intersects(indices), "a shard has two first requests");
    sentIndices.or(indices);
    Attempt attempt =
        new Attempt(peer, new ShardSelection(targetShards, indices), operation, nowNanos);
    if (!shards.isEmpty()) {
      addShards(attempt, selectShards(attempt.targetShards));
    }
    inFlightAttempts.add(attempt);
    return attempt;
  }

  /** Records a request for {@code attemptShards}, which are unfinished and new to {@code peer}. */
  Attempt startAttempt(
      SearchPeer peer,
      List<ShardProgress> attemptShards,
      ShardsOperation operation,
      long nowNanos) {
    Attempt attempt = new Attempt(peer, listTargets(attemptShards), operation, nowNanos);
    addShards(attempt, attemptShards);
    inFlightAttempts.add(attempt);
    return attempt;
  }

  private static void addShards(Attempt attempt, List<ShardProgress> attemptShards) {
    SearchPeer peer = attempt.peer;
    List<SearchPeer> onlyPeer = List.of(peer);
    for (ShardProgress shard : attemptShards) {
      Invariants.checkInvariant(
          !shard.isFinished() && !shard.triedPeers.contains(peer),
          "a shard is finished, or its node was already tried");
      shard.triedPeers =
          shard.triedPeers.isEmpty()
              ? onlyPeer
              : Stream.concat(shard.triedPeers.stream(), Stream.of(peer)).toList();
      shard.inFlightCount++;
    }
    attempt.shards = attemptShards;
  }

  private static List<SearchTargets.Shard> listTargets(List<ShardProgress> progress) {
    List<SearchTargets.Shard> targets = new ArrayList<>(progress.size());
    progress.forEach(shard -> targets.add(shard.shard));
    return targets;
  }

  /**
   * Returns the shards that need a further request, by ordinal. A repeated completion changes
   * nothing.
   */
  List<ShardProgress> completeAttempt(Attempt attempt, Completion completion, long nowNanos) {
    if (!inFlightAttempts.contains(attempt)) {
      return List.of();
    }
    attempt.latencyNanos = nowNanos - attempt.sendNanos;
    maxStateVersion = Math.max(maxStateVersion, completion.stateVersion());
    Map<Integer, Failure> failures = completion.failuresByOrdinal();
    Failure budgetFailure = null;
    if (shards.isEmpty() && failures.isEmpty()) {
      budgetFailure =
          acceptPart(attempt, attempt.targetShards, requireNonNull(completion.result()));
      if (budgetFailure == null) {
        inFlightAttempts.remove(attempt);
        return List.of();
      }
    }
    getShards();
    inFlightAttempts.remove(attempt);
    List<ShardProgress> includedShards = new ArrayList<>(attempt.shards.size());
    boolean overlaps = false;
    for (ShardProgress shard : attempt.shards) {
      shard.inFlightCount--;
      shard.stalledCount -= attempt.stalled ? 1 : 0;
      Failure failure = failures.isEmpty() ? null : failures.get(shard.shard.getOrdinal());
      if (failure == null) {
        includedShards.add(shard);
        overlaps |= shard.isFinished();
      } else if (!shard.isFinished()) {
        recordFailure(shard, shard.shard.toFailure(attempt.peer, failure), completion);
      }
    }
    List<ShardProgress> reopenedShards = new ArrayList<>(0);
    if (overlaps && isWorthReplacingResults(includedShards, attempt.latencyNanos)) {
      includedShards.forEach(shard -> dropResult(shard.acceptedAttempt, reopenedShards));
      overlaps = false;
    }
    if (overlaps) {
      includedShards.forEach(shard -> forgetPeer(shard, attempt.peer));
    } else if (!includedShards.isEmpty()) {
      finishShards(
          attempt,
          includedShards,
          budgetFailure != null
              ? budgetFailure
              : acceptPart(
                  attempt, listTargets(includedShards), requireNonNull(completion.result())));
    }
    if (failures.isEmpty() && !overlaps && reopenedShards.isEmpty()) {
      return List.of();
    }
    // A failed hedge moves on to the next copy at once, since the first request may never return.
    return Stream.concat(
            attempt.shards.stream()
                .filter(
                    shard ->
                        shard.inFlightCount == 0 || failures.containsKey(shard.shard.getOrdinal())),
            reopenedShards.stream().filter(shard -> shard.inFlightCount == 0))
        .filter(shard -> !shard.isFinished())
        .distinct()
        .sorted(Comparator.comparingInt(shard -> shard.shard.getOrdinal()))
        .toList();
  }

  /** Marks an attempt in flight as stalled, which it stays until its completion. */
  void markStalled(Attempt attempt) {
    if (!attempt.stalled && inFlightAttempts.contains(attempt)) {
      getShards();
      attempt.stalled = true;
      attempt.shards.forEach(shard -> shard.stalledCount++);
    }
  }

  /** Returns the unfinished shards that have requests in flight, all of which are stalled. */
  List<ShardProgress> listStalledShards() {
    if (inFlightAttempts.stream().noneMatch(Attempt::isStalled)) {
      return List.of();
    }
    return shards.stream()
        .filter(
            shard ->
                !shard.isFinished()
                    && shard.inFlightCount > 0
                    && shard.stalledCount == shard.inFlightCount)
        .toList();
  }

  /** Makes each copy of {@code shard} that has no request in flight a candidate again. */
  void reopenCopies(ShardProgress shard) {
    shard.triedPeers =
        inFlightAttempts.stream()
            .filter(attempt -> attempt.shards.contains(shard))
            .map(attempt -> attempt.peer)
            .toList();
    shard.rejection = null;
  }

  void startNextPass(ShardProgress shard) {
    Invariants.checkInvariant(shard.inFlightCount == 0, "a pass ends with a request in flight");
    reopenCopies(shard);
    shard.passNumber++;
    shard.hasUnavailableCopy = false;
    shard.hasUnavailableOnlineCopy = false;
  }

  void failShard(ShardProgress shard, ShardFailure failure) {
    Invariants.checkInvariant(!shard.isFinished(), "the finished %s fails", failure);
    shard.finalFailure = failure;
    unfinishedCount--;
  }

  /**
   * Reopens and returns the shards that a node has refused with an older state than another node
   * has: it may lack a field that an acknowledged write has added. That happens once in a round.
   */
  List<ShardProgress> reopenOutdatedRefusals() {
    if (minStateVersion > 0 || versionsByRefusedShard.isEmpty()) {
      return List.of();
    }
    minStateVersion = maxStateVersion;
    List<ShardProgress> outdatedShards =
        shards.stream()
            .filter(
                shard ->
                    versionsByRefusedShard.getOrDefault(shard, minStateVersion) < minStateVersion)
            .toList();
    for (ShardProgress shard : outdatedShards) {
      shard.finalFailure = null;
      shard.triedPeers = List.of();
      unfinishedCount++;
    }
    return outdatedShards;
  }

  /** Returns the outcome of a finished round, and drops the references to its results. */
  RoundOutcome takeOutcome() {
    List<NodePart> parts = new ArrayList<>(acceptedAttempts.size());
    int includedCount = 0;
    for (Attempt attempt : acceptedAttempts) {
      parts.add(requireNonNull(attempt.part));
      includedCount += attempt.part.shards().size();
    }
    List<ShardFailure> failures = new ArrayList<>(0);
    for (ShardProgress shard : shards) {
      Invariants.checkInvariant(
          (shard.acceptedAttempt == null) != (shard.finalFailure == null),
          "a shard has both a result and a failure, or neither");
      if (shard.finalFailure != null) {
        failures.add(shard.finalFailure);
      }
    }
    Invariants.checkInvariant(
        includedCount + failures.size() == targetShards.size(),
        "the results include %s shards and %s have failed, but the round has %s",
        includedCount,
        failures.size(),
        targetShards.size());
    releaseResults();
    return new RoundOutcome(parts, failures);
  }

  /** Drops the accepted results, because a call to a stalled node keeps this object reachable. */
  void releaseResults() {
    acceptedAttempts.forEach(attempt -> attempt.part = null);
  }

  private void recordFailure(ShardProgress shard, ShardFailure failure, Completion completion) {
    shard.lastFailure = failure;
    FailureKind kind = failure.reason().getKind();
    if (RetryPolicy.handleShardFailure(failure.reason()) == RetryPolicy.Action.FAIL) {
      failShard(shard, failure);
      if (completion.stateVersion() > 0 && !ResponseBudget.isSizeFailure(failure.reason())) {
        versionsByRefusedShard.put(shard, readsContext ? 0 : completion.stateVersion());
      }
    } else if (kind == FailureKind.UNAVAILABLE) {
      shard.hasUnavailableCopy = true;
      shard.hasUnavailableOnlineCopy |= completion.isPeerOnline();
    } else if (kind == FailureKind.REJECTED) {
      shard.rejection = failure;
    }
  }

  /** Returns null, or the reason for which the budget has no room for {@code result}. */
  private @Nullable Failure acceptPart(
      Attempt attempt, List<SearchTargets.Shard> includedShards, ShardsResult result) {
    NodePart part = new NodePart(attempt.peer, includedShards, attempt.operation, result);
    try {
      budget.reserveBytes(part.estimateBytes());
    } catch (WulanException failure) {
      return failure.getFailure();
    }
    unfinishedCount -= includedShards.size();
    attempt.part = part;
    acceptedAttempts.add(attempt);
    return null;
  }

  /** {@code budgetFailure} is the result of {@link #acceptPart} for {@code includedShards}. */
  private void finishShards(
      Attempt attempt, List<ShardProgress> includedShards, @Nullable Failure budgetFailure) {
    for (ShardProgress shard : includedShards) {
      if (budgetFailure != null) {
        failShard(shard, shard.shard.toFailure(attempt.peer, budgetFailure));
      } else {
        Invariants.checkInvariant(!shard.isFinished(), "two results include one shard");
        shard.acceptedAttempt = attempt;
      }
    }
  }

  /**
   * Returns whether a late result for {@code includedShards} should replace the accepted results
   * that have some of them. It should if that saves asking its node again for a shard that no other
   * node is asked for, and the nodes of those results took less than {@code latencyNanos}.
   */
  private static boolean isWorthReplacingResults(
      List<ShardProgress> includedShards, long latencyNanos) {
    return includedShards.stream()
            .anyMatch(shard -> !shard.isFinished() && shard.inFlightCount == 0)
        && includedShards.stream()
            .allMatch(
                shard ->
                    !shard.isFinished()
                        || (shard.acceptedAttempt != null
                            && shard.acceptedAttempt.latencyNanos < latencyNanos));
  }

  /**
   * Drops the accepted result of {@code attempt}, and adds its shards to {@code reopenedShards}.
   */
  private void dropResult(@Nullable Attempt attempt, List<ShardProgress> reopenedShards) {
    if (attempt == null) {
      return;
    }
    acceptedAttempts.remove(attempt);
    budget.releaseBytes(requireNonNull(attempt.part).estimateBytes());
    attempt.part = null;
    for (ShardProgress shard : attempt.shards) {
      if (shard.acceptedAttempt == attempt) {
        shard.acceptedAttempt = null;
        forgetPeer(shard, attempt.peer);
        unfinishedCount++;
        reopenedShards.add(shard);
      }
    }
  }

  /** Makes {@code peer} a candidate again, because its result for {@code shard} was dropped. */
  private static void forgetPeer(ShardProgress shard, SearchPeer peer) {
    shard.triedPeers = shard.triedPeers.stream().filter(tried -> tried != peer).toList();
  }
}
