package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.MetaFields;
import wulan.engineapi.store.Operation;

/** Reads from a segment's index what a corrupt record header had. */
final class IndexedHeaders {
  private IndexedHeaders() {}

  /**
   * Returns the versions and the routing of {@code doc}. An earlier release did not index the
   * external version, so the result then has its upper bound.
   */
  static Operation readHeader(SegmentIndex index, int doc, String id) throws IOException {
    long version = requireNonNull(index.findColumn(MetaFields.VERSION)).readValue(doc);
    NumericDocValues distances =
        new SegmentReader(index, null, index.getMaxDoc())
            .getNumericDocValues(MetaFields.VERSION_DISTANCE);
    long distance = distances != null && distances.advanceExact(doc) ? distances.longValue() : 0;
    Operation header =
        new Operation(
            requireNonNull(index.findColumn(MetaFields.PRIMARY_TERM)).readValue(doc),
            requireNonNull(index.findColumn(MetaFields.SEQ_NO)).readValue(doc),
            id,
            findTerms(index, MetaFields.ROUTING, Set.of(doc)).get(doc),
            version,
            StoredRecord.NO_SOURCE,
            0,
            version - Math.abs(distance),
            0);
    return distance < 0 ? header.markExternalWrite() : header;
  }

  /**
   * Returns the term of {@code field} in each of {@code docs}. It reads all postings of that field.
   */
  static Map<Integer, String> findTerms(SegmentIndex index, String field, Set<Integer> docs)
      throws IOException {
    Map<Integer, String> found = new HashMap<>();
    Terms terms = index.findTerms(field);
    TermsEnum iterator = terms == null ? TermsEnum.EMPTY : terms.iterator();
    while (iterator.next() != null) {
      PostingsEnum postings = iterator.postings(null, PostingsEnum.NONE);
      while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        if (docs.contains(postings.docID())) {
          found.put(postings.docID(), iterator.term().utf8ToString());
        }
      }
    }
    return found;
  }
}
