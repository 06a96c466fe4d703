package wulan.runtime;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Random identifiers: positive, and at most 48 bits so that they encode in 7 bytes. */
public final class Ids {
  private Ids() {}

  public static long generateId(RandomGenerator random) {
    return random.nextLong(1, 1L << 48);
  }

  public static String formatId(long id) {
    return HexFormat.of().toHexDigits(id, 12);
  }
}
