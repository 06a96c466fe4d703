package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.master.allocation.Placements.countCopies;
import static wulan.master.allocation.Placements.isComplete;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.state.node.NodeInfo;

/** Placement by the bytes of copies, and by the disks and the processors of nodes. */
class CapacityTest {
  private static final long GIGABYTE = 1L << 30;

  private final ModelMaster master = new ModelMaster(1);

  @Test
  void smallDiskReceivesOnlyWhatFitsAndNothingMovesBack() {
    master.addNodes(2, 1).forEach(node -> master.setMachine(node, 4, 700 * GIGABYTE));
    master.createIndex("listings", 12, 0);
    master.setShardBytes(90 * GIGABYTE);
    master.runSeconds(20);

    NodeInfo small = master.addNodes(1, 1).getFirst();
    master.setMachine(small, 16, 200 * GIGABYTE);
    master.runSeconds(300);

    assertThat(countCopies(master.getState(), small)).isEqualTo(1);
    assertThat(master.recoveryCount).isEqualTo(1);
  }

  @Test
  void concurrentRebuildsDoNotOverfillADiskAndContinueOnceThereIsSpace() {
    List<NodeInfo> nodes = master.addNodes(3, 1);
    nodes.forEach(node -> master.setMachine(node, 4, 250 * GIGABYTE));
    master.createIndex("listings", 12, 1);
    master.setShardBytes(25 * GIGABYTE);
    master.runSeconds(20);

    master.setOnline(nodes.subList(0, 1), false);
    master.runSeconds(200);
    assertThat(master.recoveryCount).as("one more copy fits on each disk").isEqualTo(2);

    nodes.forEach(node -> master.setMachine(node, 4, 500 * GIGABYTE));
    master.runSeconds(20);
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void largerMachinesTakeMoreCopies() {
    List<NodeInfo> nodes = master.addNodes(6, 1);
    nodes.forEach(node -> master.setMachine(node, 4, 1000 * GIGABYTE));
    master.setMachine(nodes.get(0), 8, 2000 * GIGABYTE);
    master.setMachine(nodes.get(1), 4, 1020 * GIGABYTE);
    for (int i = 0; i < 7; i++) {
      master.createIndex("listings-" + i, 30, 1);
    }
    master.runSeconds(300);

    assertThat(countCopies(master.getState(), nodes.getFirst())).isBetween(112L, 128L);
    assertThat(nodes.subList(1, 6))
        .allSatisfy(node -> assertThat(countCopies(master.getState(), node)).isBetween(55L, 65L));
  }

  @Test
  void largeCopiesRecoverTwoAtATime() {
    master.addNodes(1, 1);
    IndexUuid index = master.createIndex("listings", 10, 0);
    master.setShardBytes(GIGABYTE);
    master.runSeconds(5);
    master.putIndexSetting(index, "index.number_of_replicas", 1);

    master.addNodes(1, 1);

    assertThat(master.recoveryCount).isEqualTo(2);
  }
}
