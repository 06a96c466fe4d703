package wulan.master.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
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

  /** The terms are those after four restores, and after a rollback of the day before. */
  @Test
  void secondRollbackToOneVersionPassesTheTermsOfTheFirst() {
    ShardRouting created = getRouting(master.createIndex("cars", 1, 1));
    for (ShardRouting backup :
        List.of(
            created.withPrimary(4L << 30, created.primaryAllocationId()),
            DataLossOverride.skipLostTerms(created, GENERATION - 24 * HOUR_MILLIS))) {
      assertLaterRollbackSkipsTerms(backup);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The restore's increment puts the term up to 12 days ahead of the clock.",
      withExceptions = AssertionError.class)
  void secondRollbackPassesTheFirstSoonAfterARollbackAndARestore() {
    ShardRouting forced =
        DataLossOverride.skipLostTerms(
            getRouting(master.createIndex("cars", 1, 1)), GENERATION - 24 * HOUR_MILLIS);

    assertLaterRollbackSkipsTerms(
        forced.withPrimary(forced.primaryTerm() + (1 << 29), forced.primaryAllocationId()));
  }

  private static void assertLaterRollbackSkipsTerms(ShardRouting backup) {
    long firstTerm = DataLossOverride.skipLostTerms(backup, GENERATION).primaryTerm();
    int failoverCount = 1000;
    assertThat(DataLossOverride.skipLostTerms(backup, GENERATION + HOUR_MILLIS).primaryTerm())
        .isGreaterThan(firstTerm + failoverCount);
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
