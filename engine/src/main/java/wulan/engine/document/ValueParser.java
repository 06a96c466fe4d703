package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/** Converts the values of one source by the types of their fields. Single use. */
final class ValueParser {
  /** One value of a field, as the source spells it. */
  record FieldValue(SchemaField field, String text) {}

  /** Receives the values while they are checked; null while they are indexed. */
  private final @Nullable IndexingCost cost;

  private final boolean format1;
  private final Map<FieldValue, String> misreadableValues = new LinkedHashMap<>();
  private final Set<String> unindexedPaths = new TreeSet<>();

  /** An upper bound on the positions of any one field so far. */
  private long positionCount;

  private boolean hasPoint;

  /** Whether the current source field has a {@code copy_to} that can be newer than its value. */
  private boolean copiedByLaterMapping;

  /**
   * With {@code format1}, numbers and dates are read by the rules of format 1, so that a copy that
   * replays an operation of that format equals a copy that has already indexed it.
   */
  ValueParser(@Nullable IndexingCost cost, boolean format1) {
    this.cost = cost;
    this.format1 = format1;
  }

  /**
   * Returns the values that only the rules of format 1 accept, each with the reason for refusing it
   * in a new document. They have been converted by those rules.
   */
  Map<FieldValue, String> getMisreadableValues() {
    return misreadableValues;
  }

  boolean hasPoint() {
    return hasPoint;
  }

  /** Returns the fields with a skipped text that an earlier release can have indexed. */
  Set<String> getUnindexedPaths() {
    return unindexedPaths;
  }

  void startSourceField(SchemaField field) {
    copiedByLaterMapping = !field.copyToPaths.isEmpty() && field.getMapping().isRevisedLater();
    if (cost != null) {
      cost.startSourceField(field);
    }
  }

  void countNestedObject(SchemaField field) {
    if (cost != null) {
      cost.addNestedObject(field);
    }
  }

