package wulan.engine.query;

import java.util.function.Function;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.search.Query;
import wulan.api.query.Query.GeoBoundingBox;
import wulan.api.query.Query.GeoDistance;
import wulan.api.query.Query.GeoPolygon;
import wulan.api.search.SortKey;
import wulan.engine.column.ColumnQuery;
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
    return field == null
        ? query
        : new ColumnQuery(field.getPath(), new ColumnQuery.Area(polygon), () -> query);
  }

  Query compileDistance(GeoDistance geo) {
    Query query =
        compileGeo(
            geo.field(),
            geo.ignoreUnmapped(),
            name ->
                LatLonDocValuesField.newSlowDistanceQuery(
                    name, geo.latitude(), geo.longitude(), geo.meters()));
    SchemaField field = compilation.findLeafField(geo.field());
    return field == null
        ? query
        : new ColumnQuery(
            field.getPath(),
            new ColumnQuery.Circle(geo.latitude(), geo.longitude(), geo.meters()),
            () -> query);
  }

  Query compileBox(GeoBoundingBox box) {
    Query query =
        compileGeo(
            box.field(),
            box.ignoreUnmapped(),
            name ->
                LatLonDocValuesField.newSlowBoxQuery(
                    name, box.bottom(), box.top(), box.left(), box.right()));
    SchemaField field = compilation.findLeafField(box.field());
    boolean isOrdinary = box.left() <= box.right() && box.left() < 180 && box.bottom() < 90;
    return field == null || !isOrdinary
        ? query
        : new ColumnQuery(
            field.getPath(),
            new ColumnQuery.Box(box.top(), box.left(), box.bottom(), box.right()),
            () -> query);
  }

  private Query compileGeo(
      String path, boolean ignoreUnmapped, Function<String, Query> docValuesFactory) {

    compilation.countLeaf();
    SchemaField field = compilation.findLeafField(path);
    if (field == null && ignoreUnmapped) {
      return Compilation.MATCH_NONE;
    } else if (field == null || field.getType() != FieldType.GEO_POINT) {
      throw WulanException.createIllegalArgument("failed to find geo_point field [" + path + "]");
    }
    ValueQueries.checkSearchable(field);
    return docValuesFactory.apply(field.getPath());
  }
}
