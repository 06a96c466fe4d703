package wulan.engine.vector;

/** The documents of each cluster in one {@link VectorColumn}. It is derived data. Immutable. */
public final class ClusterPostings {
  final Clustering clustering;

  /** For each cluster the index of its first element of {@link #docs}, and then their number. */
  final int[] starts;

  final int[] docs;

  ClusterPostings(Clustering clustering, int[] docsByRow, long[] clustersByRow) {
    this.clustering = clustering;
    starts = new int[clustering.centroids.getClusterCount() + 1];
    docs = new int[Math.multiplyExact(Centroids.ASSIGNMENT_COUNT, docsByRow.length)];
    for (long clusters : clustersByRow) {
      for (int assignment = 0; assignment < Centroids.ASSIGNMENT_COUNT; assignment++) {
        starts[Centroids.getAssignment(clusters, assignment)]++;
      }
    }
    for (int cluster = 1; cluster < starts.length; cluster++) {
      starts[cluster] += starts[cluster - 1];
    }
    // Each element is now the end of its cluster, and filling the cluster moves it to the start.
    for (int row = docsByRow.length - 1; row >= 0; row--) {
      for (int assignment = 0; assignment < Centroids.ASSIGNMENT_COUNT; assignment++) {
        docs[--starts[Centroids.getAssignment(clustersByRow[row], assignment)]] = docsByRow[row];
      }
    }
  }
}
