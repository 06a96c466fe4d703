package wulan.bench.workload;

/** The kinds of operation for which latency is reported. */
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
  GET;

  public boolean isWrite() {
    return compareTo(DELETE) <= 0;
  }

  public boolean isSearch() {
    return !isWrite() && this != GET;
  }
}
