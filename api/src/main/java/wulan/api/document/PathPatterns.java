package wulan.api.document;

import java.util.List;

/**
 * Matches the patterns of a {@link SourceFilter} against a path that grows by one key at a time.
 * Each step reads only the new key, so that a long key costs nothing for the members below it.
 * Immutable.
 */
final class PathPatterns {
  private static final int[] NO_PROGRESS = {};

  private final List<String> patterns;

  /** The length of the path that has been read. No pattern has selected a part of it. */
  private final int readLength;

  /**
   * Two numbers for each pattern: the index of its last wildcard that the path has reached, and the
   * offset in the path from which the text after that wildcard can start. Empty at the root.
   */
  private final int[] progress;

  PathPatterns(List<String> patterns) {
    this(patterns, 0, NO_PROGRESS);
  }

  private PathPatterns(List<String> patterns, int readLength, int[] progress) {
    this.patterns = patterns;
    this.readLength = readLength;
    this.progress = progress;
  }

  /**
   * Returns whether a pattern matches {@code path} or a part of it that ends before a dot, because
   * a key can contain dots. {@code path} extends the one that has been read.
   */
  boolean selectsPath(CharSequence path) {
    for (int index = 0; index < patterns.size(); index++) {
      if (matchPattern(index, path, NO_PROGRESS)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the matcher for the members of {@code path}, which no pattern selects. */
  PathPatterns enterPath(CharSequence path) {
    if (patterns.isEmpty()) {
      return this;
    }
    int[] newProgress = new int[2 * patterns.size()];
    for (int index = 0; index < patterns.size(); index++) {
      matchPattern(index, path, newProgress);
    }
    return new PathPatterns(patterns, path.length(), newProgress);
  }

  /** Returns whether a pattern can match a path below {@code path}. */
  boolean maySelectBelow(CharSequence path) {
    int length = path.length();
    for (String pattern : patterns) {
      int wildcardIndex = pattern.indexOf('*');
      if ((wildcardIndex >= 0 && wildcardIndex <= length)
          ? hasText(path, 0, pattern, 0, wildcardIndex)
          : length == 0
              || (pattern.startsWith(".", length) && hasText(path, 0, pattern, 0, length))) {
        return true;
      }
    }
    return false;
  }

  /** Stores the pattern's progress in {@code newProgress}, unless that is empty. */
  private boolean matchPattern(int index, CharSequence path, int[] newProgress) {
    String pattern = patterns.get(index);
    int length = path.length();
    int wildcardIndex = pattern.indexOf('*');
    if (wildcardIndex < 0) {
      return pattern.length() > readLength
          && isKeyEnd(path, pattern.length())
          && hasText(path, 0, pattern, 0, pattern.length());
    }
    int offset = wildcardIndex;
    if (progress.length > 0 && progress[2 * index + 1] > 0) {
      wildcardIndex = progress[2 * index];
      offset = progress[2 * index + 1];
    } else if (offset > length || !hasText(path, 0, pattern, 0, offset)) {
      return false;
    }
    // The earliest match of each text between two wildcards leaves the most room for the rest.
    int nextIndex = pattern.indexOf('*', wildcardIndex + 1);
    while (nextIndex >= 0 && offset + nextIndex - wildcardIndex - 1 <= length) {
      if (hasText(path, offset, pattern, wildcardIndex + 1, nextIndex)) {
        offset += nextIndex - wildcardIndex - 1;
        wildcardIndex = nextIndex;
        nextIndex = pattern.indexOf('*', wildcardIndex + 1);
      } else {
        offset++;
      }
    }
    if (newProgress.length > 0) {
      newProgress[2 * index] = wildcardIndex;
      newProgress[2 * index + 1] = offset;
    }
    int suffixLength = pattern.length() - wildcardIndex - 1;
    for (int end = Math.max(readLength + 1, offset + suffixLength);
        nextIndex < 0 && end <= length;
        end++) {
      if (isKeyEnd(path, end)
          && hasText(path, end - suffixLength, pattern, wildcardIndex + 1, pattern.length())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isKeyEnd(CharSequence path, int offset) {
    return offset == path.length() || (offset < path.length() && path.charAt(offset) == '.');
  }

  /** Returns whether {@code path} has a range of {@code pattern} at {@code offset}, which fits. */
  private static boolean hasText(
      CharSequence path, int offset, String pattern, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      if (path.charAt(offset + index - startIndex) != pattern.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
