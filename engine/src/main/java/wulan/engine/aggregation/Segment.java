package wulan.engine.aggregation;

import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import wulan.engine.store.ShardSnapshot;

/** One segment of one shard. */
record Segment(
    int shardOrdinal, ShardSnapshot snapshot, IndexSearcher searcher, LeafReaderContext leaf) {}
