package wulan.master.protocol;

import java.util.List;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;
import wulan.state.node.BootSummary;
import wulan.state.node.NodeInfo;

/**
 * Registers the sending process, or brings it online again.
 *
 * @param registeredBootId the boot that the sender saw registered under its node ID, or 0. The join
 *     is conditional on it, so that a delayed join of an earlier process cannot win.
 * @param storedBoots the earlier processes that the sender's disk records
 */
@TypeId(506)
public record JoinRequest(
    NodeInfo node, long clusterUuid, long registeredBootId, List<BootSummary> storedBoots)
    implements MasterRequest {
  /** The type of the refusal of a process that has run beside another with its node ID. */
  public static final String CLONED_DIRECTORY = "cloned_data_directory_exception";

  @Override
  public boolean isConditional() {
    return true;
  }
}
