package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * Asks a data node about its shard copies, over the data lane.
 *
 * @param indices the indices to report; empty for all
 * @param includeUnassigned whether to report files that no routing assigns to the node, also those
 *     of indices that the cluster does not know
 */
@TypeId(612)
public record CopyStatsRequest(List<IndexUuid> indices, boolean includeUnassigned)
    implements Request<CopyStatsResponse> {
  public CopyStatsRequest(List<IndexUuid> indices) {
    this(indices, false);
  }
}
