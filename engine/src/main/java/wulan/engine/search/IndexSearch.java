package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.coordinator.search.PartialResult;
import wulan.coordinator.search.SearchJob;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.column.SegmentCaches;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.plan.UnsupportedPlanException;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.Unit;

/**
 * One search, compiled once for all of a node's shards of one index. It runs on arrays where it
 * can, and otherwise on Lucene's collectors, with the same result. Not thread-safe.
 */
final class IndexSearch {
  private final SearchJob job;
  private final SearchBody body;

  private final IndexSchema schema;
  private final QueryCompiler compiler;
  private final HitRanker ranker;

  /** The matches that aggregations see. */
  private final Query query;

  private final @Nullable Query postFilter;
  private final @Nullable Query aliasFilter;
  private final @Nullable HitRescorer rescorer;
  private boolean terminatedEarly;

  /** {@code shard} is any of the index's shards. An invalid query or sort is a 400. */
  IndexSearch(SearchJob job, Shard shard, IndexSchemas schemas) {
    this.job = job;
    this.body = job.body();

    this.schema = schemas.getSchema(shard.index());
    this.compiler = new QueryCompiler(shard.index(), schema, job.nowMillis());
    this.ranker = new HitRanker(body.hits(), compiler);
    this.aliasFilter = shard.filter() == null ? null : compiler.compileQuery(shard.filter());
    this.query = restrictToSearchable(compiler.compileQuery(body.query()));
    this.postFilter = body.postFilter() == null ? null : compiler.compileQuery(body.postFilter());
    this.rescorer = body.rescore() == null ? null : new HitRescorer(body.rescore(), compiler);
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

  /** Returns null if the search needs {@link #searchWithLucene}. */
  @Nullable PartialResult searchArrays(
      SegmentCaches caches, List<Shard> shards, Runnable checkDeadline) throws IOException {
    try (Aggregator aggregator = createAggregator(shards)) {
      if (rescorer != null || !ArraySearch.supportsRequest(body, ranker, aggregator)) {
        return null;
      }
      Collapser collapser = createCollapser();
      if (collapser == null) {
        return toResult(
            new ArraySearch(
                    job, caches, query, postFilter, ranker, body.hits().getLimit(), aggregator)
                .searchShards(shards, checkDeadline),
            aggregator);
      } else if (aggregator != null) {
        new ArraySearch(job, caches, query, null, ranker, 0, aggregator)
            .searchShards(shards, checkDeadline);
      }
      return toResult(
          collapser.findGroups(
              shards,
              query,
              body.hits().getLimit(),
              (passQuery, limit) ->
                  new ArraySearch(job, caches, passQuery, postFilter, ranker, limit, null)
                      .searchShards(shards, checkDeadline)),
          aggregator);
    } catch (UnsupportedPlanException _) {
      return null;
    }
  }

  PartialResult searchWithLucene(List<Shard> shards, Runnable checkDeadline) throws IOException {
    try (Aggregator aggregator = createAggregator(shards)) {
      for (int i = 0; aggregator != null && i < shards.size(); i++) {
        checkDeadline.run();
        ShardSnapshot snapshot = LuceneNodeSearcher.getSnapshot(shards.get(i));
        IndexSearcher searcher = createSearcher(shards.get(i));
        collectMatches(
            searcher,
            query,
            aggregator.createCollector(shards.get(i).ordinal(), snapshot, searcher));
      }
      Collapser.HitSource hitSource =
          (passQuery, limit) ->
              findHits(shards, addFilter(passQuery, postFilter), limit, checkDeadline);
      Collapser collapser = createCollapser();
      int limit = body.hits().getLimit();
      return toResult(
          collapser == null
              ? hitSource.findHits(query, limit)
              : collapser.findGroups(shards, query, limit, hitSource),
          aggregator);
    }
  }

  StatisticsSearcher createSearcher(Shard shard) {
    return new StatisticsSearcher(
        LuceneNodeSearcher.getSnapshot(shard).getReader(), job.statistics());
  }

  /** Excludes nested documents and those that the alias hides. */
  private Query restrictToSearchable(Query unrestricted) {
    return addFilter(
        addFilter(unrestricted, aliasFilter),
        schema.hasNestedFields() ? new FieldExistsQuery(MetaFields.PRIMARY_TERM) : null);
  }

  private static Query addFilter(Query query, @Nullable Query filter) {
    return filter == null
        ? query
        : new BooleanQuery.Builder()
            .add(query, BooleanClause.Occur.MUST)
            .add(filter, BooleanClause.Occur.FILTER)
            .build();
  }

  private @Nullable Aggregator createAggregator(List<Shard> shards) {
    return body.aggregations().isEmpty()
        ? null
        : new Aggregator(
            body.aggregations(),
            compiler,
            (topHitsRanker, nestedPath) -> {
              IndexFetch fetch = new IndexFetch(job, compiler, topHitsRanker, nestedPath, query);
              return hit -> fetch.fetchHit(LuceneNodeSearcher.findShard(shards, hit), hit);
            },
            () -> restrictToSearchable(MatchAllDocsQuery.INSTANCE));
  }

  private @Nullable Collapser createCollapser() {
    return body.collapse() == null || body.hits().size() == 0
        ? null
        : new Collapser(body.collapse(), schema);
  }

  private PartialResult toResult(Hits hits, @Nullable Aggregator aggregator) throws IOException {
    return new PartialResult(
        hits, aggregator == null ? List.of() : aggregator.buildResults(), terminatedEarly);
  }

  private Hits findHits(List<Shard> shards, Query matchQuery, int limit, Runnable checkDeadline)
      throws IOException {
    if (limit == 0 && body.totalHitsLimit() == SearchBody.COUNT_NONE) {
      return Hits.EMPTY;
    }
    List<Hits> shardHits = new ArrayList<>(shards.size());
    for (Shard shard : shards) {
      checkDeadline.run();
      ShardHitsCollector collector =
          new ShardHitsCollector(
              ranker,
              LuceneNodeSearcher.getSnapshot(shard),
              shard.ordinal(),
              rescorer == null || limit == 0 ? limit : rescorer.getCandidateCount(),
              body.searchAfter(),
              body.totalHitsLimit());
      IndexSearcher searcher = createSearcher(shard);
      collectMatches(searcher, matchQuery, collector);
      shardHits.add(
          rescorer == null
              ? collector.toHits()
              : rescorer.rescoreHits(searcher, collector.toHits()));
    }
    return Hits.mergeHits(shardHits, body.hits().sort(), limit);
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
