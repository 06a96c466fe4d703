package wulan.engine.analysis;

import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;

/** A cursor over non-empty ranges of a text, which are packed because a text can have millions. */
final class MatchRanges {
  /** Collects ranges in the order of the cursor. */
  static final class Builder {
    private static final int PAGE_SIZE = 64;

    private final PackedLongValues.Builder offsets =
        PackedLongValues.deltaPackedBuilder(PAGE_SIZE, PackedInts.COMPACT);

    /** Skips an empty range, which is also that of a group without a match. */
    void addRange(int start, int end) {
      if (start < end) {
        offsets.add(start).add(end);
      }
    }

    MatchRanges buildRanges() {
      return new MatchRanges(offsets.build());
    }
  }

  private final PackedLongValues offsets;
  private long index;

  private MatchRanges(PackedLongValues offsets) {
    this.offsets = offsets;
  }

  boolean hasRange() {
    return index < offsets.size();
  }

  int getStart() {
    return (int) offsets.get(index);
  }

  int getEnd() {
    return (int) offsets.get(index + 1);
  }

  void advanceRange() {
    index += 2;
  }
}
