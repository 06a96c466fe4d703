package wulan.api.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The best hits of a set of shards, in rank order.
 *
 * @param totalCount the number of matches: exact up to the request's tracking limit, and otherwise
 *     any number above that limit
 * @param maxScore NaN if there is no hit or the request does not report it
 */
public record Hits(long totalCount, float maxScore, List<Hit> hits) {
  /** A hit without its content and its keywords. */
  public static final long BYTES_PER_RANKED_HIT = 100;

  public static final Hits EMPTY = new Hits(0, Float.NaN, List.of());

  /** Merges the results of disjoint sets of shards and keeps the best {@code limit} hits. */
  public static Hits mergeHits(List<Hits> parts, List<SortKey> sort, int limit) {
    return mergeHits(parts, sort, limit, null);
  }

  /** With {@code collapse}, keeps only the best hits of each collapse key. */
  public static Hits mergeHits(
      List<Hits> parts, List<SortKey> sort, int limit, @Nullable Collapse collapse) {
    if (parts.size() == 1 && parts.getFirst().hits.size() <= limit) {
      return parts.getFirst();
    }
    long totalCount = 0;
    float maxScore = Float.NaN;
    int candidateCount = 0;
    for (Hits part : parts) {
      candidateCount += part.hits.size();
    }
    List<Hit> candidates = new ArrayList<>(candidateCount);
    for (Hits part : parts) {
      totalCount += part.totalCount;
      if (Float.isNaN(maxScore) || part.maxScore > maxScore) {
        maxScore = part.maxScore;
      }
      candidates.addAll(part.hits);
    }
    candidates.sort(new HitComparator(sort));
    if (collapse != null) {
      GroupCounts groups = new GroupCounts();
      candidates =
          candidates.stream()
              .filter(hit -> groups.countHit(hit) <= collapse.maxHitsPerGroup())
              .toList();
    }
    return new Hits(totalCount, maxScore, candidates).sliceHits(0, limit);
  }

  /** Returns at most {@code size} hits, starting at rank {@code from}. */
  public Hits sliceHits(int from, int size) {
    int start = Math.min(from, hits.size());
    return withHits(List.copyOf(hits.subList(start, start + Math.min(size, hits.size() - start))));
  }

  public Hits withHits(List<Hit> newHits) {
    return new Hits(totalCount, maxScore, newHits);
  }

  /** Estimates the heap that the fetched hits' content takes. */
  public long estimateContentBytes() {
    long byteCount = 0;
    for (int i = 0; i < hits.size(); i++) {
      byteCount += hits.get(i).estimateContentBytes();
    }
    return byteCount;
  }

  /** Estimates the heap that the hits take with their content. */
  public long estimateBytes() {
    return BYTES_PER_RANKED_HIT * hits.size() + estimateContentBytes();
  }
}
