package wulan.engine.column;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import wulan.engine.index.Column;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;

/**
 * Shards that are searched together. Their segments are numbered consecutively. Used by one thread.
 */
public final class SearchGroup {
  private final List<SearchShard> shards;
  private final Prefetcher prefetcher = new Prefetcher();
  private final SearchSegment[] segments;
  private final int[] shardIndexBySegment;
  private final int[] firstSegmentByShard;

  public SearchGroup(List<SearchShard> shards) {
    this.shards = shards;
    firstSegmentByShard = new int[shards.size() + 1];
    for (int i = 0; i < shards.size(); i++) {
      firstSegmentByShard[i + 1] = firstSegmentByShard[i] + shards.get(i).getSegments().length;
    }
    segments = new SearchSegment[firstSegmentByShard[shards.size()]];
    shardIndexBySegment = new int[segments.length];
    for (int i = 0; i < shards.size(); i++) {
      SearchSegment[] shardSegments = shards.get(i).getSegments();
      System.arraycopy(shardSegments, 0, segments, firstSegmentByShard[i], shardSegments.length);
      Arrays.fill(shardIndexBySegment, firstSegmentByShard[i], firstSegmentByShard[i + 1], i);
    }
    for (SearchSegment segment : segments) {
      segment.prefetchObjects(prefetcher);
    }
    for (SearchSegment segment : segments) {
      segment.getIndex().prefetchObjects(prefetcher);
    }
  }

  public Prefetcher getPrefetcher() {
    return prefetcher;
  }

  /**
   * Loads the heap objects of a field's values or norms in all segments; see {@link Prefetcher}.
   */
  public void prefetchColumns(String field, boolean norms) throws IOException {
    Column[] columns = new Column[segments.length];
    for (int i = 0; i < columns.length; i++) {
      SegmentIndex index = segments[i].getIndex();
      columns[i] = norms ? index.findNorms(field) : index.findColumn(field);
    }
    for (Column column : columns) {
      if (column != null) {
        column.prefetchObjects(prefetcher);
      }
    }
  }

  public int getShardCount() {
    return shards.size();
  }

  public SearchShard getShard(int shardIndex) {
    return shards.get(shardIndex);
  }

  /** Returns the segments, shard by shard. Do not modify. */
  public SearchSegment[] getSegments() {
    return segments;
  }

  public int getShardIndex(int segmentIndex) {
    return shardIndexBySegment[segmentIndex];
  }

  /** Returns the index of the shard's first segment; for the shard count, the segment count. */
  public int getFirstSegmentIndex(int shardIndex) {
    return firstSegmentByShard[shardIndex];
  }
}
