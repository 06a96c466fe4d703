package wulan.state;

import org.pcollections.PVector;

/** An index with the routing of each shard, by shard number. */
public record IndexState(IndexMetadata metadata, PVector<ShardRouting> shards) {}
