package wulan.engine.index;

import java.util.ArrayDeque;

/**
 * The reusable sets and arrays of one search thread, borrowed and returned like a stack. Returning
 * them is optional, so an exception leaves the workspace usable.
 */
public final class Workspace {
  /** Bounds the heap that one query with many clauses leaves with its thread. */
  private static final int MAX_FREE_SET_COUNT = 32;

  private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

  /** Arrays with one element for each document of a {@link DocCursor}'s batch. */
  public static final class Batch {
    public final DocCursor cursor = new DocCursor();
    public final int[] integers = new int[DocCursor.BATCH_SIZE];
    public final int[] indexes = new int[DocCursor.BATCH_SIZE];
    public final float[] scores = new float[DocCursor.BATCH_SIZE];
    public final double[] sums = new double[DocCursor.BATCH_SIZE];
    public final long[] words = new long[DocCursor.BATCH_SIZE];
    public final long[] minimums = new long[DocCursor.BATCH_SIZE];
    public final long[] maximums = new long[DocCursor.BATCH_SIZE];

    /**
     * Copies a batch of the {@code end} listed blocks of {@code docs}, from index {@code start} on,
     * to {@link #indexes} and their words to {@link #words}. Returns their number.
     */
    public int readBlocks(DocSet docs, int start, int end) {
      int count = Math.min(DocCursor.BATCH_SIZE, end - start);
      System.arraycopy(docs.getBlocks(), start, indexes, 0, count);
      long[] wordsByBlock = docs.getShrinkableWords();
      for (int i = 0; i < count; i++) {
        words[i] = wordsByBlock[indexes[i]];
      }
      return count;
    }

    /** As {@link #readBlocks}, and also copies the blocks' bounds in {@code column}. */
    public int readBounds(Column column, DocSet docs, int start, int end) {
      int count = readBlocks(docs, start, end);
      column.readBounds(indexes, count, minimums, maximums);
      return count;
    }
  }

  final PositionBatch firstPositions = new PositionBatch();
  final PositionBatch otherPositions = new PositionBatch();

  private final ArrayDeque<DocSet> freeSets = new ArrayDeque<>();
  private final ArrayDeque<Batch> freeBatches = new ArrayDeque<>();

  private Workspace() {}

  public static Workspace getCurrent() {
    return CURRENT.get();
  }

  /** Returns a set with an arbitrary span and content. */
  public DocSet acquireSet() {
    DocSet set = freeSets.poll();
    return set != null ? set : new DocSet();
  }

  public DocSet acquireCopy(DocSet docs) {
    return acquireSet().copyFrom(docs);
  }

  /** Returns an empty set with the span of {@code docs}. */
  public DocSet acquireEmptySet(DocSet docs) {
    return acquireSet().clearWithSpan(docs);
  }

  public void returnSet(DocSet set) {
    if (freeSets.size() < MAX_FREE_SET_COUNT) {
      freeSets.push(set);
    }
  }

  public Batch acquireBatch() {
    Batch batch = freeBatches.poll();
    return batch != null ? batch : new Batch();
  }

  public void returnBatch(Batch batch) {
    freeBatches.push(batch);
  }
}
