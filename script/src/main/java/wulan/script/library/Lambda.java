package wulan.script.library;

import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** A lambda of a script, with the values of the variables that it captures. */
public final class Lambda {
  private final Execution execution;
  private final MethodHandle body;
  private final int parameterCount;
  private final @Nullable Object[] captures;

  /** {@code body} takes the execution, the captures and two arguments, and returns an object. */
  public Lambda(
      Execution execution, MethodHandle body, int parameterCount, @Nullable Object[] captures) {
    execution.allocateBytes(Values.OBJECT_BYTES + Values.ELEMENT_BYTES * captures.length);
    this.execution = execution;
    this.body = body;
    this.parameterCount = parameterCount;
    this.captures = captures;
  }

  @Nullable Object applyTo(@Nullable Object argument) {
    return invokeBody(1, argument, null);
  }

  @Nullable Object applyTo(@Nullable Object first, @Nullable Object second) {
    return invokeBody(2, first, second);
  }

  boolean testValue(@Nullable Object argument) {
    return Conversions.toBoolean(applyTo(argument));
  }

  private @Nullable Object invokeBody(
      int argumentCount, @Nullable Object first, @Nullable Object second) {
    if (argumentCount != parameterCount) {
      throw new IllegalArgumentException(
          "the lambda must have " + argumentCount + " parameters, but had " + parameterCount);
    }
    try {
      return (Object) body.invokeExact(execution, captures, first, second);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new IllegalStateException("a script threw a checked exception", checked);
    }
  }
}
