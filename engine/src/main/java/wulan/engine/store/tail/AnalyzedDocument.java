package wulan.engine.store.tail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.InvertableType;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TermSource;
import wulan.engine.document.AnalyzedField;
import wulan.engine.vector.VectorField;

/**
 * The terms and numbers of one Lucene document, in an array that the documents of its block share.
 * Any number of {@link TailIndex}es can add it, at any later time, without an analyzer. Immutable.
 *
 * <p>Each value starts with the code of its {@link ValueKind}. A keyword is one term. Any other
 * value has its tokens, if it has postings, and then its term or number, if it has doc values. A
 * token is its position increment plus 1, and a term. A zero and the increment before the field's
 * next value end the tokens. A term is twice its length and its bytes, or twice the offset of an
 * equal term plus 1. A number has 8 bytes. The other integers have a variable length.
 */
public final class AnalyzedDocument {
  /** This object, two arrays and the list that holds it. */
  private static final int OVERHEAD_BYTES = 96;

  private static final ThreadLocal<Encoder> ENCODER = ThreadLocal.withInitial(Encoder::new);

  /** The field of each value. */
  private final String[] fieldNames;

  private final byte[] data;
  private final int startOffset;
  private final int endOffset;
  private final List<VectorField> vectors;

  private AnalyzedDocument(Slice slice, byte[] data) {
    fieldNames = slice.fieldNames();
    startOffset = slice.startOffset();
    endOffset = slice.endOffset();
    vectors = slice.vectors();
    this.data = data;
  }

  /** A document whose block is still being encoded. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Slice(
      String[] fieldNames, int startOffset, int endOffset, List<VectorField> vectors) {}

  /** Runs {@code analyzer} on the texts of {@code block}, and throws what that throws. */
  public static List<AnalyzedDocument> analyzeBlock(
      List<? extends Iterable<IndexableField>> block, Analyzer analyzer) throws IOException {
    Encoder encoder = ENCODER.get();
    try {
      return encoder.encodeBlock(block, analyzer);
    } finally {
      encoder.clearArrays();
    }
  }

  /** Like {@link #analyzeBlock}, for one document. */
  static AnalyzedDocument analyzeDocument(Iterable<IndexableField> document, Analyzer analyzer)
      throws IOException {
    return analyzeBlock(List.of(document), analyzer).getFirst();
  }

  public int getValueCount() {
    return fieldNames.length;
  }

  public boolean hasField(String name) {
    return Arrays.asList(fieldNames).contains(name);
  }

  public long getMemoryBytes() {
    long byteCount =
        OVERHEAD_BYTES + (long) Integer.BYTES * fieldNames.length + endOffset - startOffset;
    for (VectorField vector : vectors) {
      byteCount += OVERHEAD_BYTES + vector.getRowLength();
    }
    return byteCount;
  }

  String getFieldName(int valueIndex) {
    return fieldNames[valueIndex];
  }

  List<VectorField> getVectors() {
    return vectors;
  }

  /** Returns whether the document's block is so long that a term can refer to an equal one. */
  boolean isLarge() {
    return data.length > Encoder.RETAINED_BYTES;
  }

  Reader openReader() {
    return new Reader(data, startOffset, endOffset);
  }

  /** Returns a reader of one value of numeric doc values. */
  static Reader encodeNumber(long number) {
    byte[] value = new byte[1 + Long.BYTES];
    value[0] = ValueKind.NUMBER_CODE;
    BitUtil.VH_LE_LONG.set(value, 1, number);
    return new Reader(value, 0, value.length);
  }

  /** Reads the values of a document, or the entries of a {@link FieldLog}. Used by one thread. */
  static final class Reader {
    /** What {@link #readIncrement} returns after the last token. */
    static final int END_OF_TOKENS = -1;

    private final byte[] bytes;
    private final int endOffset;
    private final BytesRef term;
    private int offset;

