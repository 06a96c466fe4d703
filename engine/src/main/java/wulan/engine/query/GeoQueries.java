package wulan.engine.query;

import java.util.function.Function;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.geo.Circle;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Query;
import wulan.api.query.Query.GeoBoundingBox;
import wulan.api.query.Query.GeoDistance;
import wulan.api.query.Query.GeoPolygon;
import wulan.api.search.SortKey;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedBox;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Compiles the queries on geo point fields. */
record GeoQueries(Compilation compilation) {
  Query compilePolygon(GeoPolygon request) {
    Polygon polygon =
        new Polygon(
            request.vertices().stream().mapToDouble(SortKey.Point::latitude).toArray(),
            request.vertices().stream().mapToDouble(SortKey.Point::longitude).toArray());
    Query query =
        compileGeo(
            request.field(),
            request.ignoreUnmapped(),
            name -> LatLonDocValuesField.newSlowPolygonQuery(name, polygon));
    SchemaField field = compilation.findLeafField(request.field());
    return field == null || field.getType() != FieldType.GEO_POINT
        ? query
        : new ColumnQuery(field.getPath(), new ColumnQuery.Area(polygon), () -> query);
  }

  Query compileDistance(GeoDistance geo) {
    return compileGeo(
        geo.field(),
        geo.ignoreUnmapped(),
        path -> {
          // The circle validates the parameters. Lucene's query takes about 20 µs to build.
          Circle circle = new Circle(geo.latitude(), geo.longitude(), geo.meters());
          return new ColumnQuery(
              path,
              new ColumnQuery.Circle(circle.getLat(), circle.getLon(), circle.getRadius()),
              () ->
                  LatLonDocValuesField.newSlowDistanceQuery(
                      path, geo.latitude(), geo.longitude(), geo.meters()));
        });
  }

  /** Matches the points in {@code box}, including those on its four edges. */
  Query compileBox(GeoBoundingBox box) {
    return compileGeo(
        box.field(),
        box.ignoreUnmapped(),
        path -> {
          // The longitudes 180 and -180 are one meridian with two encodings.
          boolean touchesAntimeridian = (box.left() == -180) != (box.right() == 180);
          if (box.left() <= box.right() && !touchesAntimeridian) {
            return createBoxQuery(path, box, box.left(), box.right());
          }
          return new ConstantScoreQuery(
              new BooleanQuery.Builder()
                  .add(
                      createBoxQuery(path, box, box.left() == -180 ? 180 : box.left(), 180),
                      Occur.SHOULD)
                  .add(
                      createBoxQuery(path, box, -180, box.right() == 180 ? -180 : box.right()),
                      Occur.SHOULD)
                  .build());
        });
  }

  /**
   * Rounds every edge down, as a stored point is rounded. {@code left} is at most {@code right}.
   */
  private static Query createBoxQuery(String path, GeoBoundingBox box, double left, double right) {
    EncodedBox encoded =
        new EncodedBox(
            GeoEncodingUtils.encodeLatitude(box.bottom()),
            GeoEncodingUtils.encodeLatitude(box.top()),
            GeoEncodingUtils.encodeLongitude(left),
            GeoEncodingUtils.encodeLongitude(right));
    return new ColumnQuery(
        path,
        new ColumnQuery.Box(encoded),
        () ->
            LatLonDocValuesField.newSlowBoxQuery(
                path,
                GeoEncodingUtils.decodeLatitude(encoded.minLatitude()),
                GeoEncodingUtils.decodeLatitude(encoded.maxLatitude()),
                GeoEncodingUtils.decodeLongitude(encoded.minLongitude()),
                GeoEncodingUtils.decodeLongitude(encoded.maxLongitude())));
  }

  private Query compileGeo(
      String path, boolean ignoreUnmapped, Function<String, Query> docValuesFactory) {

    compilation.countLeaf();
    SchemaField field = compilation.findLeafField(path);
    if (field == null
        ? ignoreUnmapped
        : field.getType() != FieldType.GEO_POINT && compilation.compiler.isUnvalidated(field)) {
      return Compilation.MATCH_NONE;
    } else if (field == null || field.getType() != FieldType.GEO_POINT) {
      throw WulanException.createIllegalArgument("failed to find geo_point field [" + path + "]");
    }
    ValueQueries.checkSearchable(field);
    return docValuesFactory.apply(field.getPath());
  }
}
