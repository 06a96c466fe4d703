package wulan.engine.index;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.SmallFloat;
import org.apache.lucene.util.packed.GrowableWriter;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;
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

  private final Map<String, CachedField> cachedFields = new ConcurrentHashMap<>();
  private final AtomicLong reservedBytes = new AtomicLong();

  /** Returns the totals of {@code liveDocs} in {@code field}, whose terms are {@code terms}. */
  Totals computeTotals(SegmentIndex index, String field, Terms terms, LiveDocuments liveDocs)
      throws IOException {
    DeletionLog.View deletions = liveDocs.deletions();
    if (deletions != null) {
      return getCachedField(field).computeTotals(index, terms, liveDocs.docs(), deletions);
    }
    IntToLongFunction recorded = findRecordedLengths(terms);
    IntToLongFunction lengths =
        recorded != null ? recorded : getCachedField(field).loadLengths(index, terms);
    FixedBitSet docs = liveDocs.docs();
    return docs.cardinality() < docs.length() / 2
        ? adjustTotals(new Totals(0, 0), _ -> 0, docs, lengths)
        : adjustTotals(getTotals(terms), _ -> -1, docs, lengths);
  }

  private static @Nullable IntToLongFunction findRecordedLengths(Terms terms) {
    Column recorded = terms instanceof FieldTerms fieldTerms ? fieldTerms.findLengths() : null;
    return recorded == null ? null : doc -> readValueOrZero(recorded, doc);
  }

  /** Returns the fields whose lengths have been restored. */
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
    NodeMemory.addReservedBytes(-reservedBytes.getAndSet(0));
  }

  private CachedField getCachedField(String field) {
    return cachedFields.computeIfAbsent(field, CachedField::new);
  }

  private static Totals getTotals(Terms terms) throws IOException {
    return new Totals(terms.getDocCount(), terms.getSumTotalTermFreq());
  }

  /**
   * Converts the {@code totals} of the documents in {@code oldWords}, by block, to those of {@code
   * newDocs}.
   */
  private static Totals adjustTotals(
      Totals totals, IntToLongFunction oldWords, FixedBitSet newDocs, IntToLongFunction lengths) {
    int docCount = totals.docCount();
    long tokenCount = totals.tokenCount();

    long[] newWords = newDocs.getBits();
    for (int block = 0, end = DocSet.countBlocks(newDocs.length()); block < end; block++) {
      long changedBits = oldWords.applyAsLong(block) ^ newWords[block];
      for (; changedBits != 0; changedBits &= changedBits - 1) {
        int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(changedBits);
        long length = doc < newDocs.length() ? lengths.applyAsLong(doc) : 0;
        if (length > 0) {
          int sign = newDocs.get(doc) ? 1 : -1;
          docCount += sign;
          tokenCount += sign * length;
        }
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
    IntToLongFunction recorded = findRecordedLengths(terms);
    if (recorded != null) {
      return recorded;
    } else if (terms.getDocCount() == maxDoc && terms.getSumTotalTermFreq() == maxDoc) {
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
    GrowableWriter lengths = new GrowableWriter(1, maxDoc, PackedInts.FAST);
    TermsEnum iterator = terms.iterator();
    PostingsEnum postings = null;
    while (iterator.next() != null) {
      postings = iterator.postings(postings, PostingsEnum.FREQS);
      while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        lengths.set(postings.docID(), lengths.get(postings.docID()) + postings.freq());
      }
    }
    reserveBytes(lengths.ramBytesUsed());
    return lengths::get;
  }

  private void reserveBytes(long byteCount) {
    reservedBytes.addAndGet(byteCount);
    NodeMemory.addReservedBytes(byteCount);
  }

  /** One field's lengths and last totals, so that a deletion costs one lookup of a length. */
  private final class CachedField {
    private final String field;
    private @Nullable IntToLongFunction lengths;
    private @Nullable FixedBitSet countedDocs;
    private int countedPosition;
    private Totals totals = new Totals(0, 0);

    CachedField(String field) {
      this.field = field;
    }

    synchronized IntToLongFunction loadLengths(SegmentIndex index, Terms terms) throws IOException {
      if (lengths == null) {
        // Not cancellable: otherwise, each search with a short timeout would start it again.
        lengths = Cancellation.runCancellable(() -> {}, () -> restoreLengths(index, field, terms));
      }
      return lengths;
    }

    synchronized Totals computeTotals(
        SegmentIndex index, Terms terms, FixedBitSet liveDocs, DeletionLog.View deletions)
        throws IOException {
      IntToLongFunction docLengths = loadLengths(index, terms);
      if (countedDocs == null) {
        totals = adjustTotals(getTotals(terms), _ -> -1, liveDocs, docLengths);
        reserveBytes(liveDocs.ramBytesUsed());
      } else if (deletions.coversPosition(countedPosition)) {
        for (int position = countedPosition; position < deletions.end(); position++) {
          long length = docLengths.applyAsLong(deletions.getDoc(position));
          totals =
              new Totals(totals.docCount() - Long.signum(length), totals.tokenCount() - length);
        }
      } else {
        long[] countedWords = countedDocs.getBits();
        totals = adjustTotals(totals, block -> countedWords[block], liveDocs, docLengths);
      }
      countedPosition = deletions.end();
      countedDocs = liveDocs;
      return totals;
    }
  }
}
