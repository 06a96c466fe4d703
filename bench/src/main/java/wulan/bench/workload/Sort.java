package wulan.bench.workload;

import wulan.bench.workload.Filter.GeoRadius;

/** The order of a query's hits. */
public sealed interface Sort {
  /** Descending score. The model does not compute scores. */
  record Relevance() implements Sort {}

  /**
   * Descending score, times a decay. The model computes only an upper bound of that product.
   *
   * @param maxTextScore an upper bound of the score before the decay
   */
  record FreshRelevance(FreshnessDecay decay, double maxTextScore) implements Sort {}

  record Newest() implements Sort {}

  record Cheapest() implements Sort {}

  record Nearest(GeoRadius area) implements Sort {}

  default boolean isDescending() {
    return this instanceof Relevance || this instanceof FreshRelevance || this instanceof Newest;
  }

  /**
   * Returns the sort value of a listing, its upper bound for {@link FreshRelevance}, or NaN for
   * {@link Relevance}.
   */
  default double computeValue(Listing listing) {
    return switch (this) {
      case Relevance _ -> Double.NaN;
      case FreshRelevance(FreshnessDecay decay, double maxTextScore) ->
          maxTextScore * decay.computeFactor(listing);
      case Newest _ -> (double) listing.bumpedAtMillis();
      case Cheapest _ -> (double) listing.price();
      case Nearest(GeoRadius area) -> area.computeDistanceMeters(listing);
    };
  }

  /** Returns whether a sort value from the server agrees with one from {@link #computeValue}. */
  default boolean acceptsValue(double expected, double actual) {
    return switch (this) {
      case Relevance _ -> true;
      case FreshRelevance _ -> actual > 0 && actual <= expected;
      case Newest _, Cheapest _ -> actual == expected;
      case Nearest _ -> Math.abs(expected - actual) <= GeoRadius.TOLERANCE_METERS;
    };
  }

  /** Describes the sort values that {@link #acceptsValue} accepts, for an error message. */
  default String describeValue(double expected) {
    return (this instanceof FreshRelevance ? "above 0 and at most " : "") + expected;
  }

  default void appendJson(StringBuilder json) {
    switch (this) {
      case Relevance _, FreshRelevance _ -> {}
      case Newest _ -> json.append(",\"sort\":[{\"bumped_at\":\"desc\"}]");
      case Cheapest _ -> json.append(",\"sort\":[{\"price\":\"asc\"}]");
      case Nearest(GeoRadius area) ->
          area.appendCenter(json.append(",\"sort\":[{\"_geo_distance\":{"))
              .append(",\"order\":\"asc\",\"unit\":\"m\"}}]");
    }
  }
}
