package wulan.coordinator.search.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.protocol.SearchMessages.OpenContext;
import wulan.coordinator.search.protocol.SearchMessages.QueryResult;
import wulan.coordinator.search.protocol.SearchMessages.ShardsOperation;
import wulan.coordinator.search.routing.HostDelay;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.ShardAttemptTracker.Attempt;
import wulan.coordinator.search.scatter.ShardAttemptTracker.Completion;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.NodeAddress;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

class ShardAttemptTrackerTest {
  private static final int SHARD_COUNT = 6;
  private static final long RESULT_BYTES = 100;
  private static final ShardsOperation OPERATION = new OpenContext(1, 0, false);
  private static final Failure UNAVAILABLE = SearchFailures.createNoCopy("not readable");
  private static final Failure INVALID =
      WulanException.createIllegalArgument("unmapped").getFailure();
  private static final SearchTargets.Index INDEX =
      new SearchTargets.Index(
          new IndexMetadata(
              new IndexUuid(1),
              "listings",
              SHARD_COUNT,
              1,
              Settings.EMPTY,
              Mapping.EMPTY,
              new TreeMap<>()),
          0,
          null);

  private final List<SearchPeer> peers =
      IntStream.range(0, 3).mapToObj(ShardAttemptTrackerTest::createPeer).toList();
  private ResponseBudget budget = new MemoryBudgets().createResponseBudget();
  private ShardAttemptTracker tracker = createTracker();

  @Test
  void dropsAResultThatOverlapsAFasterOneWhileTheRestIsInFlight() {
    Attempt original = startAttempt(0, 0, 1);
    Attempt firstHedge = startAttempt(1, 0);
    Attempt secondHedge = startAttempt(2, 1, 2, 3, 4, 5);

    completeAttempt(firstHedge, Map.of(), 1, 10);
    assertThat(completeAttempt(original, Map.of(), 1, 20)).isEmpty();
    completeAttempt(secondHedge, Map.of(), 1, 30);

    assertThat(tracker.takeOutcome().parts())
        .map(NodePart::peer)
        .containsExactly(peers.get(1), peers.get(2));
  }

  @Test
  void acceptsALateResultThatHasTheOnlyCopyOfAShard() {
    Attempt original = startAttempt(0, 0, 1, 2, 3, 4);
    completeAttempt(startAttempt(1, 0, 5), Map.of(), 1, 10);

    List<ShardProgress> reopened = completeAttempt(original, Map.of(), 1, 20);

    assertThat(reopened).map(shard -> shard.shard.number()).containsExactly(5);
    assertThat(reopened.getFirst().triedPeers).isEmpty();
    assertThat(budget.getHeldBytes()).isEqualTo(RESULT_BYTES);
  }

  @Test
  void returnsTheShardsOfSeveralDroppedResultsInOrdinalOrder() {
    Attempt original = startAttempt(0, 0, 1, 2);
    completeAttempt(startAttempt(1, 0, 5), Map.of(), 1, 10);
    completeAttempt(startAttempt(2, 1, 4), Map.of(), 1, 10);

    assertThat(completeAttempt(original, Map.of(), 1, 20))
        .map(shard -> shard.shard.number())
        .containsExactly(4, 5);
  }

  @Test
  void reopensARefusalOfAnOutdatedNodeOnce() {
    completeAttempt(startAttempt(0, 0), Map.of(0, INVALID), 1, 10);
    completeAttempt(startAttempt(1, 1, 2, 3, 4, 5), Map.of(1, INVALID), 2, 10);

    assertThat(tracker.reopenOutdatedRefusals())
        .map(shard -> shard.shard.number())
        .containsExactly(0);
    assertThat(tracker.getMinStateVersion()).isEqualTo(2);
    completeAttempt(startAttempt(0, 0), Map.of(0, INVALID), 1, 20);
    assertThat(tracker.reopenOutdatedRefusals()).isEmpty();
    assertThat(tracker.takeOutcome().failures()).map(ShardFailure::shard).containsExactly(0, 1);
  }

