package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Impacts;
import wulan.engine.index.format.IndexLayout.PostingsParts;

/**
 * Writes the postings of one field, term after term; see {@link TermEntry}. Positions go straight
 * to the section, and the other data is collected into chunks between them. Used once.
 */
final class PostingsWriter {
  /** Shorter data is in the term's entry, which saves its address and a cache miss. */
  private static final int MAX_INLINE_BYTES = 32;

  private final IndexOutput output;
  private final TermEntry.Options options;
  private final TierSelector tierSelector;
  private final ByteArrayBuffer impactData = new ByteArrayBuffer();
  private final byte[] normByDoc;
  private final DictionaryWriter dictionary;
  private final Impacts impacts = new Impacts();
  private final int[] lengthByDoc;
  private final ByteArrayBuffer termData = new ByteArrayBuffer();
  private final ByteArrayBuffer chunk = new ByteArrayBuffer();
  private long[] chunkOffsets = {};
  private long sumDocFreq;
  private long sumTotalTermFreq;

  /** {@code normByDoc} has the norm that each document of the segment is scored with. */
  PostingsWriter(IndexOutput output, FieldInfo info, byte[] normByDoc) {
    this.output = output;
    dictionary = new DictionaryWriter(output);
    options = TermEntry.Options.selectOptions(info);
    tierSelector = new TierSelector(normByDoc);
    this.normByDoc = normByDoc;
    lengthByDoc = new int[normByDoc.length];
  }

  /** Adds the next higher term, whose {@code postings} {@code source} has read. There is one. */
  void addTerm(BytesRef term, PostingBuffer postings, PostingsMerger source) throws IOException {
    int docCount = postings.docCount;
    int[] starts = postings.starts;
    int maxFrequency = 1;
    for (int rank = 0; rank < docCount; rank++) {
      int frequency = starts[rank + 1] - starts[rank];
      maxFrequency = Math.max(maxFrequency, frequency);
      impacts.addPosting(frequency, Byte.toUnsignedInt(normByDoc[postings.docs[rank]]));
      lengthByDoc[postings.docs[rank]] += frequency;
    }
    sumDocFreq += docCount;
    sumTotalTermFreq += postings.getValueCount();
    boolean hasPositions = options == TermEntry.Options.POSITIONS;
    PackedArray positions =
        PackedArray.writeArray(
            output,
            source.getPositionWidth(),
            postings.getValueCount(),
            postings.concatenateValues(source));
    termData.clearBytes();
    TermEntry entry =
        new TermEntry(
            DocIds.writeDocs(
                termData,
                chunk.getLength(),
                postings.docs,
                docCount,
                hasPositions || maxFrequency > 1),
            (long) postings.getValueCount() - docCount,
            PackedArray.computeWidth(maxFrequency - 1),
            0,
            0,
            positions.width(),
            positions.offset());
    PackedArray.writeElements(
        termData,
        entry.repeatWidth(),
        docCount,
        rank -> (long) starts[rank + 1] - starts[rank] - 1L);
    if (hasPositions) {
      PackedArray sums = entry.getRepeatSums();
      PackedArray.writeElements(
          termData,
          sums.width(),
          sums.length(),
          index -> {
            int rank = (index + 1) * TermEntry.DOCS_PER_REPEAT_SUM;
            return (long) starts[rank] - rank;
          });
    }
    impactData.clearBytes();
    TermEntry.writeImpacts(impactData, impacts.removeBestImpacts());
    int topCount =
        options == TermEntry.Options.DOCS ? 0 : tierSelector.selectTopTier(postings, impacts);
    if (topCount > 0) {
      TermEntry.writeImpacts(impactData, impacts.removeBestImpacts());
      TermEntry.writeDocIds(
          impactData, DocIds.writeDocs(termData, 0, tierSelector.getTopDocs(), topCount, false));
    }
    boolean inline = termData.getLength() <= MAX_INLINE_BYTES;
    DataOutput entryOutput = dictionary.addTerm(term);
    entry.writeEntry(
        entryOutput, options, impactData, inline ? TermEntry.INLINE : chunkOffsets.length);
    if (termData.getLength() > 0) {
      termData.copyTo(inline ? entryOutput : chunk);
    }
    if (chunk.getLength() >= IndexLayout.MIN_CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeChunk() throws IOException {
    chunkOffsets = Arrays.copyOf(chunkOffsets, chunkOffsets.length + 1);
    chunkOffsets[chunkOffsets.length - 1] = output.getFilePointer();
    chunk.copyTo(output);
    chunk.clearBytes();
  }

  /** Writes the last chunk and the dictionary. Returns null if no term was added. */
  @Nullable PostingsParts finishField(PostingBuffer buffer, boolean storesLengths)
      throws IOException {
    writeChunk();
    IndexLayout.DictionaryParts terms = dictionary.finishDictionary(true);
    if (terms == null) {
      return null;
    }
    buffer.clearDocs();
    for (int doc = 0; doc < lengthByDoc.length; doc++) {
      if (lengthByDoc[doc] > 0) {
        buffer.addDoc(doc, 1, lengthByDoc[doc]);
      }
    }
    IndexLayout.ColumnParts lengths =
        storesLengths
            ? new ColumnWriter(
                    output,
                    buffer,
                    (length, _) -> length,
                    lengthByDoc.length,
                    ColumnWriter.Usage.NORMS)
                .writeColumn(null)
            : null;
    return new PostingsParts(
        terms, chunkOffsets, buffer.docCount, sumDocFreq, sumTotalTermFreq, lengths);
  }
}
