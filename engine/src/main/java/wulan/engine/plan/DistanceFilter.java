package wulan.engine.plan;

import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.index.PointValues.Relation;
import org.apache.lucene.util.SloppyMath;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.EncodedBox;
import wulan.engine.column.EncodedPoints;

/** Matches the points in a circle. Only those near its edge need Lucene's exact test. */
final class DistanceFilter extends PointFilter {
  private final ColumnQuery.Circle circle;
  private final DistanceBounds bounds;
  private final EncodedBox box;
  private final double innerLimit;
  private final double outerLimit;

  /** Lucene's limit on the sort key, found by a binary search when it is first needed. */
  private double exactLimit = Double.NaN;

  DistanceFilter(String field, ColumnQuery.Circle circle) {
    super(field);
    this.circle = circle;
    this.bounds = new DistanceBounds(circle.latitude(), circle.longitude());
    this.box = EncodedBox.encloseCircle(circle.latitude(), circle.longitude(), circle.meters());
    this.innerLimit = DistanceBounds.computeInnerLimit(circle.meters());
    this.outerLimit = DistanceBounds.computeOuterLimit(circle.meters());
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
