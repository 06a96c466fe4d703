package wulan.engine.plan;

import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.index.PointValues.Relation;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.EncodedBox;
import wulan.engine.column.EncodedPoints;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.PlanarCircle;
import wulan.engine.index.Workspace;

/** Matches the points in a circle. Only those near its edge need Lucene's exact test. */
final class DistanceFilter extends PointFilter {
  private final ColumnQuery.Circle circle;
  private final DistanceBounds bounds;
  private final EncodedBox box;
  private final @Nullable PlanarCircle plane;
  private final double innerLimit;
  private final double outerLimit;

  /** Lucene's limit on the sort key, found by a binary search when it is first needed. */
  private double exactLimit = Double.NaN;

  DistanceFilter(String field, ColumnQuery.Circle circle) {
    super(field);
    this.circle = circle;
    this.bounds = new DistanceBounds(circle.latitude(), circle.longitude());
    this.box = EncodedBox.encloseCircle(circle.latitude(), circle.longitude(), circle.meters());
    this.plane = PlanarCircle.projectCircle(circle.latitude(), circle.longitude(), circle.meters());
    this.innerLimit = DistanceBounds.computeInnerLimit(circle.meters());
    this.outerLimit = DistanceBounds.computeOuterLimit(circle.meters());
  }

  @Override
  EncodedBox findEnclosingBox() {
    return box;
  }

  @Override
  Relation relateBox(long min, long max) {
    if (!box.overlapsBox(min, max) || bounds.computeLowerBound(min, max) > outerLimit) {
      return Relation.CELL_OUTSIDE_QUERY;
    }
    return bounds.computeUpperBound(min, max) < innerLimit
        ? Relation.CELL_INSIDE_QUERY
        : Relation.CELL_CROSSES_QUERY;
  }

  @Override
  boolean containsPoint(long point) {
    return box.overlapsBox(point, point)
        && bounds.computeLowerBound(point) <= outerLimit
        && (bounds.computeUpperBound(point) < innerLimit || isWithinCircle(point));
  }

  /** Decides almost all points of a small circle in a plane, without a branch. */
  @Override
  void retainContained(Column column, DocSet docs) {
    if (plane == null || !column.isSingleValued()) {
      super.retainContained(column, docs);
      return;
    }
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    long[] words = docs.getShrinkableWords();
    long[] edges = batch.minimums;
    for (int start = 0, end = docs.listBlocks(); start < end; start += DocCursor.BATCH_SIZE) {
      int count = batch.readBlocks(docs, start, end);
      column.matchCircle(batch.indexes, batch.words, count, plane, edges);
      for (int i = 0; i < count; i++) {
        int block = batch.indexes[i];
        words[block] = batch.words[i];
        for (long edge = edges[i]; edge != 0; edge &= edge - 1) {
          int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(edge);
          if (!containsPoint(column.readValue(doc))) {
            docs.removeDoc(doc);
          }
        }
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private boolean isWithinCircle(long point) {
    double sortKey =
        SloppyMath.haversinSortKey(
            EncodedPoints.decodeLatitude(point),
            EncodedPoints.decodeLongitude(point),
            circle.latitude(),
            circle.longitude());
    // The sort key is twice the haversine.
    if (sortKey < 2 * innerLimit || sortKey > 2 * outerLimit) {
      return sortKey < 2 * innerLimit;
    }
    if (Double.isNaN(exactLimit)) {
      exactLimit = GeoUtils.distanceQuerySortKey(circle.meters());
    }
    return sortKey <= exactLimit;
  }
}
