package wulan.engine.store.tail;

import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.OrdTermState;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.ArrayPostings;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.FuzzyMatcher;
import wulan.engine.index.Impacts;
import wulan.engine.index.PositionBatch;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SortedDocs;
import wulan.engine.index.TermLookup;
import wulan.engine.index.TermScanner;

/** The terms, postings and exact statistics of one field, for doc IDs below a limit. Immutable. */
final class TailTerms extends FieldTerms {

  private final TermDictionary.View dictionary;
  private final PostingLists lists;

  private final int docLimit;

  /** No document with a term has a lower norm. */
  private final int minNorm;

  private final @Nullable Column lengths;

  TailTerms(
      TermDictionary.View dictionary,
      PostingLists lists,
      IndexOptions options,
      int docLimit,
      int minNorm,
      @Nullable Column lengths,
      Statistics statistics) {
    super(options, statistics);
    this.dictionary = dictionary;
    this.lists = lists;

    this.docLimit = docLimit;
    this.minNorm = minNorm;
    this.lengths = lengths;
  }

  @Override
  public @Nullable Column findLengths() {
    return lengths;
  }

  /** Its constructor reads nothing of the terms, which may not be cached yet. */
  static final class Lookup extends TermLookup {
    private final TailTerms terms;
    private final BytesRef term;
    private final int hash;
    private int candidateId;

    Lookup(TailTerms terms, BytesRef term) {
      this.terms = terms;
      this.term = term;
      hash = TermDictionary.computeHash(term);
    }

    @Override
    public void prefetchDictionary(Prefetcher prefetcher) {
      candidateId = terms.dictionary.findCandidateId(hash);
      prefetcher.consumeValue(terms.lists.getPool().length);
    }

    @Override
    public void prefetchSlot(Prefetcher prefetcher) {
      prefetcher.consumeValue(
          terms.dictionary.getTermOffset(candidateId) ^ terms.lists.getList(candidateId));
    }

    @Override
    public void prefetchEntry(Prefetcher prefetcher) {
      prefetcher.consumeValue(
          terms.dictionary.getFirstByte(candidateId) ^ terms.lists.prefetchList(candidateId));
    }

    @Override
    public @Nullable Postings findPostings() {
      return terms.findPostings(term, hash);
    }
  }

  private @Nullable Postings findPostings(BytesRef term, int hash) {
    int termId = dictionary.findTerm(term, hash);
    return termId < 0 ? null : getPostings(termId);
  }

  @Override
  public void visitPrefix(BytesRef prefix, Consumer<Postings> consumer) {
    BytesRef term = new BytesRef();
    for (int id :
        dictionary.getSignatures().findPrefixCandidates(prefix, dictionary.getTermCount())) {
      if (StringHelper.startsWith(dictionary.getTerm(id, term), prefix)) {
        consumer.accept(getPostings(id));
      }
    }
  }

  @Override
  public List<FuzzyMatcher.Match> findSimilarTerms(FuzzyMatcher matcher) {
    BytesRef term = new BytesRef();
    return matcher.findMatches(
        dictionary.getSignatures(), dictionary.getTermCount(), id -> dictionary.getTerm(id, term));
  }

  private Postings getPostings(int termId) {
    long list = lists.getList(termId);
    int[] pool = lists.getPool();
    int entryLength = lists.getEntryLength();
    return new ArrayPostings(
        pool,
        PostingLists.getAddress(list),
        findVisibleEnd(list, pool),
        entryLength,
        lists.findDocSet(termId)) {
      @Override
      protected int getFrequency(int index) {
        return PostingLists.getFrequency(pool, index, entryLength);
      }

      @Override
      public int readPositions(int[] docs, int from, int to, PositionBatch batch) {
        return batch.readIterator(
            new TailPostings(
                pool, PostingLists.getAddress(list), findVisibleEnd(list, pool), entryLength, true),
            docs,
            from,
            to);
      }

      @Override
      public int[] getBestImpacts() {
        return new int[] {Impacts.toImpact(lists.getMaxFrequency(termId), minNorm)};
      }
    };
  }

  /** Returns the address after the last entry of {@code list} that is below the doc ID limit. */
  private int findVisibleEnd(long list, int[] pool) {
    int entryLength = lists.getEntryLength();
    int start = PostingLists.getAddress(list);
    int end = start + PostingLists.getEntryCount(list) * entryLength;
    return pool[end - entryLength] < docLimit
        ? end
        : SortedDocs.findIndex(pool, start, end, entryLength, docLimit);
  }

