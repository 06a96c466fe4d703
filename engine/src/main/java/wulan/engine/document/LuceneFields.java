package wulan.engine.document;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.InvertableType;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BytesRef;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/**
 * Adds converted values to a Lucene document, in the structures that the field's mapping enables.
 * Numbers, addresses and points are searched in their doc values, so an indexed one always has
 * them.
 */
final class LuceneFields {
  private static final BytesRef TRUE_TERM = new BytesRef("T");
  private static final BytesRef FALSE_TERM = new BytesRef("F");

  private LuceneFields() {}

  /** One term, which is indexed without a token stream. */
  private static final class TermField extends Field {
    TermField(SchemaField field, BytesRef term) {
      super(field.getPath(), term, field.postingsType);
    }

    /** Lucene takes that shortcut only for postings without positions. */
    @Override
    public InvertableType invertableType() {
      return type.indexOptions().compareTo(IndexOptions.DOCS_AND_FREQS) <= 0
          ? InvertableType.BINARY
          : InvertableType.TOKEN_STREAM;
    }
  }

  static void addNumber(Document document, SchemaField field, long sortableLong) {
    String name = field.getPath();
    boolean hasTerm = field.isIndexed() && field.getType() == FieldType.BOOLEAN;
    if (hasTerm) {
      document.add(new TermField(field, sortableLong == 0 ? FALSE_TERM : TRUE_TERM));
    }
    if (field.hasDocValues() || (field.isIndexed() && !hasTerm)) {
      document.add(new SortedNumericDocValuesField(name, sortableLong));
    }
  }

  /** Adds a keyword or an encoded ip address. */
  static void addTerm(Document document, SchemaField field, BytesRef term) {
    String name = field.getPath();
    if (field.isIndexed() && field.getType() == FieldType.IP) {
      document.add(new SortedSetDocValuesField(name, term));
      return;
    } else if (field.isIndexed()
        && field.hasDocValues()
        && field.postingsType.omitNorms()
        && field.postingsType.indexOptions() == IndexOptions.DOCS) {
      document.add(new KeywordField(name, term, Field.Store.NO));
      return;
    } else if (field.isIndexed()) {
      document.add(new TermField(field, term));
    }
    if (field.hasDocValues()) {
      document.add(new SortedSetDocValuesField(name, term));
    }
  }

  static void addText(Document document, SchemaField field, String text) {
    if (field.hasDocValues()) {
      List<BytesRef> terms = new ArrayList<>();
      TokenChecker.checkTokens(field, text, term -> terms.add(BytesRef.deepCopyOf(term)));
      if (terms.isEmpty()) {
        return; // Lucene refuses a document that has a field's postings without its doc values.
      }
      terms.forEach(term -> document.add(new SortedSetDocValuesField(field.getPath(), term)));
    }
    if (field.isIndexed()) {
      document.add(new AnalyzedField(field, text));
    }
  }

  static void addPoint(Document document, SchemaField field, GeoPoint point) {
    if (field.isIndexed() || field.hasDocValues()) {
      document.add(new LatLonDocValuesField(field.getPath(), point.lat(), point.lon()));
    }
  }

  static void addMarker(Document document, String markerField, String path) {
    document.add(new StringField(markerField, path, Field.Store.NO));
  }
}
