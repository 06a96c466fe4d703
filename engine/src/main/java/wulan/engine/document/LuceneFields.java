package wulan.engine.document;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.InvertableType;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BytesRef;

/**
 * Adds terms and texts to a Lucene document, in the structures that the field's mapping enables.
 */
public final class LuceneFields {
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

  public static void addPostings(Document document, SchemaField field, BytesRef term) {
    document.add(new TermField(field, term));
  }

  static void addKeyword(Document document, SchemaField field, BytesRef term) {
    String name = field.getPath();
    if (field.isIndexed()
        && field.hasDocValues()
        && field.postingsType.omitNorms()
        && field.postingsType.indexOptions() == IndexOptions.DOCS) {
      document.add(new KeywordField(name, term, Field.Store.NO));
      return;
    } else if (field.isIndexed()) {
      addPostings(document, field, term);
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

  static void addMarker(Document document, String markerField, String path) {
    document.add(new StringField(markerField, path, Field.Store.NO));
  }
}
