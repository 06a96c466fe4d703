package wulan.lease;

import java.util.List;
import wulan.runtime.NodeId;

/**
 * Witnesses that a grantor knows to be open (rule 18). The grantor has applied every version that
 * they had when they opened, so its required version includes theirs.
 *
 * @param groupVersion the {@code createdVersion} of the group for which they are open
 */
public record OpenWitnesses(long groupVersion, List<NodeId> ids) {
  public OpenWitnesses {
    ids = List.copyOf(ids);
  }
}
