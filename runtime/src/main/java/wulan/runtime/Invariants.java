package wulan.runtime;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks that also run in production. A violation on an event loop stops the node. */
public final class Invariants {
  private Invariants() {}

  /** Throws if {@code condition} is false; {@code format} uses {@code %s} placeholders. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static void checkInvariant(
      boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new IllegalStateException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
