package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.FieldSimilarity;
import wulan.engine.column.FieldStatistics;
import wulan.engine.column.SearchGroup;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Impacts;
import wulan.engine.index.Postings;
import wulan.engine.index.Workspace;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.ScoreStatistics;

/**
 * Scores one term, one phrase or the synonyms of one position with BM25. In each segment, its
 * postings are ranked in up to two <em>tiers</em>: the {@link Postings.TopTier}, and then all
 * others.
 */
final class TermScorer extends ScoringMatcher.Leaf {
  /** The postings of one segment that have not been ranked. */
  private static final class Remainder {
    int[] impacts = {};
    float maxScore = NO_MATCH;

    /** Whether the following two are set, which most segments never need. */
    boolean hasTiers;

    Postings.@Nullable TopTier topTier;
    float otherMaxScore = NO_MATCH;
  }

  private final GroupPostings term;
  private final String field;

  /** The blended statistics of a term of a rewritten fuzzy query, or null. */
  private final @Nullable TermStates termStates;

  private final @Nullable String blendingClauseId;
  private final TermFilter filter;
  private final float boost;

  private @Nullable SearchGroup group;
  private @Nullable TermWeight[] weightsByShard = {};
  private @Nullable Remainder[] remaindersBySegment = {};

  TermScorer(
      GroupPostings term,
      @Nullable TermStates termStates,
      @Nullable String blendingClauseId,
      float boost) {
    this.blendingClauseId = blendingClauseId;
    this.termStates = termStates;
    field = term.listTerms().getFirst().getTerm().field();
    this.term = term;
    this.boost = boost;
    filter = new TermFilter(term);
  }

  @Override
  Cost getCost() {
    return filter.getCost();
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) {
    filter.narrowSpan(context, docs);
  }

  @Override
  float estimateShare(PlanContext context) {
    return filter.estimateShare(context);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) {
    filter.retainMatches(context, docs);
  }

