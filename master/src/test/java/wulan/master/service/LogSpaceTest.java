package wulan.master.service;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;

class LogSpaceTest {
  private static final long DISK_BYTES = 1 << 30;

  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
  private final Map<NodeId, NodeReport> reports = new HashMap<>();
  private final List<Grantor> voters = new ArrayList<>();

  @Test
  void masterThatWasReplacedAtAnotherAddressDoesNotCount() {
    voters.add(addMaster(1, true, 0));
    voters.add(addMaster(2, true, DISK_BYTES));
    voters.add(addMaster(3, true, DISK_BYTES));
    addMaster(4, false, DISK_BYTES);

    assertThatCode(this::checkFreeSpace).doesNotThrowAnyException();
  }

  @Test
  void mastersThatAreNoVotersDoNotReplaceAFullOne() {
    voters.add(addMaster(1, true, 0));
    addMaster(2, true, DISK_BYTES);
    addMaster(3, true, DISK_BYTES);

    assertThatThrownBy(this::checkFreeSpace).hasMessageContaining("[master-1] are full");
  }

  @Test
  void offlineVoterCounts() {
    voters.add(addMaster(1, true, 0));
    voters.add(addMaster(2, true, DISK_BYTES));
    voters.add(addMaster(3, false, DISK_BYTES));

    assertThatThrownBy(this::checkFreeSpace).hasMessageContaining("[master-1] are full");
  }

  private Grantor addMaster(long id, boolean online, long freeBytes) {
    NodeAddress address = new NodeAddress("master-" + id, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(id), id, address);
    builder.applyChange(
        new StateChange.PutNode(
            new NodeInfo(identity, address.host(), address, "", true, false, online, false)));
    reports.put(identity.id(), new NodeReport(0, 0, new Disk.Usage(DISK_BYTES, freeBytes)));
    return Grantor.createGrantor(identity);
  }

  private void checkFreeSpace() {
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, voters, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));
    LogSpace.checkFreeSpace(builder.getState(), reports, 100);
  }
}
