package wulan.engine.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.MetaFields.Defect;
import wulan.engine.store.value.ValueFileSet;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;

/**
 * Reads the part of a record's source that is indexed.
 *
 * @param skipsCorruptValues whether a corrupt value stays omitted instead of causing an exception.
 *     A shard's last copy needs that to replay its log; any other copy is rebuilt instead. A value
 *     that is only unreadable is never omitted
 */
public record IndexedSourceReader(
    IndexSchema schema,
    ValueFileSet values,
    boolean skipsCorruptValues,
    UnchangedVectors unchangedVectors) {
  /** A write with those of its large values that its mapping version indexes, and what it lacks. */
  record IndexedWrite(Operation write, Set<Defect> defects, List<String> unindexedPaths) {}

  IndexedWrite readWrite(StoredRecord record) throws IOException {
    Set<Defect> defects = EnumSet.noneOf(Defect.class);
    for (StoredValue value : record.getValues()) {
      if (value.reference().isLost()) {
        defects.add(Defect.LOST_VALUE);
      }
    }
    Operation header = record.getHeader();
    ValueSelector selector =
        record.getValues().isEmpty()
            ? ValueSelector.NONE
            : unchangedVectors.excludeFrom(schema.selectIndexedValues(header.mappingVersion()));
    try {
      return new IndexedWrite(
          header.withSource(record.readSource(values, selector)), defects, List.of());
    } catch (CorruptRecordException exception) {
      if (!skipsCorruptValues) {
        throw exception;
      }
      PartialSource source =
          record.decodeHead().restoreValues(selector, index -> tryReadValue(record, index));
      List<String> paths = new ArrayList<>();
      source.selectValues(
          (keys, firstByte) ->
              selector.selectsValue(keys, firstByte) && paths.add(String.join(".", keys)));
      if (!paths.isEmpty()) {
        defects.add(Defect.UNINDEXED_VALUE);
      }
      return new IndexedWrite(header.withSource(source), defects, paths);
    }
  }

  private byte @Nullable [] tryReadValue(StoredRecord record, int index) throws IOException {
    try {
      return record.readValue(values, index);
    } catch (CorruptRecordException _) {
      return null;
    }
  }
}
