package wulan.rest.http;

/** The privilege that a request needs. */
public enum Access {
  /** Reading that applies the filter of an alias, or that returns nothing about documents. */
  SEARCH,
  /** Reading health, statistics and settings, which show no document. */
  MONITOR,
  READ,
  WRITE,
  ADMIN,
  /** As {@link #ADMIN}, and also on each index of the aliases that the request names. */
  ADMIN_OF_INDICES
}
