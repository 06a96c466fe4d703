package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import org.apache.lucene.document.Document;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.runtime.WulanException;

/**
 * Handles {@code constant_keyword}. A source's value is only checked: each document gets the term.
 */
final class ConstantKeywordHandler extends StringHandler {
  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    String constant = field.getMapping().findString("value");
    if (!parser.getText().equals(constant)) {
      throw WulanException.createIllegalArgument(
          "constant keyword field ["
              + field.getPath()
              + "] must have a value of ["
              + constant
              + "]");
    }
    return false;
  }
}
