package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import wulan.engine.column.FieldSimilarity;
import wulan.engine.column.FieldStatistics;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Impacts;
import wulan.engine.index.Postings;
import wulan.engine.index.Workspace;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * A term's weight in each shard of a shared index, by slot. A document is scored with the
 * statistics of its own shard, and bounds hold for all shards.
 */
final class SharedTermWeight implements TermWeight {
  private final FieldSimilarity similarity;
  private final float[] averageLengths;
  private final float[] values;
  private float maxValue;
  private float maxAverageLength = Float.MIN_NORMAL;

  SharedTermWeight(PlanContext context, SharedSnapshot snapshot, GroupPostings term, float boost)
      throws IOException {
    List<GroupTerm> parts = term.listTerms();
    String field = parts.getFirst().getTerm().field();
    boolean isSynonyms = term instanceof GroupSynonyms;
    similarity = context.schema.getSimilarities().getSimilarity(field);
    SharedSnapshot.FieldTotals totals = snapshot.getFieldTotals(field);
    averageLengths = totals.averageLengths();
    values = new float[snapshot.getSlotCount()];
    int[][] docFreqs = new int[parts.size()][];
    Arrays.setAll(
        docFreqs,
        part ->
            term instanceof SharedBlendedTerm blended
                ? blended.getDocFreqs()
                : countLiveDocs(context, parts.get(part), values.length));
    BitSet slots = snapshot.getSelectedSlots();
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      int minDocFreq = Integer.MAX_VALUE;
      int maxDocFreq = 0;
      for (int[] counts : docFreqs) {
        minDocFreq = Math.min(minDocFreq, counts[slot]);
        maxDocFreq = Math.max(maxDocFreq, counts[slot]);
      }
      // A shard without a match must not raise the bounds.
      if ((isSynonyms ? maxDocFreq : minDocFreq) > 0) {
        long docCount = totals.docCounts()[slot];
        float idf =
            isSynonyms
                ? FieldStatistics.computeIdf(docCount, maxDocFreq)
                : sumIdfs(docCount, docFreqs, slot);
        values[slot] = similarity.constant() ? boost : boost * idf;
        maxValue = Math.max(maxValue, values[slot]);
        maxAverageLength = Math.max(maxAverageLength, averageLengths[slot]);
      }
    }
  }

  /** Returns the term's document frequency in each slot. */
  static int[] countLiveDocs(PlanContext context, GroupTerm term, int slotCount) {
    int[] counts = new int[slotCount];
    SearchSegment[] segments = context.group.getSegments();
    for (int index = 0; index < segments.length; index++) {
      Postings postings = term.getPostings(index);
      if (postings != null) {
        context.cancellation.countSteps(slotCount);
        requireNonNull(segments[index].findSharedView()).addDocFreqs(postings, counts);
      }
    }
    return counts;
  }

  private static float sumIdfs(long docCount, int[][] docFreqs, int slot) {
    double sum = 0;
    for (int[] counts : docFreqs) {
      sum += FieldStatistics.computeIdf(docCount, counts[slot]);
    }
    return (float) sum;
  }

  /** Rounding makes a score rise with the weight only up to the last place of that weight. */
  private float getMargin() {
    return 2 * Math.ulp(maxValue);
  }

  @Override
  public float computeMaxScore(int[] bestImpacts, int minNorm) {
    return computeMaxScore(maxValue, maxAverageLength, bestImpacts, minNorm) + getMargin();
  }

  /** Returns a bound on the scores of one shard's postings with {@code bestImpacts}. */
  float computeSlotBound(int slot, int[] bestImpacts) {
    return computeMaxScore(values[slot], averageLengths[slot], bestImpacts, 0);
  }

  private float computeMaxScore(float weight, float averageLength, int[] bestImpacts, int minNorm) {
    float maxScore = 0;
    for (int impact : bestImpacts) {
      int frequency = Impacts.getFrequency(impact);
      maxScore =
          Math.max(
              maxScore,
              frequency == Impacts.MAX_FREQUENCY
                  ? weight
                  : computeScore(
                      weight,
                      averageLength,
                      frequency,
                      Math.max(minNorm, Impacts.getNorm(impact))));
    }
    return maxScore;
  }

  @Override
  public void computeScores(PlanContext context, Workspace.Batch batch, int count, float[] scores) {
    long[] norms = batch.cursor.values;
    long[] slots = batch.words;
    requireNonNull(context.segment.findSharedView())
        .getSlots()
        .readValues(batch.cursor.docs, count, slots);
    for (int match = 0; match < count; match++) {
      int i = batch.indexes[match];
      int slot = (int) slots[match];
      scores[i] =
          computeScore(values[slot], averageLengths[slot], batch.integers[i], (int) norms[match]);
    }
  }

  private float computeScore(float weight, float averageLength, int frequency, int norm) {
    return FieldStatistics.applyWeight(
        weight, frequency, FieldStatistics.computeInverseNorm(similarity, averageLength, norm));
  }
}
