package wulan.master.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.master.service.RollbackConsent;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.mapping.Mapping;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** The numbers that state versions can have used before {@code force-master} lost them. */
class RollbackTest {
  private static final long GENERATION = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int FAILOVER_COUNT = 1000;
  private static final String ALLOCATION = ClusterSettings.ALLOCATION_ENABLE.key();

  private final ModelMaster master = new ModelMaster(1);

  @BeforeEach
  void addNodes() {
    master.addNodes(2, 1);
  }

  @Test
  void shardThatLostVersionsCanHaveStartedGetsANewHistory() {
    master.putClusterSetting(ALLOCATION, "none");
    IndexUuid index = master.createIndex("cars", 1, 1);
    acceptRollback();
    master.putClusterSetting(ALLOCATION, "all");

    ShardRouting routing = getRouting(index);
    assertThat(routing.primaryTerm()).isEqualTo(GENERATION);
    assertThat(routing.isInOneHistory(1, routing.primaryTerm())).isFalse();
    assertThat(routing.copies()).hasSize(2).filteredOn(ShardCopy::isInSync).hasSize(1);
  }

  @Test
  void emptyCopyThatAnOperatorStartsGetsANewTerm() {
    master.putClusterSetting(ALLOCATION, "none");
    IndexUuid index = master.createIndex("cars", 1, 1);
    acceptRollback();
    ClusterState state = master.getState();
    master.executeRequest(
        AcceptDataLossRequest.createRequest(
            state, new ShardId(index, 0), state.nodes().firstKey()));

    assertThat(getRouting(index).primaryTerm()).isEqualTo(GENERATION);
  }

  @Test
  void indexFromAfterTheRollbackStartsInTheFirstTerm() {
    acceptRollback();

    ShardRouting routing = getRouting(master.createIndex("cars", 1, 1));
    assertThat(routing.primaryTerm()).isEqualTo(1);
    assertThat(routing.copies()).hasSize(2).allMatch(ShardCopy::isInSync);
  }

  @Test
  void mappingVersionPassesTheLostOnes() {
    IndexUuid index =
        master.createIndex(
            "cars", Settings.EMPTY, "{\"properties\":{\"price\":{\"type\":\"long\"}}}");
    Mapping before = master.getState().getIndex(index).metadata().mapping();
    acceptRollback();

    Mapping after = master.getState().getIndex(index).metadata().mapping();
    assertThat(after.version()).isEqualTo(GENERATION);
    assertThat(after.fields()).isEqualTo(before.fields());
  }

  @Test
  void secondRollbackToOneVersionPassesTheTermsOfTheFirst() {
    ShardRouting created = getRouting(master.createIndex("cars", 1, 1));
    ShardRouting backup =
        DataLossOverride.skipLostTerms(
            created, GENERATION - 24 * HOUR_MILLIS, FormatVersions.getLatest());

    long firstTerm =
        DataLossOverride.skipLostTerms(backup, GENERATION, FormatVersions.getLatest())
            .primaryTerm();
    assertThat(
            DataLossOverride.skipLostTerms(
                    backup, GENERATION + HOUR_MILLIS, FormatVersions.getLatest())
                .primaryTerm())
        .isGreaterThan(firstTerm + FAILOVER_COUNT);
  }

  /** A restore of release 0.3.0 could put a term 12 days ahead of the clock. */
  @Test
  void refusesARollbackWhileAStoredTermIsAheadOfTheClock() {
    IndexUuid index = master.createIndex("cars", 1, 1);
    long storedTerm = GENERATION + (1 << 29);
    ShardRouting routing = getRouting(index);
    master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutShard(
                    new ShardId(index, 0),
                    routing.withPrimary(storedTerm, routing.primaryAllocationId()))));
    ClusterState backup = master.getState();

    for (long firstTerm : List.of(0L, storedTerm)) {
      assertThatThrownBy(() -> RollbackConsent.createConsent(backup, GENERATION, firstTerm))
          .hasMessageContaining("the stored term " + storedTerm)
          .hasMessageContaining("--first-term");
    }
    for (long firstTerm : List.of(storedTerm + 1_000_000, storedTerm + 2_000_000)) {
      long generation = RollbackConsent.createConsent(backup, GENERATION, firstTerm).generation();
      assertThat(
              DataLossOverride.skipLostTerms(
                      getRouting(index), generation, FormatVersions.getLatest())
                  .primaryTerm())
          .isEqualTo(firstTerm);
    }
  }

  /** The master would ignore a consent whose generation is not above the stored one. */
  @Test
  void refusesARollbackWithAClockBeforeTheLastRollback() {
    acceptRollback();

    assertThatThrownBy(
            () -> RollbackConsent.createConsent(master.getState(), GENERATION - HOUR_MILLIS, 0))
        .hasMessageContaining("Correct the clock");
  }

  private void acceptRollback() {
    master.commitBatch(
        builder -> {
          builder.applyChange(new StateChange.SetMaster(1, new NodeId(1), "wulan", 7));
          builder.applyChange(new StateChange.AcceptRollback(GENERATION));
        });
  }

  private ShardRouting getRouting(IndexUuid index) {
    return master.getState().getShard(new ShardId(index, 0));
  }
}
