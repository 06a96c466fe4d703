package wulan.bench.workload;

import wulan.bench.workload.Filter.GeoRadius;

/** The order of a query's hits. */
public sealed interface Sort {
  /** Descending score. The model does not compute scores. */
  record Relevance() implements Sort {}

  record Newest() implements Sort {}

  record Cheapest() implements Sort {}

  record Nearest(GeoRadius area) implements Sort {}

  default boolean isDescending() {
    return this instanceof Relevance || this instanceof Newest;
  }

  /** Returns the sort value of a listing, or NaN for {@link Relevance}. */
  default double computeValue(Listing listing) {
    return switch (this) {
      case Relevance _ -> Double.NaN;
      case Newest _ -> (double) listing.bumpedAtMillis();
      case Cheapest _ -> (double) listing.price();
      case Nearest(GeoRadius area) -> area.computeDistanceMeters(listing);
    };
  }

  /** Returns whether a sort value from the server agrees with one from {@link #computeValue}. */
  default boolean isSameValue(double expected, double actual) {
    return this instanceof Relevance
        || Math.abs(expected - actual)
            <= (this instanceof Nearest ? GeoRadius.TOLERANCE_METERS : 0);
  }

  default void appendJson(StringBuilder json) {
    switch (this) {
      case Relevance _ -> {}
      case Newest _ -> json.append(",\"sort\":[{\"bumped_at\":\"desc\"}]");
      case Cheapest _ -> json.append(",\"sort\":[{\"price\":\"asc\"}]");
      case Nearest(GeoRadius area) ->
          area.appendCenter(json.append(",\"sort\":[{\"_geo_distance\":{"))
              .append(",\"order\":\"asc\",\"unit\":\"m\"}}]");
    }
  }
}
