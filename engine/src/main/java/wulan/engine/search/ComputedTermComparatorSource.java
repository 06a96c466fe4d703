package wulan.engine.search;

import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.util.BytesRef;

/** Sorts by terms that are computed for each document, comparing them by value. */
final class ComputedTermComparatorSource extends FieldComparatorSource {
  /** Returns the term of each of one leaf's documents, which come in ascending order. */
  @FunctionalInterface
  interface TermReader {
    BytesRef readTerm(int doc) throws IOException;
  }

  @FunctionalInterface
  interface TermReaderFactory {
    TermReader openReader(LeafReaderContext leaf) throws IOException;
  }

  private final TermReaderFactory factory;

  ComputedTermComparatorSource(TermReaderFactory factory) {
    this.factory = factory;
  }

  @Override
  public FieldComparator<?> newComparator(
      String name, int hitCount, Pruning ignored, boolean reversed) {
    return new FieldComparator.TermValComparator(hitCount, name, false) {
      @Override
      protected BinaryDocValues getBinaryDocValues(LeafReaderContext leaf, String fieldName)
          throws IOException {
        TermReader reader = factory.openReader(leaf);
        return new FilterBinaryDocValues(DocValues.emptyBinary()) {
          private BytesRef term = new BytesRef();

          @Override
          public boolean advanceExact(int doc) throws IOException {
            term = reader.readTerm(doc);
            return true;
          }

          @Override
          public BytesRef binaryValue() {
            return term;
          }
        };
      }
    };
  }
}
