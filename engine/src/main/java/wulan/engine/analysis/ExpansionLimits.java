package wulan.engine.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeMemory;
import wulan.runtime.WulanException;

/**
 * Counts the characters that character filters add to a text, in queries as in documents. It stops
 * a filter before its output exhausts the heap, and reports the growth to an observer.
 */
public final class ExpansionLimits {
  /** The heap that Lucene keeps for each added character. */
  private static final int CHARACTER_BYTES = 8;

  private static final long MAX_ADDED_CHARACTER_COUNT =
      NodeMemory.measureProcess().getCharFilterBytes() / CHARACTER_BYTES;

  /** Growth is reported in steps of at least this many characters. */
  private static final int REPORT_STEP_LENGTH = 4096;

  private static final ScopedValue<LongConsumer> GROWTH_OBSERVER = ScopedValue.newInstance();

  private ExpansionLimits() {}

  /**
   * Runs {@code analysis}, and reports to {@code observer} in steps how many characters its filters
   * add. The observer can throw to stop the analysis.
   */
  public static <T> T observeGrowth(LongConsumer observer, Supplier<T> analysis) {
    return ScopedValue.where(GROWTH_OBSERVER, observer).call(analysis::get);
  }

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

  /** Checks each token before the token filter {@code pattern_replace} rewrites it. */
  static TokenStream limitReplacements(TokenStream tokens, Pattern pattern, String replacement) {
    return new TokenFilter(tokens) {
      private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

      @Override
      public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
          return false;
        }
        checkReplacements(term, pattern, replacement);
        return true;
      }
    };
  }

  private static void checkReplacements(CharSequence text, Pattern pattern, String replacement) {
    if ((text.length() + 1L) * replacement.length() < REPORT_STEP_LENGTH) {
      return;
    }
    long referenceCount = replacement.chars().filter(character -> character == '$').count();
    Growth growth = new Growth();
    long addedCount = 0;
    for (Matcher matcher = pattern.matcher(text); matcher.find(); ) {
      addedCount += replacement.length() + (referenceCount - 1) * (matcher.end() - matcher.start());
      growth.recordTotal(addedCount);
    }
  }

  /** The characters that one filter has added to one text. */
  private static final class Growth {
    private long reportedCount;

    void recordTotal(long addedCount) {
      if (addedCount - reportedCount < REPORT_STEP_LENGTH) {
        return;
      }
      if (GROWTH_OBSERVER.isBound()) {
        GROWTH_OBSERVER.get().accept(addedCount - reportedCount);
      }
      reportedCount = addedCount;
      if (addedCount > MAX_ADDED_CHARACTER_COUNT) {
        throw WulanException.createIllegalArgument(
            "a token filter or a character filter adds more than "
                + MAX_ADDED_CHARACTER_COUNT
                + " characters to one text, which this node's heap cannot hold");
      }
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
    private final Growth growth = new Growth();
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
        growth.recordTotal(characterCount - source.characterCount);
      }
      return count;
    }
  }
}
