package wulan.api.search;

import java.util.Map;

/** Keeps the best hit for each value of {@code field}; {@code innerHits} are keyed by name. */
public record Collapse(
    String field, Map<String, HitsRequest> innerHits, int maxConcurrentSearches) {}
