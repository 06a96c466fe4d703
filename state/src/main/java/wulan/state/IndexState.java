package wulan.state;

import org.pcollections.PVector;

/**
 * An index with the routing of each shard, by shard number.
 *
 * @param createdVersion the state version that first had the index
 */
public record IndexState(
    IndexMetadata metadata, PVector<ShardRouting> shards, long createdVersion) {}
