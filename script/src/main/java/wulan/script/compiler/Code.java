package wulan.script.compiler;

/**
 * An analyzed expression.
 *
 * @param type a primitive type, {@code void}, or {@code Object} for every reference
 * @param isDynamic whether the language gives the expression the type {@code def}, whatever the
 *     compiler knows about it
 * @param emitter writes the instructions that push the value; it runs once
 */
record Code(Class<?> type, boolean isDynamic, Runnable emitter) {
  static Code createStatic(Class<?> type, Runnable emitter) {
    return new Code(Types.eraseType(type), false, emitter);
  }

  static Code createObject(Runnable emitter) {
    return new Code(Object.class, true, emitter);
  }

  void emitValue() {
    emitter.run();
  }

  boolean isNumeric() {
    return Types.isNumeric(type);
  }
}
