package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.Base64;
import org.apache.lucene.document.Document;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.runtime.WulanException;

/** Handles {@code binary}, whose Base64 text is validated and only stored. */
final class BinaryHandler extends FieldHandler {
  BinaryHandler() {
    super(null, null);
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    try {
      Base64.getDecoder().decode(parser.getText().replace("\n", "").replace("\r", ""));
    } catch (IllegalArgumentException exception) {
      throw WulanException.createIllegalArgument(
          "the value is not valid Base64: " + exception.getMessage());
    }
    values.countValue(field, 0);
    return true;
  }
}
