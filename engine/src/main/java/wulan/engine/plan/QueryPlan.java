package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.ScoreStatistics;
import wulan.engine.column.SearchShard;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.store.ShardSnapshot;

/**
 * A query, evaluated on sets of documents with exactly the matches and scores of Lucene. Used by
 * one thread: {@link #bindShard}, then for each segment {@link #findMatches} or {@link
 * #retainMatches}, and optionally {@link #scoreMatches}.
 */
public final class QueryPlan {
  /** Up to this many matches are all scored, which costs less than pruning. */
  private static final int MAX_UNPRUNED_COUNT = 24;

  /** The matches of a leaf are scored in windows that start at about this many and then double. */
  private static final int FIRST_WINDOW_DOC_COUNT = 128;

  private static final IndexSearcher EMPTY_SEARCHER = createEmptySearcher();

  private final PlanContext context;
  private final List<Matcher> filters = new ArrayList<>();
  private final List<Matcher> prohibitedFilters = new ArrayList<>();
  private final List<ScoringMatcher.Leaf> leaves = new ArrayList<>();

  /** The clause that scores, if its rewritten form differs from shard to shard. */
  private @Nullable Query shardDependentQuery;

  private Matcher root = BooleanFilter.matchAny(List.of());

  /**
   * The root without a scorer that matches exactly the documents of its leaves, or else the root.
   */
  private Matcher rootAfterLeaves = root;

  /** Set while {@link #findCandidates} runs. */
  private @Nullable CandidateFilter candidateFilter;

