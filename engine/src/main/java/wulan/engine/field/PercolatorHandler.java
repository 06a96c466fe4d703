package wulan.engine.field;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import org.apache.lucene.document.Document;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.percolate.SavedQuery;
import wulan.engine.percolate.SavedQueryFields;
import wulan.runtime.Json;
import wulan.runtime.NumberLiteralNode;
import wulan.state.mapping.DateFormat;

/** Handles {@code percolator}, whose one value is a saved search. */
final class PercolatorHandler extends FieldHandler {
  private static final ObjectReader VALUE_READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  PercolatorHandler() {
    super(null, null);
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
    SavedQuery saved =
        SavedQuery.parseValue(
            parser.currentToken().isScalarValue()
                ? Json.MAPPER.nullNode()
                : requireNonNull(NumberLiteralNode.readTree(VALUE_READER, parser)));
    values.countSingleValue(field, saved.getByteCount());
    if (document == null) {
      SavedQueryFields.checkQuery(saved, values.getSchema());
    } else {
      new SavedQueryFields(field.getPath()).addQuery(saved, values.getSchema(), document);
    }
    return true;
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return value;
  }
}
