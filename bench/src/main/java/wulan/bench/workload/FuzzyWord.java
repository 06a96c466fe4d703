package wulan.bench.workload;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The words that a query word matches with {@code "fuzziness": "AUTO"}. Thread-safe. */
final class FuzzyWord {
  /** The default {@code max_expansions}. */
  private static final int MAX_EXPANSION_COUNT = 50;

  private final String text;
  private final int maxEditCount;
  private @Nullable Set<String> certainExpansions;

  FuzzyWord(String text) {
    this.text = text;
    maxEditCount = text.length() < 3 ? 0 : text.length() < 6 ? 1 : 2;
  }

  String getText() {
    return text;
  }

  /** Returns whether {@code word} is within the edit distance. */
  boolean mayExpandTo(String word) {
    return Math.abs(word.length() - text.length()) <= maxEditCount
        && countEdits(word) <= maxEditCount;
  }

  /** Returns whether {@code word} is among the most similar words of any shard that has it. */
  synchronized boolean mustExpandTo(String word) {
    if (certainExpansions == null) {
      List<String> candidates = Vocabulary.listWords().filter(this::mayExpandTo).toList();
      double[] similarities =
          candidates.stream().mapToDouble(this::computeSimilarity).sorted().toArray();
      double excludedSimilarity =
          similarities.length <= MAX_EXPANSION_COUNT
              ? Double.NEGATIVE_INFINITY
              : similarities[similarities.length - MAX_EXPANSION_COUNT - 1];
      certainExpansions =
          candidates.stream()
              .filter(candidate -> computeSimilarity(candidate) > excludedSimilarity)
              .collect(Collectors.toSet());
    }
    return certainExpansions.contains(word);
  }

  private double computeSimilarity(String word) {
    return 1 - (double) countEdits(word) / Math.min(word.length(), text.length());
  }

  /** Returns the optimal string alignment distance, in which a transposition is one edit. */
  private int countEdits(String word) {
    int[][] distances = new int[text.length() + 1][word.length() + 1];
    for (int i = 0; i <= text.length(); i++) {
      for (int j = 0; j <= word.length(); j++) {
        if (i == 0 || j == 0) {
          distances[i][j] = i + j;
          continue;
        }
        int distance =
            Math.min(
                distances[i - 1][j - 1] + (text.charAt(i - 1) == word.charAt(j - 1) ? 0 : 1),
                1 + Math.min(distances[i - 1][j], distances[i][j - 1]));
        boolean isTransposed =
            i > 1
                && j > 1
                && text.charAt(i - 1) == word.charAt(j - 2)
                && text.charAt(i - 2) == word.charAt(j - 1);
        distances[i][j] = isTransposed ? Math.min(distance, distances[i - 2][j - 2] + 1) : distance;
      }
    }
    return distances[text.length()][word.length()];
  }
}
