package wulan.engine.index;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.SmallFloat;
import org.apache.lucene.util.packed.GrowableWriter;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.NodeMemory;

/**
 * The exact token count of each field in each document of one segment, for the field statistics of
 * its live documents. A tail and a file of format version 4 record the lengths. An earlier file has
 * only rounded norms, so its lengths are restored on first use and count in {@link NodeMemory}
 * until {@link #close}. Thread-safe.
 */
public final class FieldLengths implements Closeable {
  /** The number of documents with a token in a field, and the number of those tokens. */
  record Totals(int docCount, long tokenCount) {}

  private static final int MAX_KEPT_TOTALS_COUNT = 4;

  private final Map<String, CachedField> cachedFields = new ConcurrentHashMap<>();
  private final Map<String, SoftReference<GrowableWriter>> postingCountsByField =
      new ConcurrentHashMap<>();
  private final Queue<MemoryBudget.Reservation> reservations = new ConcurrentLinkedQueue<>();

  /** Returns the totals of {@code liveDocs} in {@code field}, whose terms are {@code terms}. */
  Totals computeTotals(SegmentIndex index, String field, Terms terms, LiveDocuments liveDocs)
      throws IOException {
    CachedField cached = getCachedField(field);
    IntToLongFunction lengths = cached.loadLengths(index, terms);
    DeletionLog.View deletions = liveDocs.deletions();
    if (deletions == null) {
      return sumLengths(liveDocs.docs(), true, lengths);
    }
    Totals deleted = cached.sumDeleted(liveDocs.docs(), deletions, lengths);
    return new Totals(
        terms.getDocCount() - deleted.docCount(),
        terms.getSumTotalTermFreq() - deleted.tokenCount());
  }

  /**
   * Returns the number of postings that {@code liveDocs} have in {@code field}, whose terms are
   * {@code terms}.
   */
  long countPostings(String field, Terms terms, FixedBitSet liveDocs) throws IOException {
    SoftReference<GrowableWriter> cached = postingCountsByField.get(field);
    GrowableWriter counts = cached == null ? null : cached.get();
    // The views of a tail differ in their number of documents.
    if (counts == null || counts.size() != liveDocs.length()) {
      counts = sumPostings(terms, liveDocs.length(), false);
      postingCountsByField.put(field, new SoftReference<>(counts));
    }
    return sumLengths(liveDocs, true, counts::get).tokenCount();
  }

