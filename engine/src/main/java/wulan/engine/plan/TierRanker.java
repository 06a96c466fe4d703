package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * Ranks a query in which only terms score, without finding all of its matches. A <em>step</em>
 * ranks one tier of one term in one segment, which lowers that segment's bound. The caller always
 * takes the next step in the segment with the highest bound, so the threshold rises before weaker
 * postings are read.
 *
 * <p>A document can be in the tiers of several steps. Only the first is sure to give it its whole
 * score, and a later one gives at most that. So it is enough to leave out the documents that were
 * competitive in an earlier step. Used by one thread.
 */
public final class TierRanker {
  /** With more terms, scoring a document again in each of its steps costs more than steps save. */
  static final int MAX_TERM_COUNT = 32;

  /**
   * A step applies the risen threshold after about this many postings, and then at each doubling.
   */
  private static final int WINDOW_DOC_COUNT = 2048;

  /** The same before there is a threshold. */
  private static final int FIRST_WINDOW_DOC_COUNT = 256;

  /** The bounds of a shared segment's shards rarely differ by more than this factor. */
  private static final float MIN_SLOT_BOUND_RATIO = 0.9f;

  /** Computing the bounds of those shards costs about as much as scoring this many documents. */
  private static final int MIN_SLOT_PRUNED_COUNT = 128;

  private final QueryPlan plan;
  private final PlanContext context;
  private final MatchScorer scorer;
  private final ScoringMatcher root;
  private final TermScorer[] terms;
  private final @Nullable IntsRefBuilder[] collectedDocsBySegment;

  /** In a shared segment, the current step's bound for each shard. Null until it is needed. */
  private float @Nullable [] maxScoresBySlot;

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
    maxScoresBySlot = null;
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
    long length = docs.getEnd();
    if (tier != null) {
      TermFilter.narrowToPostings(tier, docs);
      long docCount =
          collector.getMinCompetitiveScore() > 0 ? WINDOW_DOC_COUNT : FIRST_WINDOW_DOC_COUNT;
      length =
          1
              + docCount
                  * (tier.getLastDoc() - tier.getFirstDoc())
                  / tier.getDocFreq()
                  / DocSet.BLOCK_SIZE;
    }
    length = Math.min(length, DocSet.MAX_WINDOW_LENGTH);
    int end = docs.getEnd();
    for (long start = docs.getStart();
        start < end && root.getMaxScore() >= collector.getMinCompetitiveScore();
        start += length, length = Math.min(2 * length, DocSet.MAX_WINDOW_LENGTH)) {
      float minScore = collector.getMinCompetitiveScore();
      root.setMinScore(minScore);
      docs.resetSpan((int) start, (int) Math.min(end, start + length));
      if (findCandidates(tier, docs)) {
        plan.retainCandidates(
            docs, tier != null, candidates -> retainCompetitive(candidates, minScore));
        scorer.scoreAll(
            docs, (batch, scores, count) -> collectScores(batch, scores, count, collector));
      }
    }
  }

  /** Sets {@code docs} to those of its span in {@code tier} that have every needed term. */
  private boolean findCandidates(@Nullable Postings tier, DocSet docs) throws IOException {
    for (TermScorer term : terms) {
      if (isNeeded(term)) {
        TermFilter.narrowToPostings(term.getCompetitivePostings(context), docs);
      }
    }
    context.countPass(docs);
    if (tier == null) {
      docs.fillSpan();
    } else {
      tier.addTo(docs.clearWithSpan(docs));
    }
    for (int i = 0; i < terms.length && docs.listBlocks() > 0; i++) {
      Postings postings = isNeeded(terms[i]) ? terms[i].getCompetitivePostings(context) : null;
      if (postings != null && postings != tier) {
        postings.retainIn(docs);
      }
    }
    return docs.listBlocks() > 0;
  }

  private void retainCompetitive(DocSet docs, float minScore) throws IOException {
    IntsRefBuilder collectedDocs = collectedDocsBySegment[context.segmentIndex];
    for (int i = 0; collectedDocs != null && i < collectedDocs.length(); i++) {
      if (docs.containsDoc(collectedDocs.intAt(i))) {
        docs.removeDoc(collectedDocs.intAt(i));
      }
    }
    root.retainCompetitive(context, docs, minScore);
    if (context.shard.getSnapshot() instanceof SharedSnapshot shared
        && minScore >= MIN_SLOT_BOUND_RATIO * root.getMaxScore()) {
      retainCompetitiveSlots(shared, docs, minScore);
    }
    for (TermScorer term : terms) {
      if (isNeeded(term) && term.minScore > 0 && docs.trimSpan()) {
        term.retainShortDocs(context, docs);
      }
    }
  }

  /** Removes the documents of the shards in which no score reaches {@code minScore}. */
  private void retainCompetitiveSlots(SharedSnapshot shared, DocSet docs, float minScore)
      throws IOException {
    if (maxScoresBySlot == null) {
      if (docs.countDocs() < MIN_SLOT_PRUNED_COUNT) {
        return;
      }
      maxScoresBySlot = computeSlotBounds(shared.getSlotCount());
    }
    float[] bounds = maxScoresBySlot;
    int firstSlot = bounds.length;
    int lastSlot = -1;
    int competitiveCount = 0;
    for (int slot = 0; slot < bounds.length; slot++) {
      if (bounds[slot] >= minScore) {
        firstSlot = Math.min(firstSlot, slot);
        lastSlot = slot;
        competitiveCount++;
      }
    }
    Column slots = requireNonNull(context.segment.findSharedView()).getSlots();
    if (competitiveCount == 0 || competitiveCount == lastSlot - firstSlot + 1) {
      slots.retainRange(docs, firstSlot, lastSlot);
    } else if (2 * competitiveCount < bounds.length) {
      slots.retainMatching(docs, slot -> bounds[(int) slot] >= minScore);
    }
  }

  private float[] computeSlotBounds(int slotCount) throws IOException {
    float[] bounds = new float[slotCount];
    for (int slot = 0; slot < slotCount; slot++) {
      for (TermScorer term : terms) {
        term.restrictMaxScore(context, slot);
      }
      bounds[slot] = root.getMaxScore();
    }
    for (TermScorer term : terms) {
      term.restoreMaxScore(context);
    }
    return bounds;
  }

  private static boolean isNeeded(TermScorer term) {
    return term.minScore != ScoringMatcher.NO_MATCH && term.maxScore != ScoringMatcher.NO_MATCH;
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
