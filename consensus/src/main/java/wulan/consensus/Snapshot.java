package wulan.consensus;

import org.jspecify.annotations.Nullable;

/** The application's state after the entry at {@code position}. Null voters: not bootstrapped. */
@SuppressWarnings("ArrayRecordComponent")
public record Snapshot(LogPosition position, @Nullable Configuration configuration, byte[] data) {
  static final Snapshot EMPTY = new Snapshot(LogPosition.START, null, new byte[0]);
}
