package wulan.script.syntax;

/**
 * One token of a source.
 *
 * @param text the source text, except that a string has its value and a regex its pattern
 * @param flags the letters after a regex; empty for any other token
 */
record Token(Kind kind, String text, String flags, int offset) {
  enum Kind {
    WORD,
    NUMBER,
    STRING,
    REGEX,
    SYMBOL,
    END
  }

  /** Returns whether this is the keyword or symbol {@code expected}. */
  boolean hasText(String expected) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expected);
  }

  String describeToken() {
    return kind == Kind.END ? "the end of the script" : "[" + text + "]";
  }
}
