package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.DeferredHit;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.engine.aggregation.AggregationPasses;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.aggregation.HitLoader;
import wulan.engine.column.SearchShard;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaField;
import wulan.engine.plan.FilterFields;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.memory.TaskMemory;

/** One task of a search, on shards of one index. Not thread-safe. */
final class IndexSearch {
  /** Hits of {@code top_hits} up to this size are not worth a further request. */
  private static final long MAX_UNDEFERRED_BYTES = 256 << 10;

  private final ShardSearchRequest job;
  private final SearchBody body;

  private final IndexSchema schema;
  private final QueryCompiler compiler;
  private final HitRanker ranker;

  /** The matches that aggregations see. */
  private final Query query;

  private final @Nullable Query aliasFilter;
  private final CompiledSearch search;
  private final @Nullable HitRescorer rescorer;
  private final Map<List<Integer>, IndexFetch> topHitFetchesByPath = new HashMap<>();
  private long topHitBytes;

  /** {@code shard} is any of the index's shards. An invalid query or sort is a 400. */
  IndexSearch(ShardSearchRequest job, Shard shard, IndexSchemas schemas) {
    this(job, CompiledQueries.compileQueries(job, shard, schemas));
  }

  IndexSearch(ShardSearchRequest job, CompiledQueries queries) {
    this.job = job;
    this.body = job.body();
    this.compiler = queries.compiler().copyCompiler();
    this.schema = compiler.getSchema();
    this.ranker = new HitRanker(body.hits(), compiler);
    this.aliasFilter = queries.aliasFilter();
    this.query = restrictToSearchable(queries.query());
    this.search = new CompiledSearch(job, schema, ranker, query, queries.postFilter());
    this.rescorer =
        body.rescore() == null
            ? null
            : new HitRescorer(body.rescore(), compiler, stage -> search.createPlan(stage, true));
    if (body.collapse() != null) {
      body.collapse()
          .innerHits()
          .values()
          .forEach(innerHits -> SearchLimits.checkInnerWindow(schema, innerHits));
    }
  }

  /** Explains the score of one of the search's hits. */
  Explanation explainDocument(IndexSearcher searcher, int doc, float score) throws IOException {
    Explanation explanation = searcher.explain(query, doc);
    return rescorer == null
        ? explanation
        : rescorer.explainDocument(searcher, doc, score, explanation);
  }

  /** Returns a query with every term that the search scores with. */
  Query getScoringQuery() {
    return rescorer == null ? query : rescorer.addScoringClauses(query);
  }

  /** Returns the fields by which sorting a segment would make this search faster. */
  Set<String> findSortableFields() {
    Set<String> fields = FilterFields.findFields(query);
    if (ranker.getColumns().getFirst() instanceof NumericSortColumn column
        && column.reducer() instanceof NumericSortColumn.DistanceReducer) {
      fields.add(column.path());
    }
    fields.removeIf(
        path -> {
          SchemaField field = schema.findField(path);
          return field == null || !field.hasDocValues();
        });
    return fields;
  }

  /** {@code shared} is null, or the search whose shared index is the only one of {@code shards}. */
  PartialResult searchShards(
      List<Shard> shards,
      Function<CompiledSearch, SearchExecutor> executorFactory,
      @Nullable SharedSearch shared)
      throws IOException {
    AggregationPasses passes = new AggregationPasses(body.aggregations());
    AtomicReference<PartialResult> lastResult = new AtomicReference<>();
    List<AggregationResult> aggregations =
        passes.computeResults(
            () -> {
              PartialResult result =
                  TaskMemory.runTask(() -> runPass(shards, executorFactory, passes, shared));
              lastResult.set(result);
              return result.aggregations();
            });
    PartialResult result = requireNonNull(lastResult.get());
    return new PartialResult(result.hits(), aggregations, result.terminatedEarly());
  }

  private PartialResult runPass(
      List<Shard> shards,
      Function<CompiledSearch, SearchExecutor> executorFactory,
      AggregationPasses passes,
      @Nullable SharedSearch shared)
      throws IOException {
    SearchExecutor executor = executorFactory.apply(search);
    try (Aggregator aggregator = createAggregator(shards, passes, shared)) {
      Collapser collapser = createCollapser();
      int limit = body.hits().getLimit();
      Hits hits;
      if (rescorer != null && limit > 0 && requireNonNull(body.rescore()).ranksAllMatches()) {
        hits =
            new RescoredRanking(search, rescorer, collapser, executorFactory)
                .findHits(
                    shards,
                    aggregator,
                    other -> restrictToSearchable(compiler.compileQuery(other)));
      } else if (collapser == null) {
        hits = findHits(executor, shards, query, limit, aggregator);
      } else {
        if (aggregator != null) {
          executor.findHits(shards, query, 0, aggregator);
        }
        hits =
            collapser.findGroups(
                shards,
                query,
                limit,
                (passQuery, passLimit) -> findHits(executor, shards, passQuery, passLimit, null));
      }
      return new PartialResult(
          hits,
          aggregator == null ? List.of() : aggregator.buildResults(),
          executor.isTerminatedEarly());
    }
  }

