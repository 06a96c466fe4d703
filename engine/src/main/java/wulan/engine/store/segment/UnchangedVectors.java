package wulan.engine.store.segment;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.index.SegmentIndex;
import wulan.engine.vector.VectorColumn;
import wulan.engine.vector.VectorField;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueDigest;
import wulan.engineapi.source.ValueSelector;

/**
 * The vectors that a patch keeps as large values. Their rows are copied from the previous version
 * of the document, so their text is neither read nor parsed. Immutable.
 */
public final class UnchangedVectors {
  public static final UnchangedVectors NONE = new UnchangedVectors(List.of());

  private record Entry(SchemaField field, VectorField vector) {}

  private final List<Entry> entries;

  private UnchangedVectors(List<Entry> entries) {
    this.entries = entries;
  }

  /** Finds those whose rows are in memory; loading a block would cost more than parsing. */
  public static UnchangedVectors findVectors(
      IndexSchema schema, PartialSource patch, SegmentList.@Nullable Location previous)
      throws IOException {
    if (schema.getVectorFields().isEmpty() || patch.isWhole() || previous == null) {
      return NONE;
    }
    int doc = previous.segment().getDoc(previous.record());
    SegmentView.IndexSource source = previous.segment().createContent().indexSource();
    if (doc == Segment.NONE || source == null) {
      return NONE;
    }
    SegmentIndex index = source.getIndex();
    List<Entry> entries = new ArrayList<>(1);
    for (SchemaField field : schema.getVectorFields()) {
      String path = field.getPath();
      VectorColumn column = index.getVectorColumns().get(path);
      ValueDigest digest = findDigest(patch, path);
      if (digest != null
          && column != null
          && column.isInMemory()
          && column.findRow(doc) != VectorColumn.NO_ROW
          // Otherwise the row can be that of another value of the field.
          && index.findPostings(IndexSchema.IGNORED_FIELD, new BytesRef(path)) == null
          && digest.equals(findDigest(previous.readRecord(true).decodeHead(), path))) {
        byte[] row = column.loadRow(column.findRow(doc)).toArray(ValueLayout.JAVA_BYTE);
        entries.add(new Entry(field, new VectorField(path, column.getFormat(), row)));
      }
    }
    return new UnchangedVectors(entries);
  }

  /** Returns {@code selector} without these vectors, which then stay empty arrays in the source. */
  ValueSelector excludeFrom(ValueSelector selector) {
    return entries.isEmpty()
        ? selector
        : (keys, firstByte) ->
            entries.stream().noneMatch(entry -> isPath(keys, entry.field.getPath()))
                && selector.selectsValue(keys, firstByte);
  }

  /** Adds the vectors to a top-level document that was parsed without them. */
  void addTo(Document document) {
    for (Entry entry : entries) {
      if (document.getField(entry.field.getPath()) == null) {
        document.add(entry.vector);
        ValueParser.addFieldName(entry.field, document);
      }
    }
  }

  /** Returns null unless {@code source} omits exactly one value at {@code path}. */
  private static @Nullable ValueDigest findDigest(PartialSource source, String path) {
    BitSet selected = source.selectValues((keys, _) -> isPath(keys, path));
    return selected.cardinality() == 1
        ? source.omittedValues().get(selected.nextSetBit(0)).digest()
        : null;
  }

  private static boolean isPath(List<String> keys, String path) {
    return String.join(".", keys).equals(path);
  }
}
