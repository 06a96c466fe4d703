package wulan.api.page;

import java.util.Collections;
import java.util.List;
import wulan.api.query.Query;
import wulan.api.search.SortKey;

/**
 * The hits of a second query, which take fixed positions of the result list.
 *
 * @param positions ascending and distinct; the first hit of the first page has position 0
 * @param period the distance at which {@code positions} repeat, or 0 if they do not
 */
public record Promotion(Query query, List<SortKey> sort, List<Integer> positions, int period) {
  boolean containsPosition(int position) {
    return Collections.binarySearch(positions, period == 0 ? position : position % period) >= 0;
  }

  /** Returns the number of promoted positions below {@code end}. */
  public long countPositions(long end) {
    long remainder = period == 0 ? end : end % period;
    long count = period == 0 ? 0 : end / period * positions.size();
    for (int position : positions) {
      count += position < remainder ? 1 : 0;
    }
    return count;
  }
}
