package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Nanos;
import wulan.state.index.IndexOptions;

/** A simulated cluster, and searches whose answers are checked. */
abstract class SearchCoordinatorFixture {
  static final long KEEP_ALIVE_NANOS = Nanos.ofSeconds(60);

  SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  /** Explained hits are never fetched in the query round. */
  boolean explain;

  SearchRequest createRequest(int from, int size, @Nullable String preference) {
    return new SearchRequest(
        new SearchScope(
            List.of("listings"),
            IndexOptions.DEFAULT,
            List.of(),
            Preference.parsePreference(preference)),
        SearchBody.createBody(
            new Query.MatchAll(),
            new HitsRequest(
                from,
                size,
                List.of(),
                false,
                new FetchOptions(
                    SourceFilter.ALL,
                    true,
                    false,
                    false,
                    explain,
                    List.of(),
                    List.of(),
                    null,
                    List.of(),
                    false,
                    List.of()))),
        Nanos.ofSeconds(10),
        true,
        false);
  }

  static List<String> listIds(SearchResponse response) {
    return response.hits().hits().stream().map(hit -> hit.content().id()).toList();
  }

  /** Searches, and checks that the answer is exactly that of the shards not reported as failed. */
  SearchResponse searchAndCheck(Node node, int from, int size) {
    SearchResponse response = node.searchShards(createRequest(from, size, null));
    assertThat(response.shardCount()).isEqualTo(SHARD_COUNT);
    assertThat(response.failures().stream().map(ShardFailure::shard)).doesNotHaveDuplicates();
    assertThat(response.hits().totalCount())
        .isEqualTo((long) (SHARD_COUNT - response.failures().size()) * DOCUMENTS_PER_SHARD);
    assertThat(listIds(response))
        .isEqualTo(cluster.listExpectedIds(response.failures(), from, size));
    return response;
  }

  SearchResponse searchAndCheck() {
    return searchAndCheck(cluster.getClientNode(), 0, 20);
  }

  void assertAllReadersReleased() {
    cluster.simulation.runFor(Nanos.ofSeconds(200));
    assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.readerReferenceCount).isZero());
  }
}
