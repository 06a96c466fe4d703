package wulan.engine.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.ScoreStatistics;

/** The shard and segment that a plan is evaluating. Used by one thread. */
@SuppressWarnings("NullAway.Init") // A plan binds a shard and a segment before it uses them.
final class PlanContext {
  final Workspace workspace = Workspace.getCurrent();
  final Cancellation cancellation = Cancellation.getCurrent();

  /** The statistics to score with, or null for each shard's own. */
  final @Nullable ScoreStatistics globalStatistics;

  final IndexSchema schema;

  SearchShard shard;
  SearchSegment segment;

  /** The index of {@link #shard} among the plan's shards, or -1 before the first one. */
  int shardIndex = -1;

  /** The index of {@link #segment} among the segments of all of the plan's shards. */
  int segmentIndex;

  SearchGroup group;

  /** The last span that the plan has found, in which it probably evaluates that segment next. */
  @Nullable SearchSegment spanSegment;

  int spanStart;
  int spanEnd;

  private final List<DocSet> heldSets = new ArrayList<>(0);
  private final Function<ShardSnapshot, IndexSearcher> searcherFactory;
  private @Nullable IndexSearcher searcher;

  PlanContext(
      @Nullable ScoreStatistics globalStatistics,
      IndexSchema schema,
      Function<ShardSnapshot, IndexSearcher> searcherFactory) {
    this.schema = schema;
    this.globalStatistics = globalStatistics;
    this.searcherFactory = searcherFactory;
  }

  void bindGroup(SearchGroup newGroup) {
    group = newGroup;
    shardIndex = -1;
  }

  void bindShard(int index) {
    shardIndex = index;
    shard = group.getShard(index);
    searcher = null;
  }

  void bindSegment(int index) {
    segmentIndex = index;
    segment = group.getSegments()[index];
  }

  /** Returns an empty set that the caller keeps until {@link #releaseSets}. */
  DocSet acquireHeldSet() {
    heldSets.add(workspace.acquireSet());
    heldSets.getLast().resetSpan(0, 0);
    return heldSets.getLast();
  }

  void releaseSets() {
    heldSets.forEach(workspace::returnSet);
    heldSets.clear();
  }

  /** Adds all of the segment's documents in the span of {@code docs}. */
  void fillSpan(DocSet docs) {
    docs.fillSpan();
    docs.retainRange(0, segment.getMaxDoc() - 1);
  }

  /** Reports one clause's pass over {@code docs} to the cancellation. */
  void countPass(DocSet docs) {
    cancellation.countSteps(1 + docs.getEnd() - docs.getStart());
  }

  IndexSearcher getSearcher() {
    if (searcher == null) {
      searcher = searcherFactory.apply(shard.getSnapshot());
    }
    return searcher;
  }
}
