package wulan.bench.report;

/** The distributions of a {@link Measurement}, besides one for each kind of operation. */
public enum Latency {
  SEARCH,
  WRITE,
  /** Writes with any outcome. The maximum is the longest write wait. */
  WRITE_WAIT,
  /** From a write's acknowledgement until a search shows it. */
  SEARCHABLE,
  /** From a sale's acknowledgement until a search no longer shows the listing as active. */
  SALE_GONE,
  /** From a request's scheduled time until the generator sent it. */
  GENERATOR_LAG
}
