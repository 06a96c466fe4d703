package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.CompositeBuckets;
import wulan.api.aggregation.AggregationResult.Omission;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType.Terms;
import wulan.api.aggregation.HashedCounts.Partition;
import wulan.runtime.Limit;
import wulan.runtime.memory.ResponseBudget;

/**
 * Computes {@code sum_other_doc_count} for a {@code min_doc_count} above 1 if the nodes omit more
 * terms than they list. Only a term's count over all nodes tells whether it belongs in that sum, so
 * the search is repeated once for each partition of {@link HashedCounts} that fits in memory. An
 * instance serves one search. Not thread-safe.
 */
public final class CountingRounds {
  /**
   * The sum of the counts of all terms that reach {@code min_doc_count}.
   *
   * @param isExact false if a write has changed any count between the rounds
   */
  record Total(long docCount, boolean isExact) {}

  /** Identifies a result in every round, by the indices of aggregations and the keys of buckets. */
  private record Path(@Nullable Path parent, Object key) {}

  /** The results of sibling aggregations, under a bucket that is in the response if selected. */
  private record Parent(@Nullable Path path, List<AggregationResult> results, boolean isSelected) {}

  private record PartitionSum(long docCount, long checksum) {}

  private static final int PARTITION_SHRINK_FACTOR = 4;
  private static final int MAX_PARTITION_DIVISOR = 64;

  private final Map<Path, Map<Partition, PartitionSum>> sumsByPath = new HashMap<>();
  private final IdentityHashMap<TermBuckets, Total> totals = new IdentityHashMap<>(0);
  private long maxPartitionBytes;
  private int remainingRoundCount;

  /** The aggregations before the first round. */
  private @Nullable List<Aggregation> uncountedAggregations;

  private int partitionDivisor = 1;
  private boolean countsChanged;

  /**
   * Records the counts in {@code merged}, and returns the aggregations of the next round, or null
   * if none is needed.
   */
  public @Nullable List<Aggregation> planRound(
      List<Aggregation> aggregations, List<AggregationResult> merged) {
    int aggregationCount = countAffectedAggregations(aggregations);
    if (aggregationCount == 0) {
      return null;
    }
    // Growing and merging the arrays takes a multiple of their size.
    long memoryBytes =
        Math.min(ResponseBudget.getMaxResponseBytes() / 4, Limit.AGGREGATION_MEMORY.getValue() / 8);
    maxPartitionBytes =
        Math.max(
            1,
            Math.min(TermsRefinement.MAX_ADDED_BYTES, memoryBytes)
                / aggregationCount
                / partitionDivisor);
    remainingRoundCount = 0;
    totals.clear();
    List<Aggregation> planned = planAll(aggregations, List.of(new Parent(null, merged, true)));
    if (remainingRoundCount > 0 && uncountedAggregations == null) {
      uncountedAggregations = aggregations;
    }
    return remainingRoundCount == 0 ? null : planned;
  }

  /** Returns whether two of the recorded rounds have read different documents. */
  public boolean hasChangedCounts() {
    return countsChanged;
  }

  /** Discards the rounds, and returns the aggregations to run next, or null if none was planned. */
  public @Nullable List<Aggregation> restartRounds() {
    List<Aggregation> aggregations = uncountedAggregations;
    uncountedAggregations = null;
    sumsByPath.clear();
    countsChanged = false;
    return aggregations;
  }

  /** As {@link #restartRounds}, but also null once the partitions have their smallest size. */
  public @Nullable List<Aggregation> restartWithSmallerPartitions() {
    if (partitionDivisor == MAX_PARTITION_DIVISOR) {
      return null;
    }
    partitionDivisor *= PARTITION_SHRINK_FACTOR;
    return restartRounds();
  }

  /** Returns the number of rounds that the last {@link #planRound} has found necessary. */
  public int getRemainingRoundCount() {
    return remainingRoundCount;
  }

  /**
   * As {@link AggregationReducer#finishResults}, for the arguments of the last {@link #planRound}.
   * {@code cancellationCheck} throws to stop a bucket script.
   */
  public List<AggregationResult> finishResults(
      List<Aggregation> aggregations,
      List<AggregationResult> merged,
      KeyFormatter formatter,
      Runnable cancellationCheck) {
    List<AggregationResult> finished =
        new ResultFinisher(totals::get, formatter, cancellationCheck)
            .finishAll(aggregations, merged);
    totals.clear();
    return finished;
  }

