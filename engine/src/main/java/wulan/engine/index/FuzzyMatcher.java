package wulan.engine.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * Finds the terms within one or two edits of a query term, with the similarities of Lucene's {@code
 * FuzzyTermsEnum}. It needs no automaton: it computes the edit distances of 64 {@link
 * TermSignatures} at a time, and reads only the terms whose signatures are near. Immutable.
 */
public final class FuzzyMatcher {
  public record Match(BytesRef term, int editCount, float similarity) {}

  /**
   * For a longer term, the signatures accept all terms with a similar start, which an automaton
   * would skip.
   */
  public static final int MAX_SELECTIVE_LENGTH = TermSignatures.LENGTH + 2;

  private static final int MAX_EDIT_COUNT = 2;

  private final int[] characters;

  /** The symbol masks of {@link #characters}, between {@link #MAX_EDIT_COUNT} zeros and more. */
  private final long[] masks;

  private final int maxEditCount;
  private final int prefixLength;
  private final boolean hasTranspositions;

  /**
   * @param prefixLength the number of leading characters that allow no edit
   * @param hasTranspositions whether exchanging two neighbors is one edit
   */
  public FuzzyMatcher(
      BytesRef term, int maxEditCount, int prefixLength, boolean hasTranspositions) {
    int[] buffer = new int[term.length];
    characters = Arrays.copyOf(buffer, TermSignatures.readCharacters(term, buffer));
    int[] padded = new int[MAX_SELECTIVE_LENGTH + 2 * MAX_EDIT_COUNT];
    System.arraycopy(
        characters, 0, padded, MAX_EDIT_COUNT, Math.min(characters.length, MAX_SELECTIVE_LENGTH));
    masks = TermSignatures.createMasks(padded);
    this.maxEditCount = maxEditCount;
    this.prefixLength = Math.min(prefixLength, characters.length);
    this.hasTranspositions = hasTranspositions;
  }

  /** Returns the matches among the first {@code termCount} terms, in ascending order. */
  public List<Match> findMatches(
      TermSignatures signatures, int termCount, IntFunction<BytesRef> termsById) {
    Cancellation cancellation = Cancellation.getCurrent();
    List<Match> matches = new ArrayList<>();
    int[] candidate = new int[characters.length + maxEditCount + 1];
    int[] distances = new int[3 * (characters.length + 1)];
    for (int group = 0; group < Math.ceilDiv(termCount, Long.SIZE); group++) {
      long terms =
          selectCandidates(signatures, group) & TermSignatures.selectTerms(group, termCount);
      cancellation.countSteps(1 + Long.bitCount(terms));
      for (; terms != 0; terms &= terms - 1) {
        addMatch(
            termsById.apply(group * Long.SIZE + Long.numberOfTrailingZeros(terms)),
            candidate,
            distances,
            matches);
      }
    }
    matches.sort(Comparator.comparing(Match::term));
    return matches;
  }

  /** Returns the matches among {@code terms}, in ascending order. Lucene's terms are all read. */
  public List<Match> findMatches(Terms terms) throws IOException {
    if (terms instanceof FieldTerms signed) {
      return signed.findSimilarTerms(this);
    }
    List<Match> matches = new ArrayList<>();
    int[] candidate = new int[characters.length + maxEditCount + 1];
    int[] distances = new int[3 * (characters.length + 1)];
    TermsEnum cursor = terms.iterator();
    for (BytesRef term = cursor.next(); term != null; term = cursor.next()) {
      addMatch(term, candidate, distances, matches);
    }
    return matches;
  }

  /**
   * Adds {@code term} if it is near enough. {@code candidate} and {@code distances} are buffers.
   */
  private void addMatch(BytesRef term, int[] candidate, int[] distances, List<Match> matches) {
    int length = TermSignatures.readCharacters(term, candidate);
    int editCount = countEdits(candidate, length, distances);
    if (editCount <= maxEditCount) {
      float similarity =
          editCount == 0 ? 1 : 1 - (float) editCount / Math.min(length, characters.length);
      matches.add(new Match(BytesRef.deepCopyOf(term), editCount, similarity));
    }
  }

