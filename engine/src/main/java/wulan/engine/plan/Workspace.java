package wulan.engine.plan;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import wulan.engine.column.DocCursor;

/** The reusable arrays of one search thread, borrowed and returned like a stack. */
public final class Workspace {

  private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

  private final ArrayDeque<long[]> freeDocSets = new ArrayDeque<>();
  private final ArrayDeque<ScoreBuffers> freeScoreBuffers = new ArrayDeque<>();
  private final DocCursor cursor = new DocCursor();

  /** One element for each document of a batch. */
  static final class ScoreBuffers {
    final float[] scores = new float[DocCursor.BATCH_SIZE];
    final double[] sums = new double[DocCursor.BATCH_SIZE];
  }

  private Workspace() {}

  public static Workspace getCurrent() {
    return CURRENT.get();
  }

  /**
   * Returns at least {@code wordCount} words with arbitrary content. Returning them is optional.
   */
  public long[] acquireDocSet(int wordCount) {
    long[] words = freeDocSets.poll();
    return words != null && words.length >= wordCount
        ? words
        : new long[ArrayUtil.oversize(wordCount, Long.BYTES)];
  }

  public long[] acquireCopy(long[] docs, int wordCount) {
    long[] words = acquireDocSet(wordCount);
    System.arraycopy(docs, 0, words, 0, wordCount);
    return words;
  }

  long[] acquireEmptyDocSet(int wordCount) {
    long[] words = acquireDocSet(wordCount);
    Arrays.fill(words, 0, wordCount, 0);
    return words;
  }

  public void returnDocSet(long[] words) {
    freeDocSets.push(words);
  }

  ScoreBuffers acquireScoreBuffers() {
    ScoreBuffers buffers = freeScoreBuffers.poll();
    return buffers != null ? buffers : new ScoreBuffers();
  }

  void returnScoreBuffers(ScoreBuffers buffers) {
    freeScoreBuffers.push(buffers);
  }

  /** Returns the thread's one cursor, which the next call resets. */
  public DocCursor openCursor(long[] docs, int wordCount, boolean backwards) {
    return cursor.resetCursor(docs, wordCount, backwards);
  }
}
