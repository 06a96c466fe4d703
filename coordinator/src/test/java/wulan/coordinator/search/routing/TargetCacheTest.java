package wulan.coordinator.search.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.coordinator.search.SearchScope;
import wulan.runtime.IndexUuid;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class TargetCacheTest {
  private static final SearchScope ALL_INDICES = SearchScope.createScope(List.of("*"));

  private final TargetCache cache = new TargetCache(_ -> Query.MATCH_ALL);
  private final ClusterState state = addIndex(ClusterState.EMPTY, 1);

  @Test
  void sharesTheShardsUntilTheStateChanges() {
    List<SearchTargets.Shard> shards = cache.resolveTargets(state, ALL_INDICES).shards();

    assertThat(cache.resolveTargets(state, ALL_INDICES).shards()).isSameAs(shards).hasSize(4);
    assertThat(cache.resolveTargets(addIndex(state, 2), ALL_INDICES).shards()).hasSize(8);
  }

  @Test
  void appliesTheRoutingAndThePreferenceOfEachSearch() {
    cache.resolveTargets(state, createScope(List.of(), "_primary"));

    assertThat(cache.resolveTargets(state, ALL_INDICES).preference()).isEqualTo(Preference.NONE);
    assertThat(cache.resolveTargets(state, createScope(List.of(), "_replica")).preference().rule())
        .isEqualTo(Preference.Rule.REPLICA);
    assertThat(cache.resolveTargets(state, createScope(List.of(), "_shards:1,2")).shards())
        .hasSize(2);
    assertThat(cache.resolveTargets(state, createScope(List.of("seller"), "")).shards()).hasSize(1);
    assertThat(cache.resolveTargets(state, ALL_INDICES).shards()).hasSize(4);
  }

  private static SearchScope createScope(List<String> routingValues, String preference) {
    return new SearchScope(
        ALL_INDICES.indices(),
        ALL_INDICES.options(),
        routingValues,
        Preference.parsePreference(preference));
  }

  private static ClusterState addIndex(ClusterState base, int number) {
    StateBuilder builder = new StateBuilder(base);
    builder.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                new IndexUuid(number),
                "listings-" + number,
                4,
                1,
                Settings.EMPTY,
                Mapping.EMPTY,
                new TreeMap<>())));
    return builder.getState();
  }
}
