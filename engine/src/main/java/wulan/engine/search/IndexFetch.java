package wulan.engine.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.coordinator.search.SearchJob;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.Json;

/** Fetches the hits of one search in one index. Not thread-safe. */
final class IndexFetch {
  private final SearchJob job;
  private final HitFetcher fetcher;
  private final ClauseFetcher clauses;

  /** The query to explain, or null. */
  private final @Nullable Query explainedQuery;

  /** {@code shard} is any of the index's shards. */
  IndexFetch(SearchJob job, Shard shard, IndexSchemas schemas) {
    SearchBody body = job.body();
    IndexSchema schema = schemas.getSchema(shard.index());
    QueryCompiler compiler = new QueryCompiler(shard.index(), schema, job.nowMillis());
    this.job = job;
    this.fetcher =
        new HitFetcher(new HitRanker(body.hits(), compiler), body.query(), compiler, null);
    this.explainedQuery =
        body.hits().fetch().explain() ? new IndexSearch(job, shard, schemas).getQuery() : null;
    this.clauses = new ClauseFetcher(compiler, null, body.hits().fetch().includeNamedQueryScores());
    clauses.addClauses(body.query());
    clauses.addClauses(body.postFilter());
    if (body.rescore() != null) {
      body.rescore().stages().forEach(stage -> clauses.addClauses(stage.query()));
    }
    if (body.collapse() != null) {
      fetcher.addDocValueFields(
          schema, new FetchOptions.FormattedField(body.collapse().field(), null));
    }
  }

  Hit fetchHit(Shard shard, Hit hit) throws IOException {
    ShardSnapshot snapshot = LuceneNodeSearcher.getSnapshot(shard);
    if (clauses.isEmpty() && explainedQuery == null) {
      return fetcher.fetchHit(snapshot, hit);
    }
    IndexSearcher searcher = new StatisticsSearcher(snapshot.getReader(), job.statistics());
    ObjectNode extras = Json.createObject();
    clauses.addExtras(snapshot, searcher, hit, extras);
    if (explainedQuery != null) {
      extras.put("_shard", "[" + shard.index().name() + "][" + shard.id().number() + "]");
      writeExplanation(
          searcher.explain(explainedQuery, hit.doc()), extras.putObject("_explanation"));
    }
    return fetcher.fetchHit(snapshot, hit, extras);
  }

  static void writeExplanation(Explanation explanation, ObjectNode json) {
    json.put("value", explanation.getValue().floatValue())
        .put("description", explanation.getDescription());
    ArrayNode details = json.putArray("details");
    for (Explanation detail : explanation.getDetails()) {
      writeExplanation(detail, details.addObject());
    }
  }
}
