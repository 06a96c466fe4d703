package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.SchemaField;

/** Reads one field's doc values as {@code docvalue_fields} shows them. */
final class DocValueReader {
  private final SchemaField field;
  private final LongFunction<Object> formatter;

  /** A field without doc values or a format that does not suit it is a 400. */
  DocValueReader(SchemaField field, @Nullable String format) {
    SortColumn.checkDocValues(field);
    this.field = field;
    formatter = field.getHandler().createFormatter(field, format);
  }

  /** Returns the document's values in ascending order. */
  List<Object> readValues(LeafReader reader, int doc) throws IOException {
    List<Object> result = new ArrayList<>();
    if (field.getType().hasTermValues()) {
      SortedSetDocValues values = DocValues.getSortedSet(reader, field.getPath());
      for (int count = values.advanceExact(doc) ? values.docValueCount() : 0; count > 0; count--) {
        result.add(field.getHandler().formatTerm(values.lookupOrd(values.nextOrd())));
      }
    } else {
      SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.getPath());
      for (int count = values.advanceExact(doc) ? values.docValueCount() : 0; count > 0; count--) {
        result.add(formatter.apply(values.nextValue()));
      }
    }
    return result;
  }
}
