package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.SourceFilter;
import wulan.jobs.JobAction;
import wulan.jobs.JobSummary;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.settings.Settings;
import wulan.state.shard.AcceptDataLossRequest;

/** The schedules in which a simpler swap of a live reindex loses a write or applies one twice. */
class SwapScenarioTest extends JobScenarioFixture {
  @Test
  void holdsWritesForLessThanASecondAndFailsNone() {
    startJob(SWAP, Double.POSITIVE_INFINITY);
    waitForPhase("old", Phase.HELD);
    long heldNanos = simulation.getNanos();

    assertThat(writeDocument("a")).isEqualTo(2);

    assertThat(simulation.getNanos() - heldNanos).isLessThan(Nanos.ofSeconds(1));
    assertThat(readVersion("new", "a")).isEqualTo(2);
    assertThat(readVersion("old", "a")).isOne();
  }

  @Test
  void retryOfAWriteThatTheSourceExecutedIsNotSentToTheDestination() {
    Cancellable loss = dropMessages("WriteResponse", getClient().getIdentity().address());
    List<Long> versions = new ArrayList<>();
    getClient()
        .executeTask(
            () ->
                sendWrite(
                    "a",
                    Callback.createCallback(
                        versions::add,
                        failure -> {
                          throw failure;
                        })));

    waitForOutcome(startJob(SWAP, Double.POSITIVE_INFINITY));
    loss.cancelTask();
    simulation.runUntil(() -> !versions.isEmpty(), TIMEOUT_NANOS);

    assertThat(versions).containsExactly(2L);
    assertThat(readVersion("new", "a")).isEqualTo(2);
  }

  @Test
  void nodeThatMissesTheSwapAnswersNoGetFromTheSourceAfterALaterWrite() {
    NodeProcess stale = findFollower();
    startJob(SWAP, Double.POSITIVE_INFINITY);
    waitForPhase("old", Phase.HELD);
    keepOutdated(stale);

    assertThat(writeDocument("a")).isEqualTo(2);

    assertThat(stale.getState().getAliasedIndices("listings").getFirst().metadata().name())
        .isEqualTo("old");
    assertThatThrownBy(() -> readVersion(stale, "listings", "a"))
        .hasMessageContaining("cluster_block_exception");
  }

  @Test
  void swapOfALiftedHoldHasNoEffect() {
    Job job = startPausedJob(SWAP);
    submitRequest(new JobRequest.HoldWrites(job.getId()));
    long liftedVersion = getState().getIndex("old").metadata().swap().version();
    assertThat(writeDocument("a")).as("a write that waits until the hold is lifted").isEqualTo(2);
    submitRequest(new JobRequest.HoldWrites(job.getId()));

    submitRequest(new JobRequest.MoveAlias(job.getId(), liftedVersion));

    assertThat(IndexSwap.hasPhase(getState().getIndex("old").metadata(), Phase.HELD)).isTrue();
    assertThat(resumeJob(job).swapped()).isTrue();
    assertThat(readVersion("new", "a")).isEqualTo(2);
  }

