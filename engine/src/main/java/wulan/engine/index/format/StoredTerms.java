package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.lang.ref.SoftReference;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.FuzzyMatcher;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.TermLookup;
import wulan.engine.index.TermPrefixes;
import wulan.engine.index.TermScanner;
import wulan.engine.index.TermSignatures;
import wulan.engine.store.file.Section;

/** The terms, postings and statistics of one field in the section. Immutable. */
final class StoredTerms extends FieldTerms {
  private final Section section;
  private final @Nullable Column lengths;

  /** Built by the first scan that seeks often, with 2 bytes for each term. */
  private volatile @Nullable SoftReference<TermPrefixes> prefixes;

  /** Built by the first fuzzy search, with 9 bytes for each term. */
  private volatile @Nullable SoftReference<TermSignatures> signatures;

  private final TermEntry.Options options;
  private final long[] chunkOffsets;
  private final StoredDictionary dictionary;
  private final @Nullable DocRunCache runCache;

  StoredTerms(Section section, FieldInfo info, IndexLayout.PostingsParts parts) {
    super(
        info.getIndexOptions(),
        new Statistics(
            parts.terms().entryStarts().length(),
            parts.docCount(),
            parts.sumDocFreq(),
            parts.sumTotalTermFreq()));
    this.section = section;
    options = TermEntry.Options.selectOptions(info);
    chunkOffsets = parts.chunkOffsets();
    dictionary = new StoredDictionary(section, parts.terms());
    runCache =
        options == TermEntry.Options.DOCS
            ? new DocRunCache(dictionary.getTermCount(), parts.sumDocFreq())
            : null;
    lengths = parts.lengths() == null ? null : new StoredColumn(section, parts.lengths());
  }

  @Override
  public @Nullable Column findLengths() {
    return lengths;
  }

  /** See {@link StoredIndex#inheritCaches}. */
  void inheritCaches(StoredTerms predecessor) {
    if (runCache != null && predecessor.runCache != null && !predecessor.runCache.isEmpty()) {
      Cancellation cancellation = Cancellation.getCurrent();
      visitPrefix(
          new BytesRef(),
          postings -> {
            DocRuns _ = runCache.findRuns(postings);
            cancellation.countSteps(postings.getDocFreq());
          });
    }
    if (predecessor.signatures != null) {
      TermSignatures _ = loadSignatures(createTermReader());
    }
    if (predecessor.prefixes != null) {
      prefixes = new SoftReference<>(new TermPrefixes(dictionary));
    }
  }

  /** Its constructor reads nothing of the terms, which may not be cached yet. */
  static final class Lookup extends TermLookup {
    private final StoredTerms terms;
    private final BytesRef term;
    private int hash;
    private boolean hashed;

    Lookup(StoredTerms terms, BytesRef term) {
      this.terms = terms;
      this.term = term;
    }

    @Override
    public void prefetchDictionary(Prefetcher prefetcher) {
      prefetcher.consumeValue(terms.chunkOffsets.length ^ terms.dictionary.getSlotCount());
    }

    @Override
    public void prefetchSlot(Prefetcher prefetcher) {
      terms.dictionary.prefetchSlot(getHash(), prefetcher);
    }

    @Override
    public void prefetchEntry(Prefetcher prefetcher) {
      terms.dictionary.prefetchEntry(getHash(), prefetcher);
    }

    @Override
    public @Nullable Postings findPostings() {
      SectionCursor cursor = terms.dictionary.findEntry(term, getHash());
      return cursor == null
          ? null
          : new StoredPostings(terms.section, terms.readEntry(cursor)).withRuns(terms.runCache);
    }

    private int getHash() {
      if (!hashed) {
        hash = terms.dictionary.computeHash(term);
        hashed = true;
      }
      return hash;
    }
  }

  private TermEntry readEntry(SectionCursor cursor) {
    return TermEntry.readEntry(cursor, options, chunkOffsets);
  }

  @Override
  public void visitPrefix(BytesRef prefix, Consumer<Postings> consumer) {
    int index = dictionary.searchTerm(prefix);
    for (int ordinal = index >= 0 ? index : -1 - index;
        ordinal < dictionary.getTermCount();
        ordinal++) {
      SectionCursor cursor = dictionary.openEntry(ordinal);
      if (!cursor.matchPrefix(prefix)) {
        return;
      }
      consumer.accept(new StoredPostings(section, readEntry(cursor)));
    }
  }

  @Override
  public List<FuzzyMatcher.Match> findSimilarTerms(FuzzyMatcher matcher) {
    IntFunction<BytesRef> terms = createTermReader();
    return matcher.findMatches(loadSignatures(terms), dictionary.getTermCount(), terms);
  }

