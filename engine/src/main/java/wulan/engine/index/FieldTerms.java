package wulan.engine.index;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** Lucene's view of the terms of one field, which have neither offsets nor payloads. Immutable. */
public abstract class FieldTerms extends Terms {
  /** The sums over a field's documents, deleted ones included. */
  public record Statistics(int termCount, int docCount, long sumDocFreq, long sumTotalTermFreq) {}

  /** The base class of the field's postings iterators. */
  public abstract static class PlainPostingsEnum extends PostingsEnum {
    @Override
    public final int startOffset() {
      return -1;
    }

    @Override
    public final int endOffset() {
      return -1;
    }

    @Override
    public final @Nullable BytesRef getPayload() {
      return null;
    }
  }

  /** The base class of the field's term iterators, which find an exact term in a hash table. */
  public abstract static class HashedTermsEnum extends BaseTermsEnum {
    @Override
    public final @Nullable IOBooleanSupplier prepareSeekExact(BytesRef target) throws IOException {
      return seekExact(target) ? () -> true : null;
    }

    /**
     * Returns the prefixes of all terms, by the ordinals of this iterator, or null if it has none.
     */
    protected @Nullable TermPrefixes findPrefixes() {
      return null;
    }

    @Override
    public final boolean preferSeekExact() {
      return true;
    }

    @Override
    public final ImpactsEnum impacts(int flags) throws IOException {
      return new SlowImpactsEnum(postings(null, flags));
    }
  }

  private final IndexOptions options;
  private final Statistics statistics;

  protected FieldTerms(IndexOptions options, Statistics statistics) {
    this.options = options;
    this.statistics = statistics;
  }

  @Override
  public final TermsEnum intersect(CompiledAutomaton compiled, @Nullable BytesRef startTerm)
      throws IOException {
    if (compiled.runAutomaton == null) {
      return super.intersect(compiled, startTerm);
    }
    BytesRef suffix = compiled.commonSuffixRef;
    return new AutomatonScan(
        suffix != null && suffix.length > 1 ? skipToLiteral(suffix) : iterator(),
        compiled,
        startTerm);
  }

  /**
   * As {@link #intersect}, if every accepted term contains the two or more bytes {@code literal}.
   */
  public final TermsEnum intersectContaining(CompiledAutomaton compiled, BytesRef literal)
      throws IOException {
    return new AutomatonScan(skipToLiteral(literal), compiled, null);
  }

  /** Returns a reader of all terms and postings, for a merge. */
  public abstract TermScanner openScanner();

  /** Passes the postings of each term that starts with {@code prefix}, in any order. */
  public abstract void visitPrefix(BytesRef prefix, Consumer<Postings> consumer);

  /** Returns the terms that {@code matcher} accepts, in ascending order. */
  public abstract List<FuzzyMatcher.Match> findSimilarTerms(FuzzyMatcher matcher);

  /** Returns null unless {@code terms}, or the terms that they restrict, are of this class. */
  public static @Nullable FieldTerms unwrapTerms(Terms terms) {
    return (terms instanceof LiveTerms live ? live.getAllTerms() : terms) instanceof FieldTerms all
        ? all
        : null;
  }

  /** Returns an iterator whose {@code next} may skip the terms that lack {@code literal}. */
  protected TermsEnum skipToLiteral(BytesRef literal) throws IOException {
    return iterator();
  }

  /** Returns each document's part of {@link #getSumTotalTermFreq}, or null if not recorded. */
  public @Nullable Column findLengths() {
    return null;
  }

  @Override
  public final long size() {
    return statistics.termCount();
  }

  @Override
  public final long getSumTotalTermFreq() {
    return hasFreqs() ? statistics.sumTotalTermFreq() : statistics.sumDocFreq();
  }

  @Override
  public final long getSumDocFreq() {
    return statistics.sumDocFreq();
  }

  @Override
  public final int getDocCount() {
    return statistics.docCount();
  }

  @Override
  public final boolean hasFreqs() {
    return options != IndexOptions.DOCS;
  }

  @Override
  public final boolean hasOffsets() {
    return false;
  }

  @Override
  public final boolean hasPositions() {
    return options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
  }

  @Override
  public final boolean hasPayloads() {
    return false;
  }
}
