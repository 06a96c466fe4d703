package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocLookup;
import wulan.engine.store.shared.ShardFeed;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;

/**
 * An immutable, reference-counted view of one shard copy. Thread-safe. Every acquisition between
 * two refreshes returns the same instance, and each one is matched by one {@link #close}.
 *
 * <p>A leaf's documents, postings and values depend only on its core cache key; its live documents
 * only lose members over time. A leaf without a core cache helper must not be cached. Never
 * interrupt a thread that uses a snapshot.
 */
public interface ShardSnapshot extends AutoCloseable {
  /**
   * What is stored of a top-level document.
   *
   * @param header has the ID, the routing and the versions, but no source
   * @param source null if it was not requested
   */
  record StoredDocument(Operation header, byte @Nullable [] source) {}

  /**
   * Reads a top-level document by its ID in {@link #getReader}, with one read of its record.
   *
   * @param selector the large values to read, or null for no source. Another large value can be an
   *     empty string, array or object in the result.
   */
  StoredDocument readDocument(int doc, @Nullable ValueSelector selector) throws IOException;

  /**
   * Returns false if {@code doc}, an ID in {@link #getReader}, is certain to have no ignored value.
   * It does not create the reader.
   */
  default boolean mayHaveIgnoredValues(int doc) throws IOException {
    return true;
  }

  /** Returns the reader, which holds no tombstones. The caller does not close it. */
  IndexReader getReader();

  /** Returns the reader's {@code maxDoc()}, without creating the reader. */
  int getMaxDoc();

  /** Returns the last visible operation's sequence number, or -1. */
  long getVisibleSeqNo();

  /**
   * Returns the top-level documents of {@code leaf}, deleted ones included, or null if it has no
   * nested documents. Nested documents directly precede their top-level document. Do not modify.
   */
  @Nullable FixedBitSet getRootDocuments(LeafReaderContext leaf) throws IOException;

  /** Like {@link #getSeqNo}, takes a top-level document's leaf-relative ID, in any order. */
  String getId(LeafReaderContext leaf, int doc) throws IOException;

  long getSeqNo(LeafReaderContext leaf, int doc) throws IOException;

  /** Returns the ID in {@link #getReader} of the live top-level document with {@code seqNo}. */
  default int findRootDoc(long seqNo) throws IOException {
    return startRootLookup(seqNo).findDoc();
  }

  /** As {@link #findRootDoc}, in steps. */
  DocLookup startRootLookup(long seqNo) throws IOException;

  /** Returns the column that every document has, and whose order breaks ties. */
  default String getTieField() {
    return MetaFields.SEQ_NO;
  }

  /** Returns what connects the snapshot's store to its shared index. */
  ShardFeed getFeed();

  /**
   * Returns the one object that the search layer keeps with this snapshot, creating it on first
   * use. Concurrent first calls can each run {@code factory}.
   */
  <T> T getAttachment(Class<T> type, Function<ShardSnapshot, T> factory);

  /**
   * Returns a snapshot with the same leaves and doc IDs, in which only {@code liveDocsByLeaf} are
   * live, so that only they count in statistics. It shares the references of this snapshot.
   */
  ShardSnapshot restrictDocuments(List<FixedBitSet> liveDocsByLeaf);

  /** Returns whether the snapshot keeps a tail on the heap that the store no longer writes. */
  boolean hasSealedTail();

  /** Returns the heap of the live documents' bit sets, if a scroll can keep this snapshot. */
  default long estimateLiveDocsBytes() {
    return 0;
  }

  /** Adds a reference, to be released by one more {@link #close}. The caller already holds one. */
  void retainReference();

  /** Releases one reference. */
  @Override
  void close();
}
