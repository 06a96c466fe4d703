package wulan.engine.search;

import java.io.IOException;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DecimalFormats;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Reads one field's doc values as {@code docvalue_fields} shows them. */
final class DocValueReader {
  private final SchemaField field;
  private final LongFunction<Object> formatter;

  /** A field without doc values or a format that does not suit it is a 400. */
  DocValueReader(SchemaField field, @Nullable String format) {
    SortColumn.checkDocValues(field);
    this.field = field;
    FieldType type = field.getType();
    if (!type.isOrdered() && type != FieldType.GEO_POINT) {
      throw WulanException.createIllegalArgument(
          "[docvalue_fields] does not support the "
              + type.getTypeName()
              + " field ["
              + field.getPath()
              + "]");
    } else if (format == null) {
      formatter = type == FieldType.GEO_POINT ? DocValueReader::formatPoint : field::formatValue;
    } else if (type == FieldType.DATE) {
      formatter = field.getDateFormat().withRequestPattern(format)::formatMillis;
    } else if (type.isNumeric()) {
      DecimalFormat decimalFormat = DecimalFormats.compilePattern(format);
      formatter = value -> decimalFormat.format(field.formatValue(value));
    } else {
      throw WulanException.createIllegalArgument(
          "Field ["
              + field.getPath()
              + "] of type ["
              + type.getTypeName()
              + "] does not support custom formats");
    }
  }

  /** Returns the document's values in ascending order. */
  List<Object> readValues(LeafReader reader, int doc) throws IOException {
    List<Object> result = new ArrayList<>();
    if (field.getType().hasTermValues()) {
      SortedSetDocValues values = DocValues.getSortedSet(reader, field.getPath());
      for (int count = values.advanceExact(doc) ? values.docValueCount() : 0; count > 0; count--) {
        result.add(field.formatValue(values.lookupOrd(values.nextOrd())));
      }
    } else {
      SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.getPath());
      for (int count = values.advanceExact(doc) ? values.docValueCount() : 0; count > 0; count--) {
        result.add(formatter.apply(values.nextValue()));
      }
    }
    return result;
  }

  private static String formatPoint(long encoded) {
    return EncodedPoints.decodeLatitude(encoded) + ", " + EncodedPoints.decodeLongitude(encoded);
  }
}
