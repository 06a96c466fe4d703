package wulan.engine.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/**
 * Selects the {@linkplain Column#findGroupBounds groups of blocks} in a span by a key of their
 * bounds, of which lower is better. Each group is selected at most once. Used by one thread.
 */
final class GroupSelector {
  @FunctionalInterface
  interface KeyFunction {
    long computeKey(long min, long max);
  }

  private final long[] bounds;
  private final int startBlock;
  private final int endBlock;
  private final int firstGroup;

  /** The ascending groups of the last selection, as distances from {@link #firstGroup}. */
  private int[] groups = {};

  private int groupCount;
  private final boolean[] isSelected;

  GroupSelector(long[] bounds, DocSet span) {
    this.bounds = bounds;
    startBlock = span.getStart();
    endBlock = span.getEnd();
    firstGroup = startBlock >> Column.GROUP_SHIFT;
    isSelected = new boolean[Math.ceilDiv(endBlock, 1 << Column.GROUP_SHIFT) - firstGroup];
  }

  int getGroupCount() {
    return isSelected.length;
  }

  /** Returns the key of the group at the 1-based {@code rank}, or of the last one. */
  long findKey(KeyFunction keys, int rank) {
    LongHeap bestKeys = new LongHeap(rank);
    for (int group = 0; group < isSelected.length; group++) {
      bestKeys.insertWithOverflow(~computeKey(keys, group));
    }
    return ~bestKeys.top();
  }

  /**
   * Selects the remaining groups with at most {@code maxKey}, or returns false and selects none if
   * they are over {@code maxCount}.
   */
  boolean selectGroups(KeyFunction keys, long maxKey, int maxCount) {
    groupCount = 0;
    for (int group = 0; group < isSelected.length; group++) {
      if (computeKey(keys, group) <= maxKey && !isSelected[group]) {
        if (groupCount == maxCount) {
          return false;
        }
        groups = ArrayUtil.grow(groups, groupCount + 1);
        groups[groupCount++] = group;
      }
    }
    for (int i = 0; i < groupCount; i++) {
      isSelected[groups[i]] = true;
    }
    return true;
  }

  /** Sets {@code docs} to the documents of the last successful selection. */
  void readDocs(DocSet docs) {
    docs.resetSpan(startBlock, endBlock);
    for (int i = 0; i < groupCount; i++) {
      docs.addBlocks(getStartBlock(groups[i]), getStartBlock(groups[i] + 1));
    }
  }

  /** Removes from {@code docs}, which are in the span, those of all selected groups. */
  void removeSelected(DocSet docs) {
    for (int group = 0; group < isSelected.length; group++) {
      if (isSelected[group]) {
        Arrays.fill(docs.getShrinkableWords(), getStartBlock(group), getStartBlock(group + 1), 0);
      }
    }
  }

  private int getStartBlock(int group) {
    return Math.clamp((firstGroup + group) << Column.GROUP_SHIFT, startBlock, endBlock);
  }

  private long computeKey(KeyFunction keys, int group) {
    return keys.computeKey(bounds[2 * (firstGroup + group)], bounds[2 * (firstGroup + group) + 1]);
  }
}
