package wulan.coordinator.search;

import java.util.List;
import wulan.coordinator.search.routing.Preference;
import wulan.state.index.IndexOptions;

/**
 * Selects the shards of a search and their copies. {@code routingValues} is empty for all shards.
 */
public record SearchScope(
    List<String> indices, IndexOptions options, List<String> routingValues, Preference preference) {
  public static SearchScope createScope(List<String> indices) {
    return new SearchScope(indices, IndexOptions.DEFAULT, List.of(), Preference.NONE);
  }

  /** Returns the indices as one comma-separated expression. */
  public String toIndexExpression() {
    return indices.isEmpty() ? "*" : String.join(",", indices);
  }
}
