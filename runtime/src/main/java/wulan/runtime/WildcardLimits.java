package wulan.runtime;

import java.util.Collection;

/**
 * Bounds the patterns of a request, because each is compared with the name of every index, alias or
 * field. The limits do not apply inside {@link OptionLimits#parseAccepted}.
 *
 * <p>Each {@code *} and each {@code _all} counts as a wildcard. In a list with an exclusion, each
 * plain name does too, because the order of the entries then decides the result.
 */
public final class WildcardLimits {
  public static final int MAX_COUNT_PER_LIST = 1024;
  public static final int MAX_COUNT_PER_REQUEST = 10_000;

  private WildcardLimits() {}

  /** Returns {@code patterns}, or throws a 400 if they have too many wildcards for one list. */
  public static <T extends Collection<String>> T checkList(String optionName, T patterns) {
    checkCount(optionName, countWildcards(optionName, patterns), MAX_COUNT_PER_LIST);
    return patterns;
  }

  /** Throws a 400 if the {@code lists} of one request have too many wildcards together. */
  public static void checkTotal(String optionName, Iterable<? extends Collection<String>> lists) {
    long totalCount = 0;
    for (Collection<String> patterns : lists) {
      totalCount += countWildcards(optionName, patterns);
      checkCount(optionName, totalCount, MAX_COUNT_PER_REQUEST);
    }
  }

  /** Also limits the length of each pattern, since a comparison takes time linear in it. */
  private static long countWildcards(String optionName, Collection<String> patterns) {
    long wildcardCount = 0;
    int nameCount = 0;
    boolean hasExclusion = false;
    for (String pattern : patterns) {
      hasExclusion |= pattern.startsWith("-");
      if (Wildcards.isPattern(pattern)) {
        OptionLimits.checkLength(optionName, pattern.length());
        for (int index = 0; index < pattern.length(); index++) {
          wildcardCount += pattern.charAt(index) == '*' ? 1 : 0;
        }
      } else if (pattern.equals("_all")) {
        wildcardCount++;
      } else {
        nameCount++;
      }
    }
    return wildcardCount + (hasExclusion ? nameCount : 0);
  }

  private static void checkCount(String optionName, long wildcardCount, int maxCount) {
    if (wildcardCount > maxCount && !OptionLimits.isAccepted()) {
      throw WulanException.createIllegalArgument(
          "[%s] can have at most %d wildcards, but had at least %d; each [*] counts, and each name in a list with an exclusion"
              .formatted(optionName, maxCount, wildcardCount));
    }
  }
}
