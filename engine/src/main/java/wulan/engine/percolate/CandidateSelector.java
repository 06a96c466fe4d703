package wulan.engine.percolate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.percolate.Requirements.Range;

/** Selects the saved searches of one segment that can match some documents. Single use. */
final class CandidateSelector {
  /** A saved search is no candidate if it has a value in {@code column} outside of the bounds. */
  private record Bound(Column column, long min, long max) {
    boolean admitsDoc(int doc) {
      int valueIndex = column.findValueIndex(doc);
      if (valueIndex == Column.NO_VALUE) {
        return true;
      }
      long value = column.getValue(valueIndex);
      return value >= min && value <= max;
    }
  }

  private final Cancellation cancellation = Cancellation.getCurrent();
  private final SavedQueryFields fields;
  private final LeafReaderContext leaf;
  private final SegmentIndex index;
  private final FixedBitSet candidates;

  /** For each clause index, the saved searches whose clause the current document satisfies. */
  private final List<FixedBitSet> satisfiedDocs = new ArrayList<>();

  CandidateSelector(SavedQueryFields fields, LeafReaderContext leaf) {
    this.fields = fields;
    this.leaf = leaf;
    index = SegmentReader.getIndex(leaf);
    candidates = new FixedBitSet(index.getMaxDoc());
  }

  /** Returns a superset of the matches, which includes deleted documents. */
  FixedBitSet selectCandidates(List<DocumentFeatures> documents, MappingSignatures signatures)
      throws IOException {
    Column clauseCounts = index.findColumn(fields.getClauseCount());
    if (clauseCounts == null) {
      return candidates;
    }
    TermsEnum terms = openTerms(fields.getSignatures());
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      if (!signatures.isCurrent(term)) {
        addPostings(terms, candidates);
      }
    }
    for (DocumentFeatures document : documents) {
      addCandidates(document, clauseCounts);
    }
    return candidates;
  }

  private void addCandidates(DocumentFeatures document, Column clauseCounts) throws IOException {
    List<Bound> bounds = listBounds(document);
    DocIdSetIterator leads = new BitSetIterator(findSatisfiedDocs(0, document), 0);
    int readClauseCount = 1;
    for (int doc = leads.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = leads.nextDoc()) {
      cancellation.countSteps(1);
      long clauseCount = clauseCounts.readValue(doc);
      boolean satisfied = true;
      for (int clause = 1; satisfied && clause < clauseCount; clause++) {
        if (clause == readClauseCount) {
          findSatisfiedDocs(readClauseCount++, document);
        }
        satisfied = satisfiedDocs.get(clause).get(doc);
      }
      for (int i = 0; satisfied && i < bounds.size(); i++) {
        satisfied = bounds.get(i).admitsDoc(doc);
      }
      if (satisfied) {
        candidates.set(doc);
      }
    }
  }

  private FixedBitSet findSatisfiedDocs(int clause, DocumentFeatures document) throws IOException {
    if (clause == satisfiedDocs.size()) {
      satisfiedDocs.add(new FixedBitSet(index.getMaxDoc()));
    } else {
      satisfiedDocs.get(clause).clear();
    }
    FixedBitSet docs = satisfiedDocs.get(clause);
    TermsEnum terms = openTerms(fields.getClause(clause));
    for (BytesRef term : document.terms()) {
      cancellation.countSteps(1);
      if (terms.seekExact(term)) {
        addPostings(terms, docs);
      }
    }
    return docs;
  }

  private List<Bound> listBounds(DocumentFeatures document) throws IOException {
    List<Bound> bounds = new ArrayList<>();
    for (Map.Entry<String, Range> entry : document.extents().entrySet()) {
      Range extent = entry.getValue();
      addBound(
          bounds,
          index.findColumn(fields.getMinimum(entry.getKey())),
          Long.MIN_VALUE,
          extent.max());
      addBound(
          bounds,
          index.findColumn(fields.getMaximum(entry.getKey())),
          extent.min(),
          Long.MAX_VALUE);
    }
    return bounds;
  }

  private static void addBound(List<Bound> bounds, @Nullable Column column, long min, long max) {
    if (column != null) {
      bounds.add(new Bound(column, min, max));
    }
  }

  private TermsEnum openTerms(String field) throws IOException {
    return Terms.getTerms(leaf.reader(), field).iterator();
  }

  private static void addPostings(TermsEnum terms, FixedBitSet docs) throws IOException {
    docs.or(terms.postings(null, PostingsEnum.NONE));
  }
}
