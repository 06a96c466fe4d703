package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Nested;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.engine.query.NestedDocuments;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.Json;
import wulan.runtime.memory.ResponseBudget;

/** Ranks and fetches the {@code inner_hits} of one nested query, hit by hit. Not thread-safe. */
final class InnerHitsFetcher {
  private final @Nullable String parentPath;
  private final HitsRequest request;
  private final Query query;
  private final HitRanker ranker;
  private final HitFetcher fetcher;
  private final ClauseFetcher clauses;
  private final Map<Integer, Weight> weightsByShardOrdinal = new HashMap<>();

  /** {@code parentPath} is the level of the enclosing hits; null for top-level documents. */
  InnerHitsFetcher(
      Nested nested,
      QueryCompiler compiler,
      @Nullable String parentPath,
      boolean includeNamedQueryScores) {
    this.parentPath = parentPath;
    request = requireNonNull(nested.innerHits()).request();
    SearchLimits.checkInnerWindow(compiler.getSchema(), request);
    query = compiler.compileOnLevel(nested.query(), nested.path());
    ranker = new HitRanker(request, compiler);
    fetcher = new HitFetcher(ranker, nested.query(), compiler, nested.path());
    clauses = new ClauseFetcher(compiler, nested.path(), includeNamedQueryScores);
    clauses.addClauses(nested.query());
  }

  /**
   * Returns the {@code hits} object for the nested documents of {@code parent}, and counts each of
   * them in {@code budget}.
   */
  ObjectNode fetchInnerHits(
      ShardSnapshot snapshot, IndexSearcher searcher, Hit parent, ResponseBudget budget)
      throws IOException {
    Hits hits = rankChildren(snapshot, searcher, parent).sliceHits(request.from(), request.size());
    ObjectNode json = Json.createObject();
    json.putObject("total").put("value", hits.totalCount()).put("relation", "eq");
    ArrayNode hitArray = json.put("max_score", toNullableScore(hits.maxScore())).putArray("hits");
    for (Hit hit : hits.hits()) {
      ObjectNode extras = Json.createObject();
      clauses.addExtras(snapshot, searcher, hit, extras);
      if (request.fetch().explain()) {
        IndexFetch.writeExplanation(
            searcher.explain(query, hit.doc()), extras.putObject("_explanation"));
      }
      Hit fetchedHit = fetcher.fetchHit(snapshot, hit, extras);
      budget.reserveBytes(fetchedHit.estimateContentBytes());
      HitContent content = requireNonNull(fetchedHit.content());
      ObjectNode hitJson = hitArray.addObject().put("_index", content.index());
      if (request.fetch().includeId()) {
        hitJson.put("_id", content.id());
      }
      if (request.fetch().includeVersion()) {
        hitJson.put("_version", content.version());
      }
      hitJson.put("_score", toNullableScore(hit.score()));
      if (content.source() != null) {
        hitJson.set("_source", Json.parseJson(content.source()));
      }
      if (!hit.sortValues().isEmpty()) {
        hitJson.set("sort", Json.MAPPER.valueToTree(hit.sortValues()));
      }
      hitJson.setAll(extras);
    }
    return json;
  }

  private Hits rankChildren(ShardSnapshot snapshot, IndexSearcher searcher, Hit parent)
      throws IOException {
    Weight weight = weightsByShardOrdinal.get(parent.shardOrdinal());
    if (weight == null) {
      weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE, 1);
      weightsByShardOrdinal.put(parent.shardOrdinal(), weight);
    }
    LeafReaderContext leaf = HitFetcher.findLeaf(snapshot, parent.doc());
    Scorer scorer = weight.scorer(leaf);
    if (scorer == null) {
      return Hits.EMPTY;
    }
    int parentDoc = parent.doc() - leaf.docBase;
    BitSet parents = requireNonNull(NestedDocuments.getLevelBits(parentPath).getBitSet(leaf));
    ShardHitsCollector collector = ranker.createCollector(snapshot, parent.shardOrdinal());
    LeafCollector leafCollector = collector.getLeafCollector(leaf);
    leafCollector.setScorer(scorer);
    DocIdSetIterator matches = scorer.iterator();
    for (int doc = matches.advance(NestedDocuments.findBlockStart(parents, parentDoc));
        doc < parentDoc;
        doc = matches.nextDoc()) {
      leafCollector.collect(doc);
    }
    leafCollector.finish();
    return collector.toHits();
  }

  private static @Nullable Float toNullableScore(float score) {
    return Float.isNaN(score) ? null : score;
  }
}
