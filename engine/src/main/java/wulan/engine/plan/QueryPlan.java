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
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedBox;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchShard;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.ScoreStatistics;

/**
 * A query, evaluated on sets of documents with exactly the matches and scores of Lucene. Used by
 * one thread: {@link #bindGroup}, then for any segment {@link #findMatches} or {@link
 * #retainMatches}, and optionally {@link #scoreMatches}.
 */
public final class QueryPlan {
  private static final IndexSearcher EMPTY_SEARCHER = createEmptySearcher();
  private static final ColumnQuery.Range ALL_VALUES =
      new ColumnQuery.Range(Long.MIN_VALUE, Long.MAX_VALUE);

  private final PlanContext context;
  private final MatcherFactory factory = new MatcherFactory();
  private final List<Matcher> filters = new ArrayList<>();
  private final List<Matcher> prohibitedFilters = new ArrayList<>();

  /** The clause that scores, if its rewritten form differs from shard to shard. */
  private @Nullable Query shardDependentQuery;

  /** Finds the documents with the terms of the scored phrases, before any column is read. */
  private @Nullable Matcher scorerApproximation;

  private Matcher root = BooleanFilter.matchAny(List.of());

  /**
   * The root without a scorer that matches exactly the documents of its leaves, or else the root.
   */
  private Matcher rootAfterLeaves = root;

  /** Set while {@link #retainCandidates} runs. */
  private @Nullable CandidateFilter candidateFilter;

  /** Runs after the root's selective postings, and before its other clauses. */
  private final Matcher candidateClause =
      new Matcher() {
        @Override
        Cost getCost() {
          return Cost.THRESHOLD;
        }

        @Override
        void retainMatches(PlanContext unused, DocSet docs) throws IOException {
          if (candidateFilter != null && docs.trimSpan()) {
            candidateFilter.retainCandidates(docs);
          }
          context.segment.retainSearchableDocs(docs);
        }
      };

  /** Null if every match has {@link #constantScore}. */
  private @Nullable MatchScorer scorer;

  private float constantScore;

  /**
   * @param globalStatistics the statistics to score with, or null for each shard's own
   * @param searcherFactory creates the searcher for the clauses that Lucene evaluates
   */
  public QueryPlan(
      Query query,
      boolean scored,
      @Nullable ScoreStatistics globalStatistics,
      IndexSchema schema,
      Function<ShardSnapshot, IndexSearcher> searcherFactory)
      throws IOException {
    context = new PlanContext(globalStatistics, schema, searcherFactory);
    if (!scored) {
      addFilter(query);
    }
    Query scoredQuery = scored ? separateFilters(query) : null;
    if (scoredQuery == null) {
      root = createConjunction(null);
    } else if (MatcherFactory.isReaderIndependent(scoredQuery)) {
      // Rewriting merges and flattens clauses, which changes how scores are rounded.
      ScoringMatcher clause = factory.createScorer(EMPTY_SEARCHER.rewrite(scoredQuery), 1);
      scorerApproximation =
          clause.getCost() == Matcher.Cost.POSITIONS
              ? factory.createApproximation(scoredQuery)
              : null;
      buildRoot(clause);
    } else {
      shardDependentQuery = scoredQuery;
    }
  }

  /** Returns the plan's sets to the thread's workspace. It is optional, and ends the plan's use. */
  public void releaseSets() {
    context.releaseSets();
  }

  /** Returns whether {@link #bindGroup} accepts only one shard at a time. */
  public boolean isShardDependent() {
    return shardDependentQuery != null;
  }

  /** Binds a group of one shard, in which a segment's index is that of its leaf. */
  public void bindShard(SearchShard shard) throws IOException {
    bindGroup(new SearchGroup(List.of(shard)));
  }

  /** Looks the query's terms up in all segments of {@code group}. */
  public void bindGroup(SearchGroup group) throws IOException {
    context.bindGroup(group);
    factory.bindGroup(group, context.cancellation);
    if (shardDependentQuery != null) {
      context.bindShard(0);
      // Only scorers hold sets, and those of the previous shard are replaced.
      context.releaseSets();
      MatcherFactory shardFactory = new MatcherFactory();
      Query query =
          context.shard.getSnapshot() instanceof SharedSnapshot shared
              ? new SharedFuzzyExpander(context, shared).expandQuery(shardDependentQuery)
              : shardDependentQuery;
      buildRoot(shardFactory.createScorer(context.getSearcher().rewrite(query), 1));
      shardFactory.bindGroup(group, context.cancellation);
      root.bindShard(context);
    }
  }

