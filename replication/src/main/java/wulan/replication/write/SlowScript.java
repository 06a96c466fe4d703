package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.write.UpdateScriptRunner.Input;
import wulan.replication.write.UpdateScriptRunner.Output;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;

/**
 * The run of one item's script outside of a batch. A later batch uses its result only if the item
 * has the same input there, so the result is right whatever was written in between.
 */
final class SlowScript implements Deferral {
  final int itemIndex;
  final Input input;

  /** The update memory of the batch that has read {@link #input}. Data loop only. */
  MemoryBudget.@Nullable Reservation memory;

  private final Supplier<Output> run;
  private volatile @Nullable Output output;
  private volatile @Nullable WulanException failure;

  SlowScript(int itemIndex, Input input, Supplier<Output> run) {
    this.itemIndex = itemIndex;
    this.input = input;
    this.run = run;
  }

  /** Blocks for up to the CPU time limit of a script. */
  void computeResult() {
    try {
      output = run.get();
    } catch (RuntimeException exception) {
      failure = WulanException.convertException(exception);
    }
  }

  boolean hasResultFor(int currentItemIndex, Input currentInput) {
    return (output != null || failure != null)
        && itemIndex == currentItemIndex
        && input.hasSameContent(currentInput);
  }

  /** Returns the output, or throws the failure of the run. */
  Output getOutput() {
    WulanException runFailure = failure;
    if (runFailure != null) {
      throw runFailure;
    }
    return requireNonNull(output);
  }
}
