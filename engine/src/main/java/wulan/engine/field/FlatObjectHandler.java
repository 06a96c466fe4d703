package wulan.engine.field;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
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

  /**
   * Reads the leaves of one value. Each leaf repeats its key, so the terms can be far larger than
   * the source. Only those that are indexed are built.
   */
  private static final class LeafReader {
    private final JsonParser parser;
    private final SchemaField field;
    private final ValueParser values;

    /** Receives the terms; null while validating. */
    private final @Nullable Document terms;

    /** The dotted key of the current value. */
    private final StringBuilder key = new StringBuilder();

    private boolean hasLeaf;

    /** Why the last invalid leaf is refused. */
    private @Nullable String problem;

    LeafReader(JsonParser parser, SchemaField field, ValueParser values, @Nullable Document terms) {
      this.parser = parser;
      this.field = field;
      this.values = values;
      this.terms = terms;
    }

    /** {@code keyBytes} is the length of {@link #key} in UTF-8, or -1 outside of any object. */
    void readValue(int keyBytes, boolean hasKeyEnd) throws IOException {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.START_ARRAY) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          readValue(keyBytes, hasKeyEnd);
        }
      } else if (token == JsonToken.START_OBJECT) {
        int parentLength = key.length();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          key.append(keyBytes < 0 ? "" : ".").append(name);
          readValue(keyBytes + 1 + countBytes(name), hasKeyEnd || name.indexOf(KEY_END) >= 0);
          key.setLength(parentLength);
        }
      } else if (token != JsonToken.VALUE_NULL) {
        readLeaf(keyBytes, hasKeyEnd);
      }
    }

    private void readLeaf(int keyBytes, boolean hasKeyEnd) throws IOException {
      String text = parser.getText();
      int termBytes = keyBytes + 1 + countBytes(text);
      if (keyBytes <= 0 || hasKeyEnd) {
        problem = "each value of a [flat_object] needs a key that is not empty and has no U+0000";
      } else if (termBytes > IndexWriter.MAX_TERM_LENGTH) {
        problem =
            "a key and its value in a [flat_object] can have at most "
                + (IndexWriter.MAX_TERM_LENGTH - 1)
                + " bytes, but had "
                + (termBytes - 1);
      } else {
        SchemaField keyedField = requireNonNull(field.findKeyedField());
        hasLeaf = true;
        values.countValue(field, text.length());
        values.countValue(keyedField, termBytes);
        if (terms != null && values.tryReserveValue(field, text.length() + termBytes)) {
          LuceneFields.addPostings(terms, field, new BytesRef(text));
          LuceneFields.addPostings(
              terms, keyedField, new BytesRef(key.toString() + KEY_END + text));
        }
      }
    }

    private static int countBytes(String text) {
      return UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length());
    }
  }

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
    Document terms = document == null ? null : new Document();
    LeafReader reader = new LeafReader(parser, field, values, terms);
    reader.readValue(-1, false);
    if (reader.problem != null) {
      throw WulanException.createIllegalArgument(reader.problem);
    }
    if (terms != null) {
      terms.forEach(requireNonNull(document)::add);
    }
    return reader.hasLeaf;
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return value;
  }
}
