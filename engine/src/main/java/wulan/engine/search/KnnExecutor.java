package wulan.engine.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Query;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchShard;
import wulan.engine.document.Similarities;
import wulan.engine.plan.QueryPlan;
import wulan.engine.query.KnnQuery;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.vector.Neighbor;
import wulan.engine.vector.NeighborSearch;
import wulan.engine.vector.NeighborsQuery;

/** Runs a {@link KnnQuery}: the executor evaluates its filter for a {@link NeighborSearch}. */
final class KnnExecutor {
  private KnnExecutor() {}

  /** Returns a query with the documents and scores of the neighbors in {@code snapshot}. */
  static Query searchShard(KnnQuery query, ShardSnapshot snapshot) throws IOException {
    SearchGroup group = new SearchGroup(List.of(SearchShard.getShard(snapshot)));
    QueryPlan plan =
        new QueryPlan(
            query.getFilter(),
            false,
            null,
            Similarities.DEFAULT,
            searched -> new StatisticsSearcher(searched, null, Similarities.DEFAULT));
    plan.bindGroup(group);
    List<Neighbor> neighbors =
        new NeighborSearch(query.getRequest(), group).findNeighbors(plan::findMatches);
    plan.releaseSets();
    return new NeighborsQuery(query.getRequest().field(), neighbors);
  }
}
