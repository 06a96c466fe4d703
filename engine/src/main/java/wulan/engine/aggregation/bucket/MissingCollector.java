package wulan.engine.aggregation.bucket;

import java.io.IOException;
import wulan.api.aggregation.ValueSource;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.source.ValueReader;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/** Computes {@code missing}. */
public final class MissingCollector extends FixedBucketsCollector {
  private final ValueReader reader;

  public MissingCollector(AggregationContext context, ValueSource source, CollectorGroup children) {
    super(context, 1, children);
    reader = new ValueReader(context, source, "missing", ValueReader.Usage.PRESENCE);
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
    children.beginSegment(segment);
  }

  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    SchemaField field = reader.findPlainField();
    if (field == null) {
      return false;
    }
    Column column = segment.getIndex().findColumn(field.getPath());
    DocSet missingDocs = context.workspace.acquireCopy(docs);
    if (column != null) {
      DocSet presentDocs = context.workspace.acquireCopy(docs);
      column.retainPresent(presentDocs);
      missingDocs.subtractSet(presentDocs);
      context.workspace.returnSet(presentDocs);
    }
    addSetToBucket(segment, missingDocs, 0);
    context.workspace.returnSet(missingDocs);
    return true;
  }

  @Override
  void assignBuckets(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    int next = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      while (next < valueCount && reader.getEntries()[next] < entry) {
        next++;
      }
      if (next == valueCount || reader.getEntries()[next] != entry) {
        addToBucket(batch, entry, 0, batch.docs[entry]);
      }
    }
  }
}
