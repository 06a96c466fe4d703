package wulan.engine.plan;

import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.PointValues.Relation;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedBox;

/** Matches the points in a bounding box. */
final class BoxFilter extends PointFilter {
  private final EncodedBox encodedBox;

  /** The box is rounded inwards to encoded coordinates, as Lucene does. */
  BoxFilter(String field, ColumnQuery.Box box) {
    super(field);
    encodedBox =
        new EncodedBox(
            GeoEncodingUtils.encodeLatitudeCeil(box.bottom()),
            GeoEncodingUtils.encodeLatitude(box.top()),
            GeoEncodingUtils.encodeLongitudeCeil(box.left()),
            GeoEncodingUtils.encodeLongitude(box.right()));
  }

  @Override
  Relation relateBox(long min, long max) {
    if (!encodedBox.overlapsBox(min, max)) {
      return Relation.CELL_OUTSIDE_QUERY;
    }
    return containsPoint(min) && containsPoint(max)
        ? Relation.CELL_INSIDE_QUERY
        : Relation.CELL_CROSSES_QUERY;
  }

  @Override
  boolean containsPoint(long point) {
    return encodedBox.overlapsBox(point, point);
  }
}
