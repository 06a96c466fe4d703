package wulan.replication.write;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.script.CompiledScript;
import wulan.script.JsonValues;
import wulan.script.ScriptFailures;
import wulan.script.ScriptRunner;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.Conversions;
import wulan.script.library.Execution;

/**
 * Runs the scripts of one request on a primary, off the loop. A run that exceeds {@link
 * #MAX_BATCHED_STEP_COUNT} is stopped, and repeated as a {@link SlowScript} outside of the batch.
 */
final class UpdateScriptRunner {
  /** What the script has left in {@code ctx.op}. */
  enum Decision {
    INDEX,
    NOOP,
    DELETE
  }

  /**
   * The variable {@code ctx} before a run.
   *
   * @param version null for an upsert
   */
  record Input(
      String index, String id, @Nullable String routing, @Nullable Long version, byte[] source) {
    boolean hasSameContent(Input other) {
      return index.equals(other.index)
          && id.equals(other.id)
          && Objects.equals(routing, other.routing)
          && Objects.equals(version, other.version)
          && Arrays.equals(source, other.source);
    }
  }

  /** {@code source} is that of the input unless the decision is to index. */
  record Output(Decision decision, byte[] source) {}

  private static final long MAX_BATCHED_STEP_COUNT = 250_000;

  /** A run in a batch counts at least one step for each such duration, so it ends after 5 ms. */
  private static final long NANOS_PER_STEP = 20;

  private final PendingWrite write;
  private final long batchMillis;
  private final BatchBudget budget;
  private final LongSupplier clock;

  /** The work of every run, a failed one included, counts in {@code budget}. */
  UpdateScriptRunner(PendingWrite write, long batchMillis, BatchBudget budget, LongSupplier clock) {
    this.write = write;
    this.batchMillis = batchMillis;
    this.budget = budget;
    this.clock = clock;
  }

  /**
   * Returns null, and defers the item in the budget, if the script is slow. A failure of the script
   * is a 400, and a lack of memory a 429.
   */
  @Nullable Output runScript(Script script, int itemIndex, Input input) {
    long nowMillis = write.getScriptMillis(itemIndex, batchMillis);
    SlowScript finished = write.slowScript;
    Output output =
        finished != null && finished.hasResultFor(itemIndex, input)
            ? finished.getOutput()
            : new BatchedRun(nowMillis).runScript(script, input);
    if (output == null) {
      budget.deferItem(
          new SlowScript(itemIndex, input, () -> runWithoutBatchLimit(script, input, nowMillis)));
    } else {
      budget.addProcessedBytes(script.estimateBytes() + output.source.length);
    }
    return output;
  }

  /** A run that is stopped at {@link #MAX_BATCHED_STEP_COUNT}. */
  private final class BatchedRun {
    private @Nullable ScriptRunner runner;
    private long startNanos;
    private boolean stopped;
    private final long nowMillis;

    BatchedRun(long nowMillis) {
      this.nowMillis = nowMillis;
    }

    @Nullable Output runScript(Script script, Input input) {
      long compileStartNanos = clock.getAsLong();
      try {
        return runInTask(() -> computeOutput(startRunner(script), script, input, nowMillis));
      } catch (WulanException failure) {
        if (stopped) {
          return null;
        }
        budget.addProcessedBytes(script.estimateBytes());
        throw failure;
      } finally {
        budget.addScriptSteps(countStepsSince(compileStartNanos));
      }
    }

    private ScriptRunner startRunner(Script script) {
      ScriptRunner started = createRunner(script, nowMillis, this::checkLimit);
      runner = started;
      startNanos = clock.getAsLong();
      return started;
    }

    private void checkLimit() {
      if (countStepsSince(startNanos) > MAX_BATCHED_STEP_COUNT) {
        stopped = true;
        throw WulanException.createRejection("the script exceeds the steps of a batch");
      }
    }

    private long countStepsSince(long sinceNanos) {
      return Math.max(
          runner == null ? 0 : runner.getStepCount(),
          (clock.getAsLong() - sinceNanos) / NANOS_PER_STEP);
    }
  }

  private static Output runWithoutBatchLimit(Script script, Input input, long nowMillis) {
    return runInTask(
        () -> computeOutput(createRunner(script, nowMillis, () -> {}), script, input, nowMillis));
  }

  private static ScriptRunner createRunner(Script script, long nowMillis, Runnable check) {
    return CompiledScript.compileScript(script.source(), ScriptContext.UPDATE)
        .createRunner(null, nowMillis, check);
  }

  private static Output runInTask(Supplier<Output> run) {
    try {
      return TaskMemory.runTask(run::get);
    } catch (WulanException failure) {
      throw failure.hasType(ScriptFailures.TYPE)
          ? failure
              .getFailure()
              .wrapFailure(
                  "illegal_argument_exception",
                  "failed to execute script: " + failure.getFailure().reason())
              .toException()
          : failure;
    }
  }

  private static Output computeOutput(
      ScriptRunner runner, Script script, Input input, long nowMillis) {
    Map<String, @Nullable Object> metadata = new HashMap<>();
    metadata.put("_index", input.index);
    metadata.put("_id", input.id);
    metadata.put("_routing", input.routing);
    metadata.put("_version", input.version);
    JsonValues converter = new JsonValues();
    Map<String, @Nullable Object> ctx = new HashMap<>(metadata);
    ctx.put("_source", converter.parseSource(input.source));
    ctx.put("_now", nowMillis);
    ctx.put("op", input.version == null ? "create" : "index");
    runner.getVariables().ctx = ctx;
    // Each run gets its own params, because it can change them or add them to the source.
    runner.getVariables().params = converter.copyParams(script.params());
    return runner.computeValue(
        (execution, _) -> {
          checkMetadata(metadata, ctx);
          Decision decision = parseDecision(ctx.get("op"));
          return new Output(
              decision,
              decision == Decision.INDEX ? writeSource(converter, execution, ctx) : input.source);
        });
  }

  private static byte[] writeSource(
      JsonValues converter, Execution execution, Map<String, @Nullable Object> ctx) {
    return converter.writeJson(execution, Conversions.requireType(ctx.get("_source"), Map.class));
  }

  private static void checkMetadata(
      Map<String, @Nullable Object> metadata, Map<String, @Nullable Object> ctx) {
    metadata.forEach(
        (name, value) -> {
          if (!Objects.equals(value, ctx.get(name))) {
            throw new IllegalArgumentException("changing [ctx." + name + "] is not supported");
          }
        });
  }

  private static Decision parseDecision(@Nullable Object operation) {
    return switch (Conversions.requireType(operation, String.class)) {
      case "index", "create" -> Decision.INDEX;
      case "none", "noop" -> Decision.NOOP;
      case "delete" -> Decision.DELETE;
      default ->
          throw new IllegalArgumentException(
              "[ctx.op] must be [index], [create], [noop], [none] or [delete], but was ["
                  + operation
                  + "]");
    };
  }
}
