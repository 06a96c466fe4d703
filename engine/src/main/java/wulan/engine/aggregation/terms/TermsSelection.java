package wulan.engine.aggregation.terms;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.TermsRefinement;

/**
 * Selects the buckets that a node returns for one parent of a {@code terms} aggregation: the best
 * {@code nodeSize} and the required ones. It also sums up what it omits.
 */
public final class TermsSelection {
  /** A bucket. A higher {@code rank} is better, and keys decide between equal ranks. */
  public record Candidate(long value, long sortPrefix, long count, int ordinal, double rank) {}

  /** The order of the keys that values represent. */
  public interface KeyOrder {
    /** Returns a long that never falls as the key of {@code value} rises. */
    long getSortPrefix(long value);

    /** Compares two values in the order of their keys. */
    default int compareValues(long left, long right) {
      return Long.compare(left, right);
    }
  }

  /** A node that is asked for more buckets may be in the last round, and returns them all. */
  private static final int MAX_TRIMMED_NODE_SIZE = 1024;

  /** This few buckets cost too little to risk a second round. */
  private static final int MIN_TRIMMED_COUNT = 24;

  /** By how many standard deviations a node's count of a top term may fall short. */
  private static final int DEVIATIONS = 4;

  private final AggregationType.Terms type;
  private final KeyOrder keys;
  private final boolean hasChildren;
  private final int keySign;
  private final Comparator<Candidate> bestFirst;

  /** Is cut back to the best {@code nodeSize} whenever it has twice as many. */
  private Candidate[] buffer = new Candidate[16];

  private int bufferedCount;

  /** The worst candidate that the last cut kept. */
  private @Nullable Candidate threshold;

  private final List<Candidate> required = new ArrayList<>(0);

  /** With a {@code min_doc_count} above 1, until they are too many to list. */
  private final List<Candidate> omitted = new ArrayList<>(0);

  private long omittedCount;
  private long otherDocCount;
  private long maxOmittedDocCount;
  private double bestOmittedRank = Double.NEGATIVE_INFINITY;

  public TermsSelection(AggregationType.Terms type, KeyOrder keys, boolean hasChildren) {
    this.type = type;
    this.hasChildren = hasChildren;
    BucketOrder first = type.order().getFirst();
    BucketOrder keyOrder = first.path().equals(BucketOrder.KEY) ? first : type.order().getLast();
    this.keys = keys;
    keySign = keyOrder.ascending() ? 1 : -1;
    bestFirst =
        (left, right) ->
            left.rank() != right.rank()
                ? Double.compare(right.rank(), left.rank())
                : keySign * compareKeys(left, right);
  }

  /** Returns 1 or -1 if a node selects the highest or lowest counts, and 0 if it selects by key. */
  public static int getCountSign(AggregationType.Terms type) {
    BucketOrder first = type.order().getFirst();
    return switch (first.path()) {
      case BucketOrder.KEY -> 0;
      case BucketOrder.COUNT -> first.ascending() ? -1 : 1;
      default -> 1;
    };
  }

  public void requireCandidate(long value, long count, int ordinal) {
    required.add(new Candidate(value, keys.getSortPrefix(value), count, ordinal, 0));
  }

  public void offerCandidate(long value, long count, int ordinal, double rank) {
    Candidate worst = type.minDocCount() <= 1 ? threshold : null;
    if (worst != null && rank < worst.rank()) {
      countOmitted(count, rank);
      return;
    }
    long sortPrefix = keys.getSortPrefix(value);
    if (worst != null
        && rank == worst.rank()
        && keySign * Long.compare(sortPrefix, worst.sortPrefix()) > 0) {
      countOmitted(count, rank);
      return;
    }
    Candidate candidate = new Candidate(value, sortPrefix, count, ordinal, rank);
    if (threshold != null && bestFirst.compare(candidate, threshold) > 0) {
      omitCandidate(candidate);
      return;
    }
    buffer = ArrayUtil.grow(buffer, bufferedCount + 1);
    buffer[bufferedCount++] = candidate;
    if (bufferedCount == 2 * type.nodeSize()) {
      cutBuffer();
    }
  }

