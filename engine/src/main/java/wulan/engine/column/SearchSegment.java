package wulan.engine.column;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.tail.ArrayLeaf;

/** One leaf of a snapshot, with access to the cached values of its core. Thread-safe. */
public final class SearchSegment {
  private final LeafReaderContext leaf;
  private final SegmentCaches caches;
  private final @Nullable SegmentCache cache;
  private final @Nullable ArrayLeaf arrays;
  private final int maxDoc;
  private final long @Nullable [] liveDocs;
  private final long @Nullable [] rootDocs;

  SearchSegment(ShardSnapshot snapshot, LeafReaderContext leaf, SegmentCaches caches)
      throws IOException {
    LeafReader reader = leaf.reader();
    this.leaf = leaf;
    this.caches = caches;
    this.cache = caches.findCache(reader);
    this.arrays = reader instanceof ArrayLeaf arrayLeaf ? arrayLeaf : null;
    this.maxDoc = reader.maxDoc();
    Bits live = reader.getLiveDocs();
    this.liveDocs =
        live == null
            ? null
            : (live instanceof FixedBitSet bitSet ? bitSet : FixedBitSet.copyOf(live)).getBits();
    FixedBitSet roots = snapshot.getRootDocuments(leaf);
    this.rootDocs = roots == null ? null : roots.getBits();
  }

  public LeafReaderContext getLeaf() {
    return leaf;
  }

  public int getMaxDoc() {
    return maxDoc;
  }

  /** Returns the number of words of a {@link DocBits} set of this segment. */
  public int getWordCount() {
    return (maxDoc + 63) >>> 6;
  }

  /** Returns the arrays of the mutable tail segment, or null for a sealed segment. */
  public @Nullable ArrayLeaf getArrays() {
    return arrays;
  }

  /** Sets {@code docs} to the live top-level documents. */
  public void copySearchableDocs(long[] docs) {
    int wordCount = getWordCount();
    if (liveDocs == null) {
      Arrays.fill(docs, 0, wordCount, -1L);
    } else {
      System.arraycopy(liveDocs, 0, docs, 0, wordCount);
    }
    if (rootDocs != null) {
      DocBits.intersectSets(docs, rootDocs, wordCount);
    }
    if (wordCount > 0) {
      docs[wordCount - 1] &= -1L >>> -maxDoc;
    }
  }

  /** Returns the value of {@code key}, which is loaded on every call if it cannot be cached. */
  public <T> T getValue(SegmentKey<T> key) throws IOException {
    T value = findValue(key, 0);
    return value != null ? value : key.loadValue(this);
  }

  /**
   * Returns the value of {@code key} if it is cached or there is room for about {@code bytesPerDoc}
   * for each document. Otherwise returns null, and the caller does without.
   */
  public <T> @Nullable T findValue(SegmentKey<T> key, int bytesPerDoc) throws IOException {
    if (cache == null) {
      return null;
    }
    T value = cache.findValue(key);
    if (value == null && caches.hasCapacity((long) bytesPerDoc * maxDoc)) {
      value = key.loadValue(this);
      cache.addValue(key, value);
    }
    return value;
  }
}
