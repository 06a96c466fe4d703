package wulan.engine.plan;

import org.apache.lucene.geo.Component2D;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.index.PointValues.Relation;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedPoints;

/** Matches the points in a polygon. */
final class PolygonFilter extends PointFilter {
  private final Component2D shape;

  PolygonFilter(String field, ColumnQuery.Area area) {
    super(field);
    shape = LatLonGeometry.create(area.polygon());
  }

  @Override
  Relation relateBox(long min, long max) {
    return shape.relate(
        EncodedPoints.decodeLongitude(min),
        EncodedPoints.decodeLongitude(max),
        EncodedPoints.decodeLatitude(min),
        EncodedPoints.decodeLatitude(max));
  }

  @Override
  boolean containsPoint(long point) {
    return shape.contains(
        EncodedPoints.decodeLongitude(point), EncodedPoints.decodeLatitude(point));
  }
}
