package wulan.api.write;

import wulan.runtime.codec.TypeId;

/** The {@code refresh} parameter of a write. */
public enum RefreshPolicy {
  @TypeId(0)
  NONE,
  /** Refreshes every copy before the response. */
  @TypeId(1)
  IMMEDIATE,
  /** Responds after every copy has refreshed on its own schedule. */
  @TypeId(2)
  WAIT_FOR
}
