package wulan.master.allocation;

/**
 * The traffic of one index, and the estimate of the cores that it takes on the nodes of its copies.
 * See journal/decisions/compact-layout.md for the costs.
 *
 * @param searchesPerSecond the searches of one shard, on all of its copies together
 * @param writesPerSecond the writes of one shard, which each of its copies executes
 */
record IndexLoad(double searchesPerSecond, double documentsPerShard, double writesPerSecond) {
  // CPU seconds of a data node. A shard's search is its part of a search of the shared index.
  private static final double REQUEST_SECONDS = 250e-6;
  private static final double SHARD_SEARCH_SECONDS = 3e-6;
  private static final double DOCUMENT_SECONDS = 1e-10;
  private static final double WRITE_SECONDS = 150e-6;

  /** The writes of one shard for each of its searches, at the site's mix on 100 shards. */
  static final double TYPICAL_WRITES_PER_SEARCH = 0.024;

  /** Replaces the measured writes, so that the result changes only with the searches. */
  IndexLoad withTypicalWrites() {
    return new IndexLoad(
        searchesPerSecond, documentsPerShard, TYPICAL_WRITES_PER_SEARCH * searchesPerSecond);
  }

  /** Returns the cores that one of a shard's {@code copyCount} copies adds to a group. */
  double computeCopyLoad(int copyCount) {
    return searchesPerSecond
            / copyCount
            * (SHARD_SEARCH_SECONDS + DOCUMENT_SECONDS * documentsPerShard)
        + WRITE_SECONDS * writesPerSecond;
  }

  /** Returns the cores that the requests to a group take, whatever its size. */
  double computeRequestLoad(int copyCount) {
    return searchesPerSecond / copyCount * REQUEST_SECONDS;
  }

  double computeGroupLoad(double groupSize, int copyCount) {
    return computeRequestLoad(copyCount) + groupSize * computeCopyLoad(copyCount);
  }

  /** Returns the number of copies whose load equals that of a group's requests. */
  double computeRequestCost(int copyCount) {
    return searchesPerSecond == 0 ? 0 : computeRequestLoad(copyCount) / computeCopyLoad(copyCount);
  }
}
