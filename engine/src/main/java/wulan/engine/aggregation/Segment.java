package wulan.engine.aggregation;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.Column;
import wulan.engine.store.ShardSnapshot;

/**
 * One segment of one shard.
 *
 * @param searcherFactory called at most once for each shard and filter aggregation
 */
public record Segment(
    int shardOrdinal,
    ShardSnapshot snapshot,
    Supplier<IndexSearcher> searcherFactory,
    LeafReaderContext leaf,
    SearchShard shard) {
  public @Nullable Column findColumn(String field) throws IOException {
    return getSearchSegment().getIndex().findColumn(field);
  }

  public SearchSegment getSearchSegment() {
    return shard.getSegments()[leaf.ord];
  }
}
