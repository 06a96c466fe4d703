package wulan.runtime;

import java.util.function.Supplier;

/**
 * The default limit of an option's length. Names, formats, locales and rules reach libraries whose
 * time, heap or stack grows faster than their input, so only a text that is known to be data can be
 * longer.
 */
public final class OptionLimits {
  public static final int MAX_LENGTH = 1024;

  private static final ScopedValue<Boolean> IS_ACCEPTED = ScopedValue.newInstance();

  private OptionLimits() {}

  /** Throws a 400 if {@code length} is over the limit, except in {@link #parseAccepted}. */
  public static void checkLength(String optionName, long length) {
    if (length > MAX_LENGTH && !isAccepted()) {
      throw WulanException.createIllegalArgument(
          "[%s] can have at most %d characters, but had %d"
              .formatted(optionName, MAX_LENGTH, length));
    }
  }

  /** Returns whether the caller runs inside {@link #parseAccepted}. */
  public static boolean isAccepted() {
    return IS_ACCEPTED.isBound();
  }

  /** Runs {@code parser} without the limit, on a definition that a cluster has already accepted. */
  public static <T> T parseAccepted(Supplier<T> parser) {
    return ScopedValue.where(IS_ACCEPTED, true).call(parser::get);
  }
}
