package wulan.coordinator.search;

/**
 * A search that a node coordinates for a client.
 *
 * @param id unique among the node's searches, and positive
 * @param indexExpression the indices as the request names them
 */
public record RunningSearch(
    long id, String indexExpression, long startMillis, long runningNanos, boolean cancelled) {}