  /** As {@link SearchExecutor#findHits}, and rescores the candidates of each shard. */
  private Hits findHits(
      SearchExecutor executor,
      List<Shard> shards,
      Query matchQuery,
      int limit,
      @Nullable Aggregator aggregator)
      throws IOException {
    if (rescorer == null || limit == 0) {
      return executor.findHits(shards, matchQuery, limit, aggregator);
    }
    List<Hits> shardHits = new ArrayList<>(shards.size());
    executor.findHitsByShard(
        shards,
        matchQuery,
        rescorer.getCandidateCount(),
        aggregator,
        (shard, hits) ->
            shardHits.add(
                rescorer.rescoreHits(
                    SearchShard.getShard(LuceneNodeSearcher.getSnapshot(shard)), hits, limit)));
    return Hits.mergeHits(shardHits, body.hits().sort(), limit);
  }

  Hit fetchTopHit(Shard shard, DeferredHit deferred) throws IOException {
    return topHitFetchesByPath
        .computeIfAbsent(deferred.path(), this::createTopHitFetch)
        .fetchHit(shard, deferred.hit());
  }

  private IndexFetch createTopHitFetch(List<Integer> path) {
    Aggregation aggregation = body.aggregations().get(path.getFirst());
    String nestedPath = null;
    for (int index : path.subList(1, path.size())) {
      nestedPath = aggregation.findChildLevel(nestedPath);
      aggregation = aggregation.children().get(index);
    }
    HitsRequest request = ((AggregationType.TopHits) aggregation.type()).request();
    return createTopHitFetch(new HitRanker(request, compiler), nestedPath);
  }

  private IndexFetch createTopHitFetch(HitRanker topHitsRanker, @Nullable String nestedPath) {
    return new IndexFetch(
        job,
        compiler,
        topHitsRanker,
        nestedPath,
        HitLoader.Rescorer.appliesToHits(topHitsRanker.getRequest(), nestedPath)
            ? this::explainDocument
            : (searcher, doc, _) -> searcher.explain(query, doc));
  }

  StatisticsSearcher createSearcher(Shard shard) {
    return new StatisticsSearcher(LuceneNodeSearcher.getSnapshot(shard), job.statistics(), schema);
  }

  /** Excludes nested documents and those that the alias hides. */
  private Query restrictToSearchable(Query unrestricted) {
    return addFilter(
        addFilter(unrestricted, aliasFilter),
        schema.hasNestedFields() ? new FieldExistsQuery(MetaFields.PRIMARY_TERM) : null);
  }

  static Query addFilter(Query query, @Nullable Query filter) {
    return filter == null
        ? query
        : new BooleanQuery.Builder()
            .add(query, BooleanClause.Occur.MUST)
            .add(filter, BooleanClause.Occur.FILTER)
            .build();
  }

  private @Nullable Aggregator createAggregator(
      List<Shard> shards, AggregationPasses passes, @Nullable SharedSearch shared) {
    List<Shard> fetchedShards = shared == null ? shards : shared.members();
    return body.aggregations().isEmpty()
        ? null
        : new Aggregator(
            passes,
            compiler,
            (topHitsRanker, nestedPath) -> {
              IndexFetch fetch = createTopHitFetch(topHitsRanker, nestedPath);
              return rankedHit -> {
                Hit hit = shared == null ? rankedHit : shared.convertHit(rankedHit);
                if (job.defersTopHits() && topHitBytes > MAX_UNDEFERRED_BYTES) {
                  return hit;
                }
                Hit fetchedHit =
                    fetch.fetchHit(LuceneNodeSearcher.findShard(fetchedShards, hit), hit);
                topHitBytes += fetchedHit.estimateContentBytes();
                return fetchedHit;
              };
            },
            () -> restrictToSearchable(MatchAllDocsQuery.INSTANCE),
            rescorer,
            job.hashesIntegralDoubles());
  }

  private @Nullable Collapser createCollapser() {
    return body.collapse() == null || body.hits().size() == 0
        ? null
        : new Collapser(body.collapse(), schema);
  }
}
