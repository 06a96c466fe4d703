package wulan.engine.aggregation.metric;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.DistinctCounter;
import wulan.api.aggregation.ValueFormat;
import wulan.api.search.ValueOrder;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.source.ValueReader;
import wulan.engine.aggregation.terms.OrdinalCounts;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.state.mapping.FieldType;

/** Computes {@code cardinality}. */
public final class CardinalityCollector extends MetricCollector<DistinctCounter> {
  /** With fewer matches than this for each term, hashing each match costs less than counting. */
  private static final int MIN_MATCHES_PER_TERM = 4;

  private final int threshold;
  private @Nullable OrdinalCounts ordinalCounts;

  public CardinalityCollector(AggregationContext context, AggregationType.Cardinality type) {
    super(
        context, new ValueReader(context, type.source(), "cardinality", ValueReader.Usage.HASHES));
    threshold = type.precisionThreshold();
  }

  /** Hashes each distinct keyword of the segment once. */
  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    SchemaField field = reader.findPlainField();
    if (field == null || field.getType() != FieldType.KEYWORD) {
      return false;
    }
    Column column = segment.getIndex().findColumn(field.getPath());
    int termCount = column == null ? 0 : requireNonNull(column.getTerms()).getTermCount();
    if (column == null || termCount > matchCount / MIN_MATCHES_PER_TERM) {
      return column == null;
    } else if (ordinalCounts == null) {
      ordinalCounts = new OrdinalCounts(context, field);
    }
    int[] counts =
        requireNonNull(ordinalCounts.countDocs(segment.getIndex(), column, docs, matchCount));
    int valueCount = reader.readCountedTerms(counts, termCount);
    addValues(getState(0), reader.getValues(), 0, valueCount);
    return true;
  }

  @Override
  DistinctCounter createState() {
    return new DistinctCounter(threshold);
  }

  @Override
  void addValues(DistinctCounter counter, long[] values, int start, int end) {
    long oldSize = counter.getSizeInBytes();
    boolean convertsToDouble = reader.format.kind() == ValueFormat.Kind.DOUBLE;
    for (int i = start; i < end; i++) {
      long value = convertsToDouble ? encodeDouble(reader.toDouble(values[i])) : values[i];
      counter.addHash(DistinctCounter.hashLong(value));
    }
    if (counter.getSizeInBytes() > oldSize) {
      // The result holds a copy.
      context.reserveBytes(2 * (counter.getSizeInBytes() - oldSize));
    }
  }

  private long encodeDouble(double value) {
    long bits = NumericUtils.doubleToSortableLong(value);
    if (!context.hashesIntegralDoubles) {
      return bits;
    }
    // The bits of a fraction are mixed, because they can equal another value of the field.
    return ValueOrder.isLong(value) ? (long) value : DistinctCounter.hashLong(bits);
  }

  @Override
  AggregationResult toResult(DistinctCounter counter) {
    return counter.toResult();
  }
}
