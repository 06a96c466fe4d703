package wulan.engine.document;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import wulan.api.document.JsonCursor;
import wulan.engineapi.source.PartialSource;
import wulan.state.mapping.FieldType;

/**
 * The most heap that indexing is expected to take for each byte of a source, by field. It gives a
 * coarse estimate from lengths alone, where {@link IndexingCost} reads the values. Immutable.
 */
final class SourceCostTable {
  /** The length of the shortest value or nested object, with its comma. */
  private static final int MIN_VALUE_LENGTH = 2;

  /**
   * A source up to this length takes a few megabytes at most, unless the mapping has a factor above
   * the second limit. It gets the factor of an ordinary listing, without a walk.
   */
  private static final int MAX_SHORT_LENGTH = 2048;

  private static final long MAX_SHORT_FACTOR = 2048;
  private static final long SHORT_SOURCE_FACTOR = 256;

  private final SchemaField root;
  private final Map<String, SchemaField> fieldsByPath;

  /** For an object, the highest factor of anything that it can contain. */
  private final Map<SchemaField, Long> factors = new HashMap<>();

  private final long maxFactor;
  private final boolean hasFlatObject;

  SourceCostTable(SchemaField root, Map<String, SchemaField> fieldsByPath) {
    this.root = root;
    this.fieldsByPath = fieldsByPath;
    maxFactor = addField(root);
    hasFlatObject =
        fieldsByPath.values().stream().anyMatch(field -> field.findKeyedField() != null);
  }

  /** Returns an estimate for any source of {@code length} bytes. */
  long estimateBytes(int length) {
    // Each leaf of a flat_object repeats its key. The worst source is half key and half leaves.
    long keyFactor = hasFlatObject ? length : 0;
    return (long) ((double) length * (maxFactor + keyFactor)); // The conversion saturates.
  }

  /** Returns an estimate from the lengths of the members, including the omitted values. */
  long estimateBytes(PartialSource source) {
    if (source.isWhole()
        && source.json().length <= MAX_SHORT_LENGTH
        && maxFactor <= MAX_SHORT_FACTOR) {
      return source.json().length * Math.min(maxFactor, SHORT_SOURCE_FACTOR);
    }
    return (long) estimateObject(source, root, 0); // The conversion saturates.
  }

  private double estimateObject(PartialSource source, SchemaField object, int offset) {
    double byteCount = 0;
    for (JsonCursor cursor = new JsonCursor(source.json(), offset); cursor.advanceToken(); ) {
      String key = cursor.getKey();
      SchemaField field = object.properties.get(key);
      if (field == null && key.indexOf('.') < 0) {
        continue;
      }
      int start = cursor.getValueStart();
      int end = cursor.getValueEnd();
      long factor = requireNonNull(factors.get(field == null ? object : field));
      // An empty object can be the placeholder of an omitted one.
      if (field != null
          && field.getType() == FieldType.OBJECT
          && factor > 0
          && cursor.isObjectValue()
          && end - start > "{}".length()) {
        byteCount += estimateObject(source, field, start);
      } else if (factor > 0) {
        byteCount += (double) factor * source.computeWholeLength(start, end);
      }
    }
    return byteCount;
  }

  private long addField(SchemaField field) {
    long factor = 0;
    if (!field.getType().isContainer()) {
      factor = computeLeafFactor(field);
      for (String path : field.copyToPaths) {
        SchemaField target = fieldsByPath.get(path);
        factor += target == null ? 0 : computeLeafFactor(target);
      }
    } else {
      if (field.getType() == FieldType.NESTED) {
        factor =
            (IndexingCost.VALUE_BYTES + (long) fieldsByPath.size() * IndexingCost.CELL_BYTES)
                / MIN_VALUE_LENGTH;
      }
      for (SchemaField property : field.properties.values()) {
        factor = Math.max(factor, addField(property));
      }
      factor *= 1 + (field.includedInParent ? 1 : 0) + (field.includedInRoot ? 1 : 0);
    }
    factors.put(field, field.enabled ? factor : 0);
    return field.enabled ? factor : 0;
  }

  private static long computeLeafFactor(SchemaField field) {
    long factor =
        field.isIndexed() || field.hasDocValues()
            ? Math.max(
                IndexingCost.VALUE_BYTES / MIN_VALUE_LENGTH,
                IndexingCost.estimateCharacterBytes(field))
            : 0;
    if (field.getType() == FieldType.KNN_VECTOR) {
      factor = 2 * Float.BYTES / MIN_VALUE_LENGTH; // A parsed array, and its row.
    }
    for (SchemaField multiField : field.multiFields) {
      factor += computeLeafFactor(multiField);
    }
    return factor;
  }
}