  /**
   * Returns whether evaluating a part of a segment costs only that part of the time, and so a
   * segment can be visited many times.
   */
  public boolean isIncremental() {
    return root.getCost().compareTo(Matcher.Cost.LUCENE) < 0;
  }

  /** Sets {@code docs} to the matches among the live top-level documents of a segment. */
  public void findMatches(int segmentIndex, DocSet docs) throws IOException {
    findCandidates(segmentIndex, docs, null);
  }

  /** As {@link #findMatches}, without the matches that {@code filter} removes. */
  public void findCandidates(int segmentIndex, DocSet docs, @Nullable CandidateFilter filter)
      throws IOException {
    if (findSpan(segmentIndex, docs)) {
      findInSpan(docs, filter);
    }
  }

  /** Adds the candidates in the span of the empty {@code docs}, which is of the last segment. */
  public void findInSpan(DocSet docs, @Nullable CandidateFilter filter) throws IOException {
    candidateFilter = filter;
    root.findMatches(context, docs);
    candidateFilter = null;
    docs.trimSpan();
  }

  /** Narrows the span of the empty {@code docs} to blocks that can match in the last segment. */
  void narrowSpan(DocSet docs) throws IOException {
    root.narrowSpan(context, docs);
  }

  /**
   * Returns the windows of a segment's span, which can be evaluated until the next segment is. They
   * start where the matches are probably densest.
   */
  public MatchWindows openWindows(int segmentIndex, DocSet docs) throws IOException {
    findSpan(segmentIndex, docs);
    return new MatchWindows(this, docs, root.findDenseBlock(context));
  }

  /** As {@link #estimateShare}, among the documents of the last segment's windows. */
  public float estimateDensity() {
    return root.estimateDensity(context);
  }

  /** As {@link #findMatches}, but may leave out the matches that score below {@code minScore}. */
  public void findCompetitive(int segmentIndex, DocSet docs, float minScore) throws IOException {
    if (scorer == null && constantScore < minScore) {
      docs.resetSpan(0, 0);
    } else if (findSpan(segmentIndex, docs)) {
      if (scorer != null && scorer.findEssentialDocs(docs, minScore)) {
        retainCandidates(rootAfterLeaves, docs, null);
      } else {
        findInSpan(docs.clearWithSpan(docs), null);
      }
    }
  }

  /**
   * Sets the span of {@code docs} to the blocks that can match; returns false if there are none.
   */
  public boolean findSpan(int segmentIndex, DocSet docs) throws IOException {
    bindSegment(segmentIndex);
    context.segment.resetSpan(docs);
    root.narrowSpan(context, docs);
    context.spanSegment = context.segment;
    context.spanStart = docs.getStart();
    context.spanEnd = docs.getEnd();
    return docs.getStart() < docs.getEnd();
  }

  /** Removes from {@code docs} all but the matches among a segment's live top-level documents. */
  public void retainMatches(int segmentIndex, DocSet docs) throws IOException {
    retainCandidates(segmentIndex, docs, null);
  }

  /** As {@link #retainMatches}, and also removes the matches that {@code filter} removes. */
  public void retainCandidates(int segmentIndex, DocSet docs, @Nullable CandidateFilter filter)
      throws IOException {
    bindSegment(segmentIndex);
    retainCandidates(root, docs, filter);
  }

  /** Returns about which share of the documents of the last segment match, or more. */
  public float estimateShare() {
    return root.estimateShare(context);
  }

  /** Returns a range in which every match with exactly one value of {@code field} has it. */
  public ColumnQuery.Range findValueRange(String field) {
    ColumnQuery.Range range = ALL_VALUES;
    for (Matcher filter : filters) {
      if (filter instanceof RangeFilter rangeFilter && rangeFilter.getField().equals(field)) {
        ColumnQuery.Range other = rangeFilter.getRange();
        long min = Math.max(range.min(), other.min());
        long max = Math.min(range.max(), other.max());
        range = new ColumnQuery.Range(min, max);
      }
    }
    return range;
  }

  /** Returns the score of every match in the bound shards, or NaN if the scores can differ. */
  public float getConstantScore() {
    return scorer == null ? constantScore : Float.NaN;
  }

  /**
   * Returns the means to rank the bound group term by term, or null unless a few terms score and
   * the query's score rises with theirs.
   */
  public @Nullable TierRanker createTierRanker() {
    return scorer == null
            || !scorer.hasOnlyTerms()
            || !scorer.root.isMonotonic()
            || scorer.leaves.size() > TierRanker.MAX_TERM_COUNT
        ? null
        : new TierRanker(this, context, scorer);
  }

