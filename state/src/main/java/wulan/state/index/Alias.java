package wulan.state.index;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.state.ClusterState;

/**
 * An alias of one index.
 *
 * @param filter a query in JSON form that searches through the alias must also match
 * @param searchRouting comma-separated routing values
 */
public record Alias(
    String name,
    @Nullable JsonNode filter,
    @Nullable String indexRouting,
    @Nullable String searchRouting,
    @Nullable Boolean writeIndex,
    @Nullable Boolean hidden) {
  public Alias withName(String newName) {
    return new Alias(newName, filter, indexRouting, searchRouting, writeIndex, hidden);
  }

  /**
   * Returns the distinct values that {@code is_hidden} has on the indices of the alias {@code
   * name}.
   */
  public static List<Boolean> listHiddenFlags(ClusterState state, String name) {
    return state.getAliasedIndices(name).stream()
        .map(index -> requireNonNull(index.metadata().aliases().get(name)))
        .map(alias -> Boolean.TRUE.equals(alias.hidden()))
        .distinct()
        .toList();
  }
}
