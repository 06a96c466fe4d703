package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.PipelineValue;
import wulan.api.aggregation.AggregationType.BucketScript;
import wulan.runtime.WulanException;
import wulan.script.CompiledScript;
import wulan.script.ScriptRunner;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.Conversions;
import wulan.script.library.FieldValues;

/** Runs the {@code bucket_script} and {@code bucket_selector} aggregations of one response. */
final class BucketScripts {
  /**
   * The steps of all runs together, because they occupy a thread that reduces other searches too.
   */
  private static final long MAX_STEP_COUNT = 10_000_000;

  private final IdentityHashMap<BucketScript, ScriptRunner> runners = new IdentityHashMap<>();
  private final Runnable cancellationCheck;

  /** {@code cancellationCheck} runs regularly during a script, and throws to stop it. */
  BucketScripts(Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Returns the buckets that remain. A computed value replaces the child at {@code resultIndex}.
   */
  List<Bucket> applyScript(
      BucketScript script,
      int resultIndex,
      List<Bucket> buckets,
      Function<String, ToDoubleFunction<Bucket>> pathResolver) {
    ScriptRunner runner = runners.computeIfAbsent(script, this::createRunner);
    Map<String, ToDoubleFunction<Bucket>> getters = new LinkedHashMap<>();
    script.paths().forEach((name, path) -> getters.put(name, pathResolver.apply(path)));
    List<Bucket> remaining = new ArrayList<>(buckets.size());
    for (Bucket bucket : buckets) {
      boolean hasGap = false;
      for (Map.Entry<String, ToDoubleFunction<Bucket>> getter : getters.entrySet()) {
        double value = getter.getValue().applyAsDouble(bucket);
        hasGap |= Double.isNaN(value);
        runner.setParam(getter.getKey(), value);
      }
      if (!script.isSelector() && !hasGap) {
        Double value =
            runner.<@Nullable Double>computeValue(
                (_, result) -> result == null ? null : Conversions.toDouble(result));
        if (value != null) {
          bucket.children().set(resultIndex, new PipelineValue(value, List.of()));
        }
      }
      if (!script.isSelector() || runner.computeBoolean()) {
        remaining.add(bucket);
      }
    }
    return remaining;
  }

  private ScriptRunner createRunner(BucketScript script) {
    return CompiledScript.compileScript(
            script.script().source(),
            script.isSelector() ? ScriptContext.BUCKET_SELECTOR : ScriptContext.BUCKET_VALUE,
            script.script().params(),
            _ -> FieldValues.Kind.OTHER)
        .createRunner(null, 0, this::checkSteps);
  }

  private void checkSteps() {
    cancellationCheck.run();
    if (runners.values().stream().mapToLong(ScriptRunner::getStepCount).sum() > MAX_STEP_COUNT) {
      throw WulanException.createIllegalArgument(
          "the bucket scripts of a search exceed the limit of " + MAX_STEP_COUNT + " steps");
    }
  }
}
