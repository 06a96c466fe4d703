package wulan.script.library;

/** An exception that a script has created for its {@code throw} statement. */
public final class ThrownException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String type;

  ThrownException(String type, String reason) {
    super(reason, null, false, false);
    this.type = type;
  }

  /** Returns the error type of the response, such as {@code illegal_state_exception}. */
  public String getType() {
    return type;
  }
}
