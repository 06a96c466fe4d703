package wulan.engine.vector;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.IORunnable;

/**
 * One generation of a field's {@link Centroids}, which assigns segments to them. It remembers the
 * clusters of each vector by a hash of its row, so a merge or a price update computes none again.
 * Searches read only the centroids; one thread at a time calls the other methods.
 */
final class Clustering {
  /** The heap of the postings and the remembered clusters. */
  static final int BYTES_PER_VECTOR = 44;

  final Centroids centroids;

  /** The centroids are trained again when they have been compared with this many vectors. */
  private final long maxAssignedCount;

  // A hash table with linear probing. The fingerprint 0 marks an empty slot.
  private final int[] fingerprints;
  private final long[] rememberedClusters;

  /** The vectors whose clusters were computed, because they were not in the table. */
  private long assignedCount;

  Clustering(Centroids centroids, long trainedVectorCount) {
    this.centroids = centroids;
    maxAssignedCount = 2 * trainedVectorCount;
    fingerprints = new int[Math.toIntExact(maxAssignedCount * 9 / 8)];
    rememberedClusters = new long[fingerprints.length];
  }

  /** Returns whether so many vectors have been added or replaced that new centroids are due. */
  boolean isOutdated(long vectorCount) {
    return Math.max(vectorCount, assignedCount) >= maxAssignedCount;
  }

  long getAssignedCount() {
    return assignedCount;
  }

  /** Assigns a segment's vectors. {@code pacer} is called for each, and throws to stop. */
  ClusterPostings createPostings(VectorColumn column, int maxDoc, IORunnable pacer)
      throws IOException {
    CodeEncoder rotator = CodeEncoder.createUncentered(column.getFormat());
    Centroids.Selector selector = centroids.createSelector();
    int[] docs = new int[column.getRowCount()];
    long[] clustersByRow = new long[docs.length];
    for (int doc = 0; doc < maxDoc; doc++) {
      int row = column.findRow(doc);
      if (row != VectorColumn.NO_ROW) {
        pacer.run();
        docs[row] = doc;
        clustersByRow[row] = assignRow(column.loadRow(row), rotator, selector);
      }
    }
    return new ClusterPostings(this, docs, clustersByRow);
  }

  private long assignRow(MemorySegment row, CodeEncoder rotator, Centroids.Selector selector) {
    long hash = hashRow(row);
    int fingerprint = (int) hash | 1;
    int slot = (int) Math.unsignedMultiplyHigh(hash, fingerprints.length);
    for (; fingerprints[slot] != 0; slot = slot + 1 == fingerprints.length ? 0 : slot + 1) {
      if (fingerprints[slot] == fingerprint) {
        return rememberedClusters[slot];
      }
    }
    long clusters = selector.assignVector(rotator.rotateRow(row));
    if (assignedCount++ < maxAssignedCount) {
      fingerprints[slot] = fingerprint;
      rememberedClusters[slot] = clusters;
    }
    return clusters;
  }

  /** The last word of a row can overlap the previous one. */
  private static long hashRow(MemorySegment row) {
    long hash = 0;
    for (long offset = 0; offset < row.byteSize(); offset += Long.BYTES) {
      long start = Math.min(offset, row.byteSize() - Long.BYTES);
      hash = (hash ^ row.get(ValueLayout.JAVA_LONG_UNALIGNED, start)) * 0x9e37_79b9_7f4a_7c15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }
}
