package wulan.engine.vector;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wulan.engine.index.DocSet;
import wulan.engine.index.Prefetcher;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.VectorFormat.Space;

/**
 * Searches the matches in the most promising clusters, in growing rounds. It stops when the later
 * half of the candidates has added almost none of the best documents. If that takes too long, as
 * with a filter that excludes the query's neighborhood, it scans all remaining matches. Single use.
 *
 * <p>Costs are in units of the time to scan one code.
 */
final class ClusterProbe {
  private static final int FIRST_ROUND_CLUSTER_COUNT = 6;
  private static final double ROUND_GROWTH = 1.42;

  /** About how many clusters a search needs. */
  private static final int TYPICAL_CLUSTER_COUNT = 32;

  /** The cache misses of one cluster in one segment. */
  private static final double CLUSTER_COST = 12;

  private static final double POSTING_COST = 0.2;

  /** The share of the best documents that the later half of the candidates may have added. */
  private static final double MAX_LATE_SHARE = 0.11;

  /** The fewest best documents on which that share is measured. */
  private static final int MIN_SAMPLE_COUNT = 40;

  /** The fewest candidates of the earlier half, for each neighbor and for at least 10. */
  private static final int MIN_EARLY_CANDIDATES_PER_NEIGHBOR = 50;

  private static final int DOCS_PER_CACHE_LINE = 16;

  /** A segment, and its matches that have not been collected. */
  private final class Segment {
    final int segmentIndex;
    final VectorColumn column;
    final ClusterPostings postings;
    final boolean isRowEqualToDoc;
    final long[] words;

    Segment(int segmentIndex, VectorColumn column, ClusterPostings postings, int maxDoc) {
      this.segmentIndex = segmentIndex;
      this.column = column;
      this.postings = postings;
      isRowEqualToDoc = column.getRowCount() == maxDoc;
      words = new long[DocSet.countBlocks(maxDoc)];
    }

    void collectClusters(int[] order, int firstRank, int endRank) throws IOException {
      prefetchPostings(order, firstRank, endRank);
      int count = 0;
      for (int rank = firstRank; rank < endRank; rank++) {
        int clusterEnd = postings.starts[order[rank] + 1];
        for (int start = postings.starts[order[rank]], end; start < clusterEnd; start = end) {
          end = Math.min(clusterEnd, start + docs.length - count);
          count = takeMatches(start, end, count);
          if (count > docs.length - DocSet.BLOCK_SIZE) {
            count = collectDocs(count);
          }
        }
      }
      collectDocs(count);
    }

    /**
     * Moves the matches among the postings {@code [start, end)} to {@link #docs}, without a branch.
     */
    private int takeMatches(int start, int end, int initialCount) {
      int count = initialCount;
      for (int i = start; i < end; i++) {
        int doc = postings.docs[i];
        long word = words[doc >>> DocSet.BLOCK_SHIFT];
        words[doc >>> DocSet.BLOCK_SHIFT] = word & ~(1L << doc);
        docs[count] = doc;
        count += (int) (word >>> doc) & 1;
      }
      return count;
    }

    /** Independent loads in short loops overlap their cache misses. */
    private void prefetchPostings(int[] order, int firstRank, int endRank) {
      int sum = 0;
      for (int rank = firstRank; rank < endRank; rank++) {
        sum += postings.starts[order[rank]];
      }
      for (int rank = firstRank; rank < endRank; rank++) {
        int end = postings.starts[order[rank] + 1];
        for (int i = postings.starts[order[rank]]; i < end; i += DOCS_PER_CACHE_LINE) {
          sum += postings.docs[i];
        }
      }
      prefetcher.consumeValue(sum);
    }

    void collectRemainder() throws IOException {
      int count = 0;
      for (int block = 0; block < words.length; block++) {
        for (long word = words[block]; word != 0; word &= word - 1) {
          docs[count++] = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
        }
        if (count > docs.length - DocSet.BLOCK_SIZE) {
          count = collectDocs(count);
        }
      }
      collectDocs(count);
    }

    /** Collects the first {@code count} elements of {@link #docs}, and returns 0. */
    private int collectDocs(int count) throws IOException {
      for (int i = 0; !isRowEqualToDoc && i < count; i++) {
        rows[i] = column.findRow(docs[i]);
      }
      collector.collectByCodes(segmentIndex, docs, isRowEqualToDoc ? docs : rows, count);
      candidateCount += count;
      return 0;
    }
  }

  /** The totals at the end of a round. */
  private record Progress(int clusterCount, long candidateCount, int scoredCount) {}

