package wulan.engineapi.source;

import java.util.ArrayList;
import java.util.List;
import wulan.api.document.JsonCursor;

/**
 * Decides which values of a source are kept apart from it. No stored or sent data depends on this
 * policy, because a value is found by its digest wherever it is.
 */
public final class LargeValues {
  /** The bytes {@code [start, end)} of a source. */
  record Range(int start, int end) {}

  /** The minimum length of a large string or array. */
  public static final int MIN_VALUE_BYTES = 1024;

  /** Higher, because an update of one member of a large object writes the whole object. */
  private static final int MIN_OBJECT_BYTES = 4096;

  /** A longer head also loses its values of {@link #MIN_OVERFLOW_VALUE_BYTES}. */
  private static final int MAX_HEAD_BYTES = 16 << 10;

  /** A shorter value compresses badly by itself, and its reference takes a tenth of its length. */
  private static final int MIN_OVERFLOW_VALUE_BYTES = 384;

  private final PartialSource source;
  private final int minValueBytes;
  private final int minObjectBytes;
  private final List<Range> ranges = new ArrayList<>();

  private LargeValues(PartialSource source, int minValueBytes, int minObjectBytes) {
    this.source = source;
    this.minValueBytes = minValueBytes;
    this.minObjectBytes = minObjectBytes;
    addMembers(0);
  }

  /**
   * Returns, in order, the large strings and arrays that are reached through objects only, and the
   * large objects that have none of those. No range includes a placeholder.
   */
  static List<Range> findRanges(PartialSource source) {
    if (!PartialSource.canHaveLargeValues(source.json())) {
      return List.of();
    }
    List<Range> ranges = new LargeValues(source, MIN_VALUE_BYTES, MIN_OBJECT_BYTES).ranges;
    int valueBytes = ranges.stream().mapToInt(range -> range.end() - range.start()).sum();
    return source.json().length - valueBytes <= MAX_HEAD_BYTES
        ? ranges
        : new LargeValues(source, MIN_OVERFLOW_VALUE_BYTES, MIN_OVERFLOW_VALUE_BYTES).ranges;
  }

  private void addMembers(int objectOffset) {
    for (JsonCursor cursor = new JsonCursor(source.json(), objectOffset); cursor.advanceToken(); ) {
      Range range = new Range(cursor.getValueStart(), cursor.getValueEnd());
      int length = range.end() - range.start();
      if (length < minValueBytes) {
        continue;
      }
      if (cursor.isObjectValue()) {
        int previousCount = ranges.size();
        addMembers(range.start());
        if (length >= minObjectBytes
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
