package wulan.rest.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;

/**
 * The {@code filter_path} parameter: dotted paths, in which {@code *} matches within a name, {@code
 * **} matches any depth, and a leading {@code -} excludes.
 */
public final class FilterPath {
  private final List<List<String>> includes = new ArrayList<>();
  private final List<List<String>> excludes = new ArrayList<>();

  private FilterPath() {}

  public static FilterPath parseFilter(String text) {
    FilterPath filter = new FilterPath();
    for (String path : text.split(",")) {
      String trimmed = path.strip();
      if (!trimmed.isEmpty()) {
        boolean excluded = trimmed.startsWith("-");
        List<String> segments =
            Arrays.stream(trimmed.substring(excluded ? 1 : 0).split("(?<!\\\\)\\.", -1))
                .map(segment -> segment.replace("\\.", "."))
                .toList();
        (excluded ? filter.excludes : filter.includes).add(collapseDepthWildcards(segments));
      }
    }
    return filter;
  }

  /** A run of {@code **} matches what one does, but in time that is cubic in its length. */
  private static List<String> collapseDepthWildcards(List<String> segments) {
    List<String> collapsed = new ArrayList<>();
    for (String segment : segments) {
      if (!segment.equals("**") || collapsed.isEmpty() || !collapsed.getLast().equals("**")) {
        collapsed.add(segment);
      }
    }
    return collapsed;
  }

  /** Returns whether the value at this path of names would be in the response. */
  public boolean includesPath(String... names) {
    JsonNode value = TextNode.valueOf("");
    for (String name : List.of(names).reversed()) {
      value = Json.createObject().set(name, value);
    }
    return !applyFilter(value).isEmpty();
  }

  JsonNode applyFilter(JsonNode response) {
    JsonNode filtered = excludes.isEmpty() ? response : filterValue(response, excludes, false);
    if (filtered != null && !includes.isEmpty()) {
      filtered = filterValue(filtered, includes, true);
    }
    return filtered != null ? filtered : Json.createObject();
  }

  /** Returns what remains of {@code value}, or null; {@code paths} are relative to it. */
  private static @Nullable JsonNode filterValue(
      JsonNode value, Collection<List<String>> paths, boolean keepMatches) {
    if (paths.contains(List.<String>of())) {
      return keepMatches ? value : null;
    }
    if (paths.isEmpty() || !value.isContainerNode()) {
      return keepMatches ? null : value;
    }
    JsonNode remainder;
    if (value.isArray()) {
      remainder =
          Json.MAPPER
              .createArrayNode()
              .addAll(
                  value
                      .valueStream()
                      .map(element -> filterValue(element, paths, keepMatches))
                      .filter(Objects::nonNull)
                      .toList());
    } else {
      ObjectNode object = Json.createObject();
      value.forEachEntry(
          (name, child) -> {
            JsonNode filteredChild = filterValue(child, descendPaths(paths, name), keepMatches);
            if (filteredChild != null) {
              object.set(name, filteredChild);
            }
          });
      remainder = object;
    }
    return remainder.isEmpty() ? null : remainder;
  }

  private static Set<List<String>> descendPaths(Collection<List<String>> paths, String name) {
    Set<List<String>> remainingPaths = new HashSet<>();
    for (List<String> path : paths) {
      List<String> rest = path;
      while (rest.size() > 1 && rest.getFirst().equals("**")) {
        remainingPaths.add(rest);
        rest = rest.subList(1, rest.size());
      }
      if (Wildcards.matchesPattern(rest.getFirst(), name)) {
        remainingPaths.add(rest.subList(1, rest.size()));
      }
    }
    return remainingPaths;
  }
}
