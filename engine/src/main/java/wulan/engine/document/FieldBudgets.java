package wulan.engine.document;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import wulan.runtime.Limit;

/**
 * Selects the values that are indexed of a committed document that does not fit in the heap. Each
 * field gets an equal share of {@link Limit#INDEXING_MEMORY}, so that an oversized field cannot
 * displace a small one such as a listing's status. Single use.
 */
final class FieldBudgets {
  private final int fieldCount;
  private final long maxFieldBytes;
  private final Map<SchemaField, Long> usedBytes = new HashMap<>();
  private final SortedSet<String> exceededPaths = new TreeSet<>();

  FieldBudgets(IndexSchema schema) {
    fieldCount = Math.max(1, schema.getMapping().fields().size());
    maxFieldBytes = Limit.INDEXING_MEMORY.getValue() / fieldCount;
  }

  /** Returns whether a value or a nested object fits in what remains of its field's share. */
  boolean tryReserve(SchemaField field, int characterCount) {
    long totalBytes =
        usedBytes.getOrDefault(field, 0L)
            + IndexingCost.VALUE_BYTES
            + (field.getType().isContainer()
                ? (long) fieldCount * IndexingCost.CELL_BYTES
                : characterCount * IndexingCost.estimateCharacterBytes(field));
    if (totalBytes > maxFieldBytes) {
      exceededPaths.add(field.getPath());
      return false;
    }
    usedBytes.put(field, totalBytes);
    return true;
  }

  /** Returns the fields of which a value was left out. */
  SortedSet<String> getExceededPaths() {
    return exceededPaths;
  }
}
