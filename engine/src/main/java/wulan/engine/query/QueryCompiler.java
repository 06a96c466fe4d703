package wulan.engine.query;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.percolate.PercolateQuery;
import wulan.runtime.Limit;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.script.ScriptFailures;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.DateMath;

/**
 * Compiles parsed queries into Lucene queries for one index. Thread-safe.
 *
 * <p>A compiled query depends on no reader, so all shards of the index can share it, also on
 * several threads; each shard rewrites it with its own searcher. It can match nested documents,
 * which the caller excludes.
 */
public final class QueryCompiler {
  private static final int UNVALIDATED_CLAUSE_FACTOR = 32;

  /** Each script is a class, and has caches on each thread that runs it. */
  private static final int MAX_SCRIPT_COUNT = 128;

  /** Enough for the clause limit of phrases with 20 words each. */
  private static final long MAX_EXPANDED_PHRASE_BYTES = 2 << 20;

  /** Shared by all compilations, so that its limits apply to the search as a whole. */
  final PatternQueries patterns = new PatternQueries();

  /** Null for a saved search, whose documents are in no index. */
  private final @Nullable IndexMetadata index;

  private final IndexSchema schema;
  private final long nowMillis;
  private @Nullable Set<Script> scripts;
  private @Nullable KnnScope knnScope;
  private @Nullable IndexSchema validatedSchema;
  private boolean isConfined;
  private boolean limitsNesting;
  private volatile boolean readClock;
  private final AtomicLong expandedPhraseBytes = new AtomicLong();

  /**
   * @param nowMillis the value of {@code now} in date math, the same on all nodes
   */
  public QueryCompiler(@Nullable IndexMetadata index, IndexSchema schema, long nowMillis) {
    this.index = index;
    this.schema = schema;
    this.nowMillis = nowMillis;
  }

  /** Returns a compiler for one saved search, which cannot refer to {@code _index}. */
  public static QueryCompiler createForSavedQuery(IndexSchema schema, long nowMillis) {
    return new QueryCompiler(null, schema, nowMillis);
  }

  /** Returns a compiler whose limits start at what this one has used so far. */
  public QueryCompiler copyCompiler() {
    QueryCompiler copy = new QueryCompiler(index, schema, nowMillis);
    copy.patterns.addUsage(patterns);
    copy.expandedPhraseBytes.set(expandedPhraseBytes.get());
    copy.knnScope = knnScope;
    copy.validatedSchema = validatedSchema;
    copy.isConfined = isConfined;
    return copy;
  }

  /** Makes this the compiler of a search, which can have {@code knn} queries. Call it first. */
  public QueryCompiler setKnnScope(KnnScope scope) {
    knnScope = scope;
    return this;
  }

  /** Sets whether the client can read only the documents of a filtered alias. Call it first. */
  public QueryCompiler setConfined(boolean newConfined) {
    isConfined = newConfined;
    return this;
  }

  /**
   * Sets whether the depth of a {@code simple_query_string} has the lower limit of a new saved
   * search. Release 0.4.0 has stored deeper ones.
   */
  public QueryCompiler setLimitsNesting(boolean newLimitsNesting) {
    limitsNesting = newLimitsNesting;
    return this;
  }

  boolean limitsNesting() {
    return limitsNesting;
  }

  boolean isConfined() {
    return isConfined;
  }

  /**
   * Names the schema for which a saved search was validated. Each clause then ignores the further
   * fields on which it is invalid. Call it first.
   */
  public QueryCompiler setValidatedSchema(IndexSchema newValidatedSchema) {
    validatedSchema = newValidatedSchema;
    return this;
  }

  /** Further fields multiply the clauses of a saved search, which its write could not foresee. */
  int getMaxLeafCount() {
    boolean hasFurtherFields = validatedSchema != null && !validatedSchema.equals(schema);
    return IndexSearcher.getMaxClauseCount() * (hasFurtherFields ? UNVALIDATED_CLAUSE_FACTOR : 1);
  }

  /** Counts {@code byteCount} of expanded phrases, unless the search would exceed their limit. */
  boolean tryReservePhraseBytes(double byteCount) {
    if (expandedPhraseBytes.get() + byteCount > MAX_EXPANDED_PHRASE_BYTES) {
      return false;
    }
    expandedPhraseBytes.addAndGet((long) byteCount);
    // A percolation holds one saved search at a time, but has one account for all of them.
    if (index != null) {
      TaskMemory.reserveBytes((long) byteCount);
    }
    return true;
  }

  /** Returns whether {@code field} is absent from the schema of {@link #setValidatedSchema}. */
  boolean isUnvalidated(SchemaField field) {
    return validatedSchema != null && validatedSchema.findField(field.getPath()) == null;
  }

  public KnnScope getKnnScope() {
    return knnScope == null ? new KnnScope(null, nowMillis, true) : knnScope;
  }

  /** Compiles the filter of the searched alias at its own time, or returns null without one. */
  public @Nullable Query compileAliasFilter() {
    KnnScope scope = getKnnScope();
    if (scope.aliasFilter() == null) {
      return null;
    }
    QueryCompiler compiler =
        scope.aliasNowMillis() == nowMillis && !isConfined
            ? this
            : new QueryCompiler(index, schema, scope.aliasNowMillis()).setKnnScope(scope);
    return compiler.compileQuery(scope.aliasFilter());
  }

  /** Compiles a query on top-level documents; throws a 400 if it does not fit the mapping. */
  public Query compileQuery(wulan.api.query.Query query) {
    return compileQuery(query, null);
  }

