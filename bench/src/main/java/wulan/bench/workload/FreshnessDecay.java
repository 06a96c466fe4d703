package wulan.bench.workload;

import java.time.Duration;

/**
 * An {@code exp} decay on the bump time, both as JSON and as a function on the model.
 *
 * <p>Loaded listings have bump times up to a fixed date, and the bumps of a run use the wall clock.
 * The {@code offset} spans the time from that date to the origin. A listing that a run bumped thus
 * has the factor 1, and the factors of loaded listings do not depend on the date of the run.
 *
 * @param originMillis the time of the search
 */
public record FreshnessDecay(long originMillis) {
  private static final Duration HALF_LIFE = Duration.ofDays(7);

  /** Returns the factor by which the decay multiplies the score of a listing. */
  public double computeFactor(Listing listing) {
    long distanceMillis = Math.abs(listing.bumpedAtMillis() - originMillis) - getOffsetMillis();
    return Math.pow(0.5, (double) Math.max(0, distanceMillis) / (double) HALF_LIFE.toMillis());
  }

  /** Appends the function as a member of a {@code function_score} query. */
  void appendJson(StringBuilder json) {
    json.append("\"exp\":{\"bumped_at\":{\"origin\":\"").append(originMillis);
    json.append("\",\"offset\":\"").append(getOffsetMillis());
    json.append("ms\",\"scale\":\"").append(HALF_LIFE.toDays()).append("d\"}}");
  }

  private long getOffsetMillis() {
    return Math.abs(originMillis - ListingGenerator.LOADED_UNTIL_SECOND * 1000L);
  }
}