    Reader(byte[] bytes, int startOffset, int endOffset) {
      this.bytes = bytes;
      this.endOffset = endOffset;
      offset = startOffset;
      term = new BytesRef(bytes, 0, 0);
    }

    byte[] getBytes() {
      return bytes;
    }

    int getOffset() {
      return offset;
    }

    boolean hasRemaining() {
      return offset < endOffset;
    }

    /** Returns the doc ID of the next entry of a log. */
    int peekDoc() {
      return (int) BitUtil.VH_LE_INT.get(bytes, offset);
    }

    int readDoc() {
      int doc = peekDoc();
      offset += Integer.BYTES;
      return doc;
    }

    ValueKind readKind() {
      return ValueKind.decodeKind(bytes[offset++]);
    }

    /** Returns the position increment of the next token, whose term follows. */
    int readIncrement() {
      return readCount() - 1;
    }

    /** Returns the position increment before the field's next value. It follows the tokens. */
    int readGap() {
      return readCount();
    }

    /** The result is valid until the next call; its bytes do not change. */
    BytesRef readTerm() {
      int code = readCount();
      int nextOffset = offset + (code >> 1);
      if ((code & 1) != 0) {
        nextOffset = offset;
        offset = code >>> 1;
        code = readCount();
      }
      term.length = code >> 1;
      term.offset = offset;
      offset = nextOffset;
      return term;
    }

    long readNumber() {
      offset += Long.BYTES;
      return (long) BitUtil.VH_LE_LONG.get(bytes, offset - Long.BYTES);
    }

    /** Returns the number of the value's tokens, and adds its terms to {@code terms}. */
    int skipValue(ValueKind kind, @Nullable TermCountSketch terms) {
      int tokenCount = 0;
      if (kind.hasPostings() && !kind.isKeyword()) {
        while (readIncrement() != END_OF_TOKENS) {
          skipTerm(terms);
          tokenCount++;
        }
        readGap();
      }
      if (kind.isKeyword() || kind.hasTermValues()) {
        skipTerm(terms);
      } else if (kind.hasValues()) {
        readNumber();
      }
      return tokenCount;
    }

    private void skipTerm(@Nullable TermCountSketch terms) {
      readTerm();
      if (terms != null) {
        terms.addTerm(term);
      }
    }

    private int readCount() {
      int first = bytes[offset++];
      return first >= 0 ? first : (first & 0x7F) | (readCount() << 7);
    }
  }

  /** The scratch arrays of one thread. */
  private static final class Encoder implements TermSource.TermConsumer {
    private static final int RETAINED_BYTES = 32 << 10;
    private static final int RETAINED_VALUE_COUNT = 512;

    /** A shorter term takes no more bytes than a reference to it. */
    private static final int MIN_REFERENCED_LENGTH = 4;

    /** A code, two integers and a number. */
    private static final int MAX_OVERHEAD_BYTES = 20;

    private byte[] bytes = new byte[RETAINED_BYTES];
    private String[] names = new String[RETAINED_VALUE_COUNT];
    private int length;

    /**
     * The terms after the first {@link #RETAINED_BYTES}, and their offsets by ID. The limit of a
     * document's indexing cost counts the bytes of a term once, however often it occurs.
     */
    private @Nullable TermDictionary knownTerms;

    private int[] termOffsets = {};

    List<AnalyzedDocument> encodeBlock(
        List<? extends Iterable<IndexableField>> block, Analyzer analyzer) throws IOException {
      Slice[] slices = new Slice[block.size()];
      for (int index = 0; index < slices.length; index++) {
        slices[index] = encodeDocument(block.get(index), analyzer);
      }
      byte[] data = Arrays.copyOf(bytes, length);
      List<AnalyzedDocument> documents = new ArrayList<>(slices.length);
      for (Slice slice : slices) {
        documents.add(new AnalyzedDocument(slice, data));
      }
      return documents;
    }

