package wulan.rest.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.filter.FilteringGeneratorDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
    return !matchesPath(excludes, names) && (includes.isEmpty() || matchesPath(includes, names));
  }

  /** Returns a generator that passes the selected values on to {@code target}. */
  JsonGenerator wrapGenerator(JsonGenerator target) {
    return addFilter(addFilter(target, includes, true), excludes, false);
  }

  private static JsonGenerator addFilter(
      JsonGenerator target, List<List<String>> paths, boolean keepMatches) {
    return paths.isEmpty()
        ? target
        : new FilteringGeneratorDelegate(
            target,
            new PathFilter(paths, keepMatches),
            TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH,
            true);
  }

  private static boolean matchesPath(Collection<List<String>> paths, String... names) {
    Collection<List<String>> remainingPaths = paths;
    for (String name : names) {
      remainingPaths = descendPaths(remainingPaths, name);
      if (remainingPaths.contains(List.<String>of())) {
        return true;
      }
    }
    return false;
  }

  /** Filters one value, to which {@code paths} are relative. */
  private static final class PathFilter extends TokenFilter {
    private final Collection<List<String>> paths;
    private final boolean keepMatches;

    PathFilter(Collection<List<String>> paths, boolean keepMatches) {
      this.paths = paths;
      this.keepMatches = keepMatches;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      Set<List<String>> remainingPaths = descendPaths(paths, name);
      boolean matched = remainingPaths.contains(List.<String>of());
      if (matched || remainingPaths.isEmpty()) {
        return matched == keepMatches ? INCLUDE_ALL : null;
      }
      return new PathFilter(remainingPaths, keepMatches);
    }

    @Override
    protected boolean _includeScalar() {
      return !keepMatches;
    }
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
