package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchShard;
import wulan.engineapi.search.NodeSearcher.Shard;

/** The requested shards, and the same ones as the executor reads them. */
record TargetGroup(List<Shard> shards, SearchGroup group) {
  TargetGroup(List<Shard> shards) {
    this(shards, createGroup(shards));
  }

  private static SearchGroup createGroup(List<Shard> shards) {
    List<SearchShard> searchShards = new ArrayList<>(shards.size());
    for (Shard shard : shards) {
      searchShards.add(SearchShard.getShard(LuceneNodeSearcher.getSnapshot(shard)));
    }
    return new SearchGroup(searchShards);
  }

  /** Makes a segment the source of the next matches of {@code ranker}. */
  void selectSegment(MatchRanker ranker, int segmentIndex) throws IOException {
    int shardIndex = group.getShardIndex(segmentIndex);
    ranker.bindSegment(
        shards.get(shardIndex).ordinal(),
        group.getShard(shardIndex).getSnapshot(),
        group.getSegments()[segmentIndex]);
  }
}
