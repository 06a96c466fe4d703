package wulan.replication.protocol;

import java.util.List;
import wulan.api.document.SourceFilter;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * Reads the latest acknowledged values from the primaries on one node, behind the read barrier.
 * Sent over the data lane, and safe to repeat.
 */
@TypeId(614)
public record GetRequest(long stateVersion, long timeoutNanos, List<Shard> shards)
    implements Request<GetResponse> {
  /**
   * The IDs to read from one shard.
   *
   * @param sourceFilters each source has at least what these select; empty to read no source
   */
  public record Shard(ShardId shardId, List<String> ids, List<SourceFilter> sourceFilters) {}
}