  @Test
  void swapWaitsForAJobThatWritesToTheSource() {
    Job update = startPausedJob(new JobAction.Update());
    Job swap = startJob(SWAP, Double.POSITIVE_INFINITY);
    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(IndexSwap.hasPhase(getState().getIndex("old").metadata(), Phase.FOLLOWED)).isTrue();

    assertThat(resumeJob(update).abortCause()).isNull();

    assertThat(waitForOutcome(swap).swapped()).isTrue();
    assertThat(IDS.stream().map(id -> readVersion("listings", id))).containsOnly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"HELD", "REPLACED"})
  void swapCompletesIfItsOwnerFails(Phase phase) {
    Job job = startJob(SWAP, Double.POSITIVE_INFINITY);
    waitForPhase("old", phase);

    getClient().node().getMachine().losePower();

    JobSummary outcome = waitForOutcome(job);
    assertThat(outcome.swapped()).isTrue();
    assertThat(outcome.slices().getFirst().createdCount()).isEqualTo(IDS.size());
    checked.waitUntilGreen(_ -> true);
    assertThat(writeDocument("a")).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "Without a master, a primary cannot learn whether the alias has moved.",
      withExceptions = AssertionError.class)
  void heldWriteCompletesWithoutAMaster() {
    startJob(SWAP, Double.POSITIVE_INFINITY);
    List<Object> outcomes = new ArrayList<>();

    List<Runnable> restarts = sendHeldWriteWithoutMasters(outcomes);

    List<Object> outcomesWithoutMasters = List.copyOf(outcomes);
    restarts.forEach(Runnable::run);
    assertThat(outcomesWithoutMasters).containsExactly(2L);
  }

  /** Stops all masters during the hold, and returns their restarts 15 s after a write. */
  private List<Runnable> sendHeldWriteWithoutMasters(List<Object> outcomes) {
    NodeProcess primary = getPrimary().getProcess();
    simulation.runUntil(
        () -> IndexSwap.hasPhase(primary.getState().getIndex("old").metadata(), Phase.HELD),
        TIMEOUT_NANOS);
    List<SimulatedNode> masters = checked.cluster.listMasters();
    List<Runnable> restarts = masters.stream().map(checked.supervisor::holdNode).toList();
    masters.forEach(node -> node.getMachine().losePower());

    primary.executeTask(
        () -> sendWrite(primary, "a", Callback.createCallback(outcomes::add, outcomes::add)));
    simulation.runFor(Nanos.ofSeconds(15));
    return restarts;
  }

  /** A primary cannot learn whether the alias has moved, so it keeps its hold. */
  @Test
  void heldWriteWaitsForAMasterAndExecutesOnce() {
    Job job = startJob(SWAP, Double.POSITIVE_INFINITY);
    List<Object> outcomes = new ArrayList<>();

    List<Runnable> restarts = sendHeldWriteWithoutMasters(outcomes);
    assertThat(outcomes).isEmpty();

    restarts.forEach(Runnable::run);
    simulation.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_NANOS);
    assertThat(outcomes).containsExactly(2L);
    assertThat(waitForOutcome(job).swapped()).isTrue();
    assertThat(readVersion("new", "a")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void swapFailsAfterDataLossIsAccepted(String index) {
    Job job = startPausedJob(SWAP);
    IndexState lost = getState().getIndex(index);
    List<SimulatedNode> holders =
        lost.shards().getFirst().copies().stream()
            .map(copy -> checked.cluster.getNode(getState().getNode(copy.nodeId()).getAddress()))
            .toList();
    List<Runnable> restarts = holders.stream().map(checked.supervisor::holdNode).toList();
    NodeId survivorId = holders.getFirst().getProcess().getIdentity().id();
    holders.forEach(node -> node.getMachine().losePower());
    simulation.runFor(Nanos.ofSeconds(10));
    restarts.getFirst().run();
    simulation.runFor(Nanos.ofSeconds(10));
    ShardId shardId = new ShardId(lost.metadata().uuid(), 0);
    checked.checker.abandonHistory(shardId);
    submitRequest(AcceptDataLossRequest.createRequest(getState(), shardId, survivorId));
    restarts.getLast().run();

    JobSummary outcome = resumeJob(job);

    assertThat(outcome.swapped()).isFalse();
    assertThat(outcome.abortCause().reason()).contains("data loss", "[" + index + "]");
  }

  @Test
  void swapWaitsForAReindexThatReadsTheSource() {
    Job export = startPausedJob(createCopy("export"));
    Job swap = startJob(SWAP, Double.POSITIVE_INFINITY);
    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(IndexSwap.hasPhase(getState().getIndex("old").metadata(), Phase.FOLLOWED)).isTrue();

    assertThat(resumeJob(export).abortCause()).isNull();

    assertThat(waitForOutcome(swap).swapped()).isTrue();
  }

  /** After a lost batch, each edit also goes to the other shards, as a routed one always does. */
  @Test
  void throttleOfASwapCountsAnEditOnceForAllShards() {
    submitRequest(checked.admin.describeIndex("wide", 12, 0, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    Cancellable loss = dropMessages("BatchResult", getClient().getIdentity().address());
    Job job =
        startJob(
            new JobAction.Mirror("wide", SourceFilter.ALL, "listings"),
            List.of(),
            1000,
            Long.MAX_VALUE,
            1);
    simulation.runFor(Nanos.ofMillis(500));
    loss.cancelTask();
    writeDocument("a");
    long startNanos = simulation.getNanos();

    assertThat(waitForOutcome(job).swapped()).isTrue();

    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(IDS.size() + 7));
  }

  @Test
  void refusesABlockThatResolvedTheAliasBeforeTheSwap() {
    ClusterState resolved = getState();
    waitForOutcome(startJob(SWAP, Double.POSITIVE_INFINITY));
    MetadataRequest block =
        new MetadataRequest.UpdateIndexSettings(
            7,
            List.of(resolved.getAliasedIndices("listings").getFirst().metadata().uuid()),
            Settings.EMPTY.withSetting(IndexBlock.WRITE.getKey(), true),
            false,
            resolved.version());

    assertThatThrownBy(() -> submitRequest(block))
        .hasMessageContaining("a live reindex replaced [old]");
  }
}
