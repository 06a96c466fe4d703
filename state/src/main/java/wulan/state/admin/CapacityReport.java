package wulan.state.admin;

import java.util.Map;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * What placement needs to know about one data node beyond its heartbeats.
 *
 * @param medianSearchNanos the median latency of the searches it served, or 0 if few and short
 * @param bytesByShard the size on disk of each of its primaries
 * @param unassignedBytesByShard the size of the files that it has of shards without a copy there
 * @param maxSeqNosByShard the highest sequence number of each of its primaries
 */
@TypeId(6483)
public record CapacityReport(
    int processorCount,
    long medianSearchNanos,
    Map<ShardId, Long> bytesByShard,
    @Since(value = 5, droppable = true) Map<ShardId, Long> unassignedBytesByShard,
    @Since(value = 5, droppable = true) Map<ShardId, Long> maxSeqNosByShard)
    implements Request<CapacityReport.Response> {
  public static final long INTERVAL_NANOS = Nanos.ofSeconds(5);

  /** The primaries that the node should hand over, each with its successor's allocation ID. */
  @TypeId(6484)
  public record Response(Map<ShardId, Long> successorsByShard) implements Message {}
}