  private final NeighborRequest request;
  private final NeighborCollector collector;
  private final List<Segment> segments = new ArrayList<>();
  private final int[] docs = new int[NeighborCollector.BATCH_SIZE];
  private final int[] rows = new int[NeighborCollector.BATCH_SIZE];
  private final Prefetcher prefetcher = new Prefetcher();
  private double costPerCluster;
  private long matchCount;
  private long candidateCount;

  ClusterProbe(NeighborRequest request, NeighborCollector collector) {
    this.request = request;
    this.collector = collector;
  }

  /**
   * Returns how many documents the collector must keep, so that it scores the sample. The errors of
   * codes are so wide that it scores the sample of cosines anyway. Products and distances can be
   * much farther apart than that.
   */
  static int countRetainedDocuments(NeighborRequest request) {
    return request.format().space() == Space.COSINESIMIL
        ? request.limit()
        : Math.max(MIN_SAMPLE_COUNT, request.limit());
  }

  /**
   * Takes over the {@code count} {@code matches} of a segment, or returns false if the caller is to
   * scan them.
   */
  boolean tryAddSegment(
      int segmentIndex, VectorColumn column, int maxDoc, DocSet matches, int count) {
    ClusterPostings postings = column.findPostings();
    if (postings == null
        || !postings.clustering.centroids.predictsNeighbors
        || (!segments.isEmpty()
            && postings.clustering != segments.getFirst().postings.clustering)) {
      return false;
    }
    int clusterCount = postings.clustering.centroids.getClusterCount();
    double cost = CLUSTER_COST + POSTING_COST * postings.docs.length / clusterCount;
    if (count < 2 * TYPICAL_CLUSTER_COUNT * cost) {
      return false;
    }
    TaskMemory.reserveBytes(maxDoc / Byte.SIZE);
    Segment segment = new Segment(segmentIndex, column, postings, maxDoc);
    int start = matches.getStart();
    System.arraycopy(
        matches.getShrinkableWords(), start, segment.words, start, matches.getEnd() - start);
    segments.add(segment);
    costPerCluster += cost;
    matchCount += count;
    return true;
  }

  /** Collects enough matches of the added segments. */
  void collectMatches() throws IOException {
    if (segments.isEmpty()) {
      return;
    }
    Centroids centroids = segments.getFirst().postings.clustering.centroids;
    // Ranking the clusters costs about as much as scanning one code for each.
    if (matchCount < 2L * centroids.getClusterCount() || !probeClusters(centroids)) {
      for (Segment segment : segments) {
        segment.collectRemainder();
      }
    }
  }

  /** Returns false if scanning the remaining matches costs less than going on. */
  private boolean probeClusters(Centroids centroids) throws IOException {
    int[] order =
        centroids
            .createSelector()
            .rankClusters(collector.getRotatedQuery(), request.format().space());
    List<Progress> rounds = new ArrayList<>();
    int endRank = Math.max(FIRST_ROUND_CLUSTER_COUNT, request.minProbeCount());
    for (int firstRank = 0;
        endRank < order.length && 2 * endRank * costPerCluster < matchCount - candidateCount;
        firstRank = endRank, endRank = (int) Math.ceil(ROUND_GROWTH * endRank)) {
      for (Segment segment : segments) {
        segment.collectClusters(order, firstRank, endRank);
      }
      collector.scorePendingCandidates();
      rounds.add(new Progress(endRank, candidateCount, collector.getScoredCount()));
      if (isSaturated(rounds)) {
        return true;
      }
    }
    return false;
  }

  private boolean isSaturated(List<Progress> rounds) {
    Progress half =
        rounds.reversed().stream()
            .filter(round -> 2 * round.candidateCount <= candidateCount)
            // One large cluster of distant vectors is no evidence about the next clusters.
            .filter(round -> 2 * round.clusterCount <= rounds.getLast().clusterCount)
            .findFirst()
            .orElse(null);
    if (half == null
        || half.candidateCount
            < (long) MIN_EARLY_CANDIDATES_PER_NEIGHBOR * Math.max(10, request.limit())) {
      return false;
    }
    // A tie counts for the earlier candidate. Only documents near the best ones have been scored.
    float[] scores = collector.copyScores();
    float[] sorted = scores.clone();
    Arrays.sort(sorted);
    int sampleCount = Math.min(Math.max(MIN_SAMPLE_COUNT, request.limit()), sorted.length);
    int lateCount = 0;
    for (int i = half.scoredCount; i < scores.length; i++) {
      lateCount += scores[i] > sorted[sorted.length - sampleCount] ? 1 : 0;
    }
    return lateCount <= MAX_LATE_SHARE * sampleCount;
  }
}