  private IntFunction<BytesRef> createTermReader() {
    BytesRefBuilder buffer = new BytesRefBuilder();
    return ordinal -> dictionary.readTerm(ordinal, buffer);
  }

  private TermSignatures loadSignatures(IntFunction<BytesRef> terms) {
    SoftReference<TermSignatures> reference = signatures;
    TermSignatures result = reference == null ? null : reference.get();
    if (result == null) {
      result = TermSignatures.EMPTY.addTerms(dictionary.getTermCount(), terms);
      signatures = new SoftReference<>(result);
    }
    return result;
  }

  @Override
  public TermScanner openScanner() {
    return new StoredTermScanner(section, dictionary, options, chunkOffsets);
  }

  @Override
  public TermsEnum iterator() {
    return new TermCursor(null);
  }

  @Override
  protected TermsEnum skipToLiteral(BytesRef literal) {
    return new TermCursor(literal);
  }

  /** An exact seek is a hash lookup, which does not yield the term's ordinal. */
  private final class TermCursor extends HashedTermsEnum {
    private static final int UNKNOWN_ORDINAL = -2;

    private final Cancellation cancellation = Cancellation.getCurrent();
    private final BytesRefBuilder term = new BytesRefBuilder();
    private final BytesRefBuilder probedTerm = new BytesRefBuilder();
    private int ordinal = -1;

    /** Behind the current term, until {@link #entry} has been read. */
    private @Nullable SectionCursor cursor;

    private @Nullable TermEntry entry;

    /** If it is not null, {@link #next} skips the terms whose entries lack it. */
    private final @Nullable BytesRef literal;

    TermCursor(@Nullable BytesRef literal) {
      this.literal = literal;
    }

    @Override
    public boolean seekExact(BytesRef target) {
      cancellation.countSteps(1);
      SectionCursor found = dictionary.findEntry(target, dictionary.computeHash(target));
      if (found != null) {
        term.copyBytes(target);
        ordinal = UNKNOWN_ORDINAL;
        cursor = found;
        entry = null;
      }
      return found != null;
    }

    @Override
    public void seekExact(long newOrdinal) {
      cancellation.countSteps(1);
      ordinal = (int) newOrdinal;
      cursor = dictionary.openEntry(ordinal);
      cursor.readTerm(term);
      entry = null;
    }

    /** An automaton seeks forwards in short steps, so the search widens from the current term. */
    @Override
    public SeekStatus seekCeil(BytesRef target) {
      int from = 0;
      int to = dictionary.getTermCount();
      if (ordinal >= 0 && term.get().compareTo(target) < 0) {
        from = ordinal + 1;
        int step = 1;
        for (; step < to - from && isBelow(from + step - 1, target); step *= 2) {
          from += step;
        }
        to = from + Math.min(step, to - from);
      }
      int index = dictionary.searchTerm(target, from, to);
      int ceiling = index >= 0 ? index : -1 - index;
      if (ceiling == dictionary.getTermCount()) {
        return SeekStatus.END;
      }
      seekExact(ceiling);
      return index >= 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    protected TermPrefixes findPrefixes() {
      SoftReference<TermPrefixes> reference = prefixes;
      TermPrefixes result = reference == null ? null : reference.get();
      if (result == null) {

        result = new TermPrefixes(dictionary);
        prefixes = new SoftReference<>(result);
      }
      return result;
    }

    private boolean isBelow(int probedOrdinal, BytesRef target) {
      return dictionary.readTerm(probedOrdinal, probedTerm).compareTo(target) < 0;
    }

    @Override
    public @Nullable BytesRef next() {
      long nextOrdinal = ord() + 1;
      if (literal != null) {
        nextOrdinal = dictionary.findCandidate(literal, (int) nextOrdinal, cancellation);
      }
      if (nextOrdinal == dictionary.getTermCount()) {
        return null;
      }
      seekExact(nextOrdinal);
      return term();
    }

    @Override
    public BytesRef term() {
      return term.get();
    }

    @Override
    public long ord() {
      if (ordinal == UNKNOWN_ORDINAL) {
        ordinal = dictionary.searchTerm(term.get());
      }
      return ordinal;
    }

    private TermEntry getEntry() {
      if (entry == null) {
        entry = readEntry(requireNonNull(cursor));
      }
      return entry;
    }

    @Override
    public int docFreq() {
      return getEntry().docs().count();
    }

    @Override
    public long totalTermFreq() {
      return docFreq() + getEntry().repeatCount();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new StoredPostingsEnum(section, getEntry(), hasPositions());
    }
  }
}
