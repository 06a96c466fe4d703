package wulan.master.metadata;

import wulan.runtime.WulanException;
import wulan.state.mapping.Mapping;

/**
 * Bounds the fields of all mappings that one request validates, and those that it changes. Single
 * use.
 */
final class FieldBudget {
  private static final int MAX_FIELD_COUNT = 1_000_000;

  /** Every node decodes and applies the changed fields on its state loop. */
  private static final int MAX_CHANGED_FIELD_COUNT = 200_000;

  private final String remedy;
  private long fieldCount;
  private long changedFieldCount;

  FieldBudget(String remedy) {
    this.remedy = remedy;
  }

  /** As {@link #addMapping}, for the {@code count} changed fields of a distinct mapping. */
  void addChangedFields(int count) {
    boolean firstMapping = changedFieldCount == 0;
    changedFieldCount += count;
    if (!firstMapping && changedFieldCount > MAX_CHANGED_FIELD_COUNT) {
      throw WulanException.createIllegalArgument(
          "one request can change at most %d fields in distinct mappings; %s"
              .formatted(MAX_CHANGED_FIELD_COUNT, remedy));
    }
  }

  /** Throws a 400 if {@code mapping} exceeds the budget. The first mapping is always accepted. */
  void addMapping(Mapping mapping) {
    boolean firstMapping = fieldCount == 0;
    fieldCount += mapping.fields().size();
    if (!firstMapping && fieldCount > MAX_FIELD_COUNT) {
      throw WulanException.createIllegalArgument(
          "the mappings that one request changes must have at most %d fields together; %s"
              .formatted(MAX_FIELD_COUNT, remedy));
    }
  }
}
