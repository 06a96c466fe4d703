package wulan.engine.index;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.search.comparators.TermOrdValComparator;

/**
 * A keyword sort for searches of {@link SegmentReader}s. Lucene's comparator skips documents by
 * reading the postings of consecutive doc-value ordinals, so it also needs the terms that {@link
 * LiveTerms} omits.
 */
public final class TermSortField extends SortedSetSortField {
  private final boolean missingIsHighest;

  public TermSortField(
      String field, boolean descending, SortedSetSelector.Type selector, boolean missingIsHighest) {
    super(field, descending, selector, missingIsHighest ? STRING_LAST : STRING_FIRST);
    this.missingIsHighest = missingIsHighest;
  }

  @Override
  public FieldComparator<?> getComparator(int hitCount, Pruning pruning) {
    return new TermOrdValComparator(hitCount, getField(), missingIsHighest, getReverse(), pruning) {
      @Override
      protected SortedDocValues getSortedDocValues(LeafReaderContext leaf, String field)
          throws IOException {
        return SortedSetSelector.wrap(DocValues.getSortedSet(leaf.reader(), field), getSelector());
      }

      @Override
      public LeafFieldComparator getLeafComparator(LeafReaderContext leaf) throws IOException {
        return super.getLeafComparator(SegmentReader.openWithDeletedDocs(leaf).getContext());
      }
    };
  }
}
