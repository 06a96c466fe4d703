package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.function.LongFunction;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.LatLonDocValuesField;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.document.SourceJson;
import wulan.engine.document.ValueParser;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.GeoPoint;

/** Handles {@code geo_point}, whose doc values are {@link EncodedPoints}. */
final class GeoPointHandler extends FieldHandler {
  GeoPointHandler() {
    super(null, ValueFormat.Kind.LONG);
  }

  @Override
  public boolean isStructured() {
    return true;
  }

  /** Returns false, because an array can be empty, and each point records that the field exists. */
  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      // Reading a tree clears the current token, which the caller still needs after a scalar.
      JsonNode json =
          parser.currentToken().isScalarValue()
              ? parser.currentToken() == JsonToken.VALUE_STRING
                  ? TextNode.valueOf(parser.getText())
                  : Json.parseJson(parser.getText())
              : SourceJson.readTree(parser);
      parsePointTree(json, field, values, document);
      return false;
    }
    double lat = Double.NaN;
    double lon = Double.NaN;
    ObjectNode otherMembers = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      boolean numeric = parser.nextToken().isNumeric();
      if (numeric && name.equals("lat")) {
        lat = parser.getDoubleValue();
      } else if (numeric && name.equals("lon")) {
        lon = parser.getDoubleValue();
      } else {
        otherMembers = otherMembers == null ? Json.createObject() : otherMembers;
        otherMembers.set(name, SourceJson.readTree(parser));
      }
    }
    if (otherMembers == null && !Double.isNaN(lat) && !Double.isNaN(lon)) {
      addPoint(new GeoPoint(lat, lon), field, values, document);
      return false;
    }
    ObjectNode point = otherMembers == null ? Json.createObject() : otherMembers;
    if (!Double.isNaN(lat)) {
      point.put("lat", lat);
    }
    if (!Double.isNaN(lon)) {
      point.put("lon", lon);
    }
    parsePointTree(point, field, values, document);
    return false;
  }

  private static void parsePointTree(
      JsonNode json, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    if (json.isNull()) {
      JsonNode nullValue = field.getMapping().findParameter("null_value");
      if (nullValue != null) {
        addPoint(GeoPoint.parsePoint(nullValue), field, values, document);
      }
    } else if (json.isArray() && !json.path(0).isNumber()) {
      WulanException firstFailure = null;
      for (JsonNode element : json) {
        try {
          parsePointTree(element, field, values, document);
        } catch (WulanException failure) {
          if (field.getAnalysisVersion() < 3) {
            throw failure;
          }
          firstFailure = firstFailure == null ? failure : firstFailure;
        }
      }
      if (firstFailure != null) {
        throw firstFailure;
      }
    } else {
      addPoint(
          GeoPoint.parsePoint(json, field.getMapping().getBoolean("ignore_z_value", true)),
          field,
          values,
          document);
    }
  }

  private static void addPoint(
      GeoPoint point, SchemaField field, ValueParser values, @Nullable Document document) {
    GeoPoint indexedPoint =
        field.ignoresMalformed() && !point.isInRange() ? point.normalizePoint() : point;
    if (!indexedPoint.isInRange()) {
      throw WulanException.createIllegalArgument(
          (Math.abs(point.lat()) <= 90
                  ? "illegal longitude value [" + point.lon()
                  : "illegal latitude value [" + point.lat())
              + "] for "
              + field.getPath());
    }
    values.countValue(field, 0);
    if (document != null && (field.isIndexed() || field.hasDocValues())) {
      document.add(
          new LatLonDocValuesField(field.getPath(), indexedPoint.lat(), indexedPoint.lon()));
    }
    ValueParser.addFieldName(field, document);
  }

  @Override
  public LongFunction<Object> createFormatter(SchemaField field, @Nullable String format) {
    checkNoFormat(field, format);
    return point ->
        EncodedPoints.decodeLatitude(point) + ", " + EncodedPoints.decodeLongitude(point);
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    GeoPoint point = GeoPoint.parsePoint(value);
    ObjectNode json = Json.createObject().put("type", "Point");
    json.putArray("coordinates").add(point.lon()).add(point.lat());
    return json;
  }
}
