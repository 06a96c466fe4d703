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
import org.jspecify.annotations.Nullable;

/**
 * A phrase with a slop in which several terms repeat. Lucene's matcher takes two of them for the
 * same term if they share a position in its first candidate, and applies that to all later ones.
 * This query gives it a synthetic first candidate in which no two terms share a position.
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

  /** Wraps {@code phrase}, Lucene's query for the other arguments, if several terms repeat. */
  static Query wrapPhrase(
      Query phrase, NavigableMap<Integer, List<Term>> termsByPosition, int slop) {
    if (slop == 0 || termsByPosition.size() < 4) {
      return phrase;
    }
    Set<Term> earlierTerms = new HashSet<>();
    Set<Term> repeatedTerms = new HashSet<>();
    for (List<Term> terms : termsByPosition.values()) {
      if (terms.size() == 1 && !earlierTerms.add(terms.getFirst())) {
        repeatedTerms.add(terms.getFirst());
      }
    }
    return repeatedTerms.size() < 2
        ? phrase
        : new RepeatingPhraseQuery(phrase, termsByPosition, slop);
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
    Map<List<Term>, Integer> firstPositionByTerms = new HashMap<>();
    List<PrimingPostings> allPostings = new ArrayList<>();
    List<PostingsAndFreq> clauses = new ArrayList<>();
    float matchCost = 0;
    for (Map.Entry<Integer, List<Term>> entry : termsByPosition.entrySet()) {
      List<Term> terms = entry.getValue();
      PostingsEnum union = openPostings(dictionary, terms, exposesOffsets);
      if (union == null) {
        return null;
      }
      var postings =
          new PrimingPostings(
              union, firstPositionByTerms.computeIfAbsent(terms, _ -> entry.getKey()));
      allPostings.add(postings);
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
    allPostings.forEach(postings -> postings.isPriming = false);
    return matcher;
  }

  private static @Nullable PostingsEnum openPostings(
      TermsEnum dictionary, List<Term> terms, boolean exposesOffsets) throws IOException {
    List<PostingsEnum> parts = new ArrayList<>();
    for (Term term : terms) {
      if (dictionary.seekExact(term.bytes())) {
        parts.add(
            dictionary.postings(null, exposesOffsets ? PostingsEnum.ALL : PostingsEnum.POSITIONS));
      }
    }
    if (parts.size() <= 1) {
      return parts.isEmpty() ? null : parts.getFirst();
    }
    return exposesOffsets
        ? new MultiPhraseQuery.UnionFullPostingsEnum(parts)
        : new MultiPhraseQuery.UnionPostingsEnum(parts);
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

  /** Has one occurrence at {@code primingPosition} while {@code isPriming} is set. */
  private static final class PrimingPostings extends FilterPostingsEnum {
    private final int primingPosition;
    boolean isPriming = true;

    PrimingPostings(PostingsEnum postings, int primingPosition) {
      super(postings);
      this.primingPosition = primingPosition;
    }

    @Override
    public int freq() throws IOException {
      return isPriming ? 1 : in.freq();
    }

    @Override
    public int nextPosition() throws IOException {
      return isPriming ? primingPosition : in.nextPosition();
    }
  }
}
