package wulan.engine.index.format;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.ValueOrder;
import wulan.engine.store.file.Section;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.Since;
import wulan.state.mapping.VectorFormat;

/**
 * Locates the parts of an index section. The section is the data of each field, then this record,
 * then the record's offset as a long. Offsets count from the start of the section, and all numbers
 * are little-endian.
 *
 * @param sortFields the fields that order the documents, most significant first
 * @param filterShares the {@link FilterStatistics} that {@code sortFields} were selected for
 */
record IndexLayout(
    int maxDoc,
    List<String> sortFields,
    Map<String, Float> filterShares,
    List<Field> fields,
    @Since(4) List<VectorParts> vectors) {

  /**
   * A field's positions, other postings and dictionary entries are written at the same time, the
   * last two in chunks. A chunk is many of the file's verified blocks, so few of those mix them.
   */
  static final int MIN_CHUNK_BYTES = 1 << 20;

  private static final Codec<IndexLayout> CODEC = RecordCodec.getCodec(IndexLayout.class);

  /** By their stored codes. */
  private static final List<IndexOptions> INDEX_OPTIONS =
      List.of(
          IndexOptions.NONE,
          IndexOptions.DOCS,
          IndexOptions.DOCS_AND_FREQS,
          IndexOptions.DOCS_AND_FREQS_AND_POSITIONS);

  /** By their stored codes. */
  private static final List<DocValuesType> VALUES_TYPES =
      List.of(
          DocValuesType.NONE,
          DocValuesType.NUMERIC,
          DocValuesType.SORTED_NUMERIC,
          DocValuesType.SORTED_SET);

  /** One field. A part is null if no document has it. */
  record Field(
      String name,
      int indexOptionsCode,
      boolean hasNorms,
      int valuesTypeCode,
      @Nullable ColumnParts norms,
      @Nullable PostingsParts postings,
      @Nullable ColumnParts values) {
    static Field describeField(
        FieldInfo info,
        @Nullable ColumnParts norms,
        @Nullable PostingsParts postings,
        @Nullable ColumnParts values) {
      return new Field(
          info.name,
          INDEX_OPTIONS.indexOf(info.getIndexOptions()),
          info.hasNorms(),
          VALUES_TYPES.indexOf(info.getDocValuesType()),
          norms,
          postings,
          values);
    }

    FieldInfo createFieldInfo(int number) {
      return FieldInfoFactory.createFieldInfo(
          name,
          number,
          INDEX_OPTIONS.get(indexOptionsCode),
          hasNorms,
          VALUES_TYPES.get(valuesTypeCode));
    }
  }

  /**
   * A column. Values and bounds are stored as their distance from {@code minValue}.
   *
   * @param docs the documents with a value
   * @param direct whether a value's index is its document, which leaves unused elements; otherwise
   *     the values are consecutive
   * @param starts if a document has several values, the first value index of each of {@code docs},
   *     and the number of values
   * @param bounds the lower and upper bound of each block of 64 documents, alternately
   * @param hasBoxes whether the values are points and the bounds are corners
   * @param codes a code for each document of a direct column
   * @param order in a large direct column of numbers, its documents in the order of their values
   * @param runs in a single-valued column of ordinals, its runs of equal values if they are few
   * @param terms the terms that the values are ordinals of, which the field's postings can share
   */
  record ColumnParts(
      DocIds docs,
      boolean direct,
      @Nullable PackedArray starts,
      long minValue,
      long maxValue,
      PackedArray values,
      @Nullable PackedArray bounds,
      boolean hasBoxes,
      @Nullable RangeCodes codes,
      @Nullable OrderParts order,
      @Nullable RunParts runs,
      @Nullable DictionaryParts terms) {}

  /**
   * A column's {@link ValueOrder}.
   *
   * @param docs the documents in the order of their values
   * @param runStarts the first value of each run, as its distance from the column's lowest
   */
  record OrderParts(PackedArray docs, PackedArray runStarts) {}

  /**
   * The ranges of documents in which all that have a value have the same one.
   *
   * @param ends the document after each range, at which the next one starts
   * @param values the distance of each range's value from the column's lowest
   */
  record RunParts(PackedArray ends, PackedArray values) {}

  /**
   * A field's terms. The rest of each dictionary entry is a {@link TermEntry}.
   *
   * @param chunkOffsets where each chunk of postings starts
   * @param lengths the exact number of tokens in each document that has any; null before format
   *     version 4
   */
  record PostingsParts(
      DictionaryParts terms,
      long[] chunkOffsets,
      int docCount,
      long sumDocFreq,
      long sumTotalTermFreq,
      @Since(4) @Nullable ColumnParts lengths) {}

  /**
   * A term dictionary. Its entries are in the order of their terms, and each starts with the term's
   * length as a variable-length integer and the term's bytes.
   *
   * @param entryStarts by ordinal, the distance of each entry from {@code entriesOffset}
   * @param slots a hash table with linear probing, or null. A slot is 0, or the low 8 bits of the
   *     term's 32-bit MurmurHash3 below its entry's distance plus 1
   */
  record DictionaryParts(
      long entriesOffset, PackedArray entryStarts, @Nullable PackedArray slots, int hashSeed) {
    static final int FINGERPRINT_BITS = 8;

    static long getFingerprint(long hashOrSlot) {
      return hashOrSlot & ((1 << FINGERPRINT_BITS) - 1);
    }

    static int getFirstSlot(int hash, int slotCount) {
      return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }
  }

  /**
   * The vectors of a field. Rows and codes start at multiples of 64 bytes.
   *
   * @param docs the documents with a vector, whose ranks are the numbers of their rows
   * @param rowsOffset where the {@link wulan.engine.vector.VectorRows} start
   * @param center the center of the codes, or null if there are none
   * @param codesOffset where the codes of {@link wulan.engine.vector.CodeEncoder} start. They are
   *     followed by 64 bytes of padding
   */
  @SuppressWarnings("ArrayRecordComponent")
  record VectorParts(
      String field,
      VectorFormat format,
      DocIds docs,
      long rowsOffset,
      float @Nullable [] center,
      long codesOffset) {}

  /** Ends the section. */
  void writeLayout(IndexOutput output, int formatVersion) throws IOException {
    long offset = output.getFilePointer();
    byte[] bytes = CODEC.encodeVersioned(this, formatVersion);
    output.writeBytes(bytes, bytes.length);
    output.writeLong(offset);
  }

  static byte[] readEncodedLayout(Section section) throws IOException {
    long trailerOffset = section.getLength() - Long.BYTES;
    IndexInput input = section.openInput();
    input.seek(trailerOffset);
    long offset = input.readLong();

    byte[] bytes = new byte[Math.toIntExact(trailerOffset - offset)];
    input.seek(offset);
    input.readBytes(bytes, 0, bytes.length);
    return bytes;
  }

  /** Decodes a result of {@link #readEncodedLayout}. */
  static IndexLayout decodeLayout(byte[] bytes, Section section) throws IOException {
    return CODEC.decodeVersioned(bytes, section.toString());
  }
}
