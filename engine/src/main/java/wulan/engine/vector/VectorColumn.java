package wulan.engine.vector;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.state.mapping.VectorFormat;

/**
 * The vectors of one field in one segment, deleted documents included. A document has at most one
 * {@linkplain VectorRows row}, and the rows are numbered in the order of their documents.
 * Thread-safe, and immutable except for the postings.
 */
public interface VectorColumn {
  int NO_ROW = -1;

  VectorFormat getFormat();

  int getRowCount();

  /** Removes from {@code docs} the documents without a row. */
  void retainPresent(DocSet docs);

  /** Returns the row of {@code doc}, or {@link #NO_ROW}. */
  int findRow(int doc);

  /** Sets {@code rows[i]} to the row of {@code docs[i]}. These ascend, and each has a row. */
  void findRows(int[] docs, int count, int[] rows);

  /**
   * Returns the bytes of {@code row}, which are valid until the calling thread reads a segment
   * again.
   */
  MemorySegment loadRow(int row);

  /** Returns the center of the {@linkplain CodeEncoder codes}, or null if the column has none. */
  float @Nullable [] findCenter();

  /** See {@link DistanceKernels#gatherCodes}. The column has codes. */
  void gatherCodes(int[] rows, int count, long[] target);

  /** Returns whether no method will read a file. */
  default boolean isInMemory() {
    return true;
  }

  /** Returns false for a view of a tail. */
  default boolean canKeepPostings() {
    return false;
  }

  /** Returns the argument of the last {@link #setPostings}, or null. */
  default @Nullable ClusterPostings findPostings() {
    return null;
  }

  default void setPostings(ClusterPostings postings) {
    throw new UnsupportedOperationException("the column cannot keep postings");
  }

  default void readVector(int row, float[] vector) {
    VectorRows.decodeRow(getFormat(), loadRow(row), vector);
  }
}
