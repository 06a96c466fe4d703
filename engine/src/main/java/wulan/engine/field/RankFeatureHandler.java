package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import org.apache.lucene.document.Document;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Handles {@code rank_feature}, a {@code float} whose values and their inverses are positive. */
final class RankFeatureHandler extends NumberHandler {
  RankFeatureHandler() {
    super(FieldType.FLOAT);
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    long sortableLong = toSortableLong(field, parser.getText());
    double value = field.toDouble(sortableLong);
    if (value < Float.MIN_NORMAL || 1 / value < Float.MIN_NORMAL) {
      throw WulanException.createIllegalArgument(
          "a [rank_feature] must be a positive normal float, but was [" + parser.getText() + "]");
    }
    return values.addNumber(sortableLong, field, document);
  }
}
