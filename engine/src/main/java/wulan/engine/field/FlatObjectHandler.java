package wulan.engine.field;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.LuceneFields;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;

/**
 * Handles {@code flat_object}. Each leaf is a term of the field, and, after its dotted key and
 * {@link #KEY_END}, a term of the field's {@linkplain SchemaField#findKeyedField keyed field}.
 */
public final class FlatObjectHandler extends StringHandler {
  public static final char KEY_END = '\0';

  private record Leaf(String key, String text) {}

  FlatObjectHandler() {}

  @Override
  public boolean isStructured() {
    return true;
  }

  /** Adds no term unless every leaf is valid, and leaves the parser at the value's last token. */
  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    List<Leaf> leaves = new ArrayList<>();
    collectLeaves(parser, null, leaves);
    SchemaField keyedField = requireNonNull(field.findKeyedField());
    for (Leaf leaf : leaves) {
      int termLength = createKeyedTerm(leaf).length;
      values.countValue(field, leaf.text().length());
      values.countValue(keyedField, termLength);
    }
    for (int i = 0; document != null && i < leaves.size(); i++) {
      LuceneFields.addPostings(document, field, new BytesRef(leaves.get(i).text()));
      LuceneFields.addPostings(document, keyedField, createKeyedTerm(leaves.get(i)));
    }
    return !leaves.isEmpty();
  }

  /** {@code key} is null outside of the outermost object. A leaf there gets the empty key. */
  private static void collectLeaves(JsonParser parser, @Nullable String key, List<Leaf> leaves)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        collectLeaves(parser, key, leaves);
      }
    } else if (token == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        // A key that is too long for a term does not grow further.
        boolean isTooLong = key != null && key.length() > IndexWriter.MAX_TERM_LENGTH;
        collectLeaves(parser, key == null ? name : isTooLong ? key : key + "." + name, leaves);
      }
    } else if (token != JsonToken.VALUE_NULL) {
      leaves.add(new Leaf(key == null ? "" : key, parser.getText()));
    }
  }

  private static BytesRef createKeyedTerm(Leaf leaf) {
    if (leaf.key().isEmpty() || leaf.key().indexOf(KEY_END) >= 0) {
      throw WulanException.createIllegalArgument(
          "each value of a [flat_object] needs a key that is not empty and has no U+0000");
    }
    BytesRef term = new BytesRef(leaf.key() + KEY_END + leaf.text());
    if (term.length > IndexWriter.MAX_TERM_LENGTH) {
      throw WulanException.createIllegalArgument(
          "a key and its value in a [flat_object] can have at most %d bytes, but had %d"
              .formatted(IndexWriter.MAX_TERM_LENGTH - 1, term.length - 1));
    }
    return term;
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return value;
  }
}
