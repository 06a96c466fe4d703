package wulan.runtime;

import java.util.Collection;
import java.util.List;

/** Matches names against patterns in which {@code *} stands for any run of characters. */
public final class Wildcards {
  private Wildcards() {}

  public static boolean isPattern(String text) {
    return text.indexOf('*') >= 0;
  }

  public static boolean matchesPattern(String pattern, String name) {
    if (!isPattern(pattern)) {
      return pattern.equals(name);
    }
    String[] literals = pattern.split("\\*", -1);
    if (!name.startsWith(literals[0])) {
      return false;
    }
    int offset = literals[0].length();
    for (int i = 1; i < literals.length - 1; i++) {
      int matchIndex = name.indexOf(literals[i], offset);
      if (matchIndex < 0) {
        return false;
      }
      offset = matchIndex + literals[i].length();
    }
    String suffix = literals[literals.length - 1];
    return name.length() - offset >= suffix.length() && name.endsWith(suffix);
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

  public static boolean matchesAny(Collection<String> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> matchesPattern(pattern, name));
  }
}
