package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.Request;
import wulan.runtime.codec.TypeId;

/**
 * Asks a data node about its shard copies, over the data lane.
 *
 * @param indices the indices to report; empty for all
 */
@TypeId(612)
public record CopyStatsRequest(List<IndexUuid> indices) implements Request<CopyStatsResponse> {}
