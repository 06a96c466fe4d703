package wulan.engine.search;

import java.io.IOException;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.ShardSearchRequest;

/**
 * A search, compiled for one index.
 *
 * @param query the matches that aggregations see
 * @param postFilter what hits must match as well, or null
 */
record CompiledSearch(
    ShardSearchRequest job,
    IndexSchema schema,
    HitRanker ranker,
    Query query,
    @Nullable Query postFilter) {
  QueryPlan createPlan(Query plannedQuery, boolean scored) throws IOException {
    return new QueryPlan(plannedQuery, scored, job.statistics(), schema, this::createSearcher);
  }

  @Nullable QueryPlan createPostFilterPlan() throws IOException {
    return postFilter == null ? null : createPlan(postFilter, false);
  }

  IndexSearcher createSearcher(ShardSnapshot snapshot) {
    return snapshot instanceof SharedSnapshot shared
        ? new SharedSearcher(shared, schema)
        : new StatisticsSearcher(snapshot, job.statistics(), schema);
  }
}
