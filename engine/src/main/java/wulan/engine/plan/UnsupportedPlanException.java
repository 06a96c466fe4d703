package wulan.engine.plan;

/** The array-based search gives up, and the caller repeats the search with Lucene's collectors. */
public final class UnsupportedPlanException extends RuntimeException {
  public UnsupportedPlanException() {
    super(null, null, false, false);
  }
}
