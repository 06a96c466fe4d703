package wulan.runtime;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Matches names against patterns in which {@code *} stands for any run of characters. */
public final class Wildcards {
  private Wildcards() {}

  public static boolean isPattern(String text) {
    return text.indexOf('*') >= 0;
  }

  public static boolean matchesPattern(String pattern, String name) {
    int firstStar = pattern.indexOf('*');
    if (firstStar < 0) {
      return pattern.equals(name);
    }
    int lastStar = pattern.lastIndexOf('*');
    int suffixLength = pattern.length() - lastStar - 1;
    int suffixOffset = name.length() - suffixLength;
    if (suffixOffset < firstStar
        || !name.regionMatches(0, pattern, 0, firstStar)
        || !name.regionMatches(suffixOffset, pattern, lastStar + 1, suffixLength)) {
      return false;
    }
    for (int star = firstStar, offset = firstStar; star < lastStar; ) {
      if (pattern.charAt(star + 1) == '*') {
        star++;
        continue;
      }
      int nextStar = pattern.indexOf('*', star + 1);
      int matchIndex = name.indexOf(pattern.substring(star + 1, nextStar), offset, suffixOffset);
      if (matchIndex < 0) {
        return false;
      }
      offset = matchIndex + nextStar - star - 1;
      star = nextStar;
    }
    return true;
  }

  /** Matches {@code name} against wildcards, {@code _all} and exclusions. No patterns match all. */
  public static boolean matchesExpression(List<String> patterns, String name) {
    boolean matched = patterns.isEmpty();
    for (String pattern : patterns) {
      if (pattern.startsWith("-")) {
        matched &= !matchesPattern(pattern.substring(1), name);
      } else {
        matched |= pattern.equals("_all") || matchesPattern(pattern, name);
      }
    }
    return matched;
  }

  /** As {@link #matchesAny}, in time that is independent of the number of plain names. */
  public static Predicate<String> createMatcher(Collection<String> patterns) {
    Set<String> names = new HashSet<>(patterns);
    List<String> wildcards = patterns.stream().filter(Wildcards::isPattern).toList();
    return name -> names.contains(name) || matchesAny(wildcards, name);
  }

  public static boolean matchesAny(Collection<String> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> matchesPattern(pattern, name));
  }
}
