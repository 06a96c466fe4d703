package wulan.api.search;

import java.util.Map;
import wulan.runtime.codec.Since;

/**
 * Keeps the best {@code maxHitsPerGroup} hits for each value of {@code field}; {@code innerHits}
 * are keyed by name, as are the {@code innerCollapses} of those that have one.
 */
public record Collapse(
    String field,
    Map<String, HitsRequest> innerHits,
    Map<String, Collapse> innerCollapses,
    int maxConcurrentSearches,
    @Since(value = 4, defaultValue = "1") int maxHitsPerGroup) {}
