package wulan.wal;

/**
 * A log position is the segment's sequence number in the high 32 bits and a byte offset in the low.
 */
public final class Positions {
  private Positions() {}

  public static long encodePosition(long segment, long offset) {
    return (segment << 32) + offset;
  }

  public static long getSegment(long position) {
    return position >>> 32;
  }

  public static long getOffset(long position) {
    return position & 0xFFFF_FFFFL;
  }
}
