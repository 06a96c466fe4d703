package wulan.state.index;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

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
}
