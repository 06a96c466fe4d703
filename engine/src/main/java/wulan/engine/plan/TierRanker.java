package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;

/**
 * Ranks a query in which only terms score, without finding all of its matches. A <em>step</em>
 * ranks one tier of one term in one segment, which lowers that segment's bound. The caller always
 * takes the next step in the segment with the highest bound, so the threshold rises before weaker
 * postings are read.
 *
 * <p>A document can be in the tiers of several steps. Only the first is sure to give it its whole
 * score, and a later one gives at most that, since the query is {@linkplain
 * ScoringMatcher#isMonotonic monotonic}. So it is enough to leave out the documents that were
 * competitive in an earlier step. Used by one thread.
 */
public final class TierRanker {
  /** With more terms, scoring a document again in each of its steps costs more than steps save. */
  static final int MAX_TERM_COUNT = 32;

  /** A step applies the risen threshold after about this many postings. */
  private static final int WINDOW_DOC_COUNT = 2048;

  /** The same before there is a threshold. */
  private static final int FIRST_WINDOW_DOC_COUNT = 256;

  private static final int WINDOW_GROWTH = 4;

  /** A window ends after this many candidates, and the limit doubles whenever it is reached. */
  private static final int FIRST_CANDIDATE_LIMIT = 96;

  private static final int MAX_CANDIDATE_LIMIT = 1 << 16;

  private final QueryPlan plan;
  private final PlanContext context;
  private final MatchScorer scorer;
  private final ScoringMatcher root;
  private final TermScorer[] terms;
  private final @Nullable IntsRefBuilder[] collectedDocsBySegment;

  private int candidateLimit = FIRST_CANDIDATE_LIMIT;

  TierRanker(QueryPlan plan, PlanContext context, MatchScorer scorer) {
    this.plan = plan;
    this.context = context;
    this.scorer = scorer;
    root = scorer.root;
    terms = scorer.leaves.toArray(new TermScorer[0]);
    collectedDocsBySegment = new IntsRefBuilder[context.group.getSegments().length];
  }

  /** Returns a bound on the scores of the segment's unranked matches; negative if it has none. */
  public float computeMaxScore(int segmentIndex) throws IOException {
    plan.bindSegment(segmentIndex);
    for (TermScorer term : terms) {
      term.restoreMaxScore(context);
    }
    return root.getMaxScore();
  }

  /** Takes one step in a segment that has unranked matches, and returns its new bound. */
  public float rankNextTier(int segmentIndex, ScoreCollector collector) throws IOException {
    float maxScore = computeMaxScore(segmentIndex);
    DocSet docs = context.workspace.acquireSet();
    TermScorer lead = null;
    if (plan.findSpan(segmentIndex, docs)) {
      lead = selectLead(maxScore, collector.getMinCompetitiveScore());
      rankWindows(lead, docs, collector);
    }
    context.workspace.returnSet(docs);
    if (lead == null) {
      return ScoringMatcher.NO_MATCH;
    }
    lead.finishTier(context);
    return root.getMaxScore();
  }

  /**
   * Returns the term whose next tier lowers the bound most for its size, preferably among those
   * that a competitive document needs, or else a document with the highest score. Returns null if
   * all terms have been ranked.
   */
  private @Nullable TermScorer selectLead(float maxScore, float minScore) throws IOException {
    root.setMinScore(minScore);
    TermScorer lead = findCheapestTier(0);
    if (lead == null) {
      root.setMinScore(maxScore);
      lead = findCheapestTier(0);
    }
    return lead != null ? lead : findCheapestTier(ScoringMatcher.NO_MATCH);
  }

  /** Considers the terms whose own minimum score is at least {@code minTermScore}. */
  private @Nullable TermScorer findCheapestTier(float minTermScore) throws IOException {
    TermScorer cheapest = null;
    float bestGain = -1;
    for (TermScorer term : terms) {
      if (term.maxScore != ScoringMatcher.NO_MATCH && term.minScore >= minTermScore) {
        float decrease = term.maxScore - Math.max(0, term.getMaxScoreAfterTier(context));
        float gain = decrease / term.getNextTier(context).getDocFreq();
        if (cheapest == null || gain > bestGain) {
          cheapest = term;
          bestGain = gain;
        }
      }
    }
    return cheapest;
  }