  @Override
  public TermScanner openScanner() {
    return new Scanner();
  }

  private final class Scanner implements TermScanner {
    /** Terms in sorted order lie anywhere in the arrays, so this many are loaded at a time. */
    private static final int PREFETCHED_TERM_COUNT = 64;

    private final int[] termIds = dictionary.getPermutation().getItems();
    private final Prefetcher prefetcher = new Prefetcher();
    private final BytesRef term = new BytesRef();
    private final int entryLength = lists.getEntryLength();
    private int nextOrdinal;
    private int[] pool = {};
    private int start;
    private int end;

    @Override
    public @Nullable BytesRef next() {
      if (nextOrdinal == termIds.length) {
        return null;
      } else if (nextOrdinal % PREFETCHED_TERM_COUNT == 0) {
        prefetchTerms(Math.min(termIds.length, nextOrdinal + PREFETCHED_TERM_COUNT));
      }
      int termId = termIds[nextOrdinal++];
      long list = lists.getList(termId);
      pool = lists.getPool();
      start = PostingLists.getAddress(list);
      end = findVisibleEnd(list, pool);
      return dictionary.getTerm(termId, term);
    }

    private void prefetchTerms(int endOrdinal) {
      for (int ordinal = nextOrdinal; ordinal < endOrdinal; ordinal++) {
        int termId = termIds[ordinal];
        prefetcher.consumeValue(dictionary.getFirstByte(termId) ^ lists.prefetchList(termId));
      }
    }

    @Override
    public long countRepeats() {
      return hasFreqs() ? PostingLists.countRepeats(pool, start, end) : 0;
    }

    @Override
    public void readPostings(PostingConsumer consumer) {
      int[] entries = pool;
      for (int address = start; address < end; address += entryLength) {
        int position = entryLength == 1 ? 0 : entries[address + 1];
        if (position >= 0) {
          consumer.addPosting(entries[address], position);
        } else {
          consumer.addRepeatedPosting(
              entries[address],
              entries[~position],
              entries,
              ~position + PostingLists.POSITION_LIST_HEADER_LENGTH);
        }
      }
    }
  }

  @Override
  public TermsEnum iterator() {
    return new TermCursor();
  }

  /** An exact seek is a hash lookup; only ordered access sorts the terms. */
  private final class TermCursor extends HashedTermsEnum {
    private final BytesRef term = new BytesRef();
    private final Cancellation cancellation = Cancellation.getCurrent();
    private int termId = -1;
    private int[] pool = {};
    private int start;
    private int end;

    @Override
    public boolean seekExact(BytesRef target) {
      int id = dictionary.findTerm(target);
      if (id >= 0) {
        moveTo(id);
      }
      return id >= 0;
    }

    @Override
    public void seekExact(BytesRef target, TermState state) {
      moveTo((int) ((OrdTermState) state).ord);
    }

    @Override
    public void seekExact(long ord) {
      moveTo(dictionary.getPermutation().getItems()[(int) ord]);
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) {
      if (seekExact(target)) {
        return SeekStatus.FOUND;
      }
      int rank = -1 - dictionary.searchTerm(target);
      if (rank == dictionary.getTermCount()) {
        return SeekStatus.END;
      }
      seekExact(rank);
      return SeekStatus.NOT_FOUND;
    }

    @Override
    public @Nullable BytesRef next() {
      long rank = termId < 0 ? 0 : ord() + 1;
      if (rank == dictionary.getTermCount()) {
        return null;
      }
      seekExact(rank);
      return term();
    }

    private void moveTo(int id) {
      cancellation.countSteps(1);
      termId = id;
      long list = lists.getList(id);
      pool = lists.getPool();
      start = PostingLists.getAddress(list);
      end = findVisibleEnd(list, pool);
    }

    @Override
    public TermState termState() {
      OrdTermState state = new OrdTermState();
      state.ord = termId;
      return state;
    }

    @Override
    public BytesRef term() {
      return dictionary.getTerm(termId, term);
    }

    @Override
    public long ord() {
      return dictionary.getPermutation().getRanks()[termId];
    }

    @Override
    public int docFreq() {
      return (end - start) / lists.getEntryLength();
    }

    @Override
    public long totalTermFreq() {
      return (long) docFreq() + (hasFreqs() ? PostingLists.countRepeats(pool, start, end) : 0);
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new TailPostings(pool, start, end, lists.getEntryLength(), hasPositions());
    }
  }
}
