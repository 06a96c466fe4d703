package wulan.engine.aggregation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ResultSizes;
import wulan.engine.aggregation.terms.TermPartition;
import wulan.engine.aggregation.terms.TermsCollector;
import wulan.runtime.FailureKind;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/**
 * Computes the aggregations of one search in as many passes over the same readers as their memory
 * requires. If a {@code terms} aggregation has too many distinct terms, each pass collects one
 * {@link TermPartition} of them. Used by one thread.
 */
public final class AggregationPasses {
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_PASS_COUNT = 256;

  /** Passes the same matches to a new {@link Aggregator} in each call, and returns its results. */
  @FunctionalInterface
  public interface Pass {
    List<AggregationResult> runPass() throws IOException;
  }

  final List<Aggregation> aggregations;
  private final List<Aggregation> partitionedAggregations = new ArrayList<>(0);
  private final IdentityHashMap<Aggregation, TermPartition> partitions = new IdentityHashMap<>(0);
  private final List<TermsCollector> currentCollectors = new ArrayList<>(0);
  private int passCount = 1;

  public AggregationPasses(List<Aggregation> aggregations) {
    this.aggregations = aggregations;
  }

  /** Throws a 429 if more passes cannot make the aggregations fit in memory. */
  public List<AggregationResult> computeResults(Pass pass) throws IOException {
    while (true) {
      try {
        return runPasses(pass, 0);
      } catch (WulanException failure) {
        if (failure.getKind() != FailureKind.REJECTED || !tryAddPartitions()) {
          throw failure;
        }
      }
    }
  }

  /** Returns the values that {@code aggregation} collects in the current pass. */
  public TermPartition getPartition(Aggregation aggregation) {
    return partitions.getOrDefault(aggregation, TermPartition.ALL);
  }

  public void addCollector(TermsCollector collector) {
    currentCollectors.add(collector);
  }

  /** Runs every combination of the partitions of the aggregations from index {@code level} on. */
  private List<AggregationResult> runPasses(Pass pass, int level) throws IOException {
    if (level == partitionedAggregations.size()) {
      currentCollectors.clear();
      List<AggregationResult> results = pass.runPass();
      currentCollectors.clear();
      return results;
    }
    Aggregation partitioned = partitionedAggregations.get(level);
    int partitionCount = getPartition(partitioned).count();
    List<AggregationResult> merged = List.of();
    try (MemoryBudget.Reservation memory =
        MemoryBudgets.getCurrent().aggregations.createReservation()) {
      for (int index = 0; index < partitionCount; index++) {
        memory.reserveBytes(ResultSizes.estimateBytes(merged) - memory.getHeldBytes());
        partitions.put(partitioned, new TermPartition(index, partitionCount));
        List<AggregationResult> results = runPasses(pass, level + 1);
        merged =
            index == 0
                ? results
                : PartitionMerger.mergeAll(aggregations, partitioned, merged, results);
      }
    }
    return merged;
  }

  /** Splits the aggregation that had the most terms in the failed pass, if that can save memory. */
  private boolean tryAddPartitions() throws IOException {
    Aggregation largest = null;
    long maxTermCount = 0;
    for (TermsCollector collector : currentCollectors) {
      long termCount = collector.estimateExcessTermCount();
      if (termCount > maxTermCount) {
        maxTermCount = termCount;
        largest = collector.aggregation;
      }
    }
    if (largest == null || passCount == MAX_PASS_COUNT) {
      return false;
    }
    TermPartition previous = getPartition(largest);
    if (!previous.isPartial()) {
      partitionedAggregations.add(largest);
    }
    partitions.put(largest, new TermPartition(0, previous.count() * GROWTH_FACTOR));
    passCount *= GROWTH_FACTOR;
    return true;
  }
}
