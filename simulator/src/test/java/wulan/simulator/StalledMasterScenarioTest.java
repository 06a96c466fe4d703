package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** A master's control loop runs, while its state loop, its disk or its witness is stalled. */
class StalledMasterScenarioTest {
  private static final long STALLED_SYNC_NANOS = Nanos.ofSeconds(60);

  @Test
  void masterWithAStalledStateLoopIsReplacedAndAShardFailsOver() {
    LeaseFixture fixture = startCluster();
    SimulatedMachine leader = fixture.getLeader().getMachine();
    leader.setLoopStalled(Lane.Kind.STATE, true);
    fixture.repairs.add(() -> leader.setLoopStalled(Lane.Kind.STATE, false));

    fixture.stopNode(fixture.primary);

    assertThat(fixture.awaitSeqNo(fixture.startWrite(fixture.replica), Nanos.ofSeconds(10)))
        .isOne();
    fixture.verifyGuarantees();
  }

  @Test
  void followerWithAStalledDiskIsReportedAsUnableToVote() {
    LeaseFixture fixture = startCluster();
    SimulatedNode follower = fixture.listFollowers().getFirst();
    stallDisk(fixture, follower);

    fixture.checked.admin.addField(fixture.primary.getProcess(), fixture.index.uuid(), () -> {});
    fixture.simulation.runFor(Nanos.ofSeconds(8));

    assertThat(fixture.getNodeInfo(follower).problems().cannotVote()).isTrue();
    fixture.verifyGuarantees();
  }

  @Test
  void nodesHaveNoMasterWhileNothingCanCommit() {
    LeaseFixture fixture = startCluster();
    stallDisk(fixture, fixture.listFollowers().getFirst());

    fixture.stopNode(fixture.listFollowers().getLast());
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(
            fixture.primary.getProcess().services().getClusterService().getStats().masterAddress())
        .isNull();
    long statusVersion = fixture.getNodeInfo(fixture.primary).statusVersion();
    fixture.verifyGuarantees();
    assertThat(fixture.getNodeInfo(fixture.primary).statusVersion()).isEqualTo(statusVersion);
  }

  @Test
  void soleMasterFailsOverFromItsOnlyWitnessWhenThatDiskStalls() {
    ClusterShape shape = ClusterShape.createShape(2, 1);
    CheckedCluster checked =
        new CheckedCluster(
            new Simulation(1),
            new ClusterShape(
                1,
                2,
                true,
                1,
                shape.replication(),
                shape.storeModel(),
                shape.entriesPerSnapshot()));
    List<IndexMetadata> indices = new ArrayList<>();
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    SimulatedNode master = checked.cluster.listMasters().getFirst();
    checked.admin.createIndex(
        master.getProcess(),
        checked.admin.describeIndex("listings", 2, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    SteadyLoad load = new SteadyLoad(checked, indices.getFirst(), List.of(master), 5);
    SimulatedMachine witness = checked.cluster.listDataNodes().getLast().getMachine();

    witness.setSyncNanos(STALLED_SYNC_NANOS);
    checked.simulation.runFor(Nanos.ofSeconds(25));
    load.takeMaxWriteMillis();
    checked.simulation.runFor(Nanos.ofSeconds(5));

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
    load.stopLoad();
    witness.setSyncNanos(0);
    checked.verifyGuarantees(() -> indices);
  }

  private static LeaseFixture startCluster() {
    LeaseFixture fixture = new LeaseFixture(1, 3);
    fixture.startCluster(3);
    fixture.simulation.runFor(Nanos.ofSeconds(2));
    return fixture;
  }

  private static void stallDisk(LeaseFixture fixture, SimulatedNode node) {
    node.getMachine().setSyncNanos(STALLED_SYNC_NANOS);
    fixture.repairs.add(() -> node.getMachine().setSyncNanos(0));
  }
}
