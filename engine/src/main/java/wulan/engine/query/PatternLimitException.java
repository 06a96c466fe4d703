package wulan.engine.query;

/**
 * A valid pattern or text exceeds a limit. Unlike a value of the wrong type, {@code lenient} does
 * not ignore it.
 */
final class PatternLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PatternLimitException(String reason) {
    super(reason);
  }
}
