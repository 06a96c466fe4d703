package wulan.engine.analysis;

import java.io.IOException;
import java.io.Reader;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharFilter;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.regex.StepBudget;

/**
 * Counts the characters that character filters add to a text, in queries as in documents. It stops
 * a filter before its output exhausts the heap, and reports the growth to an observer.
 */
public final class ExpansionLimits {
  /** The heap that Lucene keeps for each added character. */
  private static final int CHARACTER_BYTES = 8;

  private static final long MAX_ADDED_CHARACTER_COUNT =
      NodeMemory.measureProcess().getCharFilterBytes() / CHARACTER_BYTES;

  /** A copy must index what a primary with a larger heap has accepted. */
  private static final long MAX_STORED_CHARACTER_COUNT =
      NodeMemory.measureProcess().getDocumentIndexingBytes() / CHARACTER_BYTES;

  /** Growth is reported in steps of at least this many characters. */
  static final int REPORT_STEP_LENGTH = 4096;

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

  /** The characters that one filter has added to one text. */
  static final class Growth {
    /** Read here, because a regular expression can continue on another thread. */
    private final LongConsumer observer = GROWTH_OBSERVER.orElse(_ -> {});

    private final long maxCount =
        StepBudget.isInStoredScope() ? MAX_STORED_CHARACTER_COUNT : MAX_ADDED_CHARACTER_COUNT;
    private long reportedCount;

    void recordTotal(long addedCount) {
      if (addedCount - reportedCount < REPORT_STEP_LENGTH) {
        return;
      }
      observer.accept(addedCount - reportedCount);
      reportedCount = addedCount;
      if (addedCount > maxCount) {
        throw WulanException.createIllegalArgument(
            "a token filter or a character filter adds more than "
                + maxCount
                + " characters to one text, which this node's heap cannot hold");
      }
    }
  }

  /** Counts characters, and limits their excess over those of {@code source}, if there is one. */
  private static final class CountingFilter extends CharFilter {
    private final @Nullable CountingFilter source;
    private final Growth growth = new Growth();
    private long characterCount;

    CountingFilter(Reader input, @Nullable CountingFilter source) {
      super(input);
      this.source = source;
    }

    @Override
    protected int correct(int offset) {
      return offset;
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