  private static int countAffectedAggregations(List<Aggregation> aggregations) {
    int count = 0;
    for (Aggregation aggregation : aggregations) {
      count += aggregation.type() instanceof Terms type && type.minDocCount() > 1 ? 1 : 0;
      count += countAffectedAggregations(aggregation.children());
    }
    return count;
  }

  private List<Aggregation> planAll(List<Aggregation> aggregations, List<Parent> parents) {
    List<Aggregation> planned = new ArrayList<>();
    for (Aggregation aggregation : aggregations) {
      int index = planned.size();
      List<Aggregation> children = aggregation.children();
      planned.add(
          new Aggregation(
              aggregation.name(),
              aggregation.type() instanceof Terms type && type.minDocCount() > 1
                  ? planTerms(type, index, parents)
                  : aggregation.type(),
              countAffectedAggregations(children) == 0
                  ? children
                  : planAll(children, listBuckets(aggregation, index, parents)),
              aggregation.meta()));
    }
    return planned;
  }

  private static List<Parent> listBuckets(
      Aggregation aggregation, int index, List<Parent> parents) {
    List<Parent> buckets = new ArrayList<>();
    for (Parent parent : parents) {
      AggregationResult result = parent.results().get(index);
      Path path = new Path(parent.path(), index);
      Set<Bucket> selectedBuckets = Collections.newSetFromMap(new IdentityHashMap<>());
      if (parent.isSelected()) {
        selectedBuckets.addAll(TermsRefinement.listSelectedBuckets(aggregation, result));
      }
      for (int i = 0; i < result.buckets().size(); i++) {
        Bucket bucket = result.buckets().get(i);
        Object key =
            result instanceof CompositeBuckets composite ? composite.keys().get(i) : bucket.key();
        buckets.add(
            new Parent(new Path(path, key), bucket.children(), selectedBuckets.contains(bucket)));
      }
    }
    return buckets;
  }

  private Terms planTerms(Terms type, int index, List<Parent> parents) {
    Partition current = type.countedPartition();
    boolean needsCounts = false;
    long termCount = 0;
    for (Parent parent : parents) {
      TermBuckets terms = (TermBuckets) parent.results().get(index);
      termCount += estimateTermCount(terms);
      if (parent.isSelected()) {
        needsCounts |= terms.countUnlistedDocuments() > 0;
        if (current != null) {
          recordCounts(new Path(parent.path(), index), current, terms, type.minDocCount());
        }
      }
    }
    Partition next =
        current == null
            ? new Partition(
                0,
                Math.clamp(
                    Math.ceilDiv(termCount * HashedCounts.BYTES_PER_TERM, maxPartitionBytes),
                    1,
                    Integer.MAX_VALUE))
            : new Partition(current.index() + 1, current.count());
    if (!needsCounts || next.index() == next.count()) {
      return type;
    }
    remainingRoundCount = Math.max(remainingRoundCount, next.count() - next.index());
    return type.withCountedPartition(next);
  }

  /** Counts an omitted term once for each node that has it. */
  private static long estimateTermCount(TermBuckets terms) {
    Omission omission = terms.omission();
    return terms.buckets().size()
        + Math.min(
            terms.otherDocCount(),
            omission == null ? Long.MAX_VALUE : omission.partCount() * omission.maxBucketCount());
  }

  private void recordCounts(Path path, Partition partition, TermBuckets terms, long minDocCount) {
    HashedCounts counts = terms.hashedCounts();
    if (counts == null) {
      return;
    }
    Map<Partition, PartitionSum> sums = sumsByPath.computeIfAbsent(path, _ -> new HashMap<>());
    long docCount = Arrays.stream(counts.counts()).filter(count -> count >= minDocCount).sum();
    sums.put(partition, new PartitionSum(docCount, counts.checksum()));
    boolean hasEqualChecksums =
        sums.values().stream().allMatch(sum -> sum.checksum() == counts.checksum());
    // A result lacks an earlier partition if its parent bucket was not selected in that round.
    countsChanged |= !hasEqualChecksums || sums.size() <= partition.index();
    if (sums.size() == partition.count()) {
      totals.put(
          terms,
          new Total(
              sums.values().stream().mapToLong(PartitionSum::docCount).sum(), hasEqualChecksums));
    }
  }
}
