package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.TermScanner;
import wulan.runtime.Invariants;

/**
 * Reads one field's postings from the inputs of a merge, term after term, into a buffer in the new
 * order of the documents. Used once, by one thread.
 */
final class PostingsMerger implements PostingBuffer.PositionCopier {
  private final int[][] docMaps;
  private final PostingBuffer buffer;
  private final TermEntry.Options options;
  private final @Nullable Terms[] inputTerms;
  private final TermScanner[] scanners;
  private final TermMerger merger;

  /** The iterators that {@link #copyPositions} has opened for the current term, by input. */
  private final @Nullable PostingsEnum[] iterators;

  private boolean hasIterators;
  private int maxTermCount;

  PostingsMerger(
      List<IndexMerger.Input> inputs, int[][] docMaps, FieldInfo info, PostingBuffer buffer)
      throws IOException {
    this.docMaps = docMaps;
    this.buffer = buffer;
    options = TermEntry.Options.selectOptions(info);
    inputTerms = new Terms[inputs.size()];
    scanners = new TermScanner[inputs.size()];
    for (int input = 0; input < scanners.length; input++) {
      Terms terms = inputs.get(input).index().findTerms(info.name);
      inputTerms[input] = terms;
      scanners[input] = TermScanner.openScanner(terms);
      maxTermCount = Math.toIntExact(maxTermCount + (terms == null ? 0 : terms.size()));
    }
    merger = new TermMerger(scanners);
    iterators = new PostingsEnum[inputs.size()];
  }

  /** Returns an upper bound on the number of terms. */
  int getMaxTermCount() {
    return maxTermCount;
  }

  /**
   * Fills the buffer with the live documents of the next term, which can have none, and returns the
   * term; null at the end.
   */
  @Nullable BytesRef advanceTerm() throws IOException {
    if (hasIterators) {
      Arrays.fill(iterators, null);
      hasIterators = false;
    }
    BytesRef term = merger.advanceTerm();
    long repeatCount = 0;
    for (int match = 0; match < merger.getMatchCount(); match++) {
      repeatCount += scanners[merger.getMatchingInput(match)].countRepeats();
    }
    buffer.startTerm(options, repeatCount);
    for (int match = 0; match < merger.getMatchCount(); match++) {
      int input = merger.getMatchingInput(match);
      buffer.startInput(input, docMaps[input]);
      scanners[input].readPostings(buffer);
    }
    buffer.sortByDoc();
    return term;
  }

  @Override
  public void copyPositions(int input, int doc, PackedWriter writer) throws IOException {
    PostingsEnum postings = iterators[input];
    if (postings == null || postings.docID() >= doc) {
      TermsEnum terms = requireNonNull(inputTerms[input]).iterator();
      Invariants.checkInvariant(
          terms.seekExact(merger.getTerm()), "input %s must have the scanned term", input);
      postings = terms.postings(null, PostingsEnum.POSITIONS);
      iterators[input] = postings;
      hasIterators = true;
    }
    postings.advance(doc);
    for (int count = postings.freq(); count > 0; count--) {
      writer.addElement(postings.nextPosition());
    }
  }
}
