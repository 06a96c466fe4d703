package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.apache.lucene.index.FilterLeafReader.FilterPostingsEnum;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseMatcher;
import org.apache.lucene.search.PhraseQuery.PostingsAndFreq;
import org.apache.lucene.search.PhraseWeight;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SloppyPhraseMatcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * A phrase with a slop in which a term repeats. Lucene's matcher takes two such terms for the same
 * one if they share a position in its first candidate, and applies that to all later ones. This
 * query gives it a synthetic first candidate in which no two terms share a position. It also omits
 * the duplicates of a term at one position, which the matcher would accept as its repetitions.
 */
public final class RepeatingPhraseQuery extends Query {
  /** The estimated cost of reading the positions of one term in one document. */
  private static final float MATCH_COST_PER_TERM = 128;

  private final Query phrase;
  private final NavigableMap<Integer, List<Term>> termsByPosition;
  private final int slop;

  private RepeatingPhraseQuery(
      Query phrase, NavigableMap<Integer, List<Term>> termsByPosition, int slop) {
    this.phrase = phrase;
    this.termsByPosition = termsByPosition;
    this.slop = slop;
  }

  /** Wraps {@code phrase}, Lucene's query for the other arguments, if a term repeats. */
  static Query wrapPhrase(
      Query phrase, NavigableMap<Integer, List<Term>> termsByPosition, int slop) {
    return slop == 0 || findRepeatedTerms(termsByPosition).isEmpty()
        ? phrase
        : new RepeatingPhraseQuery(phrase, termsByPosition, slop);
  }

  /** Returns the terms that are the only one at several positions. */
  private static Set<Term> findRepeatedTerms(NavigableMap<Integer, List<Term>> termsByPosition) {
    Set<Term> earlierTerms = new HashSet<>();
    Set<Term> repeatedTerms = new HashSet<>();
    for (List<Term> terms : termsByPosition.values()) {
      if (terms.size() == 1 && !earlierTerms.add(terms.getFirst())) {
        repeatedTerms.add(terms.getFirst());
      }
    }
    return repeatedTerms;
  }

  /** Returns Lucene's query for the same phrase. */
  public Query getQuery() {
    return phrase;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    return new PhraseWeight(this, getField(), searcher, scoreMode) {
      @Override
      protected @Nullable SimScorer getStats(IndexSearcher statsSearcher) throws IOException {
        return scoreMode.needsScores() ? createSimScorer(statsSearcher, boost) : null;
      }

      @Override
      protected @Nullable PhraseMatcher getPhraseMatcher(
          LeafReaderContext context, SimScorer scorer, boolean exposesOffsets) throws IOException {
        Terms terms = context.reader().terms(getField());
        return terms == null
            ? null
            : createMatcher(terms.iterator(), scoreMode, scorer, exposesOffsets);
      }
    };
  }

  /** Returns null if the index has none of the terms. */
  private @Nullable SimScorer createSimScorer(IndexSearcher searcher, float boost)
      throws IOException {
    List<TermStatistics> statistics = new ArrayList<>();
    for (List<Term> terms : termsByPosition.values()) {
      for (Term term : terms) {
        TermStates states = TermStates.build(searcher, term, true);
        if (states.docFreq() > 0) {
          statistics.add(searcher.termStatistics(term, states.docFreq(), states.totalTermFreq()));
        }
      }
    }
    return statistics.isEmpty()
        ? null
        : searcher
            .getSimilarity()
            .scorer(
                boost,
                searcher.collectionStatistics(getField()),
                statistics.toArray(TermStatistics[]::new));
  }

  /** Returns null if {@code dictionary} has no term of some position. */
  private @Nullable PhraseMatcher createMatcher(
      TermsEnum dictionary, ScoreMode scoreMode, SimScorer scorer, boolean exposesOffsets)
      throws IOException {
    Map<List<Term>, PositionBuffer> buffersByTerms = new HashMap<>();
    Set<Term> repeatedTerms = findRepeatedTerms(termsByPosition);
    List<PostingsAndFreq> clauses = new ArrayList<>();
    float matchCost = 0;
    for (Map.Entry<Integer, List<Term>> entry : termsByPosition.entrySet()) {
      List<Term> terms = entry.getValue();
      PostingsEnum union = openPostings(dictionary, terms);
      if (union == null) {
        return null;
      }
      PositionBuffer buffer =
          buffersByTerms.computeIfAbsent(
              terms,
              _ ->
                  new PositionBuffer(
                      entry.getKey(), terms.stream().anyMatch(repeatedTerms::contains)));
      var postings = new BufferedPostings(union, buffer);
      clauses.add(
          new PostingsAndFreq(postings, new SlowImpactsEnum(postings), entry.getKey(), terms));
      matchCost += MATCH_COST_PER_TERM * terms.size();
    }
    var matcher =
        new SloppyPhraseMatcher(
            clauses.toArray(PostingsAndFreq[]::new),
            slop,
            scoreMode,
            scorer,
            matchCost,
            exposesOffsets);
    matcher.resetPositions();
    return matcher;
  }

  private static @Nullable PostingsEnum openPostings(TermsEnum dictionary, List<Term> terms)
      throws IOException {
    List<PostingsEnum> parts = new ArrayList<>();
    for (Term term : terms) {
      if (dictionary.seekExact(term.bytes())) {
        parts.add(dictionary.postings(null, PostingsEnum.POSITIONS));
      }
    }
    if (parts.size() <= 1) {
      return parts.isEmpty() ? null : parts.getFirst();
    }
    return new MultiPhraseQuery.UnionPostingsEnum(parts);
  }

  private String getField() {
    return termsByPosition.firstEntry().getValue().getFirst().field();
  }

  @Override
  public void visit(QueryVisitor visitor) {
    phrase.visit(visitor);
  }

  @Override
  public String toString(String defaultField) {
    return phrase.toString(defaultField);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RepeatingPhraseQuery query && phrase.equals(query.phrase);
  }

  @Override
  public int hashCode() {
    return 31 * classHash() + phrase.hashCode();
  }

  /** The positions in one document, which all clauses with the same terms share. */
  private static final class PositionBuffer {
    private final boolean omitsDuplicates;
    int[] positions;
    int positionCount = 1;
    private int doc = -1;

    /** The synthetic candidate, before the first document, has only {@code primingPosition}. */
    PositionBuffer(int primingPosition, boolean omitsDuplicates) {
      this.omitsDuplicates = omitsDuplicates;
      positions = new int[] {primingPosition};
    }

    void readPositions(PostingsEnum postings) throws IOException {
      if (doc == postings.docID()) {
        return;
      }
      doc = postings.docID();
      positionCount = 0;
      int frequency = postings.freq();
      positions = ArrayUtil.growNoCopy(positions, frequency);
      for (int i = 0; i < frequency; i++) {
        int position = postings.nextPosition();
        if (!omitsDuplicates || i == 0 || position != positions[positionCount - 1]) {
          positions[positionCount++] = position;
        }
      }
    }
  }

  /** The matcher calls {@link #freq} before it reads the positions of a document. */
  private static final class BufferedPostings extends FilterPostingsEnum {
    private final PositionBuffer buffer;
    private int nextIndex;

    BufferedPostings(PostingsEnum postings, PositionBuffer buffer) {
      super(postings);
      this.buffer = buffer;
    }

    @Override
    public int freq() throws IOException {
      buffer.readPositions(in);
      nextIndex = 0;
      return buffer.positionCount;
    }

    @Override
    public int nextPosition() {
      return buffer.positions[nextIndex++];
    }
  }
}
