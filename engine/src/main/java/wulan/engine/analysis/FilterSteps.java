package wulan.engine.analysis;

import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;

/**
 * The work of one token filter or tokenizer on one text, in the steps of a {@link StepBudget}. Each
 * character of the text adds to the budget. Not thread-safe.
 */
final class FilterSteps {
  /** Most texts take fewer steps, and so need no budget. */
  private static final int BATCH_STEP_COUNT = 4096;

  private final String filterName;
  private @Nullable StepBudget budget;
  private long pendingStepCount;
  private long pendingLength;

  /** The end offset of the characters that have added to the budget; -1 before the first token. */
  private int grantedOffset = -1;

  FilterSteps(String filterName) {
    this.filterName = filterName;
  }

  void startText() {
    budget = null;
    pendingStepCount = 0;
    pendingLength = 0;
    grantedOffset = -1;
  }

  /** Records the offsets of an input token. The tokens of earlier filters repeat characters. */
  void addInput(int startOffset, int endOffset) {
    pendingLength += Math.max(0, endOffset - (grantedOffset < 0 ? startOffset : grantedOffset));
    grantedOffset = Math.max(grantedOffset, endOffset);
  }

  /** Throws a 400 if the text of a request exceeds its budget, or stops a cancelled search. */
  void chargeSteps(long stepCount) {
    pendingStepCount += stepCount;
    if (pendingStepCount < BATCH_STEP_COUNT) {
      return;
    }
    Cancellation.getCurrent().checkNow();
    if (budget == null) {
      budget = StepBudget.createForText();
    }
    if (!budget.tryChargeFilter(pendingStepCount, (int) pendingLength)) {
      throw WulanException.createIllegalArgument(
          "the analysis component [%s] exceeds the limit of steps for one document or query; shorten the text"
              .formatted(filterName));
    }
    pendingStepCount = 0;
    pendingLength = 0;
  }
}
