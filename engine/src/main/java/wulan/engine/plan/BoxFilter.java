package wulan.engine.plan;

import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.PointValues.Relation;
import wulan.engine.column.ColumnQuery;

/** Matches the points in a bounding box. */
final class BoxFilter extends PointFilter {
  private final int minLatitude;
  private final int maxLatitude;
  private final int minLongitude;
  private final int maxLongitude;

  /** The box is rounded inwards to encoded coordinates, as Lucene does. */
  BoxFilter(String field, ColumnQuery.Box box) {
    super(field);
    minLatitude = GeoEncodingUtils.encodeLatitudeCeil(box.bottom());
    maxLatitude = GeoEncodingUtils.encodeLatitude(box.top());
    minLongitude = GeoEncodingUtils.encodeLongitudeCeil(box.left());
    maxLongitude = GeoEncodingUtils.encodeLongitude(box.right());
  }

  @Override
  Relation relateBox(long min, long max) {
    if (!overlapsBox(min, max)) {
      return Relation.CELL_OUTSIDE_QUERY;
    }
    return containsPoint(min) && containsPoint(max)
        ? Relation.CELL_INSIDE_QUERY
        : Relation.CELL_CROSSES_QUERY;
  }

  @Override
  boolean containsPoint(long point) {
    return overlapsBox(point, point);
  }

  private boolean overlapsBox(long min, long max) {
    return (int) (max >> Integer.SIZE) >= minLatitude
        && (int) (min >> Integer.SIZE) <= maxLatitude
        && (int) max >= minLongitude
        && (int) min <= maxLongitude;
  }
}
