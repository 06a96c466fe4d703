package wulan.script.compiler;

import java.lang.reflect.Constructor;
import java.util.List;
import wulan.script.library.Execution;
import wulan.script.library.FieldValues;

/**
 * The generated class of a script, and the types that its code assumes. Thread-safe.
 *
 * @param fieldNames the doc fields with constant names, which have {@code fieldKinds}
 * @param paramNames the params with constant names, which have {@code paramTypes}
 * @param patternBytes the estimated heap of the regex literals
 */
public record ScriptClass(
    Constructor<? extends Execution> constructor,
    Object[] constants,
    List<String> fieldNames,
    List<FieldValues.Kind> fieldKinds,
    List<String> paramNames,
    List<Class<?>> paramTypes,
    boolean readsScore,
    boolean readsSource,
    long patternBytes) {
  /** Returns whether the code is valid for {@code bindings}. */
  public boolean matchesBindings(Bindings bindings) {
    for (int i = 0; i < fieldNames.size(); i++) {
      if (bindings.getFieldKind(fieldNames.get(i)) != fieldKinds.get(i)) {
        return false;
      }
    }
    for (int i = 0; i < paramNames.size(); i++) {
      if (bindings.getParamType(paramNames.get(i)) != paramTypes.get(i)) {
        return false;
      }
    }
    return true;
  }

  public Execution createExecution(long nowMillis, Runnable check) {
    try {
      Execution execution = constructor.newInstance();
      execution.constants = constants;
      execution.initializeExecution(fieldNames, nowMillis, check);
      return execution;
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("a compiled script cannot be instantiated", exception);
    }
  }
}
