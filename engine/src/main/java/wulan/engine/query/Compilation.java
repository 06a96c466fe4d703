package wulan.engine.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.join.ScoreMode;
import org.apache.lucene.search.join.ToChildBlockJoinQuery;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.Bool;
import wulan.api.query.Query.Boosted;
import wulan.api.query.Query.Boosting;
import wulan.api.query.Query.ConstantScore;
import wulan.api.query.Query.DisMax;
import wulan.api.query.Query.DistanceFeature;
import wulan.api.query.Query.Exists;
import wulan.api.query.Query.FunctionScore;
import wulan.api.query.Query.Fuzzy;
import wulan.api.query.Query.GeoBoundingBox;
import wulan.api.query.Query.GeoDistance;
import wulan.api.query.Query.GeoPolygon;
import wulan.api.query.Query.Ids;
import wulan.api.query.Query.Knn;
import wulan.api.query.Query.Match;
import wulan.api.query.Query.MatchAll;
import wulan.api.query.Query.MatchNone;
import wulan.api.query.Query.MoreLikeThis;
import wulan.api.query.Query.MultiMatch;
import wulan.api.query.Query.Named;
import wulan.api.query.Query.Nested;
import wulan.api.query.Query.Percolate;
import wulan.api.query.Query.Prefix;
import wulan.api.query.Query.QueryString;
import wulan.api.query.Query.Range;
import wulan.api.query.Query.RankFeature;
import wulan.api.query.Query.Regexp;
import wulan.api.query.Query.ScriptFilter;
import wulan.api.query.Query.ScriptScore;
import wulan.api.query.Query.SimpleQueryString;
import wulan.api.query.Query.Slice;
import wulan.api.query.Query.Term;
import wulan.api.query.Query.Terms;
import wulan.api.query.Query.Wildcard;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Cancellation;
import wulan.engine.percolate.PercolateQuery;
import wulan.engine.store.MetaFields;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.script.compiler.ScriptContext;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldType;

/** The compilation of one query tree, with its limits. Used by one thread. */
final class Compilation {
  /** The object of one value of a {@code terms} query, without its characters. */
  private static final int BYTES_PER_TERM = 32;

  /** A pattern can take milliseconds to compile. */
  private static final int STEPS_PER_CLAUSE = 256;

  /** More than two query strings of the maximum length can have. */
  private static final int MAX_UNMAPPED_TERM_COUNT = 32_768;

  private static final String PREFIX_FIELD_SUFFIX = "._index_prefix";

  static final Query MATCH_ALL = MatchAllDocsQuery.INSTANCE;
  static final Query MATCH_NONE = MatchNoDocsQuery.INSTANCE;

  private final Cancellation cancellation = Cancellation.getCurrent();
  final QueryCompiler compiler;
  final IndexSchema schema;
  final ValueQueries values;
  final PatternQueries patterns;
  final MinimumShouldMatch minimumShouldMatch = new MinimumShouldMatch();

  /** The steps of all stored documents that {@code more_like_this} names. */
  final StepBudget storedTextBudget;

  final Map<String, Query> namedQueries = new LinkedHashMap<>();
  final List<Nested> innerHitsQueries = new ArrayList<>();
  final List<PercolateQuery> percolateQueries = new ArrayList<>(0);
  private final @Nullable String outermostPath;
  private @Nullable String nestedPath;
  private int leafCount;
  private int unmappedTermCount;

  /** Set by a clause whose matches or scores are not proportional to an outer boost. */
  boolean movesBoostsInside;

  /** Whether a phrase with synonyms may have a clause for each path; see {@link Phrases}. */
  boolean expandsPhrases = true;

  boolean hasExpandedPhrase;

  /** Describes a part of the query that analysis versions before 3 read differently, or is null. */
  @Nullable String version3Syntax;

  Compilation(QueryCompiler compiler, @Nullable String nestedPath) {
    this.compiler = compiler;
    this.schema = compiler.getSchema();
    this.nestedPath = nestedPath;
    this.outermostPath = nestedPath;
    this.values = new ValueQueries(compiler);
    this.patterns = compiler.patterns;
    this.storedTextBudget = StepBudget.createShared(schema.getAnalyzers().getStoredTextOrigin());
  }

