package wulan.engine.percolate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedBox;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.percolate.Requirements.Range;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.CrossFieldTermQuery;
import wulan.engine.query.NestedQuery;
import wulan.engine.query.RepeatingPhraseQuery;
import wulan.engine.query.TermUnionQuery;
import wulan.state.mapping.FieldType;

/**
 * Derives the {@link Requirements} of a compiled query. An unknown clause requires nothing.
 *
 * @param readsClock whether the query has date math on {@code now}, so that its clauses on dates,
 *     and the empty clauses that they can become, differ at another time
 */
record RequirementExtractor(IndexSchema schema, boolean readsClock) {
  private static final int VALUE_SELECTIVITY = 1;

  /** A word's selectivity is this plus its length, because longer words are rarer. */
  private static final int WORD_SELECTIVITY = 2;

  Requirements extractRequirements(Query query) throws IOException {
    return switch (query) {
      case TermQuery term -> requireAnyTerm(List.of(term.getTerm()));
      case SynonymQuery _, CrossFieldTermQuery _ -> {
        Set<Term> terms = new HashSet<>();
        query.visit(QueryVisitor.termCollector(terms));
        yield terms.isEmpty() ? Requirements.NONE : requireAnyTerm(terms);
      }
      case PhraseQuery phrase ->
          Requirements.combineAll(
              Arrays.stream(phrase.getTerms()).map(term -> requireAnyTerm(List.of(term))).toList());
      case MultiPhraseQuery phrase ->
          Requirements.combineAll(
              Arrays.stream(phrase.getTermArrays())
                  .map(terms -> requireAnyTerm(Arrays.asList(terms)))
                  .toList());
      case RepeatingPhraseQuery phrase -> extractRequirements(phrase.getQuery());
      // A field that is searched through its doc values has no postings.
      case TermInSetQuery termSet
          when termSet.getRewriteMethod() != MultiTermQuery.DOC_VALUES_REWRITE
              && termSet.getTermsCount() <= Requirements.MAX_FEATURE_COUNT ->
          requireAnyTerm(listTerms(termSet));
      case TermUnionQuery union -> extractRequirements(union.getQuery());
      case BoostQuery boosted -> extractRequirements(boosted.getQuery());
      case ConstantScoreQuery constant -> extractRequirements(constant.getQuery());
      case CombinedScoreQuery combined -> extractRequirements(combined.getQuery());
      // The features of a document include those of its nested documents.
      case NestedQuery nested -> extractRequirements(nested.getChildQuery());
      case DisjunctionMaxQuery disjunction ->
          Requirements.combineAny(extractEach(disjunction.getDisjuncts()));
      case BooleanQuery bool -> extractFromBoolean(bool);
      case ColumnQuery column when !(readsClock && hasType(column.getField(), FieldType.DATE)) ->
          extractFromColumn(column.getField(), column.getCondition());
      case MatchNoDocsQuery _ when !readsClock -> Requirements.UNSATISFIABLE;
      default -> Requirements.NONE;
    };
  }

  private List<Requirements> extractEach(Collection<Query> queries) throws IOException {
    List<Requirements> parts = new ArrayList<>();
    for (Query query : queries) {
      parts.add(extractRequirements(query));
    }
    return parts;
  }

  private Requirements extractFromBoolean(BooleanQuery bool) throws IOException {
    List<Requirements> parts =
        extractEach(
            bool.clauses().stream()
                .filter(BooleanClause::isRequired)
                .map(BooleanClause::query)
                .toList());
    if (parts.isEmpty() || bool.getMinimumNumberShouldMatch() > 0) {
      List<Requirements> optional = extractEach(bool.getClauses(Occur.SHOULD));
      parts.add(
          bool.getMinimumNumberShouldMatch() >= Math.max(1, optional.size())
              ? Requirements.combineAll(optional)
              : Requirements.combineAny(optional));
    }
    return Requirements.combineAll(parts);
  }

  private static Requirements extractFromColumn(String field, ColumnQuery.Condition condition) {
    return switch (condition) {
      case ColumnQuery.Range(long min, long max) when min == max ->
          requireAnyNumber(field, List.of(min));
      case ColumnQuery.Range(long min, long max) ->
          requireRanges(field, Map.of(field, new Range(min, max)));
      case ColumnQuery.ValueSet(List<Long> values) -> requireAnyNumber(field, values);
      case ColumnQuery.Box(EncodedBox box) -> requireBox(field, box);
      case ColumnQuery.Circle(double latitude, double longitude, double meters) ->
          requireBox(field, EncodedBox.encloseCircle(latitude, longitude, meters));
      case ColumnQuery.Area(Polygon polygon) ->
          requireBox(
              field,
              new EncodedBox(
                  GeoEncodingUtils.encodeLatitude(polygon.minLat),
                  GeoEncodingUtils.encodeLatitude(polygon.maxLat),
                  GeoEncodingUtils.encodeLongitude(polygon.minLon),
                  GeoEncodingUtils.encodeLongitude(polygon.maxLon)));
      case ColumnQuery.TermRange _ -> Requirements.NONE;
    };
  }

  private static Requirements requireBox(String field, EncodedBox box) {
    return requireRanges(
        field,
        Map.of(
            Features.getLatitudeDimension(field),
            new Range(box.minLatitude(), box.maxLatitude()),
            Features.getLongitudeDimension(field),
            new Range(box.minLongitude(), box.maxLongitude())));
  }

  private static Requirements requireRanges(String field, Map<String, Range> ranges) {
    return new Requirements(
        List.of(
            new Requirements.Clause(
                Set.of(Features.hashPresence(field)), Requirements.PRESENCE_SELECTIVITY)),
        ranges);
  }

  private static Requirements requireAnyNumber(String field, List<Long> values) {
    return values.size() > Requirements.MAX_FEATURE_COUNT
        ? requireRanges(
            field, Map.of(field, new Range(Collections.min(values), Collections.max(values))))
        : Requirements.requireAny(
            values.stream()
                .map(value -> Features.hashNumber(field, value))
                .collect(Collectors.toSet()),
            VALUE_SELECTIVITY);
  }

  private Requirements requireAnyTerm(Collection<Term> terms) {
    Set<Long> features = new HashSet<>();
    int selectivity = Integer.MAX_VALUE;
    for (Term term : terms) {
      features.add(Features.hashTerm(term.field(), term.bytes()));
      selectivity =
          Math.min(
              selectivity,
              hasType(term.field(), FieldType.TEXT)
                  ? WORD_SELECTIVITY + term.bytes().length
                  : VALUE_SELECTIVITY);
    }
    return Requirements.requireAny(features, selectivity);
  }

  private boolean hasType(String path, FieldType type) {
    SchemaField field = schema.findField(path);
    return field != null && field.getType() == type;
  }

  private static List<Term> listTerms(TermInSetQuery termSet) throws IOException {
    List<Term> terms = new ArrayList<>();
    BytesRefIterator iterator = termSet.getBytesRefIterator();
    for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
      terms.add(new Term(termSet.getField(), term));
    }
    return terms;
  }
}
