package wulan.engine.plan;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.EncodedBox;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/**
 * Keeps the groups of blocks whose {@linkplain Column#findGroupBounds box} overlaps that of an
 * area. It keeps every match of the area's {@link PointFilter}, and is as cheap as a filter on
 * postings.
 */
final class PointGroupFilter extends Matcher {
  private final String field;
  private final EncodedBox box;

  PointGroupFilter(String field, EncodedBox box) {
    this.field = field;
    this.box = box;
  }

  /** Removes from {@code docs} the groups whose box in {@code boxes} is outside {@code box}. */
  private static void retainGroups(long[] boxes, EncodedBox box, DocSet docs) {
    trimGroups(boxes, box, docs);
    long[] words = docs.getShrinkableWords();
    if (docs.isSparse()) {
      int[] blocks = docs.getBlocks();
      for (int i = 0, count = docs.listBlocks(); i < count; i++) {
        words[blocks[i]] &= overlapsGroup(boxes, box, blocks[i] >> Column.GROUP_SHIFT) ? -1L : 0;
      }
      return;
    }
    for (int start = docs.getStart(), end; start < docs.getEnd(); start = end) {
      int group = start >> Column.GROUP_SHIFT;
      end = Math.min(docs.getEnd(), (group + 1) << Column.GROUP_SHIFT);
      if (!overlapsGroup(boxes, box, group)) {
        Arrays.fill(words, start, end, 0);
      }
    }
  }

  private static void trimGroups(long[] boxes, EncodedBox box, DocSet docs) {
    int first = docs.getStart() >> Column.GROUP_SHIFT;
    int end = Math.ceilDiv(docs.getEnd(), 1 << Column.GROUP_SHIFT);
    while (first < end && !overlapsGroup(boxes, box, first)) {
      first++;
    }
    while (first < end && !overlapsGroup(boxes, box, end - 1)) {
      end--;
    }
    docs.narrowSpan(first << Column.GROUP_SHIFT, end << Column.GROUP_SHIFT);
  }

  private static boolean overlapsGroup(long[] boxes, EncodedBox box, int group) {
    return box.overlapsBox(boxes[2 * group], boxes[2 * group + 1]);
  }

  @Override
  Cost getCost() {
    return Cost.POSTINGS;
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    long[] boxes = findBoxes(context);
    if (boxes != null) {
      trimGroups(boxes, box, docs);
    }
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    long[] boxes = findBoxes(context);
    if (boxes != null) {
      retainGroups(boxes, box, docs);
    }
  }

  private long @Nullable [] findBoxes(PlanContext context) throws IOException {
    Column column = context.segment.getIndex().findColumn(field);
    return column == null || column.getBounds() != Column.Bounds.BOX
        ? null
        : column.findGroupBounds();
  }
}
