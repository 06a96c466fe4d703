package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * Removes the candidates of one step of a {@link TierRanker} whose length, missing terms or shard
 * keep them below the threshold. Each test lowers the bounds of some terms, and asks the query for
 * its bound.
 *
 * <p>The tests run in <em>levels</em>. A level keeps the candidates with the best remaining term,
 * and passes the others to the next level, whose bounds lack that term. Used by one thread.
 */
final class CandidatePruner {
  private static final int MAX_NORM = 0xFF;

  /** The bounds of a shared segment's shards rarely differ by more than this factor. */
  private static final float MIN_SLOT_BOUND_RATIO = 0.9f;

  /** Preparing a test costs about as much as scoring this many documents. */
  private static final int MIN_PRUNED_COUNT = 24;

  /** Reading a document's slot saves time unless more than this share of the slots can compete. */
  private static final float MAX_SLOT_SHARE = 0.7f;

  /** Up to this many slots are selected by their bitmaps. */
  private static final int MAX_SLOT_BITMAP_COUNT = 4;

  private static final int MAX_LEVEL_COUNT = 8;

  /** What one level has computed, for the later windows of the step. */
  private static final class Level {
    /** The threshold for which {@link #maxNorm} is set. */
    float minScore = ScoringMatcher.NO_MATCH;

    int maxNorm = MAX_NORM;

    /** In a shared segment, the bound for each shard. Null until it is needed. */
    float @Nullable [] maxScoresBySlot;
  }

  private final PlanContext context;
  private final ScoringMatcher root;
  private final TermScorer[] terms;
  private final @Nullable TermScorer lead;
  private final List<Level> levels = new ArrayList<>(2);

  /** The term that each level has removed from the bounds. */
  private final List<TermScorer> splitTerms = new ArrayList<>(2);

  private float minScore;

  /** Every candidate has {@code lead}, unless that is null. */
  CandidatePruner(
      PlanContext context, ScoringMatcher root, TermScorer[] terms, @Nullable TermScorer lead) {
    this.context = context;
    this.root = root;
    this.terms = terms;
    this.lead = lead;
  }

  /** {@code newMinScore} is that of {@code collector}, and the root has been told it. */
  void retainCompetitive(DocSet docs, float newMinScore, ScoreCollector collector)
      throws IOException {
    minScore = newMinScore;
    if (minScore <= 0 || docs.countDocs() < MIN_PRUNED_COUNT) {
      return;
    }
    retainLevel(0, docs, collector);
    for (TermScorer term : terms) {
      term.restoreMaxScore(context);
    }
  }

  private void retainLevel(int index, DocSet docs, ScoreCollector collector) throws IOException {
    if (index == levels.size()) {
      levels.add(new Level());
    }
    Level level = levels.get(index);
    retainShortDocs(level, docs);
    root.retainCompetitive(context, docs, minScore);
    TermScorer splitTerm = index < MAX_LEVEL_COUNT ? selectSplitTerm(level) : null;
    if (splitTerm == null) {
      retainCompetitiveShards(level, docs, collector);
    } else if (docs.countDocs() >= MIN_PRUNED_COUNT) {
      if (index == splitTerms.size() || splitTerms.get(index) != splitTerm) {
        splitTerms.subList(index, splitTerms.size()).clear();
        levels.subList(index + 1, levels.size()).clear();
        splitTerms.add(splitTerm);
      }
      splitDocs(index, splitTerm, docs, collector);
    }
  }

  private void splitDocs(int index, TermScorer splitTerm, DocSet docs, ScoreCollector collector)
      throws IOException {
    context.countPass(docs);
    splitTerm.maxScore = ScoringMatcher.NO_MATCH;
    if (root.getMaxScore() < minScore) {
      splitTerm.getApproximation(context).retainIn(docs);
      return;
    }
    DocSet others = context.workspace.acquireCopy(docs);
    DocSet members = context.workspace.acquireCopy(docs);
    splitTerm.getApproximation(context).retainIn(members);
    others.subtractSet(members);
    retainLevel(index + 1, others, collector);
    docs.clearWithSpan(docs).unionSet(members);
    docs.unionSet(others);
    context.workspace.returnSet(members);
    context.workspace.returnSet(others);
  }

  /** Returns the best term that a candidate can lack, or null if lacking it would prove nothing. */
  private @Nullable TermScorer selectSplitTerm(Level level) {
    TermScorer best = null;
    for (TermScorer term : terms) {
      if (term != lead
          && !term.isNeeded()
          && term.maxScore > (best == null ? ScoringMatcher.NO_MATCH : best.maxScore)) {
        best = term;
      }
    }
    if (best == null || level.maxNorm == MAX_NORM) {
      return best;
    }
    float maxScore = root.getMaxScore();
    float termMaxScore = best.maxScore;
    best.maxScore = ScoringMatcher.NO_MATCH;
    boolean lowersBound = root.getMaxScore() < maxScore;
    best.maxScore = termMaxScore;
    return lowersBound ? best : null;
  }

