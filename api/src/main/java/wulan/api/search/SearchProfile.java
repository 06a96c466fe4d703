package wulan.api.search;

import java.util.List;

/**
 * Where a search has spent its time. The four phases are those of its coordinator.
 *
 * @param queueNanos the wait for admission and for the state lease
 * @param queryNanos the rounds that match and rank, which also fetch most hits
 * @param fetchNanos the rounds that fetch the remaining hits, inner hits and top hits
 * @param aggregationNanos the reduction of aggregations
 * @param nodeRequests the answered requests of the rounds, in the order of their responses
 */
public record SearchProfile(
    long queueNanos,
    long queryNanos,
    long fetchNanos,
    long aggregationNanos,
    List<NodeRequest> nodeRequests) {
  /**
   * One request for shards of one node.
   *
   * @param shards the shard numbers by index, as in {@code [listings][0,4]}
   * @param queueNanos the node's longest wait for a search thread
   * @param serviceNanos the node's time for the shards, without that wait
   */
  public record NodeRequest(
      String nodeId,
      String nodeName,
      String shards,
      long roundTripNanos,
      long queueNanos,
      long serviceNanos) {}
}
