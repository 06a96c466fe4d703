package wulan.runtime.regex;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import wulan.runtime.WulanException;

/**
 * A regular expression of Java's syntax that a user has supplied. A match that exceeds its {@link
 * StepBudget} or {@link #MAX_FRAME_COUNT} is a 400. Neither limit depends on a clock, the JIT
 * compiler or the caller's stack, so every node gets the same result. Thread-safe.
 */
public final class BoundedPattern {
  /** The longest pattern of a new definition; the compilation of a literal is quadratic. */
  private static final int MAX_LENGTH = 32_768;

  /** The most nested calls of one match. Each repetition of a group takes about eight. */
  private static final int MAX_FRAME_COUNT = 250_000;

  private static final int DEPTH_CHECK_INTERVAL_STEPS = 1 << 16;

  /** The steps that a depth check costs for each frame, which bounds the time of all checks. */
  private static final int STEPS_PER_FRAME = 16;

  /** Holds the interpreted frames of the limit and of one check interval several times over. */
  private static final long LARGE_STACK_BYTES = 512L << 20;

  private static final int MAX_PREVIEW_LENGTH = 200;
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.DROP_METHOD_INFO));

  private final String source;
  private final Pattern pattern;
  private final Pattern probedPattern;
  private final long readStepCount;
  private final long probeStepCount;

  private BoundedPattern(String source, int flags) {
    this.source = source;
    pattern = Pattern.compile(source, flags);
    if ((flags & Pattern.LITERAL) != 0) {
      probedPattern = pattern;
      readStepCount = 1;
      probeStepCount = 1;
    } else {
      PatternProbes probes = new PatternProbes(source, flags);
      probedPattern = Pattern.compile(probes.getProbedPattern(), flags);
      readStepCount = probes.getReadStepCount();
      probeStepCount = probes.getProbeStepCount();
    }
  }

  /** Like {@link Pattern#compile(String, int)}, whatever the size of the caller's stack. */
  public static BoundedPattern compilePattern(String source, int flags) {
    try {
      return new BoundedPattern(source, flags);
    } catch (PatternSyntaxException | StackOverflowError _) {
      // The parser reports a stack overflow as a syntax error.
      return runOnLargeStack(() -> new BoundedPattern(source, flags));
    }
  }

  /** Throws a 400 if {@code source} is too long for a new definition. */
  public static void checkLength(String source) {
    if (source.length() > MAX_LENGTH) {
      throw WulanException.createIllegalArgument(
          "a regular expression can have at most %d characters, but had %d"
              .formatted(MAX_LENGTH, source.length()));
    }
  }

  public int getGroupCount() {
    return probedPattern.matcher("").groupCount();
  }

  public boolean matchesText(String text, StepBudget budget) {
    return applyMatcher(text, budget, Matcher::matches);
  }

  /**
   * Returns the result of {@code operation} on a matcher of {@code text}. After a stack overflow,
   * {@code operation} runs again on another thread, so it must be repeatable.
   */
  public <T> T applyMatcher(String text, StepBudget budget, Function<Matcher, T> operation) {
    if (budget.isUnlimited()) {
      try {
        return operation.apply(pattern.matcher(text));
      } catch (StackOverflowError _) {
        return runOnLargeStack(() -> operation.apply(pattern.matcher(text)));
      }
    }
    long maxStepCount = budget.addText(text.length(), source.length());
    MeteredText attempt = new MeteredText(text, budget, maxStepCount);
    try {
      return attempt.runOperation(operation);
    } catch (StackOverflowError _) {
      MeteredText retry = new MeteredText(text, budget, maxStepCount);
      attempt = retry;
      return runOnLargeStack(() -> retry.runOperation(operation));
    } finally {
      budget.subtractSteps(attempt.stepCount);
    }
  }

  private static <T> T runOnLargeStack(Supplier<T> task) {
    Thread.Builder thread = Thread.ofPlatform().name("regex").daemon().stackSize(LARGE_STACK_BYTES);
    try {
      return CompletableFuture.supplyAsync(task, thread::start).join();
    } catch (CompletionException exception) {
      switch (exception.getCause()) {
        case RuntimeException cause -> throw cause;
        case StackOverflowError _ ->
            throw WulanException.createIllegalArgument("a regular expression is nested too deeply");
        case Error cause -> throw cause;
        case null, default -> throw exception;
      }
    }
  }

  /** Counts the calls of one matcher. */
  private final class MeteredText implements CharSequence {
    private final String text;
    private final StepBudget budget;
    private final long maxStepCount;
    private long stepCount;
    private long nextCheckStepCount;

    MeteredText(String text, StepBudget budget, long maxStepCount) {
      this.text = text;
      this.budget = budget;
      this.maxStepCount = maxStepCount;
      nextCheckStepCount = Math.min(maxStepCount, DEPTH_CHECK_INTERVAL_STEPS);
    }

    <T> T runOperation(Function<Matcher, T> operation) {
      return operation.apply(probedPattern.matcher(this).useTransparentBounds(true));
    }

    @Override
    public char charAt(int index) {
      countSteps(readStepCount);
      return text.charAt(index);
    }

    @Override
    public int length() {
      countSteps(probeStepCount);
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      countSteps(end - start);
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }

    private void countSteps(long count) {
      stepCount += count;
      if (stepCount > nextCheckStepCount) {
        checkLimits();
      }
    }

    private void checkLimits() {
      budget.reportProgress(stepCount);
      if (stepCount > maxStepCount) {
        throw createFailure(
            "exceeds the remaining limit of %d steps; avoid nested or adjacent repetitions of the same characters"
                .formatted(maxStepCount));
      }
      long frameCount =
          STACK_WALKER.walk(
              frames ->
                  frames
                      .map(StackWalker.StackFrame::getDeclaringClass)
                      .dropWhile(type -> type == MeteredText.class)
                      .takeWhile(type -> type != MeteredText.class)
                      .count());
      if (frameCount > MAX_FRAME_COUNT) {
        throw createFailure(
            "exceeds the limit of %d nested calls; repeat a character class instead of a group"
                .formatted(MAX_FRAME_COUNT));
      }
      stepCount += frameCount * STEPS_PER_FRAME;
      nextCheckStepCount = Math.min(maxStepCount, stepCount + DEPTH_CHECK_INTERVAL_STEPS);
    }

    private WulanException createFailure(String problem) {
      budget.markExceeded();
      return WulanException.createIllegalArgument(
          "the regular expression [%s] on a text of %d characters %s"
              .formatted(
                  source.substring(0, Math.min(source.length(), MAX_PREVIEW_LENGTH)),
                  text.length(),
                  problem));
    }
  }
}