  /**
   * Passes to {@code collector} at least the competitive ones of {@code docs}, which are {@code
   * count} matches of the last segment, at least one, and are overwritten. The scores are not
   * constant.
   */
  public void scoreMatches(DocSet docs, int count, ScoreCollector collector) throws IOException {
    requireNonNull(scorer).scoreMatches(docs, count, collector);
  }

  /**
   * Passes all of {@code docs}, matches of the last segment, to {@code collector} in ascending
   * order. The collector may remove the documents that it has received from {@code docs}.
   */
  public void scoreInOrder(DocSet docs, ScoreCollector collector) throws IOException {
    if (scorer != null) {
      scorer.scoreInOrder(docs, collector);
      return;
    }
    Workspace.Batch batch = context.workspace.acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      context.cancellation.countSteps(count);
      Arrays.fill(batch.scores, 0, count, constantScore);
      collector.collectScores(cursor.docs, batch.scores, count);
    }
    context.workspace.returnBatch(batch);
  }

  /** Prepares to score {@code docs}, which an earlier visit has found to match in the segment. */
  public void restoreMatches(int segmentIndex, DocSet docs) throws IOException {
    bindSegment(segmentIndex);
    if (scorer != null) {
      scorer.restoreMatches(docs);
    }
  }

  void bindSegment(int segmentIndex) throws IOException {
    int shardIndex = context.group.getShardIndex(segmentIndex);
    if (shardIndex != context.shardIndex) {
      context.bindShard(shardIndex);
      root.bindShard(context);
    }
    context.bindSegment(segmentIndex);
  }

  /** As {@link #retainMatches} with a filter; {@code hasLeaves} if each document matches a leaf. */
  void retainCandidates(DocSet docs, boolean hasLeaves, CandidateFilter filter) throws IOException {
    retainCandidates(hasLeaves ? rootAfterLeaves : root, docs, filter);
  }

  private void retainCandidates(Matcher matcher, DocSet docs, @Nullable CandidateFilter filter)
      throws IOException {
    docs.retainRange(0, context.segment.getMaxDoc() - 1);
    candidateFilter = filter;
    matcher.retainMatches(context, docs);
    candidateFilter = null;
    docs.trimSpan();
  }

  /**
   * Takes the filters around a single scored clause, and returns that clause; null if none scores.
   */
  private @Nullable Query separateFilters(Query query) throws IOException {
    if (query instanceof CombinedScoreQuery combined && combined.keepsAllMatches()) {
      // Filters add nothing to the score that the functions modify, so they can run outside.
      Query clause = separateFilters(combined.getQuery());
      return combined.withQuery(
          clause != null ? clause : new BoostQuery(MatchAllDocsQuery.INSTANCE, 0));
    }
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
      addFilter(clause);
    }
    prohibitedFilters.addAll(
        factory.createFilters(MatcherFactory.getClauses(bool, Occur.MUST_NOT)));
    return scoredClauses.isEmpty() ? null : separateFilters(scoredClauses.getFirst());
  }

  /** Flattens conjunctions, so that all of their clauses run in the order of their costs. */
  private void addFilter(Query query) throws IOException {
    if (!(query instanceof BooleanQuery bool) || MatcherFactory.getMinimumMatchCount(bool) > 0) {
      filters.add(factory.createFilter(query));
      if (filters.getLast().getCost() == Matcher.Cost.POSITIONS) {
        filters.add(factory.createApproximation(query));
      } else if (filters.getLast() instanceof PointFilter points) {
        EncodedBox box = points.findEnclosingBox();
        if (box != null) {
          filters.add(new PointGroupFilter(points.getField(), box));
        }
      }
      return;
    }
    for (BooleanClause clause : bool.clauses()) {
      if (clause.isRequired()) {
        addFilter(clause.query());
      } else if (clause.isProhibited()) {
        prohibitedFilters.add(factory.createFilter(clause.query()));
      }
    }
  }

  private void buildRoot(ScoringMatcher scoredClause) {
    if (scoredClause instanceof ConstantScorer constant) {
      scorer = null;
      constantScore = constant.getScore();
      root = createConjunction(constant.getFilter());
    } else {
      scorer = new MatchScorer(context, scoredClause);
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
      if (scorerApproximation != null) {
        required.add(scorerApproximation);
      }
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
