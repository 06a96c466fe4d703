package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.SearchGroup;
import wulan.engine.index.Cancellation;
import wulan.engine.query.BlendedTerm;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.NestedQuery;
import wulan.engine.query.ScriptQuery;
import wulan.engine.query.TermUnionQuery;
import wulan.engine.store.MetaFields;

/** Converts Lucene queries to matchers. One instance counts the clauses of one plan. */
final class MatcherFactory {
  /** Further clauses are left to Lucene, since each one costs a pass over the segment. */
  private static final int MAX_CLAUSE_COUNT = 512;

  /** Each {@link TermUnionFilter} keeps a bit for every document; Lucene evaluates further ones. */
  private static final int MAX_UNION_COUNT = 16;

  /** A larger {@code terms} query is one {@link TermUnionFilter}. */
  private static final int MAX_TERM_SET_SIZE = 32;

  private static final int MAX_MINIMUM_MATCH_COUNT = 16;

  private final List<GroupTerm> terms = new ArrayList<>();
  private final List<String> filteredFields = new ArrayList<>();

  /** The field of the term with the highest boost, whose norms most segments need. */
  private @Nullable String scoredField;

  private float maxBoost;
  private int clauseCount;
  private int unionCount;

  /** Looks up the terms of the created matchers, which is required before those run. */
  void bindGroup(SearchGroup group, Cancellation cancellation) throws IOException {
    GroupTerm.lookUpTerms(terms, group.getSegments(), group.getPrefetcher(), cancellation);
    for (String field : filteredFields) {
      group.prefetchColumns(field, false);
    }
    if (scoredField != null) {
      group.prefetchColumns(scoredField, true);
    }
  }

  GroupTerm addTerm(Term term) {
    terms.add(new GroupTerm(term));
    return terms.getLast();
  }

  /** Returns whether rewriting {@code query} reads no index and leaves only known clauses. */
  static boolean isReaderIndependent(Query query) {
    return switch (query) {
      case TermQuery _,
          SynonymQuery _,
          ColumnQuery _,
          ScriptQuery _,
          MatchAllDocsQuery _,
          MatchNoDocsQuery _ ->
          true;
      case MultiTermQuery terms -> terms.getRewriteMethod() == TermUnionQuery.REWRITE;
      case IndexOrDocValuesQuery either -> isReaderIndependent(either.getIndexQuery());
      case PhraseQuery phrase -> isExactPhrase(phrase);
      case BoostQuery boosted -> isReaderIndependent(boosted.getQuery());
      case CombinedScoreQuery combined -> isReaderIndependent(combined.getQuery());
      case ConstantScoreQuery constant -> isReaderIndependent(constant.getQuery());
      case BooleanQuery bool -> {
        for (BooleanClause clause : bool.clauses()) {
          if (!isReaderIndependent(clause.query())) {
            yield false;
          }
        }
        yield true;
      }
      case DisjunctionMaxQuery disjunction -> {
        for (Query disjunct : disjunction.getDisjuncts()) {
          if (!isReaderIndependent(disjunct)) {
            yield false;
          }
        }
        yield true;
      }
      default -> false;
    };
  }

  /** Returns the matcher of {@code query}, which need not be rewritten. */
  Matcher createFilter(Query query) throws IOException {
    if (!admitClauses(query)) {
      return new LuceneMatcher(query, false, 1);
    }
    return switch (query) {
      case TermQuery term -> new TermFilter(addTerm(term.getTerm()));
      case PhraseQuery phrase when isExactPhrase(phrase) -> new TermFilter(addPhrase(phrase));
      case SharedBlendedTerm term -> new TermFilter(term);
      case SynonymQuery synonyms -> new TermFilter(addSynonyms(synonyms));
      case ConstantScoreQuery constant -> createFilter(constant.getQuery());
      case BoostQuery boosted -> createFilter(boosted.getQuery());
      // Lucene keeps the boosts inside these, which decide what reaches a min_score.
      case CombinedScoreQuery _, DisjunctionMaxQuery _, NestedQuery _
          when !CombinedScoreQuery.isProportionalToBoost(query) ->
          new LuceneMatcher(query, false, 1);
      case CombinedScoreQuery combined when combined.keepsAllMatches() ->
          createFilter(combined.getQuery());
      case ColumnQuery column -> {
        filteredFields.add(column.getField());
        yield createColumnFilter(column);
      }
      case ScriptQuery script -> new ScriptFilter(script.getScript());
      case BooleanQuery bool -> createBooleanFilter(bool);
      case DisjunctionMaxQuery disjunction ->
          BooleanFilter.matchAny(createFilters(disjunction.getDisjuncts()));
      case MatchAllDocsQuery _ -> BooleanFilter.matchAll(List.of());
      case MatchNoDocsQuery _ -> BooleanFilter.matchAny(List.of());
      // Candidates are always top-level documents.
      case FieldExistsQuery exists when exists.getField().equals(MetaFields.PRIMARY_TERM) ->
          BooleanFilter.matchAll(List.of());
      case FieldExistsQuery exists -> new ExistsFilter(exists.getField());
      case IndexOrDocValuesQuery either
          when either.getRandomAccessQuery() instanceof ColumnQuery column ->
          createColumnFilter(column);
      case TermUnionQuery union -> createFilter(union.getQuery());
      case NestedQuery nested when nested.matchesTopLevel() ->
          new NestedFilter(createFilter(nested.getChildQuery()));
      case TermInSetQuery termSet when isSmallTermSet(termSet) -> createTermSetFilter(termSet);
      case MultiTermQuery terms
          when terms.getRewriteMethod() == TermUnionQuery.REWRITE && admitUnion() ->
          new TermUnionFilter(terms);
      default -> new LuceneMatcher(query, false, 1);
    };
  }

