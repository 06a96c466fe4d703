package wulan.script.compiler;

import wulan.script.library.FieldValues;

/** The types of the doc fields and params for which a script is compiled. */
public interface Bindings {
  FieldValues.Kind getFieldKind(String name);

  /**
   * Returns the primitive type of a param that is a number or a boolean, or else {@code Object}.
   */
  Class<?> getParamType(String name);
}
