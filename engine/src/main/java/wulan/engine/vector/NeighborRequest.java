package wulan.engine.vector;

import wulan.state.mapping.VectorFormat;

/**
 * What a {@link NeighborSearch} looks for.
 *
 * @param limit the most neighbors, or {@link #UNLIMITED}
 * @param minScore the lowest score of a neighbor
 * @param usesClusters whether the search may skip the clusters that are far from the query
 * @param minProbeCount the fewest clusters that are searched
 */
public record NeighborRequest(
    String field,
    VectorFormat format,
    VectorScorer scorer,
    int limit,
    float minScore,
    boolean usesClusters,
    int minProbeCount) {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  public NeighborRequest withLimit(int newLimit) {
    return new NeighborRequest(
        field, format, scorer, newLimit, minScore, usesClusters, minProbeCount);
  }
}
