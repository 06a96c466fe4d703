package wulan.runtime;

/** The result of a call that returns no value. */
public record Unit() implements Message {
  public static final Unit INSTANCE = new Unit();
}