  /** Removes the documents whose field of the lead is too long. */
  private void retainShortDocs(Level level, DocSet docs) throws IOException {
    Column norms = lead == null ? null : lead.findNorms(context);
    if (lead == null || norms == null) {
      return;
    }
    if (level.minScore != minScore) {
      level.minScore = minScore;
      level.maxNorm =
          findMaxNorm(lead.getField(), (int) Math.min(level.maxNorm, norms.getMaxValue()));
    }
    if (level.maxNorm < MAX_NORM) {
      norms.retainRecurringRange(docs, 0, level.maxNorm);
    }
  }

  /** Returns the highest competitive norm, which is at most {@code limit}, or {@link #MAX_NORM}. */
  private int findMaxNorm(String field, int limit) throws IOException {
    int maxNorm = limit;
    if (!canCompete(field, limit)) {
      maxNorm = 0;
      for (int step = Integer.highestOneBit(limit); step > 0; step /= 2) {
        maxNorm += maxNorm + step < limit && canCompete(field, maxNorm + step) ? step : 0;
      }
    } else if (canCompete(field, MAX_NORM)) {
      maxNorm = MAX_NORM;
    }
    restoreBounds();
    return maxNorm;
  }

  /** Returns whether a document with at least {@code minNorm} in {@code field} can compete. */
  private boolean canCompete(String field, int minNorm) throws IOException {
    for (TermScorer term : terms) {
      if (term.getField().equals(field)) {
        term.restrictToNorm(context, minNorm);
      }
    }
    return !(root.getMaxScore() < minScore);
  }

  /** Removes documents of the shards that cannot compete, and those that lose a tie. */
  private void retainCompetitiveShards(Level level, DocSet docs, ScoreCollector collector)
      throws IOException {
    float maxScore = root.getMaxScore();
    if (context.shard.getSnapshot() instanceof SharedSnapshot shared
        && minScore >= MIN_SLOT_BOUND_RATIO * maxScore
        && (level.maxScoresBySlot != null || docs.countDocs() >= shared.getSlotCount())) {
      if (level.maxScoresBySlot == null) {
        level.maxScoresBySlot = computeSlotBounds(shared.getSlotCount());
      }
      maxScore = retainCompetitiveSlots(level.maxScoresBySlot, docs);
    }
    if (maxScore == minScore) {
      context.segment.getSeqNos().retainRange(docs, 0, collector.getLastTiedSeqNo());
    }
  }

  /** Returns the highest of {@code bounds}. */
  private float retainCompetitiveSlots(float[] bounds, DocSet docs) {
    int bestSlot = 0;
    int competitiveCount = 0;
    for (int slot = 0; slot < bounds.length; slot++) {
      competitiveCount += bounds[slot] >= minScore ? 1 : 0;
      bestSlot = bounds[slot] > bounds[bestSlot] ? slot : bestSlot;
    }
    Column slots = requireNonNull(context.segment.findSharedView()).getSlots();
    if (competitiveCount == 0) {
      docs.narrowSpan(0, 0);
    } else if (competitiveCount == 1) {
      slots.retainRecurringRange(docs, bestSlot, bestSlot);
    } else if (competitiveCount <= MAX_SLOT_BITMAP_COUNT && docs.isDense(1)) {
      retainSlotUnion(slots, bounds, docs);
    } else if (competitiveCount <= MAX_SLOT_SHARE * bounds.length) {
      slots.retainMatching(docs, slot -> bounds[(int) slot] >= minScore);
    }
    return bounds[bestSlot];
  }

  private void retainSlotUnion(Column slots, float[] bounds, DocSet docs) {
    DocSet union = context.workspace.acquireEmptySet(docs);
    DocSet slotDocs = context.workspace.acquireSet();
    for (int slot = 0; slot < bounds.length; slot++) {
      if (bounds[slot] >= minScore) {
        slots.retainRecurringRange(slotDocs.copyFrom(docs), slot, slot);
        union.unionSet(slotDocs);
      }
    }
    docs.intersectSet(union);
    context.workspace.returnSet(slotDocs);
    context.workspace.returnSet(union);
  }

  private float[] computeSlotBounds(int slotCount) throws IOException {
    float[] bounds = new float[slotCount];
    for (int slot = 0; slot < slotCount; slot++) {
      for (TermScorer term : terms) {
        term.restrictToSlot(context, slot);
      }
      bounds[slot] = root.getMaxScore();
    }
    restoreBounds();
    return bounds;
  }

  /** Restores the bounds of the current level. */
  private void restoreBounds() throws IOException {
    for (TermScorer term : terms) {
      if (term.maxScore != ScoringMatcher.NO_MATCH) {
        term.restoreMaxScore(context);
      }
    }
  }
}
