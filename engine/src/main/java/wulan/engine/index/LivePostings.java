package wulan.engine.index;

import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Bits;

/** Computes exactly the statistics of which {@link LiveTerms} gives upper bounds. */
public final class LivePostings {
  private LivePostings() {}

  /** Returns the sum of the document frequencies of the terms of {@code field}. */
  public static long countPostings(IndexReader reader, String field) throws IOException {
    long postingCount = 0;
    for (LeafReaderContext leaf : reader.leaves()) {
      Terms terms = Terms.getTerms(leaf.reader(), field);
      postingCount +=
          terms instanceof LiveTerms live ? live.countPostings() : terms.getSumDocFreq();
    }
    return postingCount;
  }

  /** Returns the total frequency of {@code term}. */
  public static long countOccurrences(IndexReader reader, Term term) throws IOException {
    long occurrenceCount = 0;
    for (LeafReaderContext leaf : reader.leaves()) {
      Bits liveDocs = leaf.reader().getLiveDocs();
      if (liveDocs == null) {
        occurrenceCount += leaf.reader().totalTermFreq(term);
        continue;
      }
      PostingsEnum postings = leaf.reader().postings(term, PostingsEnum.FREQS);
      while (postings != null && postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        Cancellation.getCurrent().countSteps(1);
        occurrenceCount += liveDocs.get(postings.docID()) ? postings.freq() : 0;
      }
    }
    return occurrenceCount;
  }
}
