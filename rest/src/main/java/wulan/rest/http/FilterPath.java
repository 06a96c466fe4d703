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
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;

/**
 * The {@code filter_path} parameter: dotted paths, in which {@code *} matches within a name, {@code
 * **} matches any depth, and a leading {@code -} excludes.
 */
public final class FilterPath {
  /** The remaining names of a path. It is compared by identity, so a hash takes constant time. */
  private static final class Segment {
    /** Follows the last name of every path. */
    static final Segment END = new Segment();

    final String pattern;
    final Segment next;

    private Segment() {
      pattern = "";
      next = this;
    }

    Segment(String pattern, Segment next) {
      this.pattern = pattern;
      this.next = next;
    }
  }

  private final List<Segment> includes = new ArrayList<>();
  private final List<Segment> excludes = new ArrayList<>();

  private FilterPath() {}

  public static FilterPath parseFilter(String text) {
    FilterPath filter = new FilterPath();
    for (String path : WildcardLimits.checkList("filter_path", List.of(text.split(",")))) {
      String trimmed = path.strip();
      if (!trimmed.isEmpty()) {
        boolean excluded = trimmed.startsWith("-");
        List<String> segments =
            Arrays.stream(trimmed.substring(excluded ? 1 : 0).split("(?<!\\\\)\\.", -1))
                .map(segment -> segment.replace("\\.", "."))
                .toList();
        (excluded ? filter.excludes : filter.includes).add(linkSegments(segments));
      }
    }
    return filter;
  }

  /** A run of {@code **} matches what one does, so it becomes one segment. */
  private static Segment linkSegments(List<String> patterns) {
    Segment first = Segment.END;
    for (String pattern : patterns.reversed()) {
      if (!pattern.equals("**") || !first.pattern.equals("**")) {
        first = new Segment(pattern, first);
      }
    }
    return first;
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
      JsonGenerator target, List<Segment> paths, boolean keepMatches) {
    return paths.isEmpty()
        ? target
        : new FilteringGeneratorDelegate(
            target,
            new PathFilter(paths, keepMatches),
            TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH,
            true);
  }

  private static boolean matchesPath(Collection<Segment> paths, String... names) {
    Collection<Segment> remainingPaths = paths;
    for (String name : names) {
      remainingPaths = descendPaths(remainingPaths, name);
      if (remainingPaths.contains(Segment.END)) {
        return true;
      }
    }
    return false;
  }

  /** Filters one value, to which {@code paths} are relative. */
  private static final class PathFilter extends TokenFilter {
    private final Collection<Segment> paths;
    private final boolean keepMatches;

    PathFilter(Collection<Segment> paths, boolean keepMatches) {
      this.paths = paths;
      this.keepMatches = keepMatches;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      Set<Segment> remainingPaths = descendPaths(paths, name);
      boolean matched = remainingPaths.contains(Segment.END);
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

  private static Set<Segment> descendPaths(Collection<Segment> paths, String name) {
    Set<Segment> remainingPaths = new HashSet<>();
    for (Segment path : paths) {
      Segment rest = path;
      if (rest.pattern.equals("**") && !rest.next.equals(Segment.END)) {
        remainingPaths.add(rest);
        rest = rest.next;
      }
      if (Wildcards.matchesPattern(rest.pattern, name)) {
        remainingPaths.add(rest.next);
      }
    }
    return remainingPaths;
  }
}
