package wulan.replication.protocol;

import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * Acquires or renews the sender's lease on converting its copy of a shard from an older format. It
 * goes to the node of the shard's primary over the data lane, and fails while another node holds
 * the lease.
 */
@TypeId(21483)
public record ConversionLeaseRequest(ShardId shardId) implements Request<Unit> {}
