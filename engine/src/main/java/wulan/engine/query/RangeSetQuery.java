package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IOBooleanSupplier;
import wulan.engine.column.ColumnQuery;
import wulan.engine.index.IdentityQuery;

/** Matches any of many inclusive ranges of a date or an IP field, as one clause. Thread-safe. */
final class RangeSetQuery extends IdentityQuery {
  private final String field;
  private final List<ColumnQuery.Condition> ranges;

  /** {@code ranges} are all numeric, or all closed ranges of terms; there is at least one. */
  RangeSetQuery(String field, List<ColumnQuery.Condition> ranges) {
    this.field = field;
    this.ranges = ranges;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        return new DefaultScorerSupplier(
            new ConstantScoreScorer(score(), scoreMode, openMatches(leaf.reader())));
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  private TwoPhaseIterator openMatches(LeafReader reader) throws IOException {
    List<ColumnQuery.Range> valueRanges = new ArrayList<>();
    if (ranges.getFirst() instanceof ColumnQuery.Range) {
      ranges.forEach(range -> valueRanges.add((ColumnQuery.Range) range));
      SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field);
      NavigableMap<Long, Long> maxima = indexRanges(valueRanges);
      return createIterator(
          values,
          () -> {
            boolean found = false;
            for (int index = values.docValueCount(); index > 0 && !found; index--) {
              found = containsValue(maxima, values.nextValue());
            }
            return found;
          });
    }
    SortedSetDocValues terms = DocValues.getSortedSet(reader, field);
    for (ColumnQuery.Condition condition : ranges) {
      ColumnQuery.TermRange range = (ColumnQuery.TermRange) condition;
      long lower = terms.lookupTerm(requireNonNull(range.lower()));
      long upper = terms.lookupTerm(requireNonNull(range.upper()));
      valueRanges.add(
          new ColumnQuery.Range(lower < 0 ? -1 - lower : lower, upper < 0 ? -2 - upper : upper));
    }
    NavigableMap<Long, Long> maxima = indexRanges(valueRanges);
    return createIterator(
        terms,
        () -> {
          boolean found = false;
          for (int index = terms.docValueCount(); index > 0 && !found; index--) {
            found = containsValue(maxima, terms.nextOrd());
          }
          return found;
        });
  }

  /** Returns, by the start of a range, the highest end of the ranges that start no later. */
  private static NavigableMap<Long, Long> indexRanges(List<ColumnQuery.Range> valueRanges) {
    valueRanges.sort(Comparator.comparingLong(ColumnQuery.Range::min));
    NavigableMap<Long, Long> maxima = new TreeMap<>();
    long max = Long.MIN_VALUE;
    for (ColumnQuery.Range range : valueRanges) {
      if (range.min() <= range.max()) {
        max = Math.max(max, range.max());
        maxima.put(range.min(), max);
      }
    }
    return maxima;
  }

  private static boolean containsValue(NavigableMap<Long, Long> maxima, long value) {
    Map.Entry<Long, Long> range = maxima.floorEntry(value);
    return range != null && value <= range.getValue();
  }

  private static TwoPhaseIterator createIterator(DocIdSetIterator docs, IOBooleanSupplier check) {
    return new TwoPhaseIterator(docs) {
      @Override
      public boolean matches() throws IOException {
        return check.get();
      }

      @Override
      public float matchCost() {
        return 20;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    if (visitor.acceptField(field)) {
      visitor.visitLeaf(this);
    }
  }

  @Override
  public String toString(String defaultField) {
    return field + ":" + ranges.size() + " ranges";
  }
}