  void countValue(SchemaField field, int characterCount) {
    if (cost != null) {
      cost.addValue(field, characterCount);
    }
  }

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
    if (!token.isScalarValue() && field.getType() != FieldType.GEO_POINT) {
      throw WulanException.createIllegalArgument("expected a value, but found an object");
    }
    boolean hasValue =
        switch (field.getType()) {
          case TEXT -> parseText(parser.getText(), field, document);
          case KEYWORD, IP -> parseTerm(parser.getText(), field, document);
          case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, HALF_FLOAT ->
              addNumber(parseNumber(parser, field), field, document);
          case DATE -> addNumber(parseDate(parser.getText(), field), field, document);
          case BOOLEAN -> addNumber(parseBoolean(parser), field, document);
          case BINARY -> checkBase64(parser.getText(), field);
          case GEO_POINT -> {
            hasPoint = true;
            parsePoints(parser, field, document);
            yield false; // Each point has added the field's name.
          }
          case OBJECT, NESTED, ALIAS -> throw field.createTypeMismatch("a value");
        };
    if (hasValue) {
      addFieldName(field, document);
    }
  }

  void parseNullValue(SchemaField field, @Nullable Document document) throws IOException {
    if (field.nullValue != null) {
      try (JsonParser substitute = Json.MAPPER.createParser(Json.toBytes(field.nullValue))) {
        substitute.nextToken();
        if (field.getType() != FieldType.KEYWORD && substitute.getTextLength() == 0) {
          throw WulanException.createIllegalArgument("[null_value] must not be empty");
        }
        // The mapping was accepted with this value, so no document is refused for it.
        new ValueParser(cost, format1).parseValue(substitute, field, document);
      }
    }
  }

  private boolean parseText(String text, SchemaField field, @Nullable Document document)
      throws IOException {
    countValue(field, field.isAnalyzed() ? text.length() : 0);
    if (document != null) {
      if (field.isAnalyzed()) {
        checkStoredText(text, field);
      }
      LuceneFields.addText(document, field, text);
    } else if (cost != null && field.isAnalyzed()) {
      checkTokens(text, field, cost);
    }
    return true;
  }

  /**
   * Throws a 400 if the analysis of a committed {@code text} fails, so that the other values of its
   * document are indexed. That is possible if the text predates the mapping that leads it to {@code
   * field}, or the validation of a {@code keywords_pattern}.
   */
  private void checkStoredText(String text, SchemaField field) throws IOException {
    NamedAnalyzer analyzer = field.getIndexAnalyzer();
    if (mayPredateMapping(field)) {
      if (!analyzer.knownIndexable().test(text)) {
        TokenChecker.checkTokens(field, text, _ -> {});
      }
    } else if (field.analyzers.hasUnvalidatedPattern() && !analyzer.knownIndexable().test(text)) {
      try {
        analyzer.terms().emitTerms(text, (_, _) -> {});
      } catch (WulanException failure) {
        unindexedPaths.add(field.getPath());
        throw failure;
      }
    }
  }

  /**
   * Returns whether the current value can be older than the mapping that leads it to {@code field}.
   */
  private boolean mayPredateMapping(SchemaField field) {
    return !format1 && (copiedByLaterMapping || field.getMapping().isRevisedLater());
  }

  private void checkTokens(String text, SchemaField field, IndexingCost tokenCost) {
    positionCount += field.getPositionIncrementGap();
    if (tokenCost.tryAddText(field, text)) {
      positionCount += text.length();
    } else {
      positionCount +=
          tokenCost.countCharFilterGrowth(
              () -> TokenChecker.checkTokens(field, text, term -> tokenCost.addToken(field, term)));
    }
    if (positionCount > IndexWriter.MAX_POSITION) {
      throw WulanException.createIllegalArgument(
          "the text of a document can have at most "
              + IndexWriter.MAX_POSITION
              + " positions, including [position_increment_gap]");
    }
  }

  /** Returns false if {@code ignore_above} skips the value. */
  private boolean parseTerm(String text, SchemaField field, @Nullable Document document) {
    if (text.length() > field.ignoreAbove) {
      return false;
    }
    boolean keyword = field.getType() == FieldType.KEYWORD;
    if (keyword && !(field.isIndexed() || field.hasDocValues())) {
      countValue(field, 0);
    } else if (keyword
        && document == null
        && !field.normalized
        && text.length() <= IndexWriter.MAX_TERM_LENGTH / UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR) {
      countValue(field, text.length());
    } else {
      BytesRef term = field.normalized ? normalizeText(text, field) : field.toTerm(text);
      TokenChecker.checkTermLength(field, term);
      countValue(field, term.length);
      if (document != null) {
        LuceneFields.addTerm(document, field, term);
      }
    }
    return true;
  }

  private BytesRef normalizeText(String text, SchemaField field) {
    try {
      return cost == null
          ? field.toTerm(text)
          : cost.countCharFilterGrowth(() -> field.toTerm(text));
    } catch (WulanException failure) {
      if (field.analyzers.mayPredateLimits() && !mayPredateMapping(field)) {
        unindexedPaths.add(field.getPath());
      }
      throw failure;
    }
  }

  private boolean checkBase64(String text, SchemaField field) {
    try {
      Base64.getDecoder().decode(text.replace("\n", "").replace("\r", ""));
    } catch (IllegalArgumentException exception) {
      throw WulanException.createIllegalArgument(
          "the value is not valid Base64: " + exception.getMessage());
    }
    countValue(field, 0);
    return true;
  }

  private boolean addNumber(long sortableLong, SchemaField field, @Nullable Document document) {
    countValue(field, 0);
    if (document != null) {
      LuceneFields.addNumber(document, field, sortableLong);
    }
    return true;
  }

  private static long parseBoolean(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isBoolean() || parser.getTextLength() == 0) {
      return token == JsonToken.VALUE_TRUE ? 1 : 0;
    }
    return SchemaField.parseBoolean(parser.getText());
  }

  private long parseDate(String text, SchemaField field) {
    DateFormat format = field.getDateFormat();
    if (format1) {
      return format.parseFormat1Millis(text);
    }
    try {
      return format.parseMillis(text);
    } catch (WulanException refusal) {
      long millis = format.parseFormat1Millis(text);
      recordMisreadable(field, text, refusal);
      return millis;
    }
  }

  private long parseNumber(JsonParser parser, SchemaField field) throws IOException {
    FieldType type = field.getType();
    JsonToken token = parser.currentToken();
    if (type.isIntegral()
        && token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return Numbers.checkRange(type, parser.getLongValue());
    }
    if (token == JsonToken.VALUE_STRING && !field.coerce) {
      throw WulanException.createIllegalArgument(type.getTypeName() + " value passed as String");
    }
    // The text is converted because Jackson's cached number depends on which getter ran first.
    String text = parser.getText();
    long sortableLong = field.applyScaling(Numbers.parseSortableLong(type, text, field.coerce));
    if (token == JsonToken.VALUE_STRING
        && type.isIntegral()
        && !format1
        && Numbers.hasDigitGroups(text)) {
      recordMisreadable(field, text, Numbers.createAmbiguityError(text));
    }
    return sortableLong;
  }

  private void recordMisreadable(SchemaField field, String text, WulanException refusal) {
    if (field.ignoreMalformed) {
      throw refusal;
    }

    if (cost != null) {
      misreadableValues.putIfAbsent(new FieldValue(field, text), refusal.getFailure().reason());
    }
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
      WulanException firstFailure = null;
      for (JsonNode element : json) {
        try {
          parsePointTree(element, field, document);
        } catch (WulanException failure) {
          if (field.analysisVersion < 3) {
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
          document);
    }
  }

  private void addPoint(GeoPoint point, SchemaField field, @Nullable Document document) {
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
    countValue(field, 0);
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
