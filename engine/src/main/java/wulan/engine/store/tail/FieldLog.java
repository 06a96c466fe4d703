package wulan.engine.store.tail;

import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.FieldInfoFactory;

/**
 * The values of one field that its {@link TailField} has not inverted yet, and the structures that
 * all of its values need. The monitor of the {@link TailIndex} guards it.
 *
 * <p>An entry is a doc ID of 4 bytes, and a value as an {@link AnalyzedDocument} encodes it.
 */
final class FieldLog {
  /** What the inversion of a token or a value typically adds to its encoded bytes. */
  private static final int INVERTED_ITEM_BYTES = 16;

  /** What the first occurrence of a term adds to that: its entries in the dictionary. */
  private static final int TERM_BYTES = 48;

  /** A field that searches read often reuses an array of up to this size. */
  private static final int RETAINED_BYTES = 8 << 10;

  private static final int NO_DOC = Integer.MAX_VALUE;
  private static final byte[] EMPTY = {};

  final String name;
  final TailField field;

  /** The field of the value that followed this field's last one, which saves a lookup by name. */
  @Nullable FieldLog successor;

  private final int number;
  private final TermCountSketch terms = new TermCountSketch();
  private byte[] bytes = EMPTY;
  private int startOffset;
  private int endOffset;
  private long estimatedBytes;

  private @Nullable ValueKind lastKind;
  private int firstDoc = NO_DOC;
  private int firstPostingsDoc = NO_DOC;
  private int firstValuesDoc = NO_DOC;
  private IndexOptions indexOptions = IndexOptions.NONE;
  private boolean hasNorms;
  private DocValuesType valuesType = DocValuesType.NONE;

  FieldLog(String name, int number) {
    this.name = name;
    this.number = number;
    field = new TailField(name);
  }

  /** Records that {@code doc} has a value of {@code kind}. Returns whether the info has changed. */
  boolean recordKind(int doc, ValueKind kind) {
    if (kind == lastKind) {
      return false;
    }
    lastKind = kind;
    boolean changed = firstDoc == NO_DOC;
    firstDoc = Math.min(firstDoc, doc);
    if (kind.hasPostings() && firstPostingsDoc == NO_DOC) {
      firstPostingsDoc = doc;
      indexOptions = kind.indexOptions();
      hasNorms = kind.hasNorms();
      changed = true;
    }
    if (kind.hasValues() && firstValuesDoc == NO_DOC) {
      firstValuesDoc = doc;
      valuesType = kind.valuesType();
      changed = true;
    }
    return changed;
  }

  /** Returns null if no document below {@code docLimit} has the field. */
  @Nullable FieldInfo createFieldInfo(int docLimit) {
    boolean hasPostings = firstPostingsDoc < docLimit;
    return firstDoc >= docLimit
        ? null
        : FieldInfoFactory.createFieldInfo(
            name,
            number,
            hasPostings ? indexOptions : IndexOptions.NONE,
            hasPostings && hasNorms,
            firstValuesDoc < docLimit ? valuesType : DocValuesType.NONE);
  }

  /**
   * Appends the value at which {@code reader} is, after its {@code kind}. No term of it refers to
   * another one. Returns the heap that the value is estimated to take once it is inverted.
   */
  long appendValue(int doc, ValueKind kind, AnalyzedDocument.Reader reader) {
    int from = reader.getOffset() - 1;
    long previousTermCount = terms.getTermCount();
    int tokenCount = reader.skipValue(kind, terms);
    int length = reader.getOffset() - from;
    int newEndOffset = Math.addExact(endOffset, Integer.BYTES + length);
    // An unconditional assignment would run the garbage collector's write barrier.
    if (newEndOffset > bytes.length) {
      bytes = TailArrays.growArray(bytes, newEndOffset);
    }
    BitUtil.VH_LE_INT.set(bytes, endOffset, doc);
    System.arraycopy(reader.getBytes(), from, bytes, endOffset + Integer.BYTES, length);
    endOffset = newEndOffset;
    long valueBytes =
        length
            + INVERTED_ITEM_BYTES * (tokenCount + 1L)
            + TERM_BYTES * (terms.getTermCount() - previousTermCount);
    estimatedBytes += valueBytes;
    return valueBytes;
  }

  /** Returns a reader of the current entries, which stay valid until they are removed; or null. */
  AnalyzedDocument.@Nullable Reader openEntries() {
    return startOffset == endOffset
        ? null
        : new AnalyzedDocument.Reader(bytes, startOffset, endOffset);
  }

  /** Removes the entries before {@code offset}, and returns their part of the estimated heap. */
  long removeEntries(int offset) {
    long removedBytes = estimatedBytes;
    if (offset == endOffset) {
      startOffset = 0;
      endOffset = 0;
      if (bytes.length > RETAINED_BYTES) {
        bytes = EMPTY;
      }
    } else {
      removedBytes = estimatedBytes * (offset - startOffset) / (endOffset - startOffset);
      startOffset = offset;
    }
    estimatedBytes -= removedBytes;
    return removedBytes;
  }
}
