package wulan.engine.index;

import java.io.IOException;
import java.util.Map;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.vector.VectorColumn;

/**
 * The columns and postings of one segment, deleted documents included. Immutable and thread-safe.
 *
 * <p>Doc IDs are in no particular order, except that a document's nested documents directly precede
 * it, in the order of its source. An answer must therefore never depend on them; ties compare the
 * column {@code _seq_no}. Numbers, dates, addresses and points have a column and no postings.
 *
 * <p>Any method of the index or of its parts can throw an {@link java.io.UncheckedIOException} if
 * the segment's file is corrupt or unreadable.
 */
public interface SegmentIndex {
  int getMaxDoc();

  FieldInfos getFieldInfos();

  /** Returns the field's doc values, or null if no document has one. */
  @Nullable Column findColumn(String field) throws IOException;

  /**
   * Returns the field's norms as unsigned bytes, or null if no document has one. Otherwise, every
   * document with a term of the field has one.
   */
  @Nullable Column findNorms(String field) throws IOException;

  /** Returns the vectors by field. A search calls {@link #findVectors} instead. */
  default Map<String, VectorColumn> getVectorColumns() {
    return Map.of();
  }

  /** Returns the field's vectors, or null if no document has one. */
  default @Nullable VectorColumn findVectors(String field) {
    return getVectorColumns().get(field);
  }

  /** Loads the heap objects that every access needs; see {@link Prefetcher}. */
  default void prefetchObjects(Prefetcher prefetcher) {}

  /** {@code term} does not change while the result is used. */
  TermLookup startLookup(String field, BytesRef term);

  /** Returns null if no document has {@code term}. */
  default @Nullable Postings findPostings(String field, BytesRef term) throws IOException {
    return startLookup(field, term).findPostings();
  }

  /**
   * Returns the field's terms in order, with their statistics and positions, or null if it has
   * none. Their iterators report to {@link Cancellation}.
   */
  @Nullable Terms findTerms(String field) throws IOException;

  /** Returns whether the iterators of {@link #findTerms} can seek a term by its ordinal. */
  default boolean hasTermOrdinals() {
    return true;
  }
}
