package wulan.engine.index.format;

import java.io.IOException;
import org.apache.lucene.index.FieldInfo;

/**
 * What a dictionary entry holds after its term, as variable-length integers:
 *
 * <ol>
 *   <li>the document frequency and the first document; with more than one document, the distance to
 *       the last one and the encoding of the {@link DocIds};
 *   <li>in a field with frequencies, the number of <em>repeats</em>, which are the occurrences
 *       after a document's first; if there are any, the width of a document's repeat count;
 *   <li>in a field with frequencies or norms, the length in bytes of the following impacts: the
 *       number of best impacts and each of them; and for a term with a top tier, the same for its
 *       other postings, and the tier's documents as in the first item;
 *   <li>in a field with positions, the width of a position and the offset of the first one;
 *   <li>0 and the term's data, or the number of the chunk that holds the data plus 1, and the
 *       data's distance from the start of the chunk.
 * </ol>
 *
 * <p>The data is the {@link DocIds}, each document's repeat count, and in a field with positions
 * the sum of the repeats before every 32nd document. The {@link DocIds} of a top tier come last.
 * Positions are stored apart from the data, so that only phrases load them.
 *
 * @param impactsOffset where the impacts are
 * @param impactsLength their length in bytes, or 0 in a field without them
 */
record TermEntry(
    DocIds docs,
    long repeatCount,
    int repeatWidth,
    long impactsOffset,
    int impactsLength,
    int positionWidth,
    long positionsOffset) {
  static final int DOCS_PER_REPEAT_SUM = 32;

  /** The chunk number of data that is in the entry. */
  static final int INLINE = -1;

  /** The {@code positionsOffset} in a field without positions. */
  static final long NO_POSITIONS = -1;

  /** What the entries of one field hold. */
  enum Options {
    DOCS,
    NORMS,
    FREQUENCIES,
    POSITIONS;

    static Options selectOptions(FieldInfo info) {
      return switch (info.getIndexOptions()) {
        case NONE, DOCS -> info.hasNorms() ? NORMS : DOCS;
        case DOCS_AND_FREQS -> FREQUENCIES;
        default -> POSITIONS;
      };
    }

    boolean hasFrequencies() {
      return this == FREQUENCIES || this == POSITIONS;
    }
  }

  /**
   * Writes the entry, up to inline data. {@code docs.offset()} is the distance in the chunk, and
   * {@code impacts} is what {@link #writeImpacts} wrote.
   */
  void writeEntry(ByteArrayBuffer output, Options options, ByteArrayBuffer impacts, int chunk)
      throws IOException {
    writeDocIds(output, docs);
    if (options.hasFrequencies()) {
      output.writeVarLong(repeatCount);
    }
    if (repeatCount > 0) {
      output.writeVarLong(repeatWidth);
    }
    if (options != Options.DOCS) {
      output.writeVarLong(impacts.getLength());
      impacts.copyTo(output);
    }
    if (options == Options.POSITIONS) {
      output.writeVarLong(positionWidth);
      output.writeVarLong(positionsOffset);
    }
    output.writeVarLong(chunk + 1);
    if (chunk != INLINE) {
      output.writeVarLong(docs.offset());
    }
  }

  static void writeImpacts(ByteArrayBuffer output, int[] impacts) {
    output.writeVarLong(impacts.length);
    for (int impact : impacts) {
      output.writeVarLong(impact);
    }
  }

  static void writeDocIds(ByteArrayBuffer output, DocIds ids) {
    output.writeVarLong(ids.count());
    output.writeVarLong(ids.firstDoc());
    if (ids.count() > 1) {
      output.writeVarLong(ids.lastDoc() - ids.firstDoc());
      output.writeVarLong(ids.encoding());
    }
  }

  /** Reads what {@link #writeDocIds} wrote, for data at {@code offset}. */
  static DocIds readDocIds(SectionCursor cursor, long offset) {
    int count = cursor.readVarInt();
    int firstDoc = cursor.readVarInt();
    int lastDoc = firstDoc + (count > 1 ? cursor.readVarInt() : 0);
    return new DocIds(
        count, firstDoc, lastDoc, count > 1 ? cursor.readVarInt() : DocIds.RANGE, offset);
  }

  static TermEntry readEntry(SectionCursor cursor, Options options, long[] chunkOffsets) {
    DocIds ids = readDocIds(cursor, 0);
    long repeatCount = options.hasFrequencies() ? cursor.readVarLong() : 0;
    int repeatWidth = repeatCount > 0 ? cursor.readVarInt() : 0;
    int impactsLength = options != Options.DOCS ? cursor.readVarInt() : 0;
    long impactsOffset = cursor.getOffset();
    cursor.skipBytes(impactsLength);
    int positionWidth = options == Options.POSITIONS ? cursor.readVarInt() : 0;
    long positionsOffset = options == Options.POSITIONS ? cursor.readVarLong() : NO_POSITIONS;
    int chunk = cursor.readVarInt() - 1;
    long offset = chunk == INLINE ? cursor.getOffset() : chunkOffsets[chunk] + cursor.readVarLong();
    return new TermEntry(
        new DocIds(ids.count(), ids.firstDoc(), ids.lastDoc(), ids.encoding(), offset),
        repeatCount,
        repeatWidth,
        impactsOffset,
        impactsLength,
        positionWidth,
        positionsOffset);
  }

  /** Returns where the {@link DocIds} of a top tier start. */
  long getTopTierOffset() {
    return (positionsOffset == NO_POSITIONS ? getRepeats() : getRepeatSums()).getEndOffset();
  }

  /** Returns each document's repeat count, by its rank. */
  PackedArray getRepeats() {
    return new PackedArray(docs.getEndOffset(), repeatWidth, docs.count());
  }

  /** Returns, at index {@code i}, the sum of the repeats before the rank {@code 32 * (i + 1)}. */
  PackedArray getRepeatSums() {
    return new PackedArray(
        getRepeats().getEndOffset(),
        PackedArray.computeWidth(repeatCount),
        (docs.count() - 1) / DOCS_PER_REPEAT_SUM);
  }

  /** Returns the positions of all occurrences, by document and then ascending. */
  PackedArray getPositions() {
    return new PackedArray(
        positionsOffset, positionWidth, Math.toIntExact(docs.count() + repeatCount));
  }
}
