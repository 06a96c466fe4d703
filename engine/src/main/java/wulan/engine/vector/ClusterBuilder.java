package wulan.engine.vector;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.ShardSnapshots;
import wulan.engine.store.file.SectionReader;
import wulan.runtime.ShardId;

/**
 * Trains the clusters of one field on a node's searched shards of one index, and gives their large
 * segments postings. One thread at a time calls its methods, except for {@link #addShard}.
 */
final class ClusterBuilder {
  @FunctionalInterface
  private interface ColumnVisitor {
    void visitColumn(VectorColumn column, int maxDoc) throws IOException;
  }

  /** A smaller segment is scanned faster than its postings are read. */
  private static final int MIN_ROW_COUNT = 2048;

  private final ShardSnapshots snapshots;
  private final String field;
  private final Set<ShardId> shardIds = ConcurrentHashMap.newKeySet();
  private final SplittableRandom random = new SplittableRandom(1);
  private @Nullable Clustering clustering;

  // Set by countVectors.
  private long vectorCount;
  private int rotatedLength;

  ClusterBuilder(ShardSnapshots snapshots, String field) {
    this.snapshots = snapshots;
    this.field = field;
  }

  /** Returns whether {@code column} gets postings if its field has enough vectors. */
  static boolean isClusterable(VectorColumn column) {
    return column.canKeepPostings()
        && column.getRowCount() >= MIN_ROW_COUNT
        && column.findCenter() != null;
  }

  void addShard(ShardId shardId) {
    shardIds.add(shardId);
  }

  /** Returns the vectors of the clusterable segments. */
  long countVectors() throws IOException {
    vectorCount = 0;
    visitColumns(
        (column, _) -> {
          vectorCount += column.getRowCount();
          rotatedLength = Rotation.getLength(column.getFormat().dimension());
          ClusterPostings postings = column.findPostings();
          if (clustering == null && postings != null) {
            clustering = postings.clustering; // An earlier builder has expired.
          }
        });
    return vectorCount;
  }

  /** Builds what is missing, after {@link #countVectors}. {@code pacer} throws to stop that. */
  void buildPostings(IORunnable pacer) throws IOException {
    Clustering previous = clustering;
    Clustering next =
        previous != null && !previous.isOutdated(vectorCount)
            ? previous
            : new Clustering(
                CentroidTrainer.trainCentroids(
                    vectorCount,
                    rotatedLength,
                    (count, consumer) -> sampleVectors(count, consumer, pacer)),
                vectorCount);
    // A search uses one generation, so a new one replaces the previous one in all segments at once.
    boolean replacesGeneration = previous != null && previous != next;
    Map<VectorColumn, ClusterPostings> replacements = new HashMap<>();
    clustering = replacesGeneration ? previous : next;
    visitColumns(
        (column, maxDoc) -> {
          ClusterPostings postings = column.findPostings();
          if (replacesGeneration) {
            replacements.put(column, next.createPostings(column, maxDoc, pacer));
          } else if (postings == null || postings.clustering != next) {
            column.setPostings(next.createPostings(column, maxDoc, pacer));
          }
        });
    replacements.forEach(VectorColumn::setPostings);
    clustering = next;
  }

  /** Returns how many vectors the current generation has compared with its centroids. */
  long getAssignedCount() {
    return clustering == null ? 0 : clustering.getAssignedCount();
  }

  private void sampleVectors(int count, Consumer<float[]> consumer, IORunnable pacer)
      throws IOException {
    double stride = Math.max(1, (double) vectorCount / count);
    visitColumns(
        (column, _) -> {
          CodeEncoder rotator = CodeEncoder.createUncentered(column.getFormat());
          for (double start = 0; start < column.getRowCount(); start += stride) {
            double row = start + random.nextDouble(stride);
            if (row < column.getRowCount()) {
              pacer.run();
              consumer.accept(rotator.rotateRow(column.loadRow((int) row)));
            }
          }
        });
  }

  /** Keeps only one shard's snapshot at a time, so that replaced files are deleted soon. */
  private void visitColumns(ColumnVisitor visitor) throws IOException {
    for (ShardId shardId : List.copyOf(shardIds)) {
      try (ShardSnapshot snapshot = snapshots.acquireSnapshot(shardId)) {
        if (snapshot == null) {
          shardIds.remove(shardId);
          continue;
        }
        for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
          VectorColumn column = SegmentReader.getIndex(leaf).getVectorColumns().get(field);
          if (column != null && isClusterable(column)) {
            visitor.visitColumn(column, leaf.reader().maxDoc());
          }
        }
      }
      SectionReader.restartTask();
    }
  }
}