  /** Compiles a whole query, whose matches do not depend on whether its scores are needed. */
  Query compileRoot(wulan.api.query.Query query) {
    Query compiled = compileWithinClauseLimit(query);
    return movesBoostsInside ? CombinedScoreQuery.moveBoostsInside(compiled, 1) : compiled;
  }

  /**
   * Compiles a whole query, or the filter of a {@code knn} clause, and again without expanded
   * phrases if it has too many clauses.
   */
  Query compileWithinClauseLimit(wulan.api.query.Query query) {
    int previousUnmappedTermCount = unmappedTermCount;
    int previousLeafCount = leafCount;
    int innerHitsCount = innerHitsQueries.size();
    int percolateCount = percolateQueries.size();
    Query compiled = compileQuery(query);
    if (!hasExpandedPhrase || !Phrases.canExceedClauseLimit(compiled)) {
      return compiled;
    }
    expandsPhrases = false;
    unmappedTermCount = previousUnmappedTermCount;
    leafCount = previousLeafCount;
    innerHitsQueries.subList(innerHitsCount, innerHitsQueries.size()).clear();
    percolateQueries.subList(percolateCount, percolateQueries.size()).clear();
    return compileQuery(query);
  }

  static Query applyBoost(Query query, float boost) {
    return boost == 1 ? query : new BoostQuery(query, boost);
  }

  /** Adds a filter that matches all documents to a boolean query with only negative clauses. */
  static Query fixPureNegative(Query query) {
    if (!(query instanceof BooleanQuery bool) || bool.clauses().isEmpty()) {
      return query;
    }
    for (BooleanClause clause : bool.clauses()) {
      if (!clause.isProhibited()) {
        return query;
      }
    }
    return new BooleanQuery.Builder().add(bool.clauses()).add(MATCH_ALL, Occur.FILTER).build();
  }

  /** Counts one leaf query against the clause limit. */
  void countLeaf() {
    TaskMemory.checkHeap(); // The pattern of an exists leaf can name every field.
    if (++leafCount > compiler.getMaxLeafCount()) {
      throw new IndexSearcher.TooManyClauses();
    }
  }

  /**
   * Counts a term of a {@code simple_query_string} on no mapped field, for which Lucene's parser
   * builds boolean queries. Only a new saved search has a limit, as for its nesting.
   */
  void countUnmappedTerm() {
    if (compiler.limitsNesting() && ++unmappedTermCount > MAX_UNMAPPED_TERM_COUNT) {
      throw WulanException.createIllegalArgument(
          "the [simple_query_string] clauses of a saved search can have at most %d terms on no mapped field"
              .formatted(MAX_UNMAPPED_TERM_COUNT));
    }
  }

