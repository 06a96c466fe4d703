package wulan.engine.index.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field's postings from the inputs of a merge, term after term, into a buffer in the new
 * order of the documents. Used once, by one thread.
 */
final class PostingsMerger implements PostingBuffer.ValueReader {
  /** The positions of a term with more occurrences are not kept, but read from the inputs again. */
  private static final int MAX_KEPT_POSITION_COUNT = 1 << 20;

  private final int[][] docMaps;
  private final PostingBuffer buffer;
  private final boolean hasFrequencies;
  private final boolean hasPositions;
  private final List<TermsEnum> terms = new ArrayList<>();
  private final TermMerger merger;
  private final PostingsEnum[] postings;
  private boolean keepsPositions;
  private int[] positions = {};
  private int positionBits;

  PostingsMerger(
      List<IndexMerger.Input> inputs, int[][] docMaps, FieldInfo info, PostingBuffer buffer)
      throws IOException {
    this.docMaps = docMaps;
    this.buffer = buffer;
    hasFrequencies = TermEntry.Options.selectOptions(info).hasFrequencies();
    hasPositions = TermEntry.Options.selectOptions(info) == TermEntry.Options.POSITIONS;
    for (IndexMerger.Input input : inputs) {
      Terms inputTerms = input.index().findTerms(info.name);
      terms.add(inputTerms == null ? TermsEnum.EMPTY : inputTerms.iterator());
    }
    merger = new TermMerger(terms);
    postings = new PostingsEnum[inputs.size()];
  }

  /**
   * Fills the buffer with the live documents of the next term, which can have none, and returns the
   * term; null at the end.
   */
  @Nullable BytesRef advanceTerm() throws IOException {
    BytesRef term = merger.advanceTerm();
    long occurrenceCount = 0;
    for (int input = 0; input < postings.length; input++) {
      occurrenceCount += merger.hasTerm(input) ? terms.get(input).totalTermFreq() : 0;
    }
    keepsPositions = occurrenceCount <= MAX_KEPT_POSITION_COUNT;
    if (hasPositions && keepsPositions) {
      positions = ArrayUtil.growNoCopy(positions, (int) occurrenceCount);
    }
    positionBits = 0;
    buffer.clearDocs();
    for (int input = 0; input < postings.length; input++) {
      if (merger.hasTerm(input)) {
        readPostings(input);
      }
    }
    buffer.sortByDoc();
    return term;
  }

  /** Returns the width of the current term's positions. */
  int getPositionWidth() {
    return PackedArray.computeWidth(positionBits);
  }

  private void readPostings(int input) throws IOException {
    PostingsEnum iterator = openPostings(input);
    for (int doc = iterator.nextDoc();
        doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = iterator.nextDoc()) {
      if (docMaps[input][doc] != IndexMerger.DELETED) {
        int frequency = hasFrequencies ? iterator.freq() : 1;
        int start = buffer.getValueCount();
        buffer.addDoc(
            docMaps[input][doc],
            frequency,
            keepsPositions ? start : PostingBuffer.toAddress(input, doc));
        for (int offset = 0; hasPositions && offset < frequency; offset++) {
          int position = iterator.nextPosition();
          positionBits |= position;
          if (keepsPositions) {
            positions[start + offset] = position;
          }
        }
      }
    }
  }

  private PostingsEnum openPostings(int input) throws IOException {
    postings[input] =
        terms
            .get(input)
            .postings(postings[input], hasPositions ? PostingsEnum.POSITIONS : PostingsEnum.FREQS);
    return postings[input];
  }

  /** Returns a position of the current term. Those of one document are read in order. */
  @Override
  public long readValue(long address, int offset) throws IOException {
    if (keepsPositions) {
      return positions[(int) address + offset];
    }
    int input = PostingBuffer.getInput(address);
    if (offset == 0) {
      int doc = (int) address;
      (postings[input].docID() < doc ? postings[input] : openPostings(input)).advance(doc);
    }
    return postings[input].nextPosition();
  }
}
