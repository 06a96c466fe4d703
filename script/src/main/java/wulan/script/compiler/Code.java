package wulan.script.compiler;

import org.jspecify.annotations.Nullable;

/**
 * An analyzed expression.
 *
 * @param type a primitive type, {@code void}, or {@code Object} for every reference
 * @param isDynamic whether the language gives the expression the type {@code def}, whatever the
 *     compiler knows about it
 * @param elementType the declared element type of an array of primitives, or null
 * @param emitter writes the instructions that push the value; it runs once
 */
record Code(Class<?> type, boolean isDynamic, @Nullable Class<?> elementType, Runnable emitter) {
  Code(Class<?> type, boolean isDynamic, Runnable emitter) {
    this(type, isDynamic, null, emitter);
  }

  static Code createStatic(Class<?> type, Runnable emitter) {
    return new Code(Types.eraseType(type), false, emitter);
  }

  static Code createObject(Runnable emitter) {
    return new Code(Object.class, true, emitter);
  }

  /**
   * Returns this expression with the element type of {@code declaredType}, which can be no array.
   */
  Code withElementsOf(Class<?> declaredType) {
    return new Code(type, isDynamic, declaredType.componentType(), emitter);
  }

  void emitValue() {
    emitter.run();
  }

  boolean isNumeric() {
    return Types.isNumeric(type);
  }
}
