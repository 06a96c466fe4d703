package wulan.coordinator.search;

import java.util.List;
import wulan.api.search.SearchBody;
import wulan.runtime.Nanos;

/**
 * A search as a client sends it.
 *
 * @param timeoutNanos after this long, the shards that have not answered count as failed
 * @param allowPartialResults whether a failed shard is reported in the response instead of failing
 *     the search
 * @param useGlobalStatistics whether scores use the term statistics of all searched shards
 */
public record SearchRequest(
    SearchScope scope,
    SearchBody body,
    long timeoutNanos,
    boolean allowPartialResults,
    boolean useGlobalStatistics) {
  public static final long DEFAULT_TIMEOUT_NANOS = Nanos.ofSeconds(120);

  /** Returns a search that fails unless every shard of {@code indices} answers. */
  public static SearchRequest createRequest(List<String> indices, SearchBody body) {
    return new SearchRequest(
        SearchScope.createScope(indices), body, DEFAULT_TIMEOUT_NANOS, false, false);
  }

  SearchRequest withBody(SearchBody newBody) {
    return new SearchRequest(
        scope, newBody, timeoutNanos, allowPartialResults, useGlobalStatistics);
  }
}
