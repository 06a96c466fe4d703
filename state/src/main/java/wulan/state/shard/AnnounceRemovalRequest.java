package wulan.state.shard;

import wulan.runtime.codec.TypeId;

/**
 * From a primary that is about to remove a silent copy. It changes no state, and is refused if the
 * silence can be the sender's own failure to receive.
 */
@TypeId(220)
public record AnnounceRemovalRequest() implements ShardRequest {}
