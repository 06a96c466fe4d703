package wulan.replication.write;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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

/** Runs the scripts of one request on a primary, off the loop. */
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
      String index, String id, @Nullable String routing, @Nullable Long version, byte[] source) {}

  /** {@code source} is that of the input unless the decision is to index. */
  record Output(Decision decision, byte[] source) {}

  /** Resolving a byte of a source takes about as long as this many steps. */
  private static final int STEPS_PER_BYTE = 8;

  private final long nowMillis;
  private final BatchBudget budget;

  /** The work of every run, a failed one included, counts in {@code budget}. */
  UpdateScriptRunner(long nowMillis, BatchBudget budget) {
    this.nowMillis = nowMillis;
    this.budget = budget;
  }

  /** A failure of the script is a 400, and a lack of memory a 429. */
  Output runScript(Script script, Input input) {
    try {
      return TaskMemory.runTask(() -> computeOutput(script, input));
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

  private Output computeOutput(Script script, Input input) {
    budget.addProcessedBytes(script.estimateBytes());
    ScriptRunner runner =
        CompiledScript.compileScript(script.source(), ScriptContext.UPDATE)
            .createRunner(null, nowMillis, () -> {});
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
    runner.getVariables().params = JsonValues.convertParams(script.params(), false);
    try {
      Output output =
          runner.computeValue(
              (execution, _) -> {
                checkMetadata(metadata, ctx);
                Decision decision = parseDecision(ctx.get("op"));
                return new Output(
                    decision,
                    decision == Decision.INDEX
                        ? writeSource(converter, execution, ctx)
                        : input.source);
              });
      budget.addProcessedBytes(output.source.length);
      return output;
    } finally {
      budget.addProcessedBytes(runner.getStepCount() / STEPS_PER_BYTE);
    }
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
