package wulan.engine.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.SearchBody;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.DocLookup;
import wulan.engine.index.Prefetcher;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/** Fetches the hits of one search in one index. Not thread-safe. */
final class IndexFetch {
  @FunctionalInterface
  interface Explainer {
    Explanation explainDocument(IndexSearcher searcher, int doc, float score) throws IOException;
  }

  /** Each level takes two of the 1,000 levels of a response's JSON, which also encloses the hit. */
  private static final int MAX_EXPLANATION_DEPTH = 480;

  private final ShardSearchRequest job;
  private final IndexSchema schema;
  private final HitFetcher fetcher;
  private final ClauseFetcher clauses;

  /** Null unless the request has {@code explain}. */
  private final @Nullable Explainer explainer;

  /** Fetches the search's own hits. {@code shard} is any of the index's shards. */
  IndexFetch(ShardSearchRequest job, Shard shard, IndexSchemas schemas) {
    SearchBody body = job.body();
    schema = schemas.getSchema(shard.index());
    QueryCompiler compiler =
        new QueryCompiler(shard.index(), schema, job.nowMillis())
            .setKnnScope(KnnExecutor.createScope(job, shard))
            .setConfined(body.isConfined());
    this.job = job;
    this.fetcher =
        new HitFetcher(new HitRanker(body.hits(), compiler), body.query(), compiler, null);
    this.explainer =
        body.hits().fetch().explain()
            ? new IndexSearch(job, shard, schemas)::explainDocument
            : null;
    this.clauses = new ClauseFetcher(compiler, null, body.hits().fetch().includeNamedQueryScores());
    clauses.setPercolateHighlight(body.hits().fetch().highlight());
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

  /**
   * Fetches the hits of a {@code top_hits} aggregation.
   *
   * @param nestedPath the level of the hits; null for top-level documents
   */
  IndexFetch(
      ShardSearchRequest job,
      QueryCompiler compiler,
      HitRanker ranker,
      @Nullable String nestedPath,
      Explainer explainer) {
    SearchBody body = job.body();
    FetchOptions options = ranker.getRequest().fetch();
    this.job = job;
    schema = compiler.getSchema();
    this.fetcher = new HitFetcher(ranker, body.query(), compiler, nestedPath);
    this.explainer = options.explain() ? explainer : null;
    this.clauses =
        new ClauseFetcher(
            compiler,
            null,
            options.includeNamedQueryScores() || body.hits().fetch().includeNamedQueryScores());
    clauses.addClauses(body.query());
    clauses.addClauses(body.postFilter());
    if (nestedPath != null) {
      clauses.removeInnerHits();
    }
  }

  /** Returns {@code hits}, which are of {@code shards}, without {@link Hit#UNRESOLVED_DOC}. */
  static List<Hit> resolveDocs(List<Shard> shards, List<Hit> hits, Prefetcher prefetcher)
      throws IOException {
    DocLookup[] lookups = new DocLookup[hits.size()];
    for (int i = 0; i < lookups.length; i++) {
      Hit hit = hits.get(i);
      lookups[i] =
          hit.doc() != Hit.UNRESOLVED_DOC
              ? DocLookup.wrapDoc(hit.doc())
              : LuceneNodeSearcher.getSnapshot(LuceneNodeSearcher.findShard(shards, hit))
                  .startRootLookup(hit.seqNo());
    }
    DocLookup.runAll(lookups, prefetcher);
    List<Hit> resolved = new ArrayList<>(lookups.length);
    for (int i = 0; i < lookups.length; i++) {
      resolved.add(hits.get(i).withDoc(lookups[i].findDoc()));
    }
    return resolved;
  }

  long computeCacheKey(Shard shard, Hit hit) {
    return fetcher.computeCacheKey(LuceneNodeSearcher.getSnapshot(shard), hit);
  }

  /** As {@link #fetchHit} for a hit that can be unresolved, or null if it is not cached. */
  @Nullable Hit findCachedHit(Shard shard, Hit hit) {
    return clauses.isEmpty() && explainer == null
        ? fetcher.findCachedHit(LuceneNodeSearcher.getSnapshot(shard), hit)
        : null;
  }

  Hit fetchHit(Shard shard, Hit hit) throws IOException {
    ShardSnapshot snapshot = LuceneNodeSearcher.getSnapshot(shard);
    if (clauses.isEmpty() && explainer == null) {
      return fetcher.fetchHit(snapshot, hit);
    }
    IndexSearcher searcher = new StatisticsSearcher(snapshot, job.statistics(), schema);
    ObjectNode extras = Json.createObject();
    clauses.addExtras(snapshot, searcher, hit, extras);
    if (explainer != null) {
      extras.put("_shard", "[" + shard.index().name() + "][" + shard.id().number() + "]");
      // A nested hit of top_hits has the score of its top-level document.
      LeafReaderContext leaf = HitFetcher.findLeaf(snapshot, hit.doc());
      int rootDoc = leaf.docBase + HitFetcher.findRootDoc(snapshot, leaf, hit.doc() - leaf.docBase);
      writeExplanation(
          explainer.explainDocument(searcher, rootDoc, hit.score()),
          extras.putObject("_explanation"));
    }
    return fetcher.fetchHit(snapshot, hit, extras);
  }

  static void writeExplanation(Explanation explanation, ObjectNode json) {
    writeExplanation(explanation, json, 1);
  }

  private static void writeExplanation(Explanation explanation, ObjectNode json, int depth) {
    if (depth > MAX_EXPLANATION_DEPTH) {
      throw WulanException.createIllegalArgument(
          "the explanation of a hit can nest at most %d levels; remove [explain], or nest the query less deeply"
              .formatted(MAX_EXPLANATION_DEPTH));
    }
    json.put("value", explanation.getValue().floatValue())
        .put("description", explanation.getDescription());
    ArrayNode details = json.putArray("details");
    for (Explanation detail : explanation.getDetails()) {
      writeExplanation(detail, details.addObject(), depth + 1);
    }
  }
}
