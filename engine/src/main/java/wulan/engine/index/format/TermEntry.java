package wulan.engine.index.format;

import java.io.IOException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.store.DataOutput;

/**
 * What a dictionary entry holds after its term, as variable-length integers:
 *
 * <ol>
 *   <li>the document frequency and the first document; with more than one document, the distance to
 *       the last one and the encoding of the {@link DocIds};
 *   <li>in a field with frequencies, the number of <em>repeats</em>, which are the occurrences
 *       after a document's first; if there are any, the width of a document's repeat count;
 *   <li>in a field with frequencies or norms, the number of best impacts, and each of them;
 *   <li>in a field with positions, the width of a position and the offset of the first one;
 *   <li>0 and the term's data, or the number of the chunk that holds the data plus 1, and the
 *       data's distance from the start of the chunk.
 * </ol>
 *
 * <p>The data is the {@link DocIds}, each document's repeat count, and in a field with positions
 * the sum of the repeats before every 32nd document. Positions are stored apart from it, so that
 * only phrases load them.
 *
 * @param impactsOffset where the number of impacts is, or -1
 */
record TermEntry(
    DocIds docs,
    long repeatCount,
    int repeatWidth,
    long impactsOffset,
    int positionWidth,
    long positionsOffset) {
  static final int DOCS_PER_REPEAT_SUM = 32;

  /** The chunk number of data that is in the entry. */
  static final int INLINE = -1;

  static boolean hasFrequencies(FieldInfo info) {
    return info.getIndexOptions().compareTo(IndexOptions.DOCS_AND_FREQS) >= 0;
  }

  static boolean hasPositions(FieldInfo info) {
    return info.getIndexOptions().compareTo(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS) >= 0;
  }

  static boolean hasImpacts(FieldInfo info) {
    return hasFrequencies(info) || info.hasNorms();
  }

  /** Writes the entry, up to inline data. {@code docs.offset()} is the distance in the chunk. */
  void writeEntry(DataOutput output, FieldInfo info, int[] impacts, int chunk) throws IOException {
    output.writeVInt(docs.count());
    output.writeVInt(docs.firstDoc());
    if (docs.count() > 1) {
      output.writeVInt(docs.lastDoc() - docs.firstDoc());
      output.writeVInt(docs.encoding());
    }
    if (hasFrequencies(info)) {
      output.writeVLong(repeatCount);
    }
    if (repeatCount > 0) {
      output.writeVInt(repeatWidth);
    }
    if (hasImpacts(info)) {
      output.writeVInt(impacts.length);
      for (int impact : impacts) {
        output.writeVInt(impact);
      }
    }
    if (hasPositions(info)) {
      output.writeVInt(positionWidth);
      output.writeVLong(positionsOffset);
    }
    output.writeVInt(chunk + 1);
    if (chunk != INLINE) {
      output.writeVLong(docs.offset());
    }
  }

  static TermEntry readEntry(SectionCursor cursor, FieldInfo info, long[] chunkOffsets) {
    int docFreq = cursor.readVarInt();
    int firstDoc = cursor.readVarInt();
    int lastDoc = firstDoc + (docFreq > 1 ? cursor.readVarInt() : 0);
    int encoding = docFreq > 1 ? cursor.readVarInt() : DocIds.RANGE;
    long repeatCount = hasFrequencies(info) ? cursor.readVarLong() : 0;
    int repeatWidth = repeatCount > 0 ? cursor.readVarInt() : 0;
    long impactsOffset = hasImpacts(info) ? cursor.getOffset() : -1;
    for (int count = hasImpacts(info) ? cursor.readVarInt() : 0; count > 0; count--) {
      cursor.readVarInt();
    }
    int positionWidth = hasPositions(info) ? cursor.readVarInt() : 0;
    long positionsOffset = hasPositions(info) ? cursor.readVarLong() : 0;
    int chunk = cursor.readVarInt() - 1;
    long offset = chunk == INLINE ? cursor.getOffset() : chunkOffsets[chunk] + cursor.readVarLong();
    return new TermEntry(
        new DocIds(docFreq, firstDoc, lastDoc, encoding, offset),
        repeatCount,
        repeatWidth,
        impactsOffset,
        positionWidth,
        positionsOffset);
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
