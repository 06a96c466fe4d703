package wulan.coordinator.search.phase;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.SortKey;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.routing.Preference;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class ClientSortValuesTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 8_192, 8_193, 12_000, 100_000})
  void keepsShardDocValuesExactAsDoubles(int shardCount) {
    SearchTargets.Index index =
        new SearchTargets.Index(
            new IndexMetadata(
                new IndexUuid(1),
                "listings",
                shardCount,
                0,
                Settings.EMPTY,
                Mapping.EMPTY,
                new TreeMap<>()),
            0,
            null);
    SearchTargets targets =
        new SearchTargets(
            List.of(index),
            IntStream.range(0, shardCount)
                .mapToObj(number -> new SearchTargets.Shard(index, number))
                .toList(),
            Preference.NONE,
            0,
            Map.of());
    SearchBody body =
        SearchBody.createBody(
            Query.MATCH_ALL,
            new HitsRequest(
                0, 1, List.of(new SortKey.ShardDoc(false)), false, FetchOptions.DEFAULT));
    SearchRequest request = SearchRequest.createRequest(List.of(), body);
    ClientSortValues converter = ClientSortValues.createConverter(targets, request, 5);
    long hitValue = ((long) (shardCount - 1) << SortKey.ShardDoc.SEQ_NO_BITS) + 1_000_000_001;
    Hits hits =
        new Hits(1, 1, List.of(new Hit(shardCount - 1, 0, 0, 1, List.of(hitValue), null, null)));

    List<SearchResponse> responses = new ArrayList<>();
    converter
        .convertResponses(Callback.createCallback(responses::add, _ -> {}))
        .onSuccess(
            new SearchResponse(
                body,
                0,
                false,
                false,
                shardCount,
                List.of(),
                hits,
                List.of(),
                List.of(),
                null,
                null,
                List.of(),
                null));
    double clientValue =
        ((Number) responses.getFirst().hits().hits().getFirst().sortValues().getFirst())
            .doubleValue();
    SearchRequest nextRequest =
        request.withBody(body.withSearchAfter(SearchAfter.ofValues(List.of((long) clientValue))));

    assertThat(converter.convertRequest(nextRequest).body().searchAfter().sortValues())
        .containsExactly(hitValue);
  }
}
