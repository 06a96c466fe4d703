package wulan.engine.analysis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Locale;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;

/**
 * An analyzer or normalizer of an index.
 *
 * @param terms gives the terms and positions of {@code analyzer}, usually faster
 * @param lowercasesAscii whether normalizing an ASCII text only lowercases it
 * @param knownIndexable tells, without analyzing a text, that Lucene accepts its tokens: terms are
 *     short, offsets never go backwards, and there is at most one position for each character
 * @param expansionFactor how many times its tokens repeat a character of the text: an upper bound
 *     for a text that is {@code knownIndexable}, and otherwise an estimate
 * @param hasDistinctPositions whether each token is known to have a position of its own
 */
public record NamedAnalyzer(
    String name,
    Analyzer analyzer,
    TermSource terms,
    boolean lowercasesAscii,
    Predicate<String> knownIndexable,
    int expansionFactor,
    boolean hasDistinctPositions,
    int positionIncrementGap) {
  /** Returns the term of {@code text} under this normalizer. */
  public BytesRef normalizeText(String text) {
    return lowercasesAscii && isAscii(text)
        ? new BytesRef(text.toLowerCase(Locale.ROOT).getBytes(US_ASCII))
        : analyzer.normalize("", text);
  }

  private static boolean isAscii(String text) {
    int bits = 0;
    for (int index = 0; index < text.length(); index++) {
      bits |= text.charAt(index);
    }
    return bits < 0x80;
  }
}
