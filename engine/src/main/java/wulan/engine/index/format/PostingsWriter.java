package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.FieldInfo;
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
  private final int[] onlyImpact = new int[1];
  private final int[] lengthByDoc;
  private final ByteArrayBuffer termData = new ByteArrayBuffer();
  private final ByteArrayBuffer chunk;
  private long[] chunkOffsets = {};
  private long sumDocFreq;
  private long sumTotalTermFreq;

  /**
   * @param normByDoc the norm that each document of the segment is scored with
   * @param chunk an empty buffer, which is empty again after {@link #finishField}
   */
  PostingsWriter(
      IndexOutput output,
      FieldInfo info,
      byte[] normByDoc,
      DictionaryWriter dictionary,
      ByteArrayBuffer chunk) {
    this.output = output;
    this.dictionary = dictionary;
    this.chunk = chunk;
    options = TermEntry.Options.selectOptions(info);
    tierSelector = new TierSelector(normByDoc);
    this.normByDoc = normByDoc;
    lengthByDoc = new int[normByDoc.length];
  }

  /** Adds the next higher term, whose {@code postings} {@code source} has read. There is one. */
  void addTerm(BytesRef term, PostingBuffer postings, PostingsMerger source) throws IOException {
    int docCount = postings.docCount;
    for (int rank = 0; rank < docCount; rank++) {
      lengthByDoc[postings.docs[rank]] += postings.frequencies[rank];
    }
    sumDocFreq += docCount;
    sumTotalTermFreq += docCount + postings.getRepeatCount();
    long positionsOffset = output.getFilePointer();
    int positionWidth = postings.getPositionWidth();
    if (positionWidth > 0) {
      PackedWriter positions = new PackedWriter(output, positionWidth);
      postings.writePositions(positions, source);
      positions.finishArray();
    }
    termData.clearBytes();
    TermEntry entry =
        new TermEntry(
            DocIds.writeDocs(
                termData,
                chunk.getLength(),
                postings.docs,
                docCount,
                options == TermEntry.Options.POSITIONS || postings.getRepeatCount() > 0),
            postings.getRepeatCount(),
            PackedArray.computeWidth(postings.getMaxFrequency() - 1),
            0,
            0,
            positionWidth,
            positionsOffset);
    if (entry.repeatCount() > 0) {
      writeRepeats(entry, postings.frequencies);
    }
    if (options != TermEntry.Options.DOCS) {
      writeImpacts(postings);
    }
    boolean inline = termData.getLength() <= MAX_INLINE_BYTES;
    ByteArrayBuffer entryOutput = dictionary.addTerm(term);
    entry.writeEntry(
        entryOutput, options, impactData, inline ? TermEntry.INLINE : chunkOffsets.length);
    if (termData.getLength() > 0) {
      termData.copyTo(inline ? entryOutput : chunk);
    }
    if (chunk.getLength() >= IndexLayout.MIN_CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeRepeats(TermEntry entry, int[] frequencies) throws IOException {
    int docCount = entry.docs().count();
    PackedWriter repeats = new PackedWriter(termData, entry.repeatWidth());
    for (int rank = 0; rank < docCount; rank++) {
      repeats.addElement(frequencies[rank] - 1L);
    }
    repeats.finishArray();
    if (options == TermEntry.Options.POSITIONS && docCount > TermEntry.DOCS_PER_REPEAT_SUM) {
      PackedArray sums = entry.getRepeatSums();
      PackedWriter writer = new PackedWriter(termData, sums.width());
      long sum = 0;
      for (int index = 1, rank = 0; index <= sums.length(); index++) {
        for (; rank < index * TermEntry.DOCS_PER_REPEAT_SUM; rank++) {
          sum += frequencies[rank] - 1;
        }
        writer.addElement(sum);
      }
      writer.finishArray();
    }
  }

  /** Fills {@link #impactData}, and appends the top tier to {@link #termData}. */
  private void writeImpacts(PostingBuffer postings) throws IOException {
    impactData.clearBytes();
    if (postings.docCount == 1) { // Most terms of a small segment.
      onlyImpact[0] = Impacts.toImpact(postings.frequencies[0], normByDoc[postings.docs[0]]);
      TermEntry.writeImpacts(impactData, onlyImpact);
      return;
    }
    for (int rank = 0; rank < postings.docCount; rank++) {
      impacts.addPosting(
          postings.frequencies[rank], Byte.toUnsignedInt(normByDoc[postings.docs[rank]]));
    }
    TermEntry.writeImpacts(impactData, impacts.removeBestImpacts());
    int topCount = tierSelector.selectTopTier(postings, impacts);
    if (topCount > 0) {
      TermEntry.writeImpacts(impactData, impacts.removeBestImpacts());
      TermEntry.writeDocIds(
          impactData, DocIds.writeDocs(termData, 0, tierSelector.getTopDocs(), topCount, false));
    }
  }

  private void writeChunk() throws IOException {
    chunkOffsets = Arrays.copyOf(chunkOffsets, chunkOffsets.length + 1);
    chunkOffsets[chunkOffsets.length - 1] = output.getFilePointer();
    chunk.copyTo(output);
    chunk.clearBytes();
  }

  /** Writes the last chunk and the dictionary. Returns null if no term was added. */
  @Nullable PostingsParts finishField(ColumnBuffer buffer) throws IOException {
    writeChunk();
    IndexLayout.DictionaryParts terms = dictionary.finishDictionary(true);
    if (terms == null) {
      return null;
    }
    buffer.startSingleValued();
    for (int doc = 0; doc < lengthByDoc.length; doc++) {
      if (lengthByDoc[doc] > 0) {
        buffer.addValue(doc, lengthByDoc[doc]);
      }
    }
    buffer.sortByDoc();
    IndexLayout.ColumnParts lengths =
        new ColumnWriter(output, buffer, ColumnWriter.Usage.NORMS).writeColumn(null);
    return new PostingsParts(
        terms, chunkOffsets, buffer.docCount, sumDocFreq, sumTotalTermFreq, lengths);
  }
}