  /** Runs after the root's postings, and before its other clauses. */
  private final Matcher candidateClause =
      new Matcher() {
        @Override
        Cost getCost() {
          return Cost.RANGE;
        }

        @Override
        void retainMatches(PlanContext unused, DocSet docs) throws IOException {
          if (candidateFilter != null) {
            candidateFilter.retainCandidates(docs);
          }
        }
      };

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
      addFilter(query, factory);
    }
    Query scoredQuery = scored ? separateFilters(query, factory) : null;
    if (scoredQuery == null) {
      root = createConjunction(null);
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

  /** Sets {@code docs} to the matches among the live top-level documents of a segment. */
  public void findMatches(int segmentIndex, DocSet docs) throws IOException {
    if (findSpan(segmentIndex, docs)) {
      context.segment.fillSearchableDocs(docs);
      retainMatches(segmentIndex, docs);
    }
  }

  /** As {@link #findMatches}, without the matches that {@code filter} removes. */
  public void findCandidates(int segmentIndex, DocSet docs, CandidateFilter filter)
      throws IOException {
    candidateFilter = filter;
    findMatches(segmentIndex, docs);
    candidateFilter = null;
  }

  /**
   * As {@link #findMatches}, but may leave out the matches that score below {@code minScore}. If
   * only terms score, a candidate needs one of the best terms, because the others together do not
   * reach that score.
   */
  public void findCandidates(int segmentIndex, DocSet docs, float minScore) throws IOException {
    if (scorer == null && constantScore < minScore) {
      docs.resetSpan(0, 0);
    } else if (scorer == null || !leaves.stream().allMatch(TermScorer.class::isInstance)) {
      findMatches(segmentIndex, docs);
    } else if (findSpan(segmentIndex, docs)) {
      resetMaxScores(docs);
      if (!(scorer.getMaxScore() >= minScore)) {
        docs.resetSpan(0, 0);
        return;
      }
      DocSet candidates = context.workspace.acquireEmptySet(docs);
      for (ScoringMatcher.Leaf leaf = findBestLeaf();
          leaf != null && scorer.getMaxScore() >= minScore;
          leaf = findBestLeaf()) {
        context.countPass(docs);
        leaf.addMatches(context, docs, candidates);
        leaf.maxScore = ScoringMatcher.NO_MATCH;
      }
      // A match of the filters alone can be competitive too.
      boolean needsLeaf = !(scorer.getMaxScore() >= minScore);
      context.segment.fillSearchableDocs(docs);
      if (needsLeaf) {
        docs.intersectSet(candidates);
      }
      context.workspace.returnSet(candidates);
      if (docs.trimSpan()) {
        (needsLeaf ? rootAfterLeaves : root).retainMatches(context, docs);
      }
    }
  }

  /**
   * Sets the span of {@code docs} to the blocks that can match; returns false if there are none.
   */
  private boolean findSpan(int segmentIndex, DocSet docs) throws IOException {
    context.bindSegment(segmentIndex);
    docs.resetSpan(0, DocSet.countBlocks(context.segment.getIndex().getMaxDoc()));
    root.narrowSpan(context, docs);
    return docs.getStart() < docs.getEnd();
  }

  /** Removes from {@code docs}, live top-level documents of a segment, those that do not match. */
  public void retainMatches(int segmentIndex, DocSet docs) throws IOException {
    context.bindSegment(segmentIndex);
    context.countPass(docs);
    root.retainMatches(context, docs);
    docs.trimSpan();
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
  public void scoreMatches(DocSet docs, int count, ScoreCollector collector) throws IOException {
    ScoringMatcher rootScorer = requireNonNull(scorer);
    resetMaxScores(docs);
    int remainingCount = count;
    while (remainingCount > 0 && rootScorer.getMaxScore() >= collector.getMinCompetitiveScore()) {
      ScoringMatcher.Leaf leaf = remainingCount <= MAX_UNPRUNED_COUNT ? null : findBestLeaf();
      if (leaf == null) {
        scoreAll(docs, collector);
        return;
      }
      DocSet leafDocs = context.workspace.acquireCopy(docs);
      leaf.retainKnownMatches(context, leafDocs);
      int leafCount = leafDocs.countDocs();
      remainingCount -= leafCount;
      docs.subtractSet(leafDocs);
      scoreCompetitive(rootScorer, leafDocs, leafCount, collector);
      context.workspace.returnSet(leafDocs);
      leaf.maxScore = ScoringMatcher.NO_MATCH;
    }
  }

  /** Scores {@code count} documents, and applies the risen threshold before each further window. */
  private void scoreCompetitive(
      ScoringMatcher rootScorer, DocSet docs, int count, ScoreCollector collector)
      throws IOException {
    DocSet window = context.workspace.acquireSet();
    long length =
        1 + (long) (docs.getEnd() - docs.getStart()) * FIRST_WINDOW_DOC_COUNT / (count + 1);
    for (long start = docs.getStart();
        start < docs.getEnd() && rootScorer.getMaxScore() >= collector.getMinCompetitiveScore();
        start += length, length *= 2) {
      window.copyBlocks(docs, (int) start, (int) Math.min(docs.getEnd(), start + length));
      rootScorer.setMinScore(collector.getMinCompetitiveScore());
      rootScorer.retainCompetitive(context, window, collector.getMinCompetitiveScore());
      scoreAll(window, collector);
    }
    rootScorer.setMinScore(0);
    context.workspace.returnSet(window);
  }

  /**
   * Passes all of {@code docs}, matches of the last segment, to {@code collector} in ascending
   * order. The collector may remove the documents that it has received from {@code docs}.
   */
  public void scoreInOrder(DocSet docs, ScoreCollector collector) throws IOException {
    if (docs.trimSpan()) {
      resetMaxScores(docs);
      scoreAll(docs, collector);
    }
  }

  private void resetMaxScores(DocSet docs) throws IOException {
    for (ScoringMatcher.Leaf leaf : leaves) {
      leaf.resetMaxScore(context, docs);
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

  private void scoreAll(DocSet docs, ScoreCollector collector) throws IOException {
    Workspace.Batch batch = context.workspace.acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);

    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      context.cancellation.countSteps(count * (1 + leaves.size()));
      if (scorer == null) {
        Arrays.fill(batch.scores, 0, count, constantScore);
      } else {
        scorer.computeScores(context, cursor.docs, count, batch.scores);
      }
      collector.collectScores(cursor.docs, batch.scores, count);
    }
    context.workspace.returnBatch(batch);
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
    for (Query clause : filterClauses) {
      addFilter(clause, factory);
    }
    prohibitedFilters.addAll(
        factory.createFilters(MatcherFactory.getClauses(bool, Occur.MUST_NOT)));
    return scoredClauses.isEmpty() ? null : separateFilters(scoredClauses.getFirst(), factory);
  }

  /** Flattens conjunctions, so that all of their clauses run in the order of their costs. */
  private void addFilter(Query query, MatcherFactory factory) throws IOException {
    if (!(query instanceof BooleanQuery bool) || MatcherFactory.getMinimumMatchCount(bool) > 0) {
      filters.add(factory.createFilter(query));
      return;
    }
    for (BooleanClause clause : bool.clauses()) {
      if (clause.isRequired()) {
        addFilter(clause.query(), factory);
      } else if (clause.isProhibited()) {
        prohibitedFilters.add(factory.createFilter(clause.query()));
      }
    }
  }

  private void buildRoot(ScoringMatcher scoredClause) {
    leaves.clear();
    if (scoredClause instanceof ConstantScorer constant) {
      scorer = null;
      constantScore = constant.getScore();
      root = createConjunction(constant.getFilter());
    } else {
      scorer = scoredClause;
      scoredClause.collectLeaves(leaves);
      root = createConjunction(scoredClause);
      rootAfterLeaves = scoredClause.isUnionOfLeaves() ? createConjunction(null) : root;
    }
  }

  private Matcher createConjunction(@Nullable Matcher scoredClause) {
    List<Matcher> required = new ArrayList<>(filters.size() + 2);
    required.add(candidateClause);
    required.addAll(filters);
    if (scoredClause != null) {
      required.add(scoredClause);
    }
    return new BooleanFilter(required, List.of(), 0, prohibitedFilters, false);
  }

  private static IndexSearcher createEmptySearcher() {
    try {
      return new IndexSearcher(new MultiReader());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