  /** Returns a filter on postings that keeps every match of {@code query}, which has phrases. */
  Matcher createApproximation(Query query) {
    return switch (query) {
      case TermQuery term -> new TermFilter(addTerm(term.getTerm()));
      case PhraseQuery phrase ->
          BooleanFilter.matchAll(
              Arrays.stream(phrase.getTerms()).map(term -> new TermFilter(addTerm(term))).toList());
      case ConstantScoreQuery constant -> createApproximation(constant.getQuery());
      case BoostQuery boosted -> createApproximation(boosted.getQuery());
      case CombinedScoreQuery combined -> createApproximation(combined.getQuery());
      case DisjunctionMaxQuery disjunction ->
          BooleanFilter.matchAny(createApproximations(disjunction.getDisjuncts()));
      case BooleanQuery bool when getMinimumMatchCount(bool) > 0 ->
          BooleanFilter.matchAny(createApproximations(getClauses(bool, Occur.SHOULD)));
      case BooleanQuery bool ->
          BooleanFilter.matchAll(
              createApproximations(
                  bool.clauses().stream()
                      .filter(BooleanClause::isRequired)
                      .map(BooleanClause::query)
                      .toList()));
      default -> BooleanFilter.matchAll(List.of());
    };
  }

  private List<Matcher> createApproximations(Collection<Query> queries) {
    return queries.stream().map(this::createApproximation).toList();
  }

  private static boolean isExactPhrase(PhraseQuery phrase) {
    return phrase.getSlop() == 0 && phrase.getTerms().length > 1;
  }

  private GroupPhrase addPhrase(PhraseQuery phrase) {
    return new GroupPhrase(
        Arrays.stream(phrase.getTerms()).map(this::addTerm).toList(), phrase.getPositions());
  }

  /** The compiler gives no term of {@code synonyms} a boost of its own. */
  private GroupSynonyms addSynonyms(SynonymQuery synonyms) {
    return new GroupSynonyms(synonyms.getTerms().stream().map(this::addTerm).toList());
  }

  static ColumnFilter createColumnFilter(ColumnQuery column) {
    return switch (column.getCondition()) {
      case ColumnQuery.Range range -> new RangeFilter(column.getField(), range);
      case ColumnQuery.TermRange range -> new TermRangeFilter(column.getField(), range);
      case ColumnQuery.ValueSet set -> new ValueSetFilter(column.getField(), set);
      case ColumnQuery.Box box -> new BoxFilter(column.getField(), box);
      case ColumnQuery.Area area -> new PolygonFilter(column.getField(), area);
      case ColumnQuery.Circle circle -> new DistanceFilter(column.getField(), circle);
    };
  }