  @Test
  void refusesTheOutcomeOfAnUnfinishedRound() {
    completeAttempt(startAttempt(0, 0, 1, 2, 3, 4), Map.of(), 1, 10);

    assertThatThrownBy(tracker::takeOutcome).isInstanceOf(IllegalStateException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void accountsForEachShardOnceInAnyOrderOfEvents(boolean startsWithCover) {
    for (int seed = 0; seed < 3_000; seed++) {
      budget = new MemoryBudgets().createResponseBudget();
      tracker = createTracker();
      SplittableRandom random = new SplittableRandom(seed);
      if (startsWithCover) {
        applyCoverEvents(random);
      }
      for (long step = 0;
          !tracker.isFinished() || !tracker.reopenOutdatedRefusals().isEmpty();
          step++) {
        applyRandomEvent(random, step);
      }

      RoundOutcome outcome = tracker.takeOutcome();
      assertThat(
              Stream.concat(
                  outcome.parts().stream()
                      .flatMap(part -> part.shards().stream())
                      .map(SearchTargets.Shard::number),
                  outcome.failures().stream().map(ShardFailure::shard)))
          .as("seed %d", seed)
          .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
      assertThat(budget.getHeldBytes())
          .as("seed %d", seed)
          .isEqualTo(RESULT_BYTES * outcome.parts().size());
    }
  }

  @Test
  void failsTheShardsOfAFirstResultThatExceedsTheBudget() {
    Attempt first = startFirstAttempt(0, 0b000111);
    Attempt second = startFirstAttempt(1, 0b111000);
    completeAttempt(first, Map.of(), 1, 10);
    budget.releaseBytes(-ResponseBudget.getMaxResponseBytes());

    completeAttempt(second, Map.of(), 1, 20);

    RoundOutcome outcome = tracker.takeOutcome();
    assertThat(outcome.parts()).map(NodePart::peer).containsExactly(peers.get(0));
    assertThat(outcome.failures()).map(ShardFailure::shard).containsExactly(3, 4, 5);
  }

  /** Sends each shard to one node, and completes some requests, also before later ones start. */
  private void applyCoverEvents(SplittableRandom random) {
    long[] masks = new long[peers.size()];
    for (int number = 0; number < SHARD_COUNT; number++) {
      masks[random.nextInt(masks.length)] |= 1L << number;
    }
    for (int i = 0; i < masks.length; i++) {
      Attempt attempt = masks[i] == 0 ? null : startFirstAttempt(i, masks[i]);
      if (attempt != null && random.nextBoolean()) {
        int number = Long.numberOfTrailingZeros(masks[i]);
        completeAttempt(
            attempt, random.nextInt(4) > 0 ? Map.of() : Map.of(number, UNAVAILABLE), 1, 0);
      }
    }
  }

  private Attempt startFirstAttempt(int peerIndex, long shardMask) {
    return tracker.startFirstAttempt(
        peers.get(peerIndex), BitSet.valueOf(new long[] {shardMask}), OPERATION, 0);
  }

  private void applyRandomEvent(SplittableRandom random, long nowNanos) {
    List<Attempt> attempts = tracker.listInFlightAttempts();
    ShardProgress shard = tracker.getShards().get(random.nextInt(SHARD_COUNT));
    if (!attempts.isEmpty() && random.nextBoolean()) {
      Attempt attempt = attempts.get(random.nextInt(attempts.size()));
      if (random.nextBoolean()) {
        tracker.markStalled(attempt);
        tracker.listStalledShards().forEach(tracker::reopenCopies);
      } else {
        Failure failure = random.nextBoolean() ? UNAVAILABLE : INVALID;
        completeAttempt(
            attempt,
            random.nextBoolean() ? Map.of() : Map.of(shard.shard.number(), failure),
            random.nextInt(1, 3),
            nowNanos);
      }
    } else if (!shard.isFinished() && shard.inFlightCount == 0 && shard.lastFailure != null) {
      if (random.nextBoolean()) {
        tracker.startNextPass(shard);
      } else {
        tracker.failShard(shard, shard.lastFailure);
      }
    } else {
      SearchPeer peer = peers.get(random.nextInt(peers.size()));
      List<ShardProgress> shards =
          tracker.getShards().stream()
              .filter(
                  each ->
                      !each.isFinished() && !each.triedPeers.contains(peer) && random.nextBoolean())
              .toList();
      if (!shards.isEmpty()) {
        tracker.startAttempt(peer, shards, OPERATION, nowNanos);
      }
    }
  }

  private ShardAttemptTracker createTracker() {
    return new ShardAttemptTracker(
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(number -> new SearchTargets.Shard(INDEX, number))
            .toList(),
        budget,
        false);
  }

  private Attempt startAttempt(int peerIndex, int... shardNumbers) {
    return tracker.startAttempt(
        peers.get(peerIndex),
        Arrays.stream(shardNumbers).mapToObj(tracker.getShards()::get).toList(),
        OPERATION,
        0);
  }

  private List<ShardProgress> completeAttempt(
      Attempt attempt, Map<Integer, Failure> failures, long stateVersion, long nowNanos) {
    QueryResult result =
        new QueryResult(EncodedMessage.encodeMessage(Unit.INSTANCE), RESULT_BYTES, 0, false, false);
    return tracker.completeAttempt(
        attempt, new Completion(result, failures, stateVersion, true), nowNanos);
  }

  private static SearchPeer createPeer(int index) {
    NodeIdentity identity =
        new NodeIdentity(new NodeId(index + 1), index + 1, new NodeAddress("node-" + index, 9300));
    return new SearchPeer(
        new NodeInfo(identity, "node-" + index, identity.address(), "", false, true, true, false),
        false,
        new HostDelay());
  }
}
