package wulan.engine.store.segment;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.value.ValueFileSet;
import wulan.replication.CorruptRecordException;
import wulan.replication.Operation;
import wulan.replication.source.ValueSelector;

/**
 * Reads the part of a record's source that is indexed.
 *
 * @param skipsCorruptValues whether a corrupt value stays omitted instead of causing an exception.
 *     A shard's last copy needs that to replay its log; any other copy is rebuilt instead
 */
public record IndexedSourceReader(
    IndexSchema schema, ValueFileSet values, boolean skipsCorruptValues) {
  /**
   * Returns the record's write, with those of its large values that its mapping version indexes.
   */
  Operation readWrite(StoredRecord record) throws IOException {
    Operation header = record.getHeader();
    ValueSelector selector =
        record.getValues().isEmpty()
            ? ValueSelector.NONE
            : schema.selectIndexedValues(header.mappingVersion());
    try {
      return header.withSource(record.readSource(values, selector));
    } catch (CorruptRecordException exception) {
      if (!skipsCorruptValues) {
        throw exception;
      }
      return header.withSource(
          record.decodeHead().restoreValues(selector, index -> tryReadValue(record, index)));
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
