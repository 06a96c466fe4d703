package wulan.engine.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharFilter;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * Stops a character filter before its output exhausts the heap, in queries as in documents. Lucene
 * keeps at least 10 bytes for each added character, so the limit is a fraction of the heap.
 */
final class ExpansionLimits {
  static final long MAX_ADDED_CHARACTER_COUNT = Runtime.getRuntime().maxMemory() / 128;

  private ExpansionLimits() {}

  /** Applies {@code filter}, which streams its output, and counts what it adds. */
  static Reader limitOutput(Reader input, UnaryOperator<Reader> filter) {
    CountingFilter countedInput = new CountingFilter(input, null);
    return new CountingFilter(filter.apply(countedInput), countedInput);
  }

  /** Checks the input of {@code pattern_replace}, which builds its whole output at once. */
  static Reader limitReplacements(Reader input, Pattern pattern, String replacement) {
    return new PassThroughFilter(input) {
      private @Nullable Reader checkedText;

      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        if (checkedText == null) {
          String text = this.input.readAllAsString();
          checkReplacements(text, pattern, replacement);
          checkedText = new StringReader(text);
        }
        return checkedText.read(buffer, offset, length);
      }
    };
  }

  private static void checkReplacements(String text, Pattern pattern, String replacement) {
    if ((text.length() + 1L) * replacement.length() <= MAX_ADDED_CHARACTER_COUNT) {
      return;
    }
    long referenceCount = replacement.chars().filter(character -> character == '$').count();
    long addedCount = 0;
    for (Matcher matcher = pattern.matcher(text); matcher.find(); ) {
      addedCount += replacement.length() + (referenceCount - 1) * (matcher.end() - matcher.start());
      checkAddedCount(addedCount);
    }
  }

  private static void checkAddedCount(long addedCount) {
    if (addedCount > MAX_ADDED_CHARACTER_COUNT) {
      throw WulanException.createIllegalArgument(
          "a character filter adds more than "
              + MAX_ADDED_CHARACTER_COUNT
              + " characters to one text, which this node's heap cannot hold");
    }
  }

  private abstract static class PassThroughFilter extends CharFilter {
    PassThroughFilter(Reader input) {
      super(input);
    }

    @Override
    protected int correct(int offset) {
      return offset;
    }
  }

  /** Counts characters, and limits their excess over those of {@code source}, if there is one. */
  private static final class CountingFilter extends PassThroughFilter {
    private final @Nullable CountingFilter source;
    private long characterCount;

    CountingFilter(Reader input, @Nullable CountingFilter source) {
      super(input);
      this.source = source;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = input.read(buffer, offset, length);
      characterCount += Math.max(0, count);
      if (source != null) {
        checkAddedCount(characterCount - source.characterCount);
      }
      return count;
    }
  }
}
