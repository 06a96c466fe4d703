package wulan.engine.aggregation;

import java.io.IOException;
import wulan.api.aggregation.ValueSource;

/** Computes {@code missing}. */
final class MissingCollector extends FixedBucketsCollector {
  private final ValueReader reader;

  MissingCollector(AggregationContext context, ValueSource source, CollectorGroup children) {
    super(context, 1, children);
    reader = new ValueReader(context, source, "missing", ValueReader.Usage.PRESENCE);
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
    children.beginSegment(segment);
  }

  @Override
  void assignBuckets(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    int next = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      while (next < valueCount && reader.entries[next] < entry) {
        next++;
      }
      if (next == valueCount || reader.entries[next] != entry) {
        addToBucket(batch, entry, 0, batch.docs[entry]);
      }
    }
  }
}