  @Override
  void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    filter.addMatches(context, candidates, result);
  }

  @Override
  int findDenseBlock(PlanContext context) {
    return filter.findDenseBlock(context);
  }

  @Override
  float estimateDensity(PlanContext context) {
    return filter.estimateDensity(context);
  }

  @Override
  void findMatches(PlanContext context, DocSet docs) throws IOException {
    filter.findMatches(context, docs);
  }

  @Override
  void addAllMatches(PlanContext context, DocSet result) throws IOException {
    filter.addAllMatches(context, result);
  }

  @Override
  void retainKnownMatches(PlanContext context, DocSet docs) {
    filter.retainMatches(context, docs);
  }

  @Override
  void resetMaxScore(PlanContext context, DocSet docs) throws IOException {
    Postings postings = term.getPostings(context);
    maxScore = postings == null ? NO_MATCH : computeMaxScore(context, postings.getBestImpacts());
  }

  /** Sets {@link #maxScore} to the bound of the segment's tiers that have not been ranked. */
  void restoreMaxScore(PlanContext context) throws IOException {
    maxScore = term.getPostings(context) == null ? NO_MATCH : getRemainder(context).maxScore;
  }

  /** As {@link #restoreMaxScore}, for the documents of one shard in a shared segment. */
  void restrictToSlot(PlanContext context, int slot) throws IOException {
    if (maxScore != NO_MATCH) {
      maxScore =
          ((SharedTermWeight) getWeight(context))
              .computeSlotBound(slot, getRemainder(context).impacts);
    }
  }

  /** Returns the postings of the next tier, or a superset. The term has a tier left. */
  Postings getNextTier(PlanContext context) throws IOException {
    Postings.TopTier topTier = getTiers(context).topTier;
    return topTier != null ? topTier.docs() : getApproximation(context);
  }

  /** Returns the bound that remains after the next tier. */
  float getMaxScoreAfterTier(PlanContext context) throws IOException {
    return getTiers(context).otherMaxScore;
  }

  void finishTier(PlanContext context) throws IOException {
    Remainder remainder = getTiers(context);
    if (remainder.topTier != null) {
      remainder.impacts = remainder.topTier.otherImpacts();
    }
    remainder.topTier = null;
    remainder.maxScore = remainder.otherMaxScore;
    remainder.otherMaxScore = NO_MATCH;
    maxScore = remainder.maxScore;
  }

  /** Returns postings that include all unranked ones which reach {@link #minScore}. */
  Postings getCompetitivePostings(PlanContext context) throws IOException {
    return getMaxScoreAfterTier(context) < minScore
        ? getNextTier(context)
        : getApproximation(context);
  }

  /** As {@link #restoreMaxScore}, for the documents with at least {@code minNorm}. */
  void restrictToNorm(PlanContext context, int minNorm) throws IOException {
    if (maxScore != NO_MATCH) {
      Remainder remainder = getRemainder(context);
      maxScore =
          Math.min(
              remainder.maxScore, getWeight(context).computeMaxScore(remainder.impacts, minNorm));
    }
  }

  /** Returns whether every unranked document that reaches the root's minimum score has the term. */
  boolean isNeeded() {
    return minScore != NO_MATCH && maxScore != NO_MATCH;
  }

  String getField() {
    return field;
  }

  @Nullable Column findNorms(PlanContext context) throws IOException {
    return context.segment.getIndex().findNorms(field);
  }

  /** Returns the term's postings in the segment, which has some, or a cheaper superset. */
  Postings getApproximation(PlanContext context) {
    return requireNonNull(term.getPostings(context)).getApproximation();
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException {
    Postings postings = requireNonNull(term.getPostings(context));
    Postings approximation = minScore > 0 ? postings.getApproximation() : postings;
    scorePostings(context, approximation, docs, count, scores);
    if (approximation == postings) {
      return;
    }
    // Positions are read only where the bound is competitive.
    Workspace.Batch batch = context.workspace.acquireBatch();
    int competitiveCount = 0;
    for (int i = 0; i < count; i++) {
      batch.indexes[competitiveCount] = i;
      batch.integers[competitiveCount] = docs[i];
      competitiveCount += scores[i] >= minScore ? 1 : 0;
      scores[i] = NO_MATCH;
    }
    scorePostings(context, postings, batch.integers, competitiveCount, batch.scores);
    for (int i = 0; i < competitiveCount; i++) {
      scores[batch.indexes[i]] = batch.scores[i];
    }
    context.workspace.returnBatch(batch);
  }

  private void scorePostings(
      PlanContext context, Postings postings, int[] docs, int count, float[] scores)
      throws IOException {
    Workspace.Batch batch = context.workspace.acquireBatch();
    int[] frequencies = batch.integers;
    postings.readFrequencies(docs, count, frequencies);
    // The matches are gathered first, so that the cache misses of their norms overlap.
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      scores[i] = NO_MATCH;
      batch.indexes[matchCount] = i;
      batch.cursor.docs[matchCount] = docs[i];
      matchCount += -frequencies[i] >>> 31;
    }
    if (matchCount > 0) {
      long[] normValues = batch.cursor.values;
      Column norms = findNorms(context);
      if (norms == null) {
        Arrays.fill(normValues, 0, matchCount, Impacts.DEFAULT_NORM);
      } else {
        norms.readValues(batch.cursor.docs, matchCount, normValues);
      }
      getWeight(context).computeScores(context, batch, matchCount, scores);
    }
    context.workspace.returnBatch(batch);
  }

  /** The segment has the term. */
  private Remainder getRemainder(PlanContext context) throws IOException {
    bindGroup(context);
    Remainder remainder = remaindersBySegment[context.segmentIndex];
    if (remainder == null) {
      Postings postings = requireNonNull(term.getPostings(context));
      remainder = new Remainder();
      remainder.impacts = postings.getBestImpacts();
      remainder.maxScore = computeMaxScore(context, remainder.impacts);
      remaindersBySegment[context.segmentIndex] = remainder;
    }
    return remainder;
  }

  /** As {@link #getRemainder}, with its tiers. */
  private Remainder getTiers(PlanContext context) throws IOException {
    Remainder remainder = getRemainder(context);
    if (!remainder.hasTiers) {
      remainder.hasTiers = true;
      remainder.topTier = requireNonNull(term.getPostings(context)).findTopTier();
      if (remainder.topTier != null) {
        remainder.otherMaxScore =
            Math.min(
                remainder.maxScore, computeMaxScore(context, remainder.topTier.otherImpacts()));
      }
    }
    return remainder;
  }

  private float computeMaxScore(PlanContext context, int[] impacts) throws IOException {
    return getWeight(context).computeMaxScore(impacts, 0);
  }

  private void bindGroup(PlanContext context) {
    if (group != context.group) {
      group = context.group;
      weightsByShard = new TermWeight[group.getShardCount()];
      remaindersBySegment = new Remainder[group.getSegments().length];
    }
  }

  /** The shard has the term. */
  private TermWeight getWeight(PlanContext context) throws IOException {
    bindGroup(context);
    TermWeight weight = weightsByShard[context.shardIndex];
    if (weight == null) {
      weight = computeWeight(context);
      weightsByShard[context.shardIndex] = weight;
    }
    return weight;
  }

  private TermWeight computeWeight(PlanContext context) throws IOException {
    if (context.shard.getSnapshot() instanceof SharedSnapshot shared) {
      return new SharedTermWeight(context, shared, term, boost);
    }
    ScoreStatistics global = context.globalStatistics;
    ScoreStatistics.FieldCounts fieldCounts = global == null ? null : global.fields().get(field);
    FieldStatistics statistics =
        fieldCounts == null
            ? context.shard.getFieldStatistics(field)
            : new FieldStatistics(field, fieldCounts.docCount(), fieldCounts.sumTotalTermFreq());
    FieldSimilarity similarity = context.schema.getSimilarities().getSimilarity(field);
    return new TermWeight.Uniform(
        statistics.withSimilarity(similarity),
        similarity.constant() ? boost : boost * computeIdf(context, statistics));
  }

  private float computeIdf(PlanContext context, FieldStatistics statistics) {
    if (term instanceof GroupSynonyms) {
      // Lucene takes the most frequent of the terms that the shard has.
      long maxDocFreq = 0;
      for (GroupTerm synonym : term.listTerms()) {
        long docFreq = countLiveDocs(context, synonym);
        maxDocFreq =
            Math.max(
                maxDocFreq,
                docFreq == 0 || context.globalStatistics == null
                    ? docFreq
                    : findDocFreq(context, synonym));
      }
      return statistics.computeWeight(maxDocFreq, 1);
    }
    double idfSum = 0;
    for (GroupTerm part : term.listTerms()) {
      idfSum += statistics.computeWeight(findDocFreq(context, part), 1);
    }
    return (float) idfSum;
  }

  private long findDocFreq(PlanContext context, GroupTerm part) {
    BytesRef bytes = part.getTerm().bytes();
    ScoreStatistics.TermCounts counts =
        context.globalStatistics == null
            ? null
            : context.globalStatistics.findCounts(
                ScoreStatistics.FieldTerm.createTerm(
                    field, bytes.bytes, bytes.offset, bytes.length),
                blendingClauseId);
    if (counts != null) {
      return counts.docFreq();
    } else if (termStates != null) {
      return termStates.docFreq();
    }
    return countLiveDocs(context, part);
  }

  private static long countLiveDocs(PlanContext context, GroupTerm part) {
    long docFreq = 0;
    int endIndex = context.group.getFirstSegmentIndex(context.shardIndex + 1);
    for (int i = context.group.getFirstSegmentIndex(context.shardIndex); i < endIndex; i++) {
      Postings postings = part.getPostings(i);
      docFreq += postings == null ? 0 : context.group.getSegments()[i].countLiveDocs(postings);
    }
    return docFreq;
  }
}
