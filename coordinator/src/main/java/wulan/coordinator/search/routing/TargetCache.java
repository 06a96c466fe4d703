package wulan.coordinator.search.routing;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import wulan.api.query.Query;
import wulan.coordinator.search.SearchScope;
import wulan.state.ClusterState;
import wulan.state.index.IndexOptions;

/**
 * Resolves the shards of searches, and keeps the result for each index expression until the cluster
 * state changes. Search loop only.
 */
public final class TargetCache {
  /** Bounds the sum of the cached shards and of the characters of their expressions. */
  private static final int MAX_WEIGHT = 1 << 17;

  /** The weight of an entry apart from its shards and characters. */
  private static final int ENTRY_WEIGHT = 32;

  private record Key(List<String> indices, IndexOptions options) {}

  private final Function<JsonNode, Query> filterParser;
  private final Map<Key, SearchTargets> targetsByKey = new HashMap<>();
  private ClusterState cachedState = ClusterState.EMPTY;
  private long weight;

  /** {@code filterParser} converts the JSON of an alias filter. */
  public TargetCache(Function<JsonNode, Query> filterParser) {
    this.filterParser = filterParser;
  }

  /**
   * As {@link SearchTargets#resolveTargets}. The lists of the result are shared and not to be
   * modified.
   */
  public SearchTargets resolveTargets(ClusterState state, SearchScope scope) {
    if (!scope.routingValues().isEmpty() || !scope.preference().shardNumbers().isEmpty()) {
      return SearchTargets.resolveTargets(state, scope, filterParser);
    }
    if (state != cachedState || weight > MAX_WEIGHT) {
      targetsByKey.clear();
      cachedState = state;
      weight = 0;
    }
    Key key = new Key(scope.indices(), scope.options());
    SearchTargets targets = targetsByKey.get(key);
    if (targets == null) {
      targets = SearchTargets.resolveTargets(state, scope, filterParser);
      // A parsed alias filter can be large, and its size is not known.
      if (targets.indices().stream().allMatch(index -> index.filter() == null)) {
        targetsByKey.put(key, targets.withPreference(Preference.NONE));
        weight += ENTRY_WEIGHT + targets.shards().size() + scope.toIndexExpression().length();
      }
    }
    return targets.withPreference(scope.preference());
  }
}
