package wulan.engine.search;

import wulan.api.search.HitsRequest;
import wulan.engine.document.IndexSchema;
import wulan.runtime.WulanException;
import wulan.state.index.IndexSettings;
import wulan.state.settings.Setting;

/** The index settings that bound a search. Exceeding one is a 400 that names it. */
public final class SearchLimits {
  private SearchLimits() {}

  /** Checks the page of {@code inner_hits} or {@code top_hits}. */
  public static void checkInnerWindow(IndexSchema schema, HitsRequest request) {
    checkLimit(
        schema,
        IndexSettings.MAX_INNER_RESULT_WINDOW,
        (long) request.from() + request.size(),
        "Inner result window is too large, from + size must");
  }

  static void checkRescoreWindow(IndexSchema schema, int windowSize) {
    checkLimit(
        schema,
        IndexSettings.MAX_RESCORE_WINDOW,
        windowSize,
        "Rescore window [" + windowSize + "] is too large. It must");
  }

  static void checkDocValueFieldCount(IndexSchema schema, int fieldCount) {
    checkLimit(
        schema,
        IndexSettings.MAX_DOC_VALUE_FIELD_COUNT,
        fieldCount,
        "Trying to retrieve too many docvalue_fields. Must");
  }

  private static void checkLimit(
      IndexSchema schema, Setting<Integer> setting, long value, String subject) {
    int limit = setting.getValue(schema.getSettings());
    if (value > limit) {
      throw WulanException.createIllegalArgument(
          "%s be less than or equal to: [%d] but was [%d]. This limit can be set by changing the [%s] index level setting."
              .formatted(subject, limit, value, setting.key()));
    }
  }
}