  /** Returns the selected candidates in key order. No more may be offered afterwards. */
  public List<Candidate> listSelected() {
    if (bufferedCount > type.nodeSize()) {
      cutBuffer();
    }
    omitRareBuckets();
    omitEmptyBuckets();
    List<Candidate> selected = new ArrayList<>(Arrays.asList(buffer).subList(0, bufferedCount));
    selected.addAll(required);
    selected.sort(this::compareKeys);
    return selected;
  }

  public List<Candidate> listOmitted() {
    return omitted.isEmpty() || omittedCount > TermsRefinement.getMaxNodeSize()
        ? List.of()
        : omitted.stream().sorted(this::compareKeys).toList();
  }

  public long getOtherDocCount() {
    return otherDocCount;
  }

  /** See {@link AggregationResult.TermBuckets#countError}. */
  public long getCountError() {
    if (omittedCount == 0 || TermsRefinement.isOrderedByKey(type)) {
      return 0;
    }
    return Math.max(maxOmittedDocCount, TermsRefinement.isOrderedByCount(type) ? 0 : 1);
  }

  public AggregationResult.@Nullable Omission findOmission() {
    return getCountError() == 0
        ? null
        : new AggregationResult.Omission(1, omittedCount, bestOmittedRank);
  }

  /**
   * Documents are spread evenly over the nodes, so a term that is far rarer here than the last top
   * bucket is almost never needed to prove the result. If it is, a refinement asks for it.
   */
  private void omitRareBuckets() {
    if (!TermsRefinement.isOrderedByCount(type)
        || !type.requiredKeys().isEmpty()
        || type.minDocCount() > 1
        || type.nodeSize() > MAX_TRIMMED_NODE_SIZE
        || bufferedCount <= Math.max(type.size(), MIN_TRIMMED_COUNT)) {
      return;
    }
    ArrayUtil.select(buffer, 0, bufferedCount, type.size() - 1, bestFirst);
    double entryCount = (double) buffer[type.size() - 1].count();
    double minCount = Math.min(entryCount / 2, entryCount - DEVIATIONS * Math.sqrt(entryCount));
    for (int i = bufferedCount - 1; i >= type.size(); i--) {
      if ((double) buffer[i].count() < minCount) {
        omitCandidate(buffer[i]);
        buffer[i] = buffer[--bufferedCount];
      }
    }
  }

  /**
   * An empty bucket is in the response only if fewer than {@code size} keys precede it on all nodes
   * together, and then also on this one. Children could list terms that only this node has.
   */
  private void omitEmptyBuckets() {
    if (hasChildren
        || type.minDocCount() > 0
        || !TermsRefinement.isOrderedByCount(type)
        || bufferedCount <= type.size()) {
      return;
    }
    ArrayUtil.select(buffer, 0, bufferedCount, type.size() - 1, bestFirst);
    for (int i = bufferedCount - 1; i >= type.size(); i--) {
      if (buffer[i].count() == 0) {
        omitCandidate(buffer[i]);
        buffer[i] = buffer[--bufferedCount];
      }
    }
  }

  private int compareKeys(Candidate left, Candidate right) {
    return left.sortPrefix() != right.sortPrefix()
        ? Long.compare(left.sortPrefix(), right.sortPrefix())
        : keys.compareValues(left.value(), right.value());
  }

  private void cutBuffer() {
    ArrayUtil.select(buffer, 0, bufferedCount, type.nodeSize() - 1, bestFirst);
    threshold = buffer[type.nodeSize() - 1];
    while (bufferedCount > type.nodeSize()) {
      omitCandidate(buffer[--bufferedCount]);
    }
  }

  private void omitCandidate(Candidate candidate) {
    countOmitted(candidate.count(), candidate.rank());
    if (type.minDocCount() > 1 && omittedCount <= TermsRefinement.getMaxNodeSize()) {
      omitted.add(candidate);
    }
  }

  private void countOmitted(long count, double rank) {
    omittedCount++;
    otherDocCount += count;
    maxOmittedDocCount = Math.max(maxOmittedDocCount, count);
    if (rank > bestOmittedRank) {
      bestOmittedRank = rank;
    }
  }
}