  Query compileQuery(wulan.api.query.Query query) {
    cancellation.countSteps(STEPS_PER_CLAUSE);
    TaskMemory.checkHeap(); // Only a search has a cancellation.
    return switch (query) {
      case MatchAll _ -> MATCH_ALL;
      case MatchNone _ -> MATCH_NONE;
      case Boosted boosted -> applyBoost(compileQuery(boosted.query()), boosted.boost());
      case Named named -> {
        Query compiled = compileQuery(named.query());
        namedQueries.put(named.name(), compiled);
        yield compiled;
      }
      case Bool bool -> compileBool(bool);
      case ConstantScore constant -> new ConstantScoreQuery(compileQuery(constant.filter()));
      case DisMax disMax ->
          new DisjunctionMaxQuery(
              disMax.queries().stream().map(this::compileQuery).toList(), disMax.tieBreaker());
      case Boosting boosting -> ScoreFunctions.compileBoosting(this, boosting);
      case Nested nested -> compileNested(nested);
      case FunctionScore functionScore -> ScoreFunctions.compileQuery(this, functionScore);
      case ScriptScore scriptScore -> ScoreFunctions.compileScriptScore(this, scriptScore);
      case ScriptFilter filter -> {
        countLeaf();
        yield new ScriptQuery(new DocumentScript(filter.script(), ScriptContext.FILTER, this));
      }
      case Term term -> compileTerm(term);
      case Terms terms -> compileTerms(terms.field(), terms.values());
      case Ids ids -> compileTerms(MetaFields.ID, ids.ids());
      case Slice slice -> new SliceQuery(slice);
      case Prefix prefix when prefix.field().equals("_index") ->
          compileTerms("_index", List.of(prefix.value() + "*"));
      case Wildcard wildcard when wildcard.field().equals("_index") ->
          compileTerms("_index", List.of(wildcard.pattern()));
      case Exists exists -> compileExists(exists.field());
      case Range range when range.lower() == null && range.upper() == null ->
          compileExists(range.field());
      case Range range
          when range.field().equals(MetaFields.SEQ_NO) && isMetaField(range.field()) -> {
        countLeaf();
        yield MetaFieldQueries.createSeqNoRangeQuery(range);
      }
      case Range range ->
          compileLeaf(range.field(), field -> values.createRangeQuery(field, range));
      case Prefix prefix -> compileLeaf(prefix.field(), field -> compilePrefix(field, prefix));
      case Wildcard wildcard ->
          compileLeaf(wildcard.field(), field -> patterns.createWildcardQuery(field, wildcard));
      case Regexp regexp ->
          compileLeaf(regexp.field(), field -> patterns.createRegexpQuery(field, regexp));
      case Fuzzy fuzzy ->
          compileLeaf(
              fuzzy.field(),
              field -> patterns.createFuzzyQuery(field, fuzzy.value(), fuzzy.fuzziness()));
      case Match match -> compileMatch(match);
      case MultiMatch match -> new MultiFieldMatch(this, match).compileQuery();
      case QueryString queryString -> new QueryStringCompiler(this, queryString).compileQuery();
      case SimpleQueryString simple -> new SimpleQueryStringCompiler(this, simple).compileQuery();
      case GeoDistance geo -> new GeoQueries(this).compileDistance(geo);
      case GeoBoundingBox box -> new GeoQueries(this).compileBox(box);
      case GeoPolygon polygon -> new GeoQueries(this).compilePolygon(polygon);
      case DistanceFeature feature ->
          compileLeaf(
              feature.field(),
              field -> ScoreFunctions.compileDistanceFeature(this, field, feature));
      case RankFeature feature ->
          compileLeaf(feature.field(), field -> RankFeatureQuery.compileQuery(field, feature));
      case Knn knn -> KnnQuery.compileQuery(this, knn);
      case Percolate percolate -> {
        countLeaf();
        percolateQueries.add(new PercolateQuery(percolate, schema, compiler.getNowMillis()));
        yield percolateQueries.getLast();
      }
      case MoreLikeThis like -> new SimilarTextQuery(this, like);
    };
  }

  /** Looks the name up, because the schema of a saved search records every field that it names. */
  private boolean isMetaField(String path) {
    return MetaFieldQueries.isMetaField(path) && schema.findField(path) == null;
  }

  /**
   * Returns {@code query} on {@code field} for the current nesting level. Every document has the
   * value of a {@code constant_keyword}, but only top-level documents index it.
   */
  Query adaptToLevel(SchemaField field, Query query) {
    return nestedPath != null && field.getMapping().findConstant() != null
        ? new ToChildBlockJoinQuery(query, NestedDocuments.getLevelBits(null))
        : query;
  }

  /** Returns the field at {@code path}, or null if it is unmapped or an object. */
  @Nullable SchemaField findLeafField(String path) {
    SchemaField field = schema.findField(path);
    if (field == null && MetaFieldQueries.isMetaField(path)) {
      throw WulanException.createIllegalArgument(
          "this query is not supported on field [" + path + "]");
    } else if (field == null
        && path.endsWith(PREFIX_FIELD_SUFFIX)
        && schema.findField(path.substring(0, path.length() - PREFIX_FIELD_SUFFIX.length()))
            != null) {
      throw WulanException.createIllegalArgument(
          "the field ["
              + path
              + "] is not indexed; use a [prefix], [match_bool_prefix] or [match_phrase_prefix] query on its parent");
    }
    return field == null || field.getType().isContainer() ? null : field;
  }

