package wulan.engine.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.regex.Matcher;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.runtime.regex.BoundedPattern;
import wulan.runtime.regex.StepBudget;

/** The rewriting of the character filter and the token filter {@code pattern_replace}. */
record PatternReplacement(BoundedPattern pattern, String replacement, boolean replacesAll) {
  /**
   * @param lengthChanges for each replacement of another length than its match, its end in the
   *     input and its end in {@code text}
   */
  record Result(String text, IntsRef lengthChanges) {}

  Result replaceMatches(String text, StepBudget budget) {
    ExpansionLimits.Growth growth = new ExpansionLimits.Growth();
    return pattern.applyMatcher(text, budget, matcher -> buildResult(text, matcher, growth));
  }

  /** Returns the character filter, which maps offsets as Lucene's does. */
  Reader createCharFilter(Reader source) {
    return new BaseCharFilter(source) {
      private @Nullable Reader output;

      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        if (output == null) {
          Result result = replaceMatches(input.readAllAsString(), StepBudget.createForText());
          mapOffsets(result.lengthChanges());
          output = new StringReader(result.text());
        }
        return output.read(buffer, offset, length);
      }

      @Override
      protected int correct(int offset) {
        return Math.max(0, super.correct(offset));
      }

      /** The surplus of a longer replacement maps to the last character of its match. */
      private void mapOffsets(IntsRef changes) {
        int previousShift = 0;
        for (int index = 0; index < changes.length; index += 2) {
          int inputEnd = changes.ints[index];
          int outputEnd = changes.ints[index + 1];
          int shift = inputEnd - outputEnd;
          if (shift > previousShift) {
            addOffCorrectMap(outputEnd, shift);
          }
          for (int offset = inputEnd - previousShift; offset < outputEnd; offset++) {
            addOffCorrectMap(offset, inputEnd - 1 - offset);
          }
          previousShift = shift;
        }
      }
    };
  }

  private Result buildResult(String text, Matcher matcher, ExpansionLimits.Growth growth) {
    long referenceCount = replacement.chars().filter(character -> character == '$').count();
    StringBuilder output = new StringBuilder();
    IntsRefBuilder lengthChanges = new IntsRefBuilder();
    int addedCount = 0;
    for (boolean found = matcher.find(); found; found = replacesAll && matcher.find()) {
      // One replacement can repeat a long match many times, so it is counted before it is built.
      growth.recordTotal(
          addedCount
              + replacement.length()
              + (referenceCount - 1) * (matcher.end() - matcher.start()));
      matcher.appendReplacement(output, replacement);
      if (output.length() - matcher.end() != addedCount) {
        addedCount = output.length() - matcher.end();
        lengthChanges.append(matcher.end());
        lengthChanges.append(output.length());
      }
    }
    return new Result(
        output.isEmpty() && addedCount == 0 ? text : matcher.appendTail(output).toString(),
        lengthChanges.get());
  }
}
