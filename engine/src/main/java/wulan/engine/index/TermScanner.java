package wulan.engine.index;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;

/**
 * Reads all terms of one field in ascending order, and all postings of each in one call. Used by
 * one thread, for a merge.
 */
public interface TermScanner extends BytesRefIterator {
  /** Receives postings by ascending doc ID. Positions are arbitrary in a field without them. */
  interface PostingConsumer {
    /** Announces the next documents, so that the cache misses of their lookups can overlap. */
    void prefetchDocs(int[] docs, int count);

    /** Receives a document with one occurrence. {@code position} is not negative. */
    void addPosting(int doc, int position);

    /** Receives a document with the positions {@code [offset, offset + frequency)}. */
    void addRepeatedPosting(int doc, int frequency, int[] positions, int offset);
  }

  /** Returns the current term's occurrences beyond the first of each document. */
  long countRepeats() throws IOException;

  /** Passes on the postings of the current term, those of deleted documents included. */
  void readPostings(PostingConsumer consumer) throws IOException;

  /** {@code terms} is null for a field without terms. */
  static TermScanner openScanner(@Nullable Terms terms) throws IOException {
    return terms instanceof FieldTerms own
        ? own.openScanner()
        : new LuceneScanner(terms == null ? TermsEnum.EMPTY : terms.iterator());
  }

  /** Scans the terms of a segment that Lucene has written. */
  final class LuceneScanner implements TermScanner {
    private final TermsEnum terms;
    private @Nullable PostingsEnum postings;
    private int[] positions = {};

    private LuceneScanner(TermsEnum terms) {
      this.terms = terms;
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
      return terms.next();
    }

    @Override
    public long countRepeats() throws IOException {
      return terms.totalTermFreq() - terms.docFreq();
    }

    @Override
    public void readPostings(PostingConsumer consumer) throws IOException {
      postings = terms.postings(postings, PostingsEnum.POSITIONS);
      while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        int frequency = postings.freq();
        positions = ArrayUtil.growNoCopy(positions, frequency);
        for (int index = 0; index < frequency; index++) {
          positions[index] = Math.max(0, postings.nextPosition());
        }
        if (frequency == 1) {
          consumer.addPosting(postings.docID(), positions[0]);
        } else {
          consumer.addRepeatedPosting(postings.docID(), frequency, positions, 0);
        }
      }
    }
  }
}
