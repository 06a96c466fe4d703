package wulan.replication.source;

import java.util.ArrayList;
import java.util.List;
import wulan.api.document.JsonCursor;

/**
 * Decides which values of a source are kept apart from it. No stored or sent data depends on this
 * policy, because a value is found by its digest wherever it is.
 */
final class LargeValues {
  /** The bytes {@code [start, end)} of a source. */
  record Range(int start, int end) {}

  /** The minimum length of a large string or array. */
  static final int MIN_VALUE_BYTES = 1024;

  /** Higher, because an update of one member of a large object writes the whole object. */
  private static final int MIN_OBJECT_BYTES = 4096;

  private final PartialSource source;
  private final List<Range> ranges = new ArrayList<>();

  private LargeValues(PartialSource source) {
    this.source = source;
  }

  /**
   * Returns, in order, the large strings and arrays that are reached through objects only, and the
   * large objects that have none of those. No range includes a placeholder.
   */
  static List<Range> findRanges(PartialSource source) {
    LargeValues values = new LargeValues(source);
    if (PartialSource.canHaveLargeValues(source.json())) {
      values.addMembers(0);
    }
    return values.ranges;
  }

  private void addMembers(int objectOffset) {
    for (JsonCursor cursor = new JsonCursor(source.json(), objectOffset); cursor.advanceToken(); ) {
      Range range = new Range(cursor.getValueStart(), cursor.getValueEnd());
      int length = range.end() - range.start();
      if (length < MIN_VALUE_BYTES) {
        continue;
      }
      if (cursor.isObjectValue()) {
        int previousCount = ranges.size();
        addMembers(range.start());
        if (length >= MIN_OBJECT_BYTES
            && ranges.size() == previousCount
            && !source.hasPlaceholder(range.start(), range.end())) {
          ranges.add(range);
        }
      } else if (cursor.isArrayValue() || source.json()[range.start()] == '"') {
        ranges.add(range);
      }
    }
  }
}
