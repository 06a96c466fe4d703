package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import org.apache.lucene.document.Document;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.vector.VectorField;
import wulan.engine.vector.VectorRows;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.VectorFormat;

/** Handles {@code knn_vector}, of which a document has at most one array of numbers. */
public final class VectorHandler extends FieldHandler {
  private final VectorFormat format;

  VectorHandler(VectorFormat format) {
    super(null, null);
    this.format = format;
  }

  public VectorFormat getFormat() {
    return format;
  }

  @Override
  public boolean isStructured() {
    return true;
  }

  @Override
  public boolean canIgnoreMalformed() {
    return false;
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    float[] vector = parseVector(parser, document != null);
    if (vector.length == 0) {
      return false;
    }
    values.countSingleValue(field, VectorRows.getRowBytes(format) / Float.BYTES);
    if (document != null) {
      document.add(new VectorField(field.getPath(), format, VectorRows.encodeRow(format, vector)));
    }
    return true;
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    ArrayNode numbers = Json.MAPPER.createArrayNode();
    try (JsonParser parser = value.traverse()) {
      parser.nextToken();
      for (float component : parseVector(parser, false)) {
        numbers.add(component);
      }
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
    return numbers;
  }

  /**
   * Consumes a whole array also if it is invalid, so that the walk of the source can continue.
   *
   * @param allowsPlaceholder whether an empty array stands for a value that the store has omitted
   */
  private float[] parseVector(JsonParser parser, boolean allowsPlaceholder) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw WulanException.createIllegalArgument(
          "expected an array of " + format.dimension() + " numbers");
    }
    float[] vector = new float[format.dimension()];
    int count = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count < vector.length) {
        vector[count] = parseComponent(parser);
      }
      parser.skipChildren();
    }
    if (count == 0 && allowsPlaceholder) {
      return new float[0];
    }
    VectorRows.checkDimension(format, count);
    VectorRows.checkVector(format, vector);
    return vector;
  }

  /** Returns NaN unless the current token is a number, or a string with one. */
  private static float parseComponent(JsonParser parser) throws IOException {
    if (!parser.currentToken().isScalarValue()) {
      return Float.NaN;
    }
    try {
      return NumberInput.parseFloat(
          parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), true);
    } catch (NumberFormatException _) {
      return Float.NaN;
    }
  }
}
