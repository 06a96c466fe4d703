package wulan.script.syntax;

/** A source that is malformed, outside the supported subset, or too large. */
public final class CompileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int offset;

  /** {@code offset} is the index of a character of the source, or the source's length. */
  public CompileException(int offset, String reason) {
    super(reason, null, false, false);
    this.offset = offset;
  }

  public static CompileException createUnsupported(int offset, String subject) {
    return new CompileException(offset, subject + " is not supported");
  }

  public int getOffset() {
    return offset;
  }
}
