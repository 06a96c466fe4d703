package wulan.bench.workload;

/**
 * The kinds of operation for which latency is reported. The ordinal of a search seeds its repeating
 * queries, so a new search goes after the others.
 */
public enum OperationKind {
  PRICE,
  BUMP,
  SOLD,
  TEXT_EDIT,
  CREATE,
  DELETE,
  KEYWORDS,
  BROWSE_BY_DATE,
  BROWSE_BY_PRICE,
  FACETS,
  GEO_RADIUS,
  LATER_PAGE,
  SELLER_PAGE,
  FRESH_KEYWORDS,
  AUTOCOMPLETE,
  FUZZY,
  COLLAPSE,
  RESCORE,
  DEEP_PAGE,
  GET;

  public boolean isWrite() {
    return compareTo(DELETE) <= 0;
  }

  public boolean endsListing() {
    return this == SOLD || this == DELETE;
  }

  /** Returns whether this is one of the searches that only {@link Profile#SITE} sends. */
  public boolean isSiteSearch() {
    return isSearch() && compareTo(AUTOCOMPLETE) >= 0;
  }

  public boolean isSearch() {
    return !isWrite() && this != GET;
  }
}