  /**
   * Returns for each document the sum of its terms' frequencies, or else the number of its terms.
   */
  private static GrowableWriter sumPostings(Terms terms, int maxDoc, boolean sumsFrequencies)
      throws IOException {
    GrowableWriter sums = new GrowableWriter(1, maxDoc, PackedInts.FAST);
    TermsEnum iterator = terms.iterator();
    PostingsEnum postings = null;
    while (iterator.next() != null) {
      Cancellation.getCurrent().countSteps(iterator.docFreq());
      postings = iterator.postings(postings, PostingsEnum.FREQS);
      while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        sums.set(
            postings.docID(), sums.get(postings.docID()) + (sumsFrequencies ? postings.freq() : 1));
      }
    }
    return sums;
  }

  /** Returns the fields whose lengths searches have needed. */
  public Set<String> listRestoredFields() {
    return Set.copyOf(cachedFields.keySet());
  }

  /** Restores the lengths of {@code field} now, so that no search waits for them. */
  public void preloadField(SegmentIndex index, String field) throws IOException {
    Terms terms = index.findTerms(field);
    if (terms != null) {
      getCachedField(field).loadLengths(index, terms);
    }
  }

  @Override
  public void close() {
    cachedFields.clear();
    postingCountsByField.clear();
    for (MemoryBudget.Reservation held; (held = reservations.poll()) != null; ) {
      held.close();
    }
  }

  private CachedField getCachedField(String field) {
    return cachedFields.computeIfAbsent(field, CachedField::new);
  }

  /** Returns the totals of the documents whose bit in {@code docs} equals {@code isSet}. */
  private static Totals sumLengths(FixedBitSet docs, boolean isSet, IntToLongFunction lengths) {
    int docCount = 0;
    long tokenCount = 0;
    long[] words = docs.getBits();
    for (int block = 0, end = DocSet.countBlocks(docs.length()); block < end; block++) {
      for (long word = isSet ? words[block] : ~words[block]; word != 0; word &= word - 1) {
        int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
        long length = doc < docs.length() ? lengths.applyAsLong(doc) : 0;
        docCount += Long.signum(length);
        tokenCount += length;
      }
    }
    return new Totals(docCount, tokenCount);
  }

  private static long readValueOrZero(Column column, int doc) {
    int valueIndex = column.findValueIndex(doc);
    return valueIndex == Column.NO_VALUE ? 0 : column.getValue(valueIndex);
  }

  private IntToLongFunction restoreLengths(SegmentIndex index, String field, Terms terms)
      throws IOException {
    int maxDoc = index.getMaxDoc();
    if (terms.getDocCount() == maxDoc && terms.getSumTotalTermFreq() == maxDoc) {
      return _ -> 1;
    }
    Column norms = index.findNorms(field);
    if (norms != null) {
      // A norm never exceeds its length, so equal sums mean that every norm is exact.
      IntToLongFunction decoded = doc -> SmallFloat.byte4ToInt((byte) readValueOrZero(norms, doc));
      long decodedSum = 0;
      for (int doc = 0; doc < maxDoc; doc++) {
        decodedSum += decoded.applyAsLong(doc);
      }
      if (decodedSum == terms.getSumTotalTermFreq()) {
        return decoded;
      }
    }
    GrowableWriter lengths = sumPostings(terms, maxDoc, true);
    reserveBytes(lengths.ramBytesUsed());
    return lengths::get;
  }

  private void reserveBytes(long byteCount) {
    MemoryBudget.Reservation reservation = MemoryBudgets.getCurrent().heap.createReservation();
    reservation.adjustBytes(MemoryBudget.UNCOUNTED_BYTES + byteCount);
    reservations.add(reservation);
  }

  /** One field's restored lengths, and the totals of its deleted documents in recent views. */
  private final class CachedField {
    private final String field;
    private @Nullable IntToLongFunction restoredLengths;

    /** By the {@link DeletionLog} position, for the views that concurrent searches still use. */
    private final NavigableMap<Integer, Totals> deletedByPosition = new TreeMap<>();

    CachedField(String field) {
      this.field = field;
    }

    synchronized IntToLongFunction loadLengths(SegmentIndex index, Terms terms) throws IOException {
      Column recorded = terms instanceof FieldTerms fieldTerms ? fieldTerms.findLengths() : null;
      if (recorded != null) {
        return doc -> readValueOrZero(recorded, doc);
      } else if (restoredLengths == null) {
        // Not cancellable: otherwise, each search with a short timeout would start it again.
        restoredLengths =
            Cancellation.runCancellable(() -> {}, () -> restoreLengths(index, field, terms));
      }
      return restoredLengths;
    }

    /**
     * Returns the totals of the documents that are not {@code liveDocs}, those of {@code
     * deletions}.
     */
    synchronized Totals sumDeleted(
        FixedBitSet liveDocs, DeletionLog.View deletions, IntToLongFunction lengths) {
      Map.Entry<Integer, Totals> known = deletedByPosition.floorEntry(deletions.end());
      Totals deleted;
      if (known != null && deletions.coversPosition(known.getKey())) {
        deleted = known.getValue();
        for (int position = known.getKey(); position < deletions.end(); position++) {
          long length = lengths.applyAsLong(deletions.getDoc(position));
          deleted =
              new Totals(deleted.docCount() + Long.signum(length), deleted.tokenCount() + length);
        }
      } else {
        deleted = sumLengths(liveDocs, false, lengths);
      }
      deletedByPosition.put(deletions.end(), deleted);
      if (deletedByPosition.size() > MAX_KEPT_TOTALS_COUNT) {
        deletedByPosition.pollFirstEntry();
      }
      return deleted;
    }
  }
}
