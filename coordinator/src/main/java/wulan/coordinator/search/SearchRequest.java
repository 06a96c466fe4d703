package wulan.coordinator.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.Units;
import wulan.runtime.codec.Since;

/**
 * A search as a client sends it.
 *
 * @param timeoutNanos after this long, the shards that have not answered count as failed
 * @param allowPartialResults whether a failed shard is reported in the response instead of failing
 *     the search
 * @param useGlobalStatistics whether scores use the term statistics of all searched shards
 * @param source the client's JSON, for the slow-query log and the choice of copies; null for a
 *     search that a node derives
 * @param caller null for a search that no client has sent
 * @param allowTimeout whether a timeout is reported in the response even without {@code
 *     allowPartialResults}
 */
public record SearchRequest(
    SearchScope scope,
    SearchBody body,
    long timeoutNanos,
    boolean allowPartialResults,
    boolean useGlobalStatistics,
    @Nullable JsonNode source,
    @Since(value = 4, droppable = true) @Nullable SearchCaller caller,
    @Since(value = 5, droppable = true) boolean allowTimeout) {
  public static final long DEFAULT_TIMEOUT_NANOS = Nanos.ofSeconds(120);

  public SearchRequest(
      SearchScope scope,
      SearchBody body,
      long timeoutNanos,
      boolean allowPartialResults,
      boolean useGlobalStatistics) {
    this(scope, body, timeoutNanos, allowPartialResults, useGlobalStatistics, null, null, false);
  }

  /** Returns the timeout of a client's search that names none. */
  public static long getClientTimeoutNanos() {
    long nanos = Limit.SEARCH_TIMEOUT.getValue();
    return nanos > 0 ? nanos : Units.MAX_NANOS;
  }

  /** Returns a search that fails unless every shard of {@code indices} answers. */
  public static SearchRequest createRequest(List<String> indices, SearchBody body) {
    return new SearchRequest(
        SearchScope.createScope(indices), body, DEFAULT_TIMEOUT_NANOS, false, false);
  }

  public SearchRequest withoutSource() {
    return new SearchRequest(
        scope,
        body,
        timeoutNanos,
        allowPartialResults,
        useGlobalStatistics,
        null,
        caller,
        allowTimeout);
  }

  public SearchRequest withTimeout(long newTimeoutNanos) {
    return new SearchRequest(
        scope,
        body,
        newTimeoutNanos,
        allowPartialResults,
        useGlobalStatistics,
        source,
        caller,
        allowTimeout);
  }

  public SearchRequest withBody(SearchBody newBody) {
    return new SearchRequest(
        scope,
        newBody,
        timeoutNanos,
        allowPartialResults,
        useGlobalStatistics,
        source,
        caller,
        allowTimeout);
  }
}
