package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Knn;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchShard;
import wulan.engine.document.IndexSchema;
import wulan.engine.plan.QueryPlan;
import wulan.engine.query.KnnQuery;
import wulan.engine.query.KnnScope;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.vector.Neighbor;
import wulan.engine.vector.NeighborRequest;
import wulan.engine.vector.NeighborSearch;
import wulan.engine.vector.NeighborsQuery;
import wulan.engine.vector.VectorClusters;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.memory.TaskMemory;

/** Runs a {@link KnnQuery}: the executor evaluates its filter for a {@link NeighborSearch}. */
final class KnnExecutor {
  private KnnExecutor() {}

  /** Returns the scope of a search in the index of {@code shard}. */
  static KnnScope createScope(ShardSearchRequest request, Shard shard) {
    return new KnnScope(
        shard.filter(), request.getAliasNowMillis(), SnapshotReader.getReader(shard).isLongLived());
  }

  /** Reports the fields of a compiled search, so that they get clusters. */
  static void recordSearch(VectorClusters clusters, KnnScope scope, List<Shard> shards) {
    for (String field : scope.isRepeatable() ? List.<String>of() : scope.fields()) {
      clusters.recordSearch(
          shards.stream().map(Shard::id).toList(),
          shards.stream().map(LuceneNodeSearcher::getSnapshot).toList(),
          field);
    }
  }

  /** Returns a query with the documents and scores of the neighbors in {@code snapshot}. */
  static Query searchShard(KnnQuery query, ShardSnapshot snapshot, IndexSchema schema)
      throws IOException {
    SearchGroup group = new SearchGroup(List.of(SearchShard.getShard(snapshot)));
    NeighborSearch search = new NeighborSearch(query.getRequest(), group);
    List<Neighbor> neighbors = findNeighbors(search, query, group, schema);
    TaskMemory.reserveBytes((long) (Integer.BYTES + Float.BYTES) * neighbors.size());
    return new NeighborsQuery(query.getRequest().field(), neighbors);
  }

  /**
   * Searches all {@code shards} against one threshold, if the page is just the best neighbors. The
   * others are only counted. Returns null if the search needs each shard's neighbors.
   */
  static @Nullable PartialResult trySearchGroup(
      SearchBody body, CompiledQueries queries, List<Shard> shards) throws IOException {
    if (!(queries.query() instanceof KnnQuery query)
        || !query.getRequest().usesClusters()
        || !ranksOnlyNeighbors(body)) {
      return null;
    }
    SearchGroup group =
        new SearchGroup(
            shards.stream()
                .map(LuceneNodeSearcher::getSnapshot)
                .map(SearchShard::getShard)
                .toList());
    NeighborRequest request = query.getRequest();
    NeighborSearch search = new NeighborSearch(request.withLimit(body.hits().getLimit()), group);
    List<Hit> hits = new ArrayList<>();
    for (Neighbor neighbor : findNeighbors(search, query, group, queries.compiler().getSchema())) {
      int ordinal = shards.get(neighbor.shardIndex()).ordinal();
      hits.add(
          new Hit(
              ordinal, neighbor.seqNo(), neighbor.doc(), neighbor.score(), List.of(), null, null));
    }
    long totalCount = 0;
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      totalCount += Math.min(request.limit(), search.getMatchCount(shardIndex));
    }
    float maxScore = hits.isEmpty() ? Float.NaN : hits.getFirst().score();
    return new PartialResult(new Hits(totalCount, maxScore, hits), List.of(), false);
  }

  /** Returns whether the result is the best of the neighbors, and their number. */
  static boolean ranksOnlyNeighbors(SearchBody body) {
    // The fetch of an explanation or a query's name searches each shard again, and must agree.
    return body.query() instanceof Knn knn
        && body.hits().getLimit() > 0
        && body.hits().getLimit() <= knn.neighborCount()
        && body.hits().sort().isEmpty()
        && !body.hits().fetch().explain()
        && body.searchAfter() == null
        && body.postFilter() == null
        && body.minScore() == null
        && body.collapse() == null
        && body.rescore() == null
        && body.terminateAfter() == 0
        && body.aggregations().isEmpty();
  }

  private static List<Neighbor> findNeighbors(
      NeighborSearch search, KnnQuery query, SearchGroup group, IndexSchema schema)
      throws IOException {
    QueryPlan plan =
        new QueryPlan(
            query.getFilter(),
            false,
            null,
            schema,
            searched -> new StatisticsSearcher(searched, null, schema));
    plan.bindGroup(group);
    List<Neighbor> neighbors = search.findNeighbors(plan::findMatches);
    plan.releaseSets();
    return neighbors;
  }
}
