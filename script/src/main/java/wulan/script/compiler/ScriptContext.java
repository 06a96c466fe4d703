package wulan.script.compiler;

import java.util.Set;

/** Where a script runs, which determines its variables and the type of its result. */
public enum ScriptContext {
  SCORE(double.class, "doc", "_score"),
  FILTER(boolean.class, "doc"),
  NUMBER_SORT(double.class, "doc", "_score"),
  STRING_SORT(Object.class, "doc", "_score"),
  FIELD(Object.class, "doc"),
  AGGREGATION(Object.class, "doc", "_score", "_value"),
  BUCKET_VALUE(Object.class),
  BUCKET_SELECTOR(boolean.class),
  UPDATE(Object.class, "ctx");

  final Class<?> resultType;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<String> variables;

  ScriptContext(Class<?> resultType, String... variables) {
    this.resultType = resultType;
    this.variables = Set.of(variables);
  }

  boolean hasVariable(String name) {
    return name.equals("params") || variables.contains(name);
  }

  /** Returns whether all runs have the same params. */
  public boolean hasConstantParams() {
    return hasVariable("doc");
  }

  /** Returns whether the caller passes the current time. */
  boolean hasTime() {
    return !variables.isEmpty();
  }

  /** Returns whether {@code params._source} is the document's source. */
  boolean hasSourceParam() {
    return this == FIELD;
  }
}
