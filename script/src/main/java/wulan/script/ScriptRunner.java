package wulan.script;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import wulan.script.library.Execution;

/** Runs one script repeatedly on one thread. Any failure of a run is a 400. */
public final class ScriptRunner {
  private final String source;
  private final Execution execution;
  private @Nullable Map<String, @Nullable Object> ownParams;

  ScriptRunner(String source, Execution execution) {
    this.source = source;
    this.execution = execution;
  }

  /** Returns the script's variables, which the caller sets before a run. */
  public Execution getVariables() {
    return execution;
  }

  /** Adds or replaces a param that the context does not treat as a constant. */
  public void setParam(String name, @Nullable Object value) {
    if (ownParams == null) {
      ownParams = new HashMap<>(requireNonNull(execution.params));
      execution.params = Collections.unmodifiableMap(ownParams);
    }
    ownParams.put(name, value);
  }

  /** Returns the steps of all runs so far. */
  public long getStepCount() {
    return execution.getStepCount();
  }

  public double computeNumber(double score) {
    execution.score = score;
    execution.beginRun();
    try {
      return execution.computeNumber();
    } catch (RuntimeException | LinkageError | StackOverflowError failure) {
      throw ScriptFailures.convertRuntimeError(source, execution.position, failure);
    } finally {
      execution.endRun();
    }
  }

  public boolean computeBoolean() {
    execution.beginRun();
    try {
      return execution.computeBoolean();
    } catch (RuntimeException | LinkageError | StackOverflowError failure) {
      throw ScriptFailures.convertRuntimeError(source, execution.position, failure);
    } finally {
      execution.endRun();
    }
  }

  /** Returns the result after {@code converter}, whose work counts towards the run's limits. */
  public <T extends @Nullable Object> T computeValue(
      BiFunction<Execution, @Nullable Object, T> converter) {
    execution.beginRun();
    try {
      return converter.apply(execution, execution.computeValue());
    } catch (RuntimeException | LinkageError | StackOverflowError failure) {
      throw ScriptFailures.convertRuntimeError(source, execution.position, failure);
    } finally {
      execution.endRun();
    }
  }
}
