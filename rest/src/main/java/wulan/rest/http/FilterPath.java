package wulan.rest.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.filter.FilteringGeneratorDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;

/**
 * The {@code filter_path} parameter: dotted paths, in which {@code *} matches within a name, {@code
 * **} matches any depth, and a leading {@code -} excludes. It filters one response.
 */
public final class FilterPath {
  /** Filtering may take this many comparisons, plus an allowance for each key of the response. */
  private static final long BASE_COMPARISON_COUNT = 10_000_000;

  private static final int COMPARISONS_PER_KEY = 32;

  /**
   * Matching can take the product of the lengths of a name and a pattern; this much counts as 1.
   */
  private static final int LENGTH_PRODUCT_PER_COMPARISON = 256;

  /** A node of a trie of paths, so that plain names and common prefixes cost one lookup. */
  private static final class Segment {
    final Map<String, Segment> plainChildren = new HashMap<>();
    final Map<String, Segment> wildcardChildren = new LinkedHashMap<>();

    /** The child for a {@code **} that does not end its path. */
    @Nullable Segment anyDepthChild;

    /** The total length of the keys of {@link #wildcardChildren}. */
    long wildcardLength;

    boolean isAnyDepth;
    boolean isEnd;

    /** A run of {@code **} matches what one does. */
    void addPath(List<String> patterns) {
      Segment segment = this;
      for (int index = 0; index < patterns.size(); index++) {
        if (!patterns.get(index).equals("**") || index == patterns.size() - 1) {
          segment = segment.addChild(patterns.get(index));
        } else if (!patterns.get(index + 1).equals("**")) {
          segment = segment.addAnyDepthChild();
        }
      }
      segment.isEnd = true;
    }

    private Segment addChild(String pattern) {
      if (!Wildcards.isPattern(pattern)) {
        return plainChildren.computeIfAbsent(pattern, _ -> new Segment());
      } else if (!wildcardChildren.containsKey(pattern)) {
        wildcardLength += pattern.length();
      }
      return wildcardChildren.computeIfAbsent(pattern, _ -> new Segment());
    }

    private Segment addAnyDepthChild() {
      if (anyDepthChild == null) {
        anyDepthChild = new Segment();
        anyDepthChild.isAnyDepth = true;
      }
      return anyDepthChild;
    }

    boolean isLeaf() {
      return plainChildren.isEmpty() && wildcardChildren.isEmpty() && anyDepthChild == null;
    }

    /**
     * Adds this segment to {@code segments}, with a {@code **} after it, which can match no name.
     */
    Set<Segment> addTo(Set<Segment> segments) {
      segments.add(this);
      if (anyDepthChild != null) {
        segments.add(anyDepthChild);
      }
      return segments;
    }

    long countComparisons(String name) {
      return 1
          + wildcardChildren.size()
          + name.length() * wildcardLength / LENGTH_PRODUCT_PER_COMPARISON;
    }
  }

  private final Segment includes = new Segment();
  private final Segment excludes = new Segment();
  private long remainingComparisonCount = BASE_COMPARISON_COUNT;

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
        (excluded ? filter.excludes : filter.includes).addPath(segments);
      }
    }
    return filter;
  }

  /** Returns whether the value at this path of names would be in the response. */
  public boolean includesPath(String... names) {
    return !matchesPath(excludes, names) && (includes.isLeaf() || matchesPath(includes, names));
  }

  /**
   * Returns a generator that passes the selected values on to {@code target}. It throws a 400 if
   * the paths need too many comparisons.
   */
  JsonGenerator wrapGenerator(JsonGenerator target) {
    return addFilter(addFilter(target, includes, true), excludes, false);
  }

  private JsonGenerator addFilter(JsonGenerator target, Segment root, boolean keepMatches) {
    return root.isLeaf()
        ? target
        : new FilteringGeneratorDelegate(
            target,
            new PathFilter(root.addTo(new HashSet<>()), keepMatches),
            TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH,
            true);
  }

  private static boolean matchesPath(Segment root, String... names) {
    Set<Segment> segments = root.addTo(new HashSet<>());
    for (String name : names) {
      segments = descendPaths(segments, name);
      if (hasEnd(segments)) {
        return true;
      }
    }
    return false;
  }

  /** Filters one value, whose path has matched {@code segments}. */
  private final class PathFilter extends TokenFilter {
    private final Set<Segment> segments;
    private final boolean keepMatches;

    PathFilter(Set<Segment> segments, boolean keepMatches) {
      this.segments = segments;
      this.keepMatches = keepMatches;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      chargeComparisons(segments, name);
      Set<Segment> nextSegments = descendPaths(segments, name);
      boolean matched = hasEnd(nextSegments);
      if (matched || nextSegments.isEmpty()) {
        return matched == keepMatches ? INCLUDE_ALL : null;
      }
      return new PathFilter(nextSegments, keepMatches);
    }

    @Override
    protected boolean _includeScalar() {
      return !keepMatches;
    }
  }

  private void chargeComparisons(Set<Segment> segments, String name) {
    remainingComparisonCount += COMPARISONS_PER_KEY + name.length();
    for (Segment segment : segments) {
      remainingComparisonCount -= segment.countComparisons(name);
    }
    if (remainingComparisonCount < 0) {
      throw WulanException.createIllegalArgument(
          "[filter_path] needs over %d comparisons plus about %d for each key of this response; use fewer names with a wildcard, or request fewer results"
              .formatted(BASE_COMPARISON_COUNT, COMPARISONS_PER_KEY));
    }
  }

  private static Set<Segment> descendPaths(Set<Segment> segments, String name) {
    Set<Segment> nextSegments = new HashSet<>();
    for (Segment segment : segments) {
      if (segment.isAnyDepth) {
        nextSegments.add(segment);
      }
      Segment plainChild = segment.plainChildren.get(name);
      if (plainChild != null) {
        plainChild.addTo(nextSegments);
      }
      for (Map.Entry<String, Segment> child : segment.wildcardChildren.entrySet()) {
        if (Wildcards.matchesPattern(child.getKey(), name)) {
          child.getValue().addTo(nextSegments);
        }
      }
    }
    return nextSegments;
  }

  private static boolean hasEnd(Set<Segment> segments) {
    for (Segment segment : segments) {
      if (segment.isEnd) {
        return true;
      }
    }
    return false;
  }
}
