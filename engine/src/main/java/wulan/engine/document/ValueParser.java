package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.Base64;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/** Converts the values of one source by the types of their fields. Single use. */
final class ValueParser {
  /** An upper bound on the positions of any one field so far. */
  private long positionCount;

  /**
   * Converts the value at the parser's current token, and adds it to {@code document} unless that
   * is null, which only validates. Consumes tokens only for a geo_point. An invalid value is a 400.
   */
  void parseValue(JsonParser parser, SchemaField field, @Nullable Document document)
      throws IOException {
    JsonToken token = parser.currentToken();
    boolean emptyNumber =
        token == JsonToken.VALUE_STRING
            && field.coerce
            && field.getType().isNumeric()
            && parser.getTextLength() == 0;
    if (token == JsonToken.VALUE_NULL || emptyNumber) {
      parseNullValue(field, document);
      return;
    }
    if (field.getType() == FieldType.GEO_POINT) {
      parsePoints(parser, field, document);
      return;
    }
    if (!token.isScalarValue()) {
      throw WulanException.createIllegalArgument("expected a value, but found an object");
    }
    switch (field.getType()) {
      case TEXT -> parseText(parser.getText(), field, document);
      case KEYWORD, IP -> {
        String text = parser.getText();
        if (text.length() > field.ignoreAbove) {
          return;
        }
        parseTerm(text, field, document);
      }
      case BINARY -> checkBase64(parser.getText());
      default -> {
        long sortableLong = parseSortableLong(parser, field);
        if (document != null) {
          LuceneFields.addNumber(document, field, sortableLong);
        }
      }
    }
    addFieldName(field, document);
  }

  void parseNullValue(SchemaField field, @Nullable Document document) throws IOException {
    if (field.nullValue != null) {
      try (JsonParser substitute = Json.MAPPER.createParser(Json.toBytes(field.nullValue))) {
        substitute.nextToken();
        if (field.getType() != FieldType.KEYWORD && substitute.getTextLength() == 0) {
          throw WulanException.createIllegalArgument("[null_value] must not be empty");
        }
        parseValue(substitute, field, document);
      }
    }
  }

  private void parseText(String text, SchemaField field, @Nullable Document document) {
    if (document != null) {
      LuceneFields.addText(document, field, text);
      return;
    }
    positionCount +=
        field.getPositionIncrementGap()
            + (field.getIndexAnalyzer().knownIndexable().test(text)
                ? text.length()
                : TokenChecker.checkTokens(field, text, _ -> {}));
    if (positionCount > IndexWriter.MAX_POSITION) {
      throw WulanException.createIllegalArgument(
          "the text of a document can have at most "
              + IndexWriter.MAX_POSITION
              + " positions, including [position_increment_gap]");
    }
  }

  private static void parseTerm(String text, SchemaField field, @Nullable Document document) {
    if (field.getType() == FieldType.KEYWORD
        && (!(field.isIndexed() || field.hasDocValues())
            || (document == null
                && !field.normalized
                && text.length()
                    <= IndexWriter.MAX_TERM_LENGTH / UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR))) {
      return;
    }
    BytesRef term = field.toTerm(text);
    TokenChecker.checkTermLength(field, term);
    if (document != null) {
      LuceneFields.addTerm(document, field, term);
    }
  }

  private static void checkBase64(String text) {
    try {
      Base64.getDecoder().decode(text.replace("\n", "").replace("\r", ""));
    } catch (IllegalArgumentException exception) {
      throw WulanException.createIllegalArgument(
          "the value is not valid Base64: " + exception.getMessage());
    }
  }

  private static long parseSortableLong(JsonParser parser, SchemaField field) throws IOException {
    FieldType type = field.getType();
    JsonToken token = parser.currentToken();
    if (type == FieldType.BOOLEAN && (token.isBoolean() || parser.getTextLength() == 0)) {
      return token == JsonToken.VALUE_TRUE ? 1 : 0;
    }
    if (!type.isNumeric()) {
      return field.toSortableLong(parser.getText());
    }
    if (type.isIntegral()
        && token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return Numbers.checkRange(type, parser.getLongValue());
    }
    if (token == JsonToken.VALUE_STRING && !field.coerce) {
      throw WulanException.createIllegalArgument(type.getTypeName() + " value passed as String");
    }
    // The text is converted because Jackson's cached number depends on which getter ran first.
    return field.applyScaling(Numbers.parseSortableLong(type, parser.getText(), field.coerce));
  }

  private void parsePoints(JsonParser parser, SchemaField field, @Nullable Document document)
      throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      // Reading a tree clears the current token, which the caller still needs after a scalar.
      JsonNode json =
          parser.currentToken().isScalarValue()
              ? parser.currentToken() == JsonToken.VALUE_STRING
                  ? TextNode.valueOf(parser.getText())
                  : Json.parseJson(parser.getText())
              : SourceJson.readTree(parser);
      parsePointTree(json, field, document);
      return;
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
      addPoint(new GeoPoint(lat, lon), field, document);
      return;
    }
    ObjectNode point = otherMembers == null ? Json.createObject() : otherMembers;
    if (!Double.isNaN(lat)) {
      point.put("lat", lat);
    }
    if (!Double.isNaN(lon)) {
      point.put("lon", lon);
    }
    parsePointTree(point, field, document);
  }

  private void parsePointTree(JsonNode json, SchemaField field, @Nullable Document document)
      throws IOException {
    if (json.isNull()) {
      if (field.nullValue != null) {
        addPoint(GeoPoint.parsePoint(field.nullValue), field, document);
      }
    } else if (json.isArray() && !json.path(0).isNumber()) {
      for (JsonNode element : json) {
        parsePointTree(element, field, document);
      }
    } else {
      addPoint(
          GeoPoint.parsePoint(json, field.getMapping().getBoolean("ignore_z_value", true)),
          field,
          document);
    }
  }

  private static void addPoint(GeoPoint point, SchemaField field, @Nullable Document document) {
    GeoPoint indexedPoint =
        field.ignoreMalformed && !point.isInRange() ? point.normalizePoint() : point;
    if (!indexedPoint.isInRange()) {
      throw WulanException.createIllegalArgument(
          (Math.abs(point.lat()) <= 90
                  ? "illegal longitude value [" + point.lon()
                  : "illegal latitude value [" + point.lat())
              + "] for "
              + field.getPath());
    }
    if (document != null) {
      LuceneFields.addPoint(document, field, indexedPoint);
    }
    addFieldName(field, document);
  }

  private static void addFieldName(SchemaField field, @Nullable Document document) {
    if (document != null && field.listedInFieldNames) {
      LuceneFields.addMarker(document, IndexSchema.FIELD_NAMES_FIELD, field.getPath());
    }
  }
}