  /**
   * Simulates the nondeterministic Levenshtein automaton on the symbols of a group, in which both
   * the terms and the query continue with zeros. A state has a bit for each term that reaches it.
   * Its name is its highest number of edits, and by how many characters the query is ahead of the
   * term or behind it.
   */
  private long selectCandidates(TermSignatures signatures, int group) {
    long exact = -1L;
    long oneBehind = 0;
    long one = -1L;
    long oneAhead = -1L;
    long twoFarBehind = 0;
    long twoBehind = 0;
    long two = -1L;
    long twoAhead = -1L;
    long twoFarAhead = -1L;
    // The terms whose previous symbol has started a transposition in that state.
    long swapExact = 0;
    long swapBehind = 0;
    long swap = 0;
    long swapAhead = 0;
    long candidates = -1L;
    int end = Math.min(TermSignatures.LENGTH, characters.length + maxEditCount + 1);
    for (int position = 0; position < end && candidates != 0; position++) {
      TermSignatures.Symbols symbols = signatures.readSymbols(position, group);
      long farBehindMatches = maxEditCount == 1 ? 0 : symbols.matchSymbol(masks, position);
      long behindMatches = symbols.matchSymbol(masks, position + 1);
      long matches = symbols.matchSymbol(masks, position + 2);
      long aheadMatches = symbols.matchSymbol(masks, position + 3);
      long farAheadMatches = maxEditCount == 1 ? 0 : symbols.matchSymbol(masks, position + 4);

      // A state is reached by a match, a substitution, an insertion, a transposition or a deletion.
      long newExact = exact & matches;
      long newOneBehind = (oneBehind & behindMatches) | exact;
      long newOne = (one & matches) | exact | (swapExact & behindMatches);
      long newOneAhead = (oneAhead & aheadMatches) | newExact;
      twoFarBehind = (twoFarBehind & farBehindMatches) | oneBehind;
      twoBehind = (twoBehind & behindMatches) | oneBehind | one | (swapBehind & farBehindMatches);
      two = (two & matches) | one | oneAhead | (swap & behindMatches) | newOneBehind;
      twoAhead = (twoAhead & aheadMatches) | oneAhead | (swapAhead & matches) | newOne;
      twoFarAhead = (twoFarAhead & farAheadMatches) | newOneAhead;
      swapExact = exact & aheadMatches;
      swapBehind = oneBehind & matches;
      swap = one & aheadMatches;
      swapAhead = oneAhead & farAheadMatches;
      exact = newExact;
      oneBehind = newOneBehind;
      one = newOne;
      oneAhead = newOneAhead;

      candidates &=
          position < prefixLength
              ? exact
              : maxEditCount == 1
                  ? oneBehind | one | oneAhead
                  : twoFarBehind | twoBehind | two | twoAhead | twoFarAhead;
    }
    return candidates;
  }

  /**
   * Returns the optimal string alignment distance of the first {@code length} characters of {@code
   * candidate}, or any value above the limit if it is. {@code distances} holds three rows.
   */
  private int countEdits(int[] candidate, int length, int[] distances) {
    if (Math.abs(length - characters.length) > maxEditCount
        || length < prefixLength
        || !Arrays.equals(candidate, 0, prefixLength, characters, 0, prefixLength)) {
      return Integer.MAX_VALUE;
    }
    int width = characters.length + 1;
    int row = 0;
    int previousRow = width;
    int earlierRow = 2 * width;
    for (int j = prefixLength; j < width; j++) {
      distances[j] = j - prefixLength;
    }
    for (int i = prefixLength; i < length; i++) {
      int freeRow = earlierRow;
      earlierRow = previousRow;
      previousRow = row;
      row = freeRow;
      distances[row + prefixLength] = i + 1 - prefixLength;
      for (int j = prefixLength; j < characters.length; j++) {
        int distance =
            Math.min(
                distances[previousRow + j] + (candidate[i] == characters[j] ? 0 : 1),
                1 + Math.min(distances[previousRow + j + 1], distances[row + j]));
        boolean isTransposed =
            hasTranspositions
                && Math.min(i, j) > prefixLength
                && candidate[i] == characters[j - 1]
                && candidate[i - 1] == characters[j];
        distances[row + j + 1] =
            isTransposed ? Math.min(distance, distances[earlierRow + j - 1] + 1) : distance;
      }
    }
    return distances[row + characters.length];
  }
}
