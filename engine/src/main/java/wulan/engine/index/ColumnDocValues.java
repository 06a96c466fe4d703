package wulan.engine.index;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's doc values iterators over a {@link Column}, or over none if it is null. They report to
 * {@link Cancellation}.
 */
final class ColumnDocValues {
  private ColumnDocValues() {}

  static NumericDocValues openNumeric(@Nullable Column column) {
    return column == null ? DocValues.emptyNumeric() : new FirstValues(column);
  }

  /** Lucene's norms are signed bytes. */
  static NumericDocValues openNorms(Column column) {
    FirstValues norms = new FirstValues(column);
    return new FilterNumericDocValues(norms) {
      @Override
      public long longValue() {
        return (byte) norms.longValue();
      }
    };
  }

  static SortedNumericDocValues openSortedNumeric(@Nullable Column column) {
    return column == null || column.isSingleValued()
        ? DocValues.singleton(openNumeric(column))
        : new MultipleNumbers(column);
  }

  static SortedSetDocValues openSortedSet(@Nullable Column column) {
    if (column == null) {
      return DocValues.emptySortedSet();
    }
    SingleTerms firstTerms = new SingleTerms(column);
    return column.isSingleValued()
        ? DocValues.singleton(firstTerms)
        : new MultipleTerms(column, firstTerms);
  }

  private static final class FirstValues extends NumericDocValues {
    private final Column column;
    private final Cancellation cancellation = Cancellation.getCurrent();
    private int doc = -1;
    private int valueIndex = Column.NO_VALUE;

    FirstValues(Column column) {
      this.column = column;
    }

    @Override
    public long longValue() {
      return column.getValue(valueIndex);
    }

    @Override
    public boolean advanceExact(int target) {
      cancellation.countSteps(1);
      doc = target;
      valueIndex = column.findValueIndex(target);
      return valueIndex != Column.NO_VALUE;
    }

    @Override
    public int docID() {
      return doc;
    }

    @Override
    public int nextDoc() {
      return advance(doc + 1);
    }

    @Override
    public int advance(int target) {
      doc = column.findNextDoc(target);
      if (doc != NO_MORE_DOCS) {
        advanceExact(doc);
      }
      return doc;
    }

    @Override
    public long cost() {
      return column.getDocCount();
    }
  }

  private static final class MultipleNumbers extends SortedNumericDocValues {
    private final FirstValues position;

    MultipleNumbers(Column column) {
      position = new FirstValues(column);
    }

    @Override
    public long nextValue() {
      return position.column.getValue(position.valueIndex++);
    }

    @Override
    public int docValueCount() {
      return position.column.getValueCount(position.doc);
    }

    @Override
    public boolean advanceExact(int target) {
      return position.advanceExact(target);
    }

    @Override
    public int docID() {
      return position.docID();
    }

    @Override
    public int nextDoc() {
      return position.nextDoc();
    }

    @Override
    public int advance(int target) {
      return position.advance(target);
    }

    @Override
    public long cost() {
      return position.cost();
    }
  }

  private static final class SingleTerms extends SortedDocValues {
    private final FirstValues ordinals;
    private final TermTable terms;
    private final BytesRefBuilder buffer = new BytesRefBuilder();

    SingleTerms(Column column) {
      ordinals = new FirstValues(column);
      terms = requireNonNull(column.getTerms());
    }

    @Override
    public int ordValue() {
      return (int) ordinals.longValue();
    }

    @Override
    public BytesRef lookupOrd(int ord) {
      ordinals.cancellation.countSteps(1);
      return terms.readTerm(ord, buffer);
    }

    @Override
    public int lookupTerm(BytesRef key) {
      return terms.searchTerm(key);
    }

    @Override
    public int getValueCount() {
      return terms.getTermCount();
    }

    @Override
    public boolean advanceExact(int target) {
      return ordinals.advanceExact(target);
    }

    @Override
    public int docID() {
      return ordinals.docID();
    }

    @Override
    public int nextDoc() {
      return ordinals.nextDoc();
    }

    @Override
    public int advance(int target) {
      return ordinals.advance(target);
    }

    @Override
    public long cost() {
      return ordinals.cost();
    }
  }

  private static final class MultipleTerms extends SortedSetDocValues {
    private final MultipleNumbers ordinals;
    private final SingleTerms terms;

    MultipleTerms(Column column, SingleTerms terms) {
      ordinals = new MultipleNumbers(column);
      this.terms = terms;
    }

    @Override
    public long nextOrd() {
      return ordinals.nextValue();
    }

    @Override
    public int docValueCount() {
      return ordinals.docValueCount();
    }

    @Override
    public BytesRef lookupOrd(long ord) {
      return terms.lookupOrd((int) ord);
    }

    @Override
    public long lookupTerm(BytesRef key) {
      return terms.lookupTerm(key);
    }

    @Override
    public long getValueCount() {
      return terms.getValueCount();
    }

    @Override
    public boolean advanceExact(int target) {
      return ordinals.advanceExact(target);
    }

    @Override
    public int docID() {
      return ordinals.docID();
    }

    @Override
    public int nextDoc() {
      return ordinals.nextDoc();
    }

    @Override
    public int advance(int target) {
      return ordinals.advance(target);
    }

    @Override
    public long cost() {
      return ordinals.cost();
    }
  }
}