  /** Compiles a query on the documents of {@code nestedPath}; null is the top level. */
  public Query compileQuery(wulan.api.query.Query query, @Nullable String nestedPath) {
    try {
      return TaskMemory.runStep(
          () ->
              StepBudget.runInRequestScope(
                  () -> new Compilation(this, nestedPath).compileRoot(query)));
    } catch (WulanException | IllegalArgumentException exception) {
      if (!isInvalidQuery(exception)
          || (exception instanceof WulanException failure
              && failure.hasType(ScriptFailures.TYPE))) {
        throw exception;
      }
      String reason =
          exception instanceof WulanException expected
              ? expected.getFailure().reason()
              : exception.getMessage();
      throw createFailure("failed to create query: " + reason);
    } catch (RuntimeException exception) {
      throw translateFailure(exception);
    } catch (StackOverflowError _) {
      throw createNestingFailure();
    }
  }

  /** Returns the 400 for a query that has overflowed the stack. */
  public static WulanException createNestingFailure() {
    return WulanException.createIllegalArgument("the query is nested too deeply to be executed");
  }

  /** Returns false for a rejection, a cancellation or a timeout, which no query is at fault for. */
  static boolean isInvalidQuery(RuntimeException exception) {
    return !(exception instanceof WulanException failure) || failure.getKind().isRequestError();
  }

  /** Compiles a query on exactly the documents of {@code nestedPath}, and on no other level. */
  public Query compileOnLevel(wulan.api.query.Query query, String nestedPath) {
    return NestedDocuments.restrictToLevel(compileQuery(query, nestedPath), nestedPath);
  }

  /**
   * The clauses of a query that add to each hit, in the order of the request.
   *
   * @param namedQueries the compiled queries that have a {@code _name}
   * @param innerHitsQueries the outermost {@code nested} queries that have {@code inner_hits}
   */
  public record FetchClauses(
      Map<String, Query> namedQueries,
      List<wulan.api.query.Query.Nested> innerHitsQueries,
      List<PercolateQuery> percolateQueries) {}

  /** Returns those clauses of a valid query on the documents of {@code nestedPath}. */
  public FetchClauses collectFetchClauses(
      wulan.api.query.Query query, @Nullable String nestedPath) {
    Compilation compilation = new Compilation(this, nestedPath);
    compilation.compileWithinClauseLimit(query);
    return new FetchClauses(
        compilation.namedQueries, compilation.innerHitsQueries, compilation.percolateQueries);
  }

  /** Describes a part of a valid query that analysis versions before 3 read differently, if any. */
  public @Nullable String findVersion3Syntax(wulan.api.query.Query query) {
    Compilation compilation = new Compilation(this, null);
    TaskMemory.runStep(() -> compilation.compileQuery(query));
    return compilation.version3Syntax;
  }

  /**
   * Converts the exceptions with which Lucene refuses to build or rewrite an oversized query into a
   * 400, and returns any other exception unchanged.
   */
  public static RuntimeException translateFailure(RuntimeException exception) {
    return switch (exception) {
      case IndexSearcher.TooManyClauses _ ->
          createFailure(
              "too_many_clauses: maxClauseCount is set to "
                  + IndexSearcher.getMaxClauseCount()
                  + " by "
                  + Limit.CLAUSE_COUNT);
      case PatternLimitException _,
          TooComplexToDeterminizeException _,
          FuzzyTermsEnum.FuzzyTermsException _ ->
          createFailure("failed to create query: " + exception.getMessage());
      default -> exception;
    };
  }

  /** Counts {@code script} once towards the limit of the search, however often it is compiled. */
  synchronized void countScript(Script script) {
    if (scripts == null) {
      scripts = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    if (scripts.add(script) && scripts.size() > MAX_SCRIPT_COUNT) {
      throw WulanException.createIllegalArgument(
          "a search can have at most " + MAX_SCRIPT_COUNT + " scripts");
    }
  }

  public IndexSchema getSchema() {
    return schema;
  }

  /** Evaluates a date or date math; {@code timeZone} null is UTC. */
  public long parseDate(
      Object value, DateFormat format, @Nullable String timeZone, boolean roundUp) {
    String text = value.toString();
    if (value instanceof Double number) {
      text =
          number % 1 == 0 || !Double.isFinite(number)
              ? Long.toString(number.longValue())
              : BigDecimal.valueOf(number).toPlainString();
    }
    if (text.contains("now")) {
      readClock = true;
    }
    return DateMath.parseMillis(
        text, format, nowMillis, DateMath.parseZone(timeZone == null ? "Z" : timeZone), roundUp);
  }

  /** Returns whether {@link #parseDate} has evaluated {@code now}. */
  public boolean hasReadClock() {
    return readClock;
  }

  public String getIndexName() {
    return getIndex().name();
  }

  private IndexMetadata getIndex() {
    if (index == null) {
      throw WulanException.createIllegalArgument("a saved search cannot refer to [_index]");
    }
    return index;
  }

  /** Returns whether {@code pattern} matches the name or an alias of the index. */
  boolean matchesIndex(String pattern) {
    return Wildcards.matchesPattern(pattern, getIndexName())
        || getIndex().aliases().keySet().stream()
            .anyMatch(alias -> Wildcards.matchesPattern(pattern, alias));
  }

  long getNowMillis() {

    return nowMillis;
  }

  private static WulanException createFailure(String reason) {
    return new WulanException(400, "query_shard_exception", reason);
  }
}
