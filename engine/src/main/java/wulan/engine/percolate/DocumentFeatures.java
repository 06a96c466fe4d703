package wulan.engine.percolate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.percolate.Requirements.Range;
import wulan.engine.search.HeapDocuments;
import wulan.state.mapping.FieldType;

/**
 * What one document and its nested documents offer to {@link Requirements}.
 *
 * @param terms the features, as {@link SavedQueryFields#toTerm} encodes them
 * @param extents the lowest and the highest value of each dimension that has any
 */
record DocumentFeatures(Set<BytesRef> terms, Map<String, Range> extents) {
  /** Returns the features of each of {@code documents}. */
  static List<DocumentFeatures> readFeatures(HeapDocuments documents, IndexSchema schema)
      throws IOException {
    List<DocumentFeatures> features = new ArrayList<>();
    for (int slot = 0; slot < documents.getCount(); slot++) {
      features.add(new DocumentFeatures(new TreeSet<>(), new HashMap<>()));
      features.getLast().addFeature(Features.ALWAYS);
    }
    LeafReader reader = documents.getReader();
    for (FieldInfo info : reader.getFieldInfos()) {
      TermsEnum terms = Terms.getTerms(reader, info.name).iterator();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        long feature = Features.hashTerm(info.name, term);
        PostingsEnum docs = terms.postings(null, PostingsEnum.NONE);
        while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          features.get(documents.findSlot(docs.docID())).addFeature(feature);
        }
      }
      SortedNumericDocValues values = reader.getSortedNumericDocValues(info.name);
      SchemaField field = schema.findField(info.name);
      boolean isPoint = field != null && field.getType() == FieldType.GEO_POINT;
      while (values != null && values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        for (int remaining = values.docValueCount(); remaining > 0; remaining--) {
          features
              .get(documents.findSlot(values.docID()))
              .addValue(info.name, isPoint, values.nextValue());
        }
      }
    }
    return features;
  }

  private void addValue(String field, boolean isPoint, long value) {
    addFeature(Features.hashPresence(field));
    if (isPoint) {
      extendDimension(Features.getLatitudeDimension(field), value >> Integer.SIZE);
      int longitude = (int) value;
      extendDimension(Features.getLongitudeDimension(field), longitude);
    } else {
      addFeature(Features.hashNumber(field, value));
      extendDimension(field, value);
    }
  }

  private void addFeature(long feature) {
    terms.add(SavedQueryFields.toTerm(feature));
  }

  private void extendDimension(String dimension, long value) {
    extents.merge(dimension, new Range(value, value), Range::enclose);
  }
}