    private Slice encodeDocument(Iterable<IndexableField> document, Analyzer analyzer)
        throws IOException {
      List<VectorField> vectors = List.of();
      int startOffset = length;
      int valueCount = 0;
      for (IndexableField value : document) {
        if (value instanceof VectorField vector) {
          vectors = vectors.isEmpty() ? new ArrayList<>(1) : vectors;
          vectors.add(vector);
          continue;
        }
        if (valueCount == names.length) {
          names = ArrayUtil.grow(names);
        }
        names[valueCount++] = value.name();
        encodeValue(value, analyzer);
      }
      return new Slice(Arrays.copyOf(names, valueCount), startOffset, length, vectors);
    }

    /** Also releases the arrays that a large document has grown. */
    void clearArrays() {
      length = 0;
      if (bytes.length > RETAINED_BYTES || names.length > RETAINED_VALUE_COUNT) {
        bytes = new byte[RETAINED_BYTES];
        names = new String[RETAINED_VALUE_COUNT];
        knownTerms = null;
        termOffsets = new int[0];
      }
    }

    private void encodeValue(IndexableField value, Analyzer analyzer) throws IOException {
      int code = ValueKind.computeCode(value);
      ValueKind kind = ValueKind.decodeKind(code);
      reserveBytes(0);
      writeCount(code);
      if (kind.hasPostings() && !kind.isKeyword()) {
        long gap = emitTokens(value, analyzer);
        reserveBytes(0);
        writeCount(0);
        writeCount(Math.clamp(gap, 0, Integer.MAX_VALUE));
      }
      if (kind.isKeyword() || kind.hasTermValues()) {
        reserveBytes(value.binaryValue().length);
        writeTerm(value.binaryValue());
      } else if (kind.hasValues()) {
        BitUtil.VH_LE_LONG.set(bytes, length, value.numericValue().longValue());
        length += Long.BYTES;
      }
    }

    /** Returns the position increment before the field's next value. */
    private long emitTokens(IndexableField value, Analyzer analyzer) throws IOException {
      if (value.invertableType() == InvertableType.BINARY) {
        acceptTerm(value.binaryValue(), 1);
        return 0;
      }
      return value instanceof AnalyzedField text
          ? text.emitTerms(this)
          : (long) TermSource.drainStream(value.tokenStream(analyzer, null), this)
              + (value.fieldType().tokenized()
                  ? analyzer.getPositionIncrementGap(value.name())
                  : 0);
    }

    @Override
    public void acceptTerm(BytesRef term, int positionIncrement) {
      reserveBytes(term.length);
      writeCount(Math.clamp(positionIncrement + 1L, 1, Integer.MAX_VALUE));
      writeTerm(term);
    }

    private void reserveBytes(int termLength) {
      int minLength = Math.addExact(length, termLength + MAX_OVERHEAD_BYTES);
      if (minLength > bytes.length) {
        bytes = TailArrays.growArray(bytes, minLength);
      }
    }

    private void writeTerm(BytesRef term) {
      int offset =
          length > RETAINED_BYTES && term.length >= MIN_REFERENCED_LENGTH
              ? findFirstOffset(term)
              : length;
      if (offset < length) {
        writeCount(offset << 1 | 1);
        return;
      }
      writeCount(term.length << 1);
      System.arraycopy(term.bytes, term.offset, bytes, length, term.length);
      length += term.length;
    }

    /** Returns the offset of a known term. A new one is about to be written at {@link #length}. */
    private int findFirstOffset(BytesRef term) {
      if (knownTerms == null) {
        knownTerms = new TermDictionary();
      }
      int termId = knownTerms.addTerm(term);
      termOffsets = TailArrays.growArray(termOffsets, termId + 1);
      if (termOffsets[termId] == 0) {
        termOffsets[termId] = length;
      }
      return termOffsets[termId];
    }

    /** {@code count} is unsigned. */
    private void writeCount(int count) {
      int remainder = count;
      for (; remainder >>> 7 != 0; remainder >>>= 7) {
        bytes[length++] = (byte) (remainder | 0x80);
      }
      bytes[length++] = (byte) remainder;
    }
  }
}
