package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.SloppyMath;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.DocBits;
import wulan.engine.column.DocCursor;
import wulan.engine.column.EncodedPoints;
import wulan.engine.column.SortedColumn;

/** Matches the points in a circle. Only those near its edge need Lucene's exact test. */
final class DistanceFilter extends ColumnFilter {
  private final ColumnQuery.Circle circle;
  private final DistanceBounds bounds;
  private final double innerLimit;
  private final double outerLimit;

  /** Lucene's limit on the sort key, found by a binary search when it is first needed. */
  private double exactLimit = Double.NaN;

  DistanceFilter(ColumnQuery query, ColumnQuery.Circle circle) {
    super(query);
    this.circle = circle;
    this.bounds = new DistanceBounds(circle.latitude(), circle.longitude());
    this.innerLimit = DistanceBounds.computeInnerLimit(circle.meters());
    this.outerLimit = DistanceBounds.computeOuterLimit(circle.meters());
  }

  @Override
  Cost getCost() {
    return Cost.DISTANCE;
  }

  @Override
  void retainMatchingValues(PlanContext context, long[] values, long[] docs) throws IOException {
    SortedColumn sorted = findSortedColumn(context, docs);
    if (sorted != null) {
      // Encoded points sort by latitude.
      sorted.retainBuckets(
          docs,
          context.wordCount,
          bounds.computeMinPoint(circle.meters()),
          bounds.computeMaxPoint(circle.meters()));
    }
    DocCursor cursor = context.workspace.openCursor(docs, context.wordCount, false);
    for (int count = cursor.gatherValues(values); count > 0; count = cursor.gatherValues(values)) {
      for (int i = 0; i < count; i++) {
        long point = cursor.values[i];
        if (bounds.computeLowerBound(point) > outerLimit
            || (bounds.computeUpperBound(point) >= innerLimit && !isWithinCircle(point))) {
          DocBits.removeDoc(docs, cursor.docs[i]);
        }
      }
    }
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
