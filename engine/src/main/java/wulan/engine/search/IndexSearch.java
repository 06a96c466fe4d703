package wulan.engine.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.coordinator.search.PartialResult;
import wulan.coordinator.search.ScoreStatistics;
import wulan.coordinator.search.SearchJob;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.Json;
import wulan.runtime.Unit;
import wulan.state.IndexMetadata;

/** One search, compiled once for all of a node's shards of one index. Not thread-safe. */
final class IndexSearch {
  private final SearchJob job;
  private final SearchBody body;
  private final IndexMetadata index;
  private final IndexSchema schema;
  private final QueryCompiler compiler;
  private final HitRanker ranker;

  /** The matches that aggregations see. */
  private final Query query;

  /** The matches that are ranked and counted. */
  private final Query hitsQuery;

  private final Map<String, Query> namedQueries = new LinkedHashMap<>();
  private @Nullable HitFetcher fetcher;
  private boolean terminatedEarly;

  /** {@code shard} is any of the index's shards. An invalid query or sort is a 400. */
  IndexSearch(SearchJob job, Shard shard, IndexSchemas schemas) {
    this.job = job;
    this.body = job.body();
    this.index = shard.index();
    this.schema = schemas.getSchema(index);
    this.compiler = new QueryCompiler(schema, job.nowMillis());
    this.ranker = new HitRanker(body.hits(), schema);
    Query filtered =
        addFilter(
            compiler.compile(body.query()),
            shard.filter() == null ? null : compiler.compile(shard.filter()));
    this.query =
        addFilter(
            filtered,
            schema.hasNestedFields() ? new FieldExistsQuery(MetaFields.PRIMARY_TERM) : null);
    this.hitsQuery =
        addFilter(query, body.postFilter() == null ? null : compiler.compile(body.postFilter()));
  }

  private static Query addFilter(Query query, @Nullable Query filter) {
    return filter == null
        ? query
        : new BooleanQuery.Builder()
            .add(query, BooleanClause.Occur.MUST)
            .add(filter, BooleanClause.Occur.FILTER)
            .build();
  }

  PartialResult search(List<Shard> shards, Runnable checkDeadline) throws IOException {
    try (Aggregator aggregator =
        body.aggregations().isEmpty()
            ? null
            : new Aggregator(
                body.aggregations(),
                compiler,
                topHitsRanker ->
                    new HitFetcher(index.name(), schema, topHitsRanker, body.query(), compiler))) {
      return search(shards, aggregator, checkDeadline);
    }
  }

  private PartialResult search(
      List<Shard> shards, @Nullable Aggregator aggregator, Runnable checkDeadline)
      throws IOException {
    Collapser collapser = body.collapse() == null ? null : new Collapser(body.collapse(), schema);
    int limit = body.hits().getLimit();
    List<Hits> shardHits = new ArrayList<>(shards.size());
    for (Shard shard : shards) {
      checkDeadline.run();
      ShardSnapshot snapshot = LuceneNodeSearcher.getSnapshot(shard);
      IndexSearcher searcher = createSearcher(shard);
      if (aggregator != null) {
        collectMatches(
            searcher, query, aggregator.createCollector(shard.ordinal(), snapshot, searcher));
      }
      if (collapser != null && limit > 0) {
        shardHits.add(
            collapser.findGroups(
                snapshot,
                hitsQuery,
                limit,
                (passQuery, passLimit) -> findHits(shard, searcher, passQuery, passLimit)));
      } else if (limit > 0 || body.totalHitsLimit() != SearchBody.COUNT_NONE) {
        shardHits.add(findHits(shard, searcher, hitsQuery, limit));
      }
    }
    return new PartialResult(
        body.mergeHits(shardHits),
        aggregator == null ? List.of() : aggregator.buildResults(),
        terminatedEarly);
  }

  ScoreStatistics collectStatistics(Shard shard) throws IOException {
    return createSearcher(shard).collectStatistics(query);
  }

  Hit fetchHit(Shard shard, Hit hit) throws IOException {
    if (fetcher == null) {
      fetcher = new HitFetcher(index.name(), schema, ranker, body.query(), compiler);
      namedQueries.putAll(compiler.compileNamedQueries(body.query()));
      if (body.postFilter() != null) {
        namedQueries.putAll(compiler.compileNamedQueries(body.postFilter()));
      }
      if (body.collapse() != null) {
        fetcher.addDocValueFields(
            schema, new FetchOptions.FormattedField(body.collapse().field(), null));
      }
    }
    ObjectNode extras = Json.createObject();
    for (Map.Entry<String, Query> named : namedQueries.entrySet()) {
      if (createSearcher(shard)
          .explain(new ConstantScoreQuery(named.getValue()), hit.doc())
          .isMatch()) {
        extras.withArrayProperty("matched_queries").add(named.getKey());
      }
    }
    if (body.hits().fetch().explain()) {
      extras.put("_shard", "[" + index.name() + "][" + shard.id().number() + "]");
      writeExplanation(
          createSearcher(shard).explain(query, hit.doc()), extras.putObject("_explanation"));
    }
    return fetcher.fetchHit(LuceneNodeSearcher.getSnapshot(shard), hit, extras);
  }

  private static void writeExplanation(Explanation explanation, ObjectNode json) {
    json.put("value", explanation.getValue().floatValue())
        .put("description", explanation.getDescription());
    ArrayNode details = json.putArray("details");
    for (Explanation detail : explanation.getDetails()) {
      writeExplanation(detail, details.addObject());
    }
  }

  private StatisticsSearcher createSearcher(Shard shard) {
    return new StatisticsSearcher(
        LuceneNodeSearcher.getSnapshot(shard).getReader(), job.statistics());
  }

  private Hits findHits(Shard shard, IndexSearcher searcher, Query matchQuery, int limit)
      throws IOException {
    ShardHitsCollector collector =
        new ShardHitsCollector(
            ranker,
            LuceneNodeSearcher.getSnapshot(shard),
            shard.ordinal(),
            limit,
            body.searchAfter(),
            body.totalHitsLimit());
    collectMatches(searcher, matchQuery, collector);
    return collector.toHits();
  }

  private void collectMatches(IndexSearcher searcher, Query matchQuery, Collector collector)
      throws IOException {
    MatchLimiter limiter = MatchLimiter.isNeeded(body) ? new MatchLimiter(collector, body) : null;
    searcher.search(
        matchQuery,
        new CollectorManager<Collector, Unit>() {
          @Override
          public Collector newCollector() {
            return limiter != null ? limiter : collector;
          }

          @Override
          public Unit reduce(Collection<Collector> collectors) {
            return Unit.INSTANCE;
          }
        });
    terminatedEarly |= limiter != null && limiter.isTerminatedEarly();
  }
}
