package wulan.master.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import wulan.runtime.Failure;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;

/**
 * Keeps the cluster state from growing on full disks, because a master stops if it cannot write its
 * Raft log. The log's reserve is left to failovers, settings and deletions.
 */
final class LogSpace {
  /** The log is mirrored, padded to twice its size, and allocated again for its next rewrite. */
  private static final int STORED_BYTES_PER_ENTRY_BYTE = 8;

  private static final long MIN_FREE_BYTES = 1 << 20;

  private LogSpace() {}

  /**
   * Throws a 429 if the voters without room for {@code entryBytes} are needed for a majority. A
   * minority of full disks refuses nothing.
   */
  static void checkFreeSpace(ClusterState state, Map<NodeId, NodeReport> reports, long entryBytes) {
    long requiredBytes = MIN_FREE_BYTES + STORED_BYTES_PER_ENTRY_BYTE * entryBytes;
    List<String> fullNames = new ArrayList<>();
    List<Grantor> voters = state.grantors().listCurrentMembers(GrantorGroup.Kind.VOTERS);
    int usableCount = 0;
    for (Grantor voter : voters) {
      NodeInfo node = voter.findNode(state);
      if (node == null || !node.online()) {
        continue;
      }
      NodeReport report = reports.get(node.getId());
      if (report != null && report.diskUsage().freeBytes() < requiredBytes) {
        fullNames.add(node.name());
      } else {
        usableCount++;
      }
    }
    if (!fullNames.isEmpty() && 2 * usableCount <= voters.size()) {
      throw new Failure(
              429,
              "cluster_block_exception",
              ("the disks of the masters %s are full, and this change of the metadata needs %d"
                      + " free bytes; free space there, or delete an index")
                  .formatted(fullNames, requiredBytes))
          .toException();
    }
  }
}
