package wulan.engine.query;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.queries.spans.SpanCollector;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The postings of one term in a segment, with random access to the positions of a document. */
final class TermPositions {
  private final Term term;
  private final TermsEnum dictionary;
  private final @Nullable PostingsEnum postings;
  private int[] positions = new int[0];
  private int positionCount;
  private int loadedDoc = -1;

  /** A collector reads offsets from postings, so these stay at {@link #collectedPosition}. */
  private @Nullable PostingsEnum collectedPostings;

  private int collectedPosition;

  TermPositions(Term term, TermsEnum dictionary) throws IOException {
    this.term = term;
    this.dictionary = dictionary;
    postings =
        dictionary.seekExact(term.bytes())
            ? dictionary.postings(null, PostingsEnum.POSITIONS)
            : null;
  }

  long getDocCount() {
    return postings == null ? 0 : postings.cost();
  }

  /** Returns the first document from {@code minDoc} on, which never decreases between calls. */
  int advanceToDoc(int minDoc) throws IOException {
    if (postings == null) {
      return NO_MORE_DOCS;
    }
    return postings.docID() < minDoc ? postings.advance(minDoc) : postings.docID();
  }

  /** Returns the first position in {@code doc} from {@code minPosition} on, or -1. */
  int findPosition(int doc, long minPosition) throws IOException {
    if (postings == null || advanceToDoc(doc) != doc || minPosition > Integer.MAX_VALUE) {
      return -1;
    }
    if (loadedDoc != doc) {
      loadedDoc = doc;
      positionCount = postings.freq();
      positions = ArrayUtil.grow(positions, positionCount);
      for (int i = 0; i < positionCount; i++) {
        positions[i] = postings.nextPosition();
      }
    }
    int index = Arrays.binarySearch(positions, 0, positionCount, (int) Math.max(0, minPosition));
    index = index >= 0 ? index : -index - 1;
    return index < positionCount ? positions[index] : -1;
  }

  /** Reports the occurrence at {@code position} of {@code doc}, which must exist. */
  void collectPosition(SpanCollector collector, int doc, int position, int postingsFlags)
      throws IOException {
    if (collectedPostings == null
        || collectedPostings.docID() != doc
        || collectedPosition > position) {
      boolean _ = dictionary.seekExact(term.bytes());
      collectedPostings = dictionary.postings(null, postingsFlags);
      collectedPostings.advance(doc);
      collectedPosition = -1;
    }
    while (collectedPosition < position) {
      collectedPosition = collectedPostings.nextPosition();
    }
    collector.collectLeaf(collectedPostings, position, term);
  }
}