  /** Returns the scorer of {@code query}, which has been rewritten. */
  ScoringMatcher createScorer(Query query, float boost) throws IOException {
    if (!admitClauses(query)) {
      return new LuceneMatcher(query, true, boost);
    }
    return switch (query) {
      case TermQuery term -> {
        scoredField = boost > maxBoost ? term.getTerm().field() : scoredField;
        maxBoost = Math.max(maxBoost, boost);
        yield new TermScorer(
            addTerm(term.getTerm()),
            term.getTermStates(),
            term instanceof BlendedTerm blended ? blended.getClauseId() : null,
            boost);
      }
      case PhraseQuery phrase when isExactPhrase(phrase) ->
          new TermScorer(addPhrase(phrase), null, null, boost);
      case SharedBlendedTerm term -> new TermScorer(term, null, null, boost);
      case SynonymQuery synonyms -> new TermScorer(addSynonyms(synonyms), null, null, boost);
      case BoostQuery boosted -> createScorer(boosted.getQuery(), boosted.getBoost() * boost);
      case ConstantScoreQuery _,
          ColumnQuery _,
          ScriptQuery _,
          TermUnionQuery _,
          MatchAllDocsQuery _,
          MatchNoDocsQuery _ ->
          new ConstantScorer(createFilter(query), boost);
      case BooleanQuery bool ->
          new BooleanScorer(
              createScorers(getClauses(bool, Occur.MUST), boost),
              createFilters(getClauses(bool, Occur.FILTER)),
              createScorers(getClauses(bool, Occur.SHOULD), boost),
              getMinimumMatchCount(bool),
              createFilters(getClauses(bool, Occur.MUST_NOT)));
      case DisjunctionMaxQuery disjunction ->
          new DisjunctionMaxScorer(
              createScorers(disjunction.getDisjuncts(), boost),
              disjunction.getTieBreakerMultiplier());
      case CombinedScoreQuery combined when combined.keepsAllMatches() ->
          new FunctionScorer(createScorer(combined.getQuery(), boost), combined.getCombination());
      default -> new LuceneMatcher(query, true, boost);
    };
  }

  List<Matcher> createFilters(Collection<Query> queries) throws IOException {
    List<Matcher> filters = new ArrayList<>(queries.size());
    for (Query query : queries) {
      filters.add(createFilter(query));
    }
    return filters;
  }

  /** Returns the clauses in order, with their duplicates. */
  static List<Query> getClauses(BooleanQuery bool, Occur occur) {
    List<Query> queries = new ArrayList<>(bool.clauses().size());
    for (BooleanClause clause : bool.clauses()) {
      if (clause.occur() == occur) {
        queries.add(clause.query());
      }
    }
    return queries;
  }

  private List<ScoringMatcher> createScorers(Collection<Query> queries, float boost)
      throws IOException {
    List<ScoringMatcher> scorers = new ArrayList<>(queries.size());
    for (Query query : queries) {
      scorers.add(createScorer(query, boost));
    }
    return scorers;
  }

  private Matcher createBooleanFilter(BooleanQuery bool) throws IOException {
    List<Query> required = getClauses(bool, Occur.FILTER);
    required.addAll(getClauses(bool, Occur.MUST));
    int minimumMatchCount = getMinimumMatchCount(bool);
    return new BooleanFilter(
        createFilters(required),
        createFilters(minimumMatchCount == 0 ? List.of() : getClauses(bool, Occur.SHOULD)),
        minimumMatchCount,
        createFilters(getClauses(bool, Occur.MUST_NOT)),
        false);
  }

  private Matcher createTermSetFilter(TermInSetQuery termSet) throws IOException {
    List<Matcher> filters = new ArrayList<>();
    BytesRefIterator iterator = termSet.getBytesRefIterator();
    for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
      filters.add(new TermFilter(addTerm(new Term(termSet.getField(), term))));
    }
    return BooleanFilter.matchAny(filters);
  }

  /** Without a required clause, Lucene needs one optional clause to match. */
  static int getMinimumMatchCount(BooleanQuery bool) {
    boolean hasRequiredClause =
        !bool.getClauses(Occur.MUST).isEmpty() || !bool.getClauses(Occur.FILTER).isEmpty();
    return Math.max(bool.getMinimumNumberShouldMatch(), hasRequiredClause ? 0 : 1);
  }

  private static boolean isSmallTermSet(Query query) {
    // A field that is searched through its doc values has no postings.
    return query instanceof TermInSetQuery termSet
        && termSet.getRewriteMethod() != MultiTermQuery.DOC_VALUES_REWRITE
        && termSet.getTermsCount() <= MAX_TERM_SET_SIZE;
  }

  private boolean admitUnion() {
    return unionCount++ < MAX_UNION_COUNT;
  }

  /** Counts the direct clauses of {@code query}, or returns false if Lucene is to evaluate it. */
  private boolean admitClauses(Query query) {
    int childCount =
        switch (query) {
          case BooleanQuery bool ->
              bool.getMinimumNumberShouldMatch() > MAX_MINIMUM_MATCH_COUNT
                  ? Integer.MAX_VALUE
                  : bool.clauses().size();
          case DisjunctionMaxQuery disjunction -> disjunction.getDisjuncts().size();
          case PhraseQuery phrase -> phrase.getTerms().length;
          case SynonymQuery synonyms -> synonyms.getTerms().size();
          case TermInSetQuery termSet when isSmallTermSet(termSet) -> (int) termSet.getTermsCount();
          default -> 0;
        };
    boolean admitted = childCount <= MAX_CLAUSE_COUNT - clauseCount;
    clauseCount += admitted ? childCount : 0;
    return admitted;
  }
}
