package wulan.engine.aggregation;

import java.io.IOException;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;

/** Computes {@code range} and {@code date_range}. */
final class RangeCollector extends FixedBucketsCollector {
  private final ValueReader reader;
  private final double[] from;
  private final double[] to;
  private @Nullable RangeCounter counter;

  RangeCollector(AggregationContext context, AggregationType.Range type, CollectorGroup children) {
    super(context, type.intervals().size(), children);
    reader =
        new ValueReader(
            context,
            type.source(),
            "range",
            type.isDateRange() ? ValueReader.Usage.DATES : ValueReader.Usage.NUMBERS);
    from = new double[bucketsPerParent];
    to = new double[bucketsPerParent];
    ToDoubleBiFunction<@Nullable Object, Double> parser =
        type.isDateRange() ? reader::parseDate : reader::parseNumber;
    for (int i = 0; i < bucketsPerParent; i++) {
      from[i] = parser.applyAsDouble(type.intervals().get(i).from(), Double.NEGATIVE_INFINITY);
      to[i] = parser.applyAsDouble(type.intervals().get(i).to(), Double.POSITIVE_INFINITY);
    }
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
    children.beginSegment(segment);
  }

  @Override
  public boolean collectSet(SearchSegment segment, long[] docs, int matchCount) throws IOException {
    SchemaField field = reader.findPlainField();
    if (field == null || !children.isEmpty()) {
      return false;
    } else if (counter == null) {
      counter = new RangeCounter(field, from, to);
      counts = context.growArray(counts, bucketsPerParent);
    }
    return counter.countRanges(segment, docs, matchCount, counts);
  }

  @Override
  void assignBuckets(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    for (int i = 0; i < valueCount; i++) {
      int entry = reader.entries[i];
      double value = reader.toDouble(reader.values[i]);
      // A document's values ascend, so it is already in each range that has its previous value.
      double previous =
          i > 0 && reader.entries[i - 1] == entry
              ? reader.toDouble(reader.values[i - 1])
              : Double.NaN;
      for (int range = 0; range < from.length; range++) {
        if (value >= from[range] && value < to[range] && !(previous >= from[range])) {
          addToBucket(batch, entry, range, batch.docs[entry]);
        }
      }
    }
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    return new AggregationResult.RangeBuckets(reader.format, buildBuckets(parent), from, to);
  }
}
