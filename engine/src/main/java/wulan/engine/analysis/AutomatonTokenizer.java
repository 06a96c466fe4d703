package wulan.engine.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;

/**
 * The tokenizers {@code simple_pattern} and {@code simple_pattern_split}. They give the tokens of
 * Lucene's, and count their steps, because a failed match scans the text again from the next
 * offset.
 */
final class AutomatonTokenizer extends Tokenizer {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
  private final FilterSteps steps = new FilterSteps("simple_pattern");
  private final CharacterRunAutomaton automaton;
  private final boolean matchesSeparators;
  private String text = "";
  private int offset;

  AutomatonTokenizer(CharacterRunAutomaton automaton, boolean matchesSeparators) {
    this.automaton = automaton;
    this.matchesSeparators = matchesSeparators;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    text = input.readAllAsString();
    offset = 0;
    steps.startText();
    steps.addInput(0, text.length());
  }

  @Override
  public boolean incrementToken() {
    int unmatchedStart = offset;
    while (offset < text.length()) {
      int start = offset;
      int end = findLongestMatch(start);
      offset = end > start ? end : text.offsetByCodePoints(start, 1);
      if (end == start) {
        continue;
      } else if (!matchesSeparators) {
        return emitToken(start, end);
      } else if (unmatchedStart < start) {
        return emitToken(unmatchedStart, start);
      }
      unmatchedStart = end;
    }
    return matchesSeparators && unmatchedStart < offset && emitToken(unmatchedStart, offset);
  }

  @Override
  public void end() throws IOException {
    super.end();
    offsets.setOffset(correctOffset(offset), correctOffset(offset));
  }

  @Override
  public void close() throws IOException {
    super.close();
    text = "";
  }

  /** Returns the end of the longest match at {@code start}, or {@code start} if there is none. */
  private int findLongestMatch(int start) {
    int matchEnd = start;
    int index = start;
    for (int state = 0; state >= 0 && index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint);
      state = automaton.step(state, codePoint);
      if (state >= 0 && automaton.isAccept(state)) {
        matchEnd = index;
      }
    }
    steps.chargeSteps(index - start);
    return matchEnd;
  }

  private boolean emitToken(int start, int end) {
    clearAttributes();
    term.append(text, start, end);
    offsets.setOffset(correctOffset(start), correctOffset(end));
    return true;
  }
}
