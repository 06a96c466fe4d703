package wulan.master.metadata;

import wulan.runtime.WulanException;
import wulan.state.mapping.Mapping;

/** Bounds the fields of all mappings that one request validates on the state loop. Single use. */
final class FieldBudget {
  private static final int MAX_FIELD_COUNT = 1_000_000;

  private final String remedy;
  private long fieldCount;

  FieldBudget(String remedy) {
    this.remedy = remedy;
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