  Query compileExists(String pattern) {
    countLeaf();
    if (isMetaField(pattern)) {
      return MetaFieldQueries.createExistsQuery(pattern);
    }
    String leafPattern = pattern;
    if (!Wildcards.isPattern(pattern)) {
      SchemaField field = schema.findField(pattern);
      if (field == null || !field.getType().isContainer()) {
        return field == null
            ? MATCH_NONE
            : new ConstantScoreQuery(adaptToLevel(field, field.createExistsQuery()));
      }
      leafPattern = pattern + ".*";
    }
    BooleanQuery.Builder anyField = new BooleanQuery.Builder();
    schema
        .findFields(leafPattern)
        .forEach(
            field -> anyField.add(adaptToLevel(field, field.createExistsQuery()), Occur.SHOULD));
    return new ConstantScoreQuery(anyField.build());
  }

  private Query compileLeaf(String path, Function<SchemaField, Query> factory) {
    countLeaf();
    SchemaField field = findLeafField(path);
    if (field == null) {
      return MATCH_NONE;
    }
    return Objects.requireNonNull(
        FieldMatch.createLeniently(
            compiler.isUnvalidated(field), () -> adaptToLevel(field, factory.apply(field))));
  }

  /**
   * Applies {@code factory} to {@code fields}, without the unvalidated ones on which it is invalid.
   * The query matches nothing if no field remains.
   */
  @Nullable Query compileOnFields(
      List<BoostedField> fields, Function<List<BoostedField>, @Nullable Query> factory) {
    int initialLeafCount = leafCount;
    try {
      return factory.apply(fields);
    } catch (WulanException | IllegalArgumentException exception) {
      if (!QueryCompiler.isInvalidQuery(exception)) {
        throw exception;
      }
      List<BoostedField> validFields = new ArrayList<>();
      for (BoostedField boosted : fields) {
        leafCount = initialLeafCount;
        if (!compiler.isUnvalidated(boosted.field()) || isValidOnField(boosted, factory)) {
          validFields.add(boosted);
        }
      }
      if (validFields.size() == fields.size()) {
        throw exception;
      }
      leafCount = initialLeafCount;
      return validFields.isEmpty() ? MATCH_NONE : factory.apply(validFields);
    }
  }

  private static boolean isValidOnField(
      BoostedField field, Function<List<BoostedField>, @Nullable Query> factory) {
    try {
      Query _ = factory.apply(List.of(field));
      return true;
    } catch (WulanException | IllegalArgumentException exception) {
      if (!QueryCompiler.isInvalidQuery(exception)) {
        throw exception;
      }
      return false;
    }
  }

  /**
   * A prefix on any part of a {@code search_as_you_type} field matches at each word of the text, so
   * it also reads the field whose terms have as many words as it has.
   */
  Query compilePrefix(SchemaField field, Prefix prefix) {
    Query query = patterns.createPrefixQuery(field, prefix);
    SchemaField sibling =
        schema.findShingleField(
            field, 1 + (int) prefix.value().chars().filter(character -> character == ' ').count());
    if (sibling == null || sibling.getPath().equals(field.getPath())) {
      return query;
    }
    countLeaf();
    return new DisjunctionMaxQuery(List.of(query, patterns.createPrefixQuery(sibling, prefix)), 0);
  }

  private Query compileTerm(Term term) {
    if (MetaFieldQueries.isMetaField(term.field())) {
      return compileTerms(term.field(), List.of(term.value()));
    }
    return compileLeaf(
        term.field(),
        field ->
            term.caseInsensitive()
                ? patterns.createCaseInsensitiveTermQuery(field, term.value().toString())
                : values.createTermQuery(field, term.value()));
  }

