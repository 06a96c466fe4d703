package wulan.engine.aggregation;

import wulan.api.aggregation.Rounding;

/**
 * Applies a {@link Rounding} to the values of one collector. Calendars are slow, so time is divided
 * into slots that are no longer than a bucket, and each slot's two buckets are computed once.
 */
final class RoundingCache {
  private static final int START = 0;
  private static final int MIDDLE = 1;
  private static final int END = 2;
  private static final int STRIDE = 3;

  private final AggregationContext context;
  private final Rounding rounding;
  private final int slotShift;
  private final BucketTable slots;

  /** By a slot's ordinal, the keys of its first bucket and of the next two. */
  private double[] keys = {};

  private int slotCount;

  RoundingCache(AggregationContext context, Rounding rounding) {
    this.context = context;
    this.rounding = rounding;
    slots = new BucketTable(context);
    slotShift =
        rounding instanceof Rounding.Date date
            ? Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, date.getMinMillis()))
            : 0;
  }

  double computeKey(double value) {
    if (rounding instanceof Rounding.Numeric numeric) {
      return numeric.getKey(value);
    }
    long slot = (long) value >> slotShift;
    int ordinal = slots.addDocuments(0, slot, 0);
    if (ordinal == slotCount) {
      addSlot((double) (slot << slotShift));
    }
    int base = ordinal * STRIDE;
    if (!(value >= keys[base + START] && value < keys[base + END])) {
      // A change of the zone's offset has shortened a bucket.
      return rounding.getKey(value);
    }
    // The sign bit selects the bucket without an unpredictable branch.
    long isBeforeMiddle = Double.doubleToRawLongBits(value - keys[base + MIDDLE]) >>> 63;
    return keys[base + MIDDLE - (int) isBeforeMiddle];
  }

  private void addSlot(double start) {
    int base = slotCount++ * STRIDE;
    keys = context.growArray(keys, (long) base + STRIDE);
    keys[base + START] = rounding.getKey(start);
    keys[base + MIDDLE] = rounding.getNextKey(keys[base + START]);
    keys[base + END] = rounding.getNextKey(keys[base + MIDDLE]);
  }
}
