package wulan.engine.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.ArrayUtil;

/** One term's ascending positions in each document of a batch. Reusable; used by one thread. */
public final class PositionBatch {
  /** A reader ends a batch after the document with which it has this many positions. */
  public static final int TARGET_LENGTH = 4096;

  /** By a document's index in the batch, where its positions start, and their number. */
  public final int[] starts = new int[DocCursor.BATCH_SIZE];

  public final int[] counts = new int[DocCursor.BATCH_SIZE];

  private int[] positions = {};

  /** Returns the array of all positions, with room for {@code length} of them. */
  public int[] reservePositions(int length) {
    positions = ArrayUtil.grow(positions, length);
    return positions;
  }

  /** Implements {@link Postings#readPositions} on a new Lucene iterator. */
  public int readIterator(PostingsEnum iterator, int[] docs, int start, int end) {
    try {
      int length = 0;
      int index = start;
      for (; index < end && length < TARGET_LENGTH; index++) {
        int doc = iterator.docID() < docs[index] ? iterator.advance(docs[index]) : iterator.docID();
        starts[index] = length;
        counts[index] = doc == docs[index] ? iterator.freq() : 0;
        reservePositions(length + counts[index]);
        for (int i = 0; i < counts[index]; i++) {
          positions[length++] = iterator.nextPosition();
        }
      }
      return index;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Keeps the positions of one document that {@code other} has one at {@code distance} after. */
  void retainFollowed(int index, PositionBatch other, int distance) {
    int start = starts[index];
    int keptEnd = start;
    int otherIndex = other.starts[index];
    int otherEnd = otherIndex + other.counts[index];
    for (int i = start, end = start + counts[index]; i < end && otherIndex < otherEnd; ) {
      int difference = other.positions[otherIndex] - positions[i];
      positions[keptEnd] = positions[i];
      keptEnd += difference == distance ? 1 : 0;
      i += difference >= distance ? 1 : 0;
      otherIndex += difference < distance ? 1 : 0;
    }
    counts[index] = keptEnd - start;
  }
}