  Query compileTerms(String path, List<?> terms) {
    int maxTermCount = IndexSettings.MAX_TERMS_COUNT.getValue(schema.getSettings());
    if (terms.size() > maxTermCount) {
      throw WulanException.createIllegalArgument(
          "The number of terms ["
              + terms.size()
              + "] used in the Terms Query request has exceeded the allowed maximum of ["
              + maxTermCount
              + "], set by the [index.max_terms_count] index level setting.");
    } else if (terms.isEmpty()) {
      return MATCH_NONE;
    }
    TaskMemory.reserveBytes((long) BYTES_PER_TERM * terms.size());
    if (isMetaField(path)) {
      countLeaf();
      Query query = MetaFieldQueries.createTermsQuery(compiler, path, terms);
      // A nested document has the ID of its top-level document.
      return nestedPath != null && path.equals(MetaFields.ID)
          ? new ToChildBlockJoinQuery(query, NestedDocuments.getLevelBits(null))
          : query;
    }
    return compileLeaf(path, field -> values.createTermsQuery(field, terms));
  }

  private Query compileMatch(Match match) {
    if (MetaFieldQueries.isMetaField(match.field())) {
      return compileTerms(match.field(), List.of(match.text()));
    }
    MatchOptions options = match.options();
    SchemaField field = findLeafField(match.field());
    if (field == null) {
      return MATCH_NONE;
    }
    Query query =
        new FieldMatch(
                this,
                field,
                options,
                Boolean.TRUE.equals(options.lenient()) || compiler.isUnvalidated(field))
            .findQuery(match.type(), match.text(), options.slop());
    if (query == null) {
      return options.matchesAllWithoutTerms() ? MATCH_ALL : MATCH_NONE;
    }
    return adaptToLevel(field, minimumShouldMatch.applyToText(query, options.minimumShouldMatch()));
  }

  private Query compileBool(Bool bool) {
    BooleanQuery.Builder builder = new BooleanQuery.Builder();
    bool.must().forEach(clause -> builder.add(compileQuery(clause), Occur.MUST));
    bool.mustNot().forEach(clause -> builder.add(compileQuery(clause), Occur.MUST_NOT));
    bool.should().forEach(clause -> builder.add(compileQuery(clause), Occur.SHOULD));
    bool.filter().forEach(clause -> builder.add(compileQuery(clause), Occur.FILTER));
    BooleanQuery query = builder.build();
    return query.clauses().isEmpty()
        ? MATCH_ALL
        : fixPureNegative(MinimumShouldMatch.applyMinimum(query, bool.minimumShouldMatch()));
  }

  /** Returns the level of the clause that is being compiled; null is the top level. */
  @Nullable String getNestedPath() {
    return nestedPath;
  }

  private Query compileNested(Nested nested) {
    String path = nested.path();
    SchemaField field = schema.findField(path);
    if (field == null
        ? nested.ignoreUnmapped()
        : field.getType() != FieldType.NESTED && compiler.isUnvalidated(field)) {
      return MATCH_NONE;
    } else if (field == null || field.getType() != FieldType.NESTED) {
      throw WulanException.createIllegalArgument(
          "[nested] failed to find nested object under path [" + path + "]");
    }
    String parentPath = nestedPath;
    if (parentPath != null && !path.startsWith(parentPath + ".")) {
      return MATCH_NONE;
    }
    if (nested.innerHits() != null && Objects.equals(parentPath, outermostPath)) {
      innerHitsQueries.add(nested);
    }
    nestedPath = path;
    Query childQuery = NestedDocuments.restrictToLevel(compileQuery(nested.query()), path);
    nestedPath = parentPath;
    ScoreMode scoreMode =
        switch (nested.scoreMode()) {
          case AVG -> ScoreMode.Avg;
          case SUM -> ScoreMode.Total;
          case MIN -> ScoreMode.Min;
          case MAX -> ScoreMode.Max;
          case NONE -> ScoreMode.None;
        };
    return new NestedQuery(childQuery, parentPath, scoreMode);
  }
}
