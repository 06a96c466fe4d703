package wulan.api.query;

import org.jspecify.annotations.Nullable;

/**
 * The edit distance allowed for a term, and the limits on its expansion.
 *
 * @param oneEditLength the shortest term, in code points, that allows one edit
 * @param twoEditLength the shortest term that allows two edits
 */
public record Fuzziness(
    int oneEditLength,
    int twoEditLength,
    int prefixLength,
    int maxExpansions,
    boolean transpositions,
    @Nullable String rewrite) {
  public int getMaxEdits(String term) {
    int length = term.codePointCount(0, term.length());
    return length >= twoEditLength ? 2 : length >= oneEditLength ? 1 : 0;
  }

  /** Returns these options with a distance that does not depend on the term; at most 2 is used. */
  public Fuzziness withFixedEdits(int editCount) {
    return new Fuzziness(
        editCount >= 1 ? 0 : Integer.MAX_VALUE,
        editCount >= 2 ? 0 : Integer.MAX_VALUE,
        prefixLength,
        maxExpansions,
        transpositions,
        rewrite);
  }
}
