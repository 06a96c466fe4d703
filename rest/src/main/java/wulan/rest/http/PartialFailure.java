package wulan.rest.http;

import java.util.List;

/**
 * The failures inside a response with status 200, for the metrics.
 *
 * @param itemStatuses the status of each failed item of a bulk request or a multi-search
 * @param partialSearchCount the searches that were answered without one of their shards
 */
public record PartialFailure(List<Integer> itemStatuses, int partialSearchCount) {
  public static final PartialFailure NONE = new PartialFailure(List.of(), 0);
  public static final PartialFailure PARTIAL_SEARCH = new PartialFailure(List.of(), 1);
}
