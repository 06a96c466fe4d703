package wulan.api.write;

/** The {@code refresh} parameter of a write. */
public enum RefreshPolicy {
  NONE,
  /** Refreshes every copy before the response. */
  IMMEDIATE,
  /** Responds after every copy has refreshed on its own schedule. */
  WAIT_FOR
}
