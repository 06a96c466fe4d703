package wulan.engine.column;

import java.util.List;

/** Shards that are searched together. Their segments are numbered consecutively. Immutable. */
public final class SearchGroup {
  private final List<SearchShard> shards;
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
      int segmentIndex = firstSegmentByShard[i];
      for (SearchSegment segment : shards.get(i).getSegments()) {
        shardIndexBySegment[segmentIndex] = i;
        segments[segmentIndex++] = segment;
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