  /** Ranks the next tier of {@code lead}, or all matches, in the span of {@code docs}. */
  private void rankWindows(@Nullable TermScorer lead, DocSet docs, ScoreCollector collector)
      throws IOException {
    Postings tier = lead == null ? null : lead.getNextTier(context);
    long length = DocSet.MAX_WINDOW_LENGTH;
    long maxLength = length;
    if (tier != null) {
      tier.narrowSpan(docs);
      double docsPerBlock = tier.estimateDensity() * DocSet.BLOCK_SIZE;
      int docCount =
          collector.getMinCompetitiveScore() > 0 ? WINDOW_DOC_COUNT : FIRST_WINDOW_DOC_COUNT;
      maxLength = MatchWindows.computeMaxLength(docsPerBlock);
      length = 1 + (long) (docCount / docsPerBlock);
    }
    MatchWindows windows = new MatchWindows(plan, docs, 0);
    CandidatePruner pruner = new CandidatePruner(context, root, terms, lead);
    for (;
        windows.hasNext() && root.getMaxScore() >= collector.getMinCompetitiveScore();
        length = (long) WINDOW_GROWTH * Math.max(windows.getLength(), 1)) {
      float minScore = collector.getMinCompetitiveScore();
      root.setMinScore(minScore);
      windows.openNext(docs, Math.min(length, maxLength));
      if (findCandidates(tier, docs)) {
        plan.retainCandidates(
            docs,
            tier != null,
            candidates -> {
              removeCollected(candidates);
              pruner.retainCompetitive(candidates, minScore, collector);
              if (windows.truncateWindow(candidates, candidateLimit)) {
                candidateLimit = Math.min(2 * candidateLimit, MAX_CANDIDATE_LIMIT);
              }
            });
        scorer.scoreAll(
            docs, (batch, scores, count) -> collectScores(batch, scores, count, collector));
      }
    }
  }

  /** Sets {@code docs} to those of its span in {@code tier} that have every needed term. */
  private boolean findCandidates(@Nullable Postings tier, DocSet docs) throws IOException {
    for (TermScorer term : terms) {
      if (term.isNeeded()) {
        term.getCompetitivePostings(context).narrowSpan(docs);
      }
    }
    context.countPass(docs);
    if (tier == null) {
      docs.fillSpan();
    } else {
      tier.addTo(docs);
    }
    for (int i = 0; i < terms.length && docs.trimSpan(); i++) {
      Postings postings = terms[i].isNeeded() ? terms[i].getCompetitivePostings(context) : null;
      if (postings != null && postings != tier) {
        postings.retainIn(docs);
      }
    }
    return docs.trimSpan();
  }

  private void removeCollected(DocSet docs) {
    IntsRefBuilder collectedDocs = collectedDocsBySegment[context.segmentIndex];
    for (int i = 0; collectedDocs != null && i < collectedDocs.length(); i++) {
      if (docs.containsDoc(collectedDocs.intAt(i))) {
        docs.removeDoc(collectedDocs.intAt(i));
      }
    }
  }

  private void collectScores(int[] docs, float[] scores, int count, ScoreCollector collector)
      throws IOException {
    IntsRefBuilder collectedDocs = collectedDocsBySegment[context.segmentIndex];
    if (collectedDocs == null) {
      collectedDocs = new IntsRefBuilder();
      collectedDocsBySegment[context.segmentIndex] = collectedDocs;
    }
    collector.collectScores(docs, scores, count);
    float minScore = collector.getMinCompetitiveScore();
    for (int i = 0; i < count; i++) {
      if (scores[i] >= minScore) {
        collectedDocs.append(docs[i]);
      }
    }
  }
}
