package wulan.engine.store;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.segment.SegmentView;

/**
 * Selects the {@link FilterStatistics#getShares} with which a store opens, so that its first
 * searches do not find its segments in an order that must be rewritten.
 */
final class OrderInheritance {
  /** Another index is a model only if this part of its filters are on fields of the new one. */
  private static final double MIN_COVERAGE = 0.5;

  /** The statistics of another open store of the node. */
  record Model(boolean isSameIndex, FilterStatistics statistics) {}

  private record Candidate(
      boolean isSameIndex, double coverage, long sampleCount, Map<String, Float> shares) {}

  private OrderInheritance() {}

  /**
   * Returns the shares that the largest of {@code views} is ordered for, or else those of a model
   * of the same index. An empty store, as of a reindex's destination, otherwise takes those of the
   * index whose filters fit its mapping best, and among equals the most searched one.
   *
   * @param isMapped tells whether the store's mapping has a field
   */
  static Map<String, Float> selectShares(
      List<SegmentView> views, Predicate<String> isMapped, List<Model> models) {
    List<StoredIndex> indices =
        views.stream().map(SegmentView::findStoredIndex).filter(Objects::nonNull).toList();
    return indices.stream()
        .max(Comparator.comparingInt(StoredIndex::getMaxDoc))
        .map(StoredIndex::getFilterShares)
        .filter(shares -> !shares.isEmpty())
        .or(
            () ->
                models.stream()
                    .filter(model -> model.isSameIndex || indices.isEmpty())
                    .map(model -> createCandidate(model, isMapped))
                    .filter(candidate -> candidate.coverage >= MIN_COVERAGE)
                    .max(
                        Comparator.comparing(Candidate::isSameIndex)
                            .thenComparingDouble(Candidate::coverage)
                            .thenComparingLong(Candidate::sampleCount))
                    .map(Candidate::shares))
        .orElse(Map.of());
  }

  private static Candidate createCandidate(Model model, Predicate<String> isMapped) {
    Map<String, Float> shares = model.statistics.getShares();
    Map<String, Float> mappedShares =
        shares.entrySet().stream()
            .filter(entry -> isMapped.test(entry.getKey()))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    double coverage = mappedShares.isEmpty() ? 0 : sumShares(mappedShares) / sumShares(shares);
    return new Candidate(
        model.isSameIndex, coverage, model.statistics.getSampleCount(), mappedShares);
  }

  private static double sumShares(Map<String, Float> shares) {
    return shares.values().stream().mapToDouble(Float::doubleValue).sum();
  }
}
