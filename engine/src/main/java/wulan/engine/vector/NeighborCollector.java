package wulan.engine.vector;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocCursor;
import wulan.runtime.memory.TaskMemory;

/**
 * Keeps the best documents of a group. It bounds each candidate's similarity by its code, and
 * scores the candidates in the order of their bounds until no bound reaches the worst kept score.
 * Used by one thread.
 */
final class NeighborCollector {
  /** The most candidates of one call. */
  static final int BATCH_SIZE = DocCursor.BATCH_SIZE;

  /**
   * A similarity exceeds its estimate by this many standard deviations in under 2% of all cases.
   */
  private static final float DEVIATION_COUNT = 2.1f;

  /** Candidates are scored once there are this many, so that the threshold rises early. */
  private static final int MAX_PENDING_COUNT = 1024;

  private static final int NEIGHBOR_BYTES = 48;

  private final NeighborRequest request;
  private final SearchGroup group;
  private final @Nullable VectorColumn[] columns;
  private final Cancellation cancellation = Cancellation.getCurrent();
  private final PriorityQueue<Neighbor> neighbors = new PriorityQueue<>(Comparator.reverseOrder());
  private final float[] vector;
  private final float[] rotatedQuery;
  private final @Nullable CodeQuery[] codeQueries;
  private final float[] bounds = new float[BATCH_SIZE];
  private final long[] codes;

  /** Each has a negated bound in its high half, and an index of the next two arrays. */
  private final LongHeap pendingCandidates = new LongHeap(MAX_PENDING_COUNT + BATCH_SIZE);

  private final int[] pendingSegments = new int[MAX_PENDING_COUNT + BATCH_SIZE];
  private final int[] pendingDocs = new int[MAX_PENDING_COUNT + BATCH_SIZE];
  private float[] scores = new float[0];
  private int scoredCount;
  private float minScore;
  private float minSimilarity;

  /** {@code columns} has an element for each segment of {@code group}. */
  NeighborCollector(NeighborRequest request, SearchGroup group, @Nullable VectorColumn[] columns) {
    this.request = request;
    this.group = group;
    this.columns = columns;
    int dimension = request.format().dimension();
    vector = new float[dimension];
    rotatedQuery =
        CodeEncoder.createUncentered(request.format()).rotateVector(request.scorer().getQuery());
    codeQueries = new CodeQuery[columns.length];
    codes =
        new long
            [BATCH_SIZE * CodeEncoder.getCodeWords(request.format())
                + DistanceKernels.PADDING_WORDS];
    setMinScore(request.minScore());
  }

  /** Scores {@code docs[0..count)} of a segment, which have {@code rows}. */
  void collectExactly(int segmentIndex, int[] docs, int[] rows, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      scoreDocument(segmentIndex, docs[i], rows[i]);
    }
  }

  /** As {@link #collectExactly}, but scores only the documents whose codes are competitive. */
  void collectByCodes(int segmentIndex, int[] docs, int[] rows, int count) throws IOException {
    VectorColumn column = requireNonNull(columns[segmentIndex]);
    float[] center = column.findCenter();
    if (center == null) {
      collectExactly(segmentIndex, docs, rows, count);
      return;
    }
    CodeQuery codeQuery = codeQueries[segmentIndex];
    if (codeQuery == null) {
      codeQuery = new CodeQuery(request.format(), BATCH_SIZE);
      codeQuery.bindQuery(rotatedQuery, center, DEVIATION_COUNT);
      codeQueries[segmentIndex] = codeQuery;
    }
    cancellation.countSteps(count);
    column.gatherCodes(rows, count, codes);
    if (request.limit() == NeighborRequest.UNLIMITED) {
      // Such a search promises every document that reaches its lowest score.
      codeQuery.computeProvenBounds(codes, count, bounds);
    } else {
      codeQuery.computeBounds(codes, count, bounds);
    }
    for (int i = 0; i < count; i++) {
      if (bounds[i] >= minSimilarity) {
        int index = pendingCandidates.size();
        pendingSegments[index] = segmentIndex;
        pendingDocs[index] = docs[i];
        pendingCandidates.push(
            (long) NumericUtils.floatToSortableInt(-bounds[i]) << Integer.SIZE | index);
      }
    }
    if (pendingCandidates.size() >= MAX_PENDING_COUNT) {
      scorePendingCandidates();
    }
  }

  /** Returns the neighbors, the best one first. */
  List<Neighbor> listNeighbors() throws IOException {
    scorePendingCandidates();
    return neighbors.stream().sorted().toList();
  }

  /** Do not modify. */
  float[] getRotatedQuery() {
    return rotatedQuery;
  }

  /** Returns how many candidates {@link #scorePendingCandidates} has scored. */
  int getScoredCount() {
    return scoredCount;
  }

  /** Returns the scores of those candidates, in the order in which they were computed. */
  float[] copyScores() {
    return Arrays.copyOf(scores, scoredCount);
  }

  void scorePendingCandidates() throws IOException {
    while (pendingCandidates.size() > 0) {
      long candidate = pendingCandidates.pop();
      if (-NumericUtils.sortableIntToFloat((int) (candidate >> Integer.SIZE)) < minSimilarity) {
        break;
      }
      int segmentIndex = pendingSegments[(int) candidate];
      int doc = pendingDocs[(int) candidate];
      scores = ArrayUtil.grow(scores, scoredCount + 1);
      scores[scoredCount++] =
          scoreDocument(segmentIndex, doc, requireNonNull(columns[segmentIndex]).findRow(doc));
    }
    pendingCandidates.clear();
  }

  private float scoreDocument(int segmentIndex, int doc, int row) throws IOException {
    cancellation.countSteps(1 + vector.length / Long.SIZE);
    requireNonNull(columns[segmentIndex]).readVector(row, vector);
    float score = request.scorer().computeScore(vector);
    if (score < minScore) {
      return score;
    }
    SearchSegment segment = group.getSegments()[segmentIndex];
    neighbors.add(
        new Neighbor(
            score,
            group.getShardIndex(segmentIndex),
            segment.getSeqNos().readValue(doc),
            segment.getLeaf().docBase + doc));
    if (neighbors.size() > request.limit()) {
      neighbors.remove();
    } else if (neighbors.size() % BATCH_SIZE == 0) {
      TaskMemory.reserveBytes(NEIGHBOR_BYTES * BATCH_SIZE);
    }
    if (neighbors.size() == request.limit()) {
      setMinScore(neighbors.element().score());
    }
    return score;
  }

  private void setMinScore(float score) {
    minScore = score;
    minSimilarity = request.scorer().computeMinSimilarity(score);
  }
}
