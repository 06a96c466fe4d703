package wulan.engine.vector;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.runtime.memory.TaskMemory;

/** Finds the nearest neighbors among a filter's matches in a group of shards. Single use. */
public final class NeighborSearch {
  /** Selects the documents that can be neighbors. */
  @FunctionalInterface
  public interface Filter {
    /** Sets {@code docs} to the live matches in a segment of the group. */
    void findMatches(int segmentIndex, DocSet docs) throws IOException;
  }

  /** A shard whose live vectors have at most this many components in all is searched exactly. */
  private static final long MAX_EXACT_COMPONENT_COUNT = 1 << 20;

  private final NeighborRequest request;
  private final SearchGroup group;
  private final @Nullable VectorColumn[] columns;
  private final int[] matchCountsByShard;

  private boolean hasPostings;

  public NeighborSearch(NeighborRequest request, SearchGroup group) {
    this.request = request;
    this.group = group;
    SearchSegment[] segments = group.getSegments();
    columns = new VectorColumn[segments.length];
    matchCountsByShard = new int[group.getShardCount()];
    for (int i = 0; i < segments.length; i++) {
      VectorColumn column = segments[i].getIndex().findVectors(request.field());
      columns[i] = column;

      hasPostings |= column != null && column.findPostings() != null;
    }
  }

  /** Returns the neighbors, the best one first. */
  public List<Neighbor> findNeighbors(Filter filter) throws IOException {
    return TaskMemory.runTask(() -> scanSegments(filter));
  }

  /** Returns how many matches of the filter have a vector, after {@link #findNeighbors}. */
  public int getMatchCount(int shardIndex) {
    return matchCountsByShard[shardIndex];
  }

  private BitSet findExactShards() {
    long maxVectorCount = MAX_EXACT_COMPONENT_COUNT / request.format().dimension();
    BitSet exactShards = new BitSet();
    for (int shardIndex = 0; shardIndex < group.getShardCount(); shardIndex++) {
      exactShards.set(shardIndex, hasFewVectors(shardIndex, maxVectorCount));
    }
    return exactShards;
  }

  /** Counts the shard's live vectors only if its row and deletion counts leave the result open. */
  private boolean hasFewVectors(int shardIndex, long maxVectorCount) {
    int firstIndex = group.getFirstSegmentIndex(shardIndex);
    int endIndex = group.getFirstSegmentIndex(shardIndex + 1);
    long rowCount = 0;
    long minLiveCount = 0;
    for (int i = firstIndex; i < endIndex; i++) {
      VectorColumn column = columns[i];
      if (column != null) {
        rowCount += column.getRowCount();
        minLiveCount +=
            Math.max(
                0,
                column.getRowCount() - group.getSegments()[i].getLeaf().reader().numDeletedDocs());
      }
    }
    if (rowCount <= maxVectorCount || minLiveCount > maxVectorCount) {
      return rowCount <= maxVectorCount;
    }
    long liveCount = 0;
    DocSet docs = Workspace.getCurrent().acquireSet();
    for (int i = firstIndex; i < endIndex; i++) {
      VectorColumn column = columns[i];
      if (column != null) {
        group.getSegments()[i].findLiveDocs(docs);
        column.retainPresent(docs);
        liveCount += docs.countDocs();
      }
    }
    Workspace.getCurrent().returnSet(docs);
    return liveCount <= maxVectorCount;
  }

  private List<Neighbor> scanSegments(Filter filter) throws IOException {
    BitSet exactShards = findExactShards();
    boolean probesClusters =
        request.usesClusters() && hasPostings && exactShards.cardinality() < group.getShardCount();
    int retainedCount =
        probesClusters ? ClusterProbe.countRetainedDocuments(request) : request.limit();
    NeighborCollector collector =
        new NeighborCollector(request.withLimit(retainedCount), group, columns);
    ClusterProbe probe = probesClusters ? new ClusterProbe(request, collector) : null;
    Workspace workspace = Workspace.getCurrent();
    DocSet matches = workspace.acquireSet();
    Workspace.Batch batch = workspace.acquireBatch();
    for (int segmentIndex = 0; segmentIndex < columns.length; segmentIndex++) {
      VectorColumn column = columns[segmentIndex];
      if (column == null) {
        continue;
      }
      filter.findMatches(segmentIndex, matches);
      column.retainPresent(matches);
      int matchCount = matches.countDocs();
      matchCountsByShard[group.getShardIndex(segmentIndex)] += matchCount;
      int maxDoc = group.getSegments()[segmentIndex].getMaxDoc();
      boolean isExact = exactShards.get(group.getShardIndex(segmentIndex));
      if (probe != null
          && !isExact
          && probe.tryAddSegment(segmentIndex, column, maxDoc, matches, matchCount)) {
        continue;
      }
      DocCursor cursor = batch.cursor.resetCursor(matches);
      for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
        column.findRows(cursor.docs, count, batch.indexes);
        if (isExact) {
          collector.collectExactly(segmentIndex, cursor.docs, batch.indexes, count);
        } else {
          collector.collectByCodes(segmentIndex, cursor.docs, batch.indexes, count);
        }
      }
    }
    workspace.returnBatch(batch);
    workspace.returnSet(matches);
    if (probe != null) {
      probe.collectMatches();
    }
    return collector.listNeighbors().stream().limit(request.limit()).toList();
  }
}
