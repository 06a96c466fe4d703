package wulan.engine.index;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * The terms that the live documents of a segment have in one field, with the statistics of those
 * documents. Postings still include deleted documents. {@code totalTermFreq}, {@link
 * #getSumDocFreq} and {@link #size}, on which no score depends, are upper bounds.
 */
final class LiveTerms extends FilterLeafReader.FilterTerms {
  /** Up to this many postings are iterated, which costs less than looking the term up again. */
  private static final int MAX_ITERATED_DOC_COUNT = 128;

  private final SegmentIndex index;
  private final String field;
  private final LiveDocuments liveDocs;

  LiveTerms(SegmentIndex index, String field, Terms terms, LiveDocuments liveDocs) {
    super(terms);
    this.index = index;
    this.field = field;
    this.liveDocs = liveDocs;
  }

  Terms getAllTerms() {
    return in;
  }

  @Override
  public TermsEnum iterator() throws IOException {
    return new LiveTermsEnum(in.iterator());
  }

  @Override
  public TermsEnum intersect(CompiledAutomaton compiled, @Nullable BytesRef startTerm)
      throws IOException {
    return new LiveTermsEnum(in.intersect(compiled, startTerm));
  }

  @Override
  public int getDocCount() throws IOException {
    return computeTotals().docCount();
  }

  @Override
  public long getSumTotalTermFreq() throws IOException {
    return computeTotals().tokenCount();
  }

  @Override
  public long getSumDocFreq() throws IOException {
    return Math.min(in.getSumDocFreq(), getSumTotalTermFreq());
  }

  /**
   * Returns the exact value of {@link #getSumDocFreq}. The first call on a segment reads all
   * postings.
   */
  long countPostings() throws IOException {
    return in.getSumDocFreq() == in.getSumTotalTermFreq()
        ? getSumTotalTermFreq()
        : liveDocs.lengths().countPostings(field, in, liveDocs.docs());
  }

  private FieldLengths.Totals computeTotals() throws IOException {
    return liveDocs.lengths().computeTotals(index, field, in, liveDocs);
  }

  /** Skips the terms without a live document, which would displace others from an expansion. */
  private final class LiveTermsEnum extends FilterLeafReader.FilterTermsEnum {
    LiveTermsEnum(TermsEnum terms) {
      super(terms);
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
      BytesRef term = in.next();
      while (term != null && !hasLiveDoc()) {
        term = in.next();
      }
      return term;
    }

    @Override
    public boolean seekExact(BytesRef target) throws IOException {
      return in.seekExact(target) && hasLiveDoc();
    }

    @Override
    public @Nullable IOBooleanSupplier prepareSeekExact(BytesRef target) throws IOException {
      return seekExact(target) ? () -> true : null;
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) throws IOException {
      SeekStatus status = in.seekCeil(target);
      if (status == SeekStatus.END || hasLiveDoc()) {
        return status;
      }
      return next() == null ? SeekStatus.END : SeekStatus.NOT_FOUND;
    }

    @Override
    public int docFreq() throws IOException {
      return in.docFreq() <= MAX_ITERATED_DOC_COUNT
          ? countLiveDocs(MAX_ITERATED_DOC_COUNT)
          : liveDocs.countDocs(requireNonNull(index.findPostings(field, in.term())));
    }

    /** Lucene asserts that no term has more occurrences than its field. */
    @Override
    public long totalTermFreq() throws IOException {
      return Math.min(in.totalTermFreq(), getSumTotalTermFreq());
    }

    private boolean hasLiveDoc() throws IOException {
      return countLiveDocs(1) > 0;
    }

    /** Counts the live documents of the current term, up to {@code maxCount}. */
    private int countLiveDocs(int maxCount) throws IOException {
      PostingsEnum postings = in.postings(null, PostingsEnum.NONE);
      int docCount = 0;
      while (docCount < maxCount && postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        docCount += liveDocs.docs().get(postings.docID()) ? 1 : 0;
      }
      return docCount;
    }
  }
}
