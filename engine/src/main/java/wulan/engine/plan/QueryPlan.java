package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.ScoreStatistics;
import wulan.engine.column.DocBits;
import wulan.engine.column.DocCursor;
import wulan.engine.column.SearchShard;
import wulan.engine.store.ShardSnapshot;

/**
 * A query, evaluated on bit sets and arrays with exactly the matches and scores of Lucene. Used by
 * one thread: {@link #bindShard}, then for each segment {@link #findMatches} and optionally {@link
 * #scoreMatches}. Any method can throw {@link UnsupportedPlanException}.
 */
public final class QueryPlan {
  /** Up to this many matches are all scored, which costs less than pruning. */
  private static final int MAX_UNPRUNED_COUNT = 24;

  private static final IndexSearcher EMPTY_SEARCHER = createEmptySearcher();

  private final PlanContext context;
  private final List<Matcher> filters = new ArrayList<>();
  private final List<Matcher> prohibitedFilters = new ArrayList<>();
  private final List<ScoringMatcher.Leaf> leaves = new ArrayList<>();

  /** The clause that scores, if its rewritten form differs from shard to shard. */
  private @Nullable Query shardDependentQuery;

  private Matcher root = BooleanFilter.matchAny(List.of());

  /** Null if every match has {@link #constantScore}. */
  private @Nullable ScoringMatcher scorer;

  private float constantScore;

  /**
   * @param globalStatistics the statistics to score with, or null for each shard's own
   * @param searcherFactory creates the searcher for the clauses that Lucene evaluates
   */
  public QueryPlan(
      Query query,
      boolean scored,
      @Nullable ScoreStatistics globalStatistics,
      Function<ShardSnapshot, IndexSearcher> searcherFactory)
      throws IOException {
    context = new PlanContext(globalStatistics, searcherFactory);
    MatcherFactory factory = new MatcherFactory();
    if (!scored) {
      root = factory.createFilter(query);
      return;
    }
    Query scoredQuery = separateFilters(query, factory);
    if (scoredQuery == null) {
      buildRoot(new ConstantScorer(BooleanFilter.matchAll(List.of()), 0));
    } else if (MatcherFactory.isReaderIndependent(scoredQuery)) {
      // Rewriting merges and flattens clauses, which changes how scores are rounded.
      buildRoot(factory.createScorer(EMPTY_SEARCHER.rewrite(scoredQuery), 1));
    } else {
      shardDependentQuery = scoredQuery;
    }
  }

  public void bindShard(SearchShard shard) throws IOException {
    context.bindShard(shard);
    if (shardDependentQuery != null) {
      buildRoot(
          new MatcherFactory().createScorer(context.getSearcher().rewrite(shardDependentQuery), 1));
    }
    root.bindShard(context);
  }

  /** Removes from {@code docs}, live top-level documents of a segment, those that do not match. */
  public void findMatches(int segmentIndex, long[] docs) throws IOException {
    context.bindSegment(segmentIndex);
    root.retainMatches(context, docs);
  }

  /** Returns the score of every match in the bound shard, or NaN if the scores can differ. */
  public float getConstantScore() {
    return scorer == null ? constantScore : Float.NaN;
  }

  /**
   * Passes to {@code collector} at least the competitive ones of {@code docs}, which are {@code
   * count} matches of the last segment, at least one, and are overwritten. The scores are not
   * constant.
   *
   * <p>The leaf with the highest bound has its matches scored first. The remaining documents lack
   * that leaf, which lowers the query's bound, until it is no longer competitive.
   */
  public void scoreMatches(long[] docs, int count, ScoreCollector collector) throws IOException {
    ScoringMatcher rootScorer = requireNonNull(scorer);
    for (ScoringMatcher.Leaf leaf : leaves) {
      leaf.resetMaxScore(context);
    }
    int remainingCount = count;
    while (remainingCount > 0 && rootScorer.getMaxScore() >= collector.getMinCompetitiveScore()) {
      ScoringMatcher.Leaf leaf = remainingCount <= MAX_UNPRUNED_COUNT ? null : findBestLeaf();
      if (leaf == null) {
        scoreAll(rootScorer, docs, collector);
        return;
      }
      long[] leafDocs = context.workspace.acquireCopy(docs, context.wordCount);
      leaf.retainKnownMatches(context, leafDocs);
      remainingCount -= scoreAll(rootScorer, leafDocs, collector);
      DocBits.subtractSet(docs, leafDocs, context.wordCount);
      context.workspace.returnDocSet(leafDocs);
      leaf.maxScore = ScoringMatcher.NO_MATCH;
    }
  }

  private ScoringMatcher.@Nullable Leaf findBestLeaf() {
    ScoringMatcher.Leaf best = null;
    for (ScoringMatcher.Leaf leaf : leaves) {
      if (leaf.maxScore > (best == null ? ScoringMatcher.NO_MATCH : best.maxScore)) {
        best = leaf;
      }
    }
    return best;
  }

  /** Returns the number of {@code docs}. */
  private int scoreAll(ScoringMatcher rootScorer, long[] docs, ScoreCollector collector)
      throws IOException {
    DocCursor cursor = context.workspace.openCursor(docs, context.wordCount, false);
    Workspace.ScoreBuffers buffers = context.workspace.acquireScoreBuffers();
    int totalCount = 0;
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      rootScorer.computeScores(context, cursor.docs, count, buffers.scores);
      collector.collectScores(cursor.docs, buffers.scores, count);
      totalCount += count;
    }
    context.workspace.returnScoreBuffers(buffers);
    return totalCount;
  }

  /**
   * Takes the filters around a single scored clause, and returns that clause; null if none scores.
   */
  private @Nullable Query separateFilters(Query query, MatcherFactory factory) throws IOException {
    if (!(query instanceof BooleanQuery bool)
        || !bool.getClauses(Occur.SHOULD).isEmpty()
        || bool.getMinimumNumberShouldMatch() > 0) {
      return query;
    }
    List<Query> scoredClauses = MatcherFactory.getClauses(bool, Occur.MUST);
    List<Query> filterClauses = MatcherFactory.getClauses(bool, Occur.FILTER);
    if (scoredClauses.size() > 1 || (scoredClauses.isEmpty() && filterClauses.isEmpty())) {
      return query;
    }
    filters.addAll(factory.createFilters(filterClauses));
    prohibitedFilters.addAll(
        factory.createFilters(MatcherFactory.getClauses(bool, Occur.MUST_NOT)));
    return scoredClauses.isEmpty() ? null : separateFilters(scoredClauses.getFirst(), factory);
  }

  private void buildRoot(ScoringMatcher scoredClause) {
    List<Matcher> required = new ArrayList<>(filters);
    leaves.clear();
    if (scoredClause instanceof ConstantScorer constant) {
      scorer = null;
      constantScore = constant.getScore();
      required.add(constant.getFilter());
    } else {
      scorer = scoredClause;
      scoredClause.collectLeaves(leaves);
      required.add(scoredClause);
    }
    root = new BooleanFilter(required, List.of(), 0, prohibitedFilters, false);
  }

  private static IndexSearcher createEmptySearcher() {
    try {
      return new IndexSearcher(new MultiReader());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
