package wulan.state;

import java.util.List;

/**
 * An index with the routing of each shard, by shard number.
 *
 * @param createdVersion the state version that first had the index
 */
public record IndexState(IndexMetadata metadata, List<ShardRouting> shards, long createdVersion) {}
