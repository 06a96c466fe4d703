package wulan.engine.aggregation.bucket;

import java.io.IOException;
import org.apache.lucene.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.document.SchemaField;
import wulan.engine.query.NestedDocuments;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Computes {@code nested}: replaces each document with its nested documents at one path. */
public final class NestedCollector extends FixedBucketsCollector {
  private final @Nullable String parentPath;
  private final String path;
  private @Nullable BitSet parents;
  private @Nullable BitSet nestedDocuments;

  public NestedCollector(
      AggregationContext context,
      @Nullable String parentPath,
      String path,
      CollectorGroup children) {
    super(context, 1, children);
    this.parentPath = parentPath;
    this.path = path;
    checkNestedPath(context, path);
  }

  /** Throws a 400 if {@code path} is mapped, but not as a nested object. */
  static void checkNestedPath(AggregationContext context, String path) {
    SchemaField field = context.compiler.getSchema().findField(path);
    if (field != null && field.getType() == FieldType.OBJECT) {
      throw WulanException.createIllegalArgument("nested path [" + path + "] is not nested");
    }
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    boolean isBelowParent = parentPath == null || path.startsWith(parentPath + ".");
    nestedDocuments =
        isBelowParent ? NestedDocuments.getLevelBits(path).getBitSet(segment.leaf()) : null;
    parents =
        nestedDocuments == null
            ? null
            : NestedDocuments.getLevelBits(parentPath).getBitSet(segment.leaf());
    children.beginSegment(segment);
  }

  @Override
  void assignBuckets(DocumentBatch batch) {
    if (parents == null || nestedDocuments == null) {
      return;
    }
    for (int start = 0, end = 0; start < batch.size; start = end) {
      int parent = batch.docs[start];
      while (end < batch.size && batch.docs[end] == parent) {
        end++;
      }
      int first = NestedDocuments.findBlockStart(parents, parent);
      for (int doc = first; doc < parent; doc++) {
        if (nestedDocuments.get(doc)) {
          for (int entry = start; entry < end; entry++) {
            addToBucket(batch, entry, 0, doc);
          }
        }
      }
    }
  }
}
