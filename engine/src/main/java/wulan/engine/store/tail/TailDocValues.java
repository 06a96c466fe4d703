package wulan.engine.store.tail;

import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;

/** Lucene's doc values iterators over a column. A column of terms holds their IDs. */
final class TailDocValues {
  private TailDocValues() {}

  static NumericDocValues openNumeric(ValueColumn.View column) {
    return new SingleNumbers(column);
  }

  static SortedNumericDocValues openSortedNumeric(ValueColumn.View column) {
    return column.isSingleValued()
        ? DocValues.singleton(openNumeric(column))
        : new MultipleNumbers(column);
  }

  static SortedSetDocValues openSortedSet(ValueColumn.View column, TermDictionary.View dictionary) {
    SingleTerms firstTerms = new SingleTerms(column, dictionary);
    return column.isSingleValued()
        ? DocValues.singleton(firstTerms)
        : new MultipleTerms(column, firstTerms);
  }

  private static final class SingleNumbers extends NumericDocValues {
    private final ValueColumn.View column;
    private int doc = -1;

    SingleNumbers(ValueColumn.View column) {
      this.column = column;
    }

    @Override
    public long longValue() {
      return column.values()[column.starts()[doc]];
    }

    @Override
    public boolean advanceExact(int target) {
      doc = target;
      return column.hasValue(target);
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
      return doc;
    }

    @Override
    public long cost() {
      return column.docCount();
    }
  }

  private static final class MultipleNumbers extends SortedNumericDocValues {
    private final ValueColumn.View column;
    private int doc = -1;
    private int valueIndex;

    MultipleNumbers(ValueColumn.View column) {
      this.column = column;
    }

    @Override
    public long nextValue() {
      return column.values()[column.starts()[doc] + valueIndex++];
    }

    @Override
    public int docValueCount() {
      return column.starts()[doc + 1] - column.starts()[doc];
    }

    @Override
    public boolean advanceExact(int target) {
      doc = target;
      valueIndex = 0;
      return column.hasValue(target);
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
      valueIndex = 0;
      return doc;
    }

    @Override
    public long cost() {
      return column.docCount();
    }
  }

  private static final class SingleTerms extends SortedDocValues {
    private final SingleNumbers ids;
    private final TermDictionary.View dictionary;
    private final int[] ranks;
    private final BytesRef term = new BytesRef();

    SingleTerms(ValueColumn.View column, TermDictionary.View dictionary) {
      ids = new SingleNumbers(column);
      this.dictionary = dictionary;
      ranks = dictionary.getPermutation().getRanks();
    }

    @Override
    public int ordValue() {
      return ranks[(int) ids.longValue()];
    }

    @Override
    public BytesRef lookupOrd(int ord) {
      return dictionary.getTerm(dictionary.getPermutation().getItems()[ord], term);
    }

    @Override
    public int lookupTerm(BytesRef key) {
      return dictionary.searchTerm(key);
    }

    @Override
    public int getValueCount() {
      return ranks.length;
    }

    @Override
    public boolean advanceExact(int target) {
      return ids.advanceExact(target);
    }

    @Override
    public int docID() {
      return ids.docID();
    }

    @Override
    public int nextDoc() {
      return ids.nextDoc();
    }

    @Override
    public int advance(int target) {
      return ids.advance(target);
    }

    @Override
    public long cost() {
      return ids.cost();
    }
  }

  private static final class MultipleTerms extends SortedSetDocValues {
    private final MultipleNumbers ids;
    private final SingleTerms terms;

    MultipleTerms(ValueColumn.View column, SingleTerms terms) {
      ids = new MultipleNumbers(column);
      this.terms = terms;
    }

    @Override
    public long nextOrd() {
      return terms.ranks[(int) ids.nextValue()];
    }

    @Override
    public int docValueCount() {
      return ids.docValueCount();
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
      return ids.advanceExact(target);
    }

    @Override
    public int docID() {
      return ids.docID();
    }

    @Override
    public int nextDoc() {
      return ids.nextDoc();
    }

    @Override
    public int advance(int target) {
      return ids.advance(target);
    }

    @Override
    public long cost() {
      return ids.cost();
    }
  }
}
