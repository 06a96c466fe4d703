package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.runtime.regex.StepBudget;

/** Decides which values a {@link SourceParser} skips instead of refusing the source. */
@FunctionalInterface
interface RefusalPolicy {
  /** Why a value could be skipped. */
  enum Reason {
    /** The mapping refuses it. */
    REFUSED,
    /** It would add a field to the mapping. */
    UNMAPPED
  }

  RefusalPolicy SKIP_NONE = (_, _, _) -> false;

  /** For a committed source. */
  RefusalPolicy SKIP_ALL = (_, _, _) -> true;

  /** See {@link StoredValueSet#containsValue} for {@code parser} and {@code containerOffset}. */
  boolean skipsValue(Reason reason, JsonParser parser, long containerOffset) throws IOException;

  /** Returns the budget for the current scalar if the request is not charged for its analysis. */
  default @Nullable StepBudget findSeparateBudget(JsonParser parser, SchemaField field)
      throws IOException {
    return null;
  }
}
