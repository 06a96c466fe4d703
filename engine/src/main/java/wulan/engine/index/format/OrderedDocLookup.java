package wulan.engine.index.format;

import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocLookup;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.ValueOrder;
import wulan.engine.store.file.Section;

/**
 * Finds the lowest document with a value in a column's order: first among the starts of the runs,
 * and then among the documents of one run. Sequence numbers are nearly evenly spread, so the first
 * steps of each search compare two neighbors at an interpolated index. If that fails, a step
 * compares a few evenly spaced probes.
 */
final class OrderedDocLookup implements DocLookup {
  private static final int MAX_PROBE_COUNT = 3;
  private static final int MAX_ESTIMATE_COUNT = 4;
  private static final int NO_ESTIMATE = -1;

  private final StoredValueOrder order;
  private final Section section;
  private final PackedArray values;
  private final long element;
  private boolean isInRun;

  /** Whether the probes of the current range have been queued. */
  private boolean hasProbes;

  /** The first index whose element is not below the value is from low to high, inclusive. */
  private int low;

  private int high;

  /** The index to probe with its predecessor, which is above low and below high. */
  private int estimate;

  private int estimateCount;

  /** About how much the elements at two consecutive indices differ. */
  private double slope;

  /**
   * {@code values} are the column's elements by document, and their bounds include {@code value}.
   */
  OrderedDocLookup(StoredValueOrder order, PackedArray values, long value) {
    this.order = order;
    this.values = values;
    section = order.section();
    element = value - order.minValue();
    high = order.getRunCount();
    slope =
        (order.maxValue() - order.minValue() + 1.0) * ValueOrder.RUN_LENGTH / order.docs().length();
    estimateFrom(0, 0);
  }

  @Override
  public boolean takeStep(@Nullable Prefetcher prefetcher) {
    if (hasProbes && estimate != NO_ESTIMATE) {
      compareEstimate();
    } else if (hasProbes) {
      compareProbes();
    }
    hasProbes = low < high;
    if (!hasProbes && isInRun) {
      return false;
    } else if (!hasProbes) {
      // The first occurrence is in the last run that starts below the value, or starts the next.
      isInRun = true;
      int run = Math.max(0, low - 1);
      low = run * ValueOrder.RUN_LENGTH;
      high = Math.min(order.docs().length() - 1, low + ValueOrder.RUN_LENGTH);
      slope /= ValueOrder.RUN_LENGTH;
      estimateCount = 0;
      estimateFrom(low, order.runStarts().readElement(section, run));
      if (prefetcher != null) {
        order.docs().prefetchElements(section, low, high + 1, prefetcher);
      }
      return true;
    }
    if (prefetcher != null && estimate != NO_ESTIMATE) {
      prefetchElement(estimate - 1, prefetcher);
      prefetchElement(estimate, prefetcher);
    } else if (prefetcher != null) {
      for (int probe = 1; probe <= countProbes(); probe++) {
        prefetchElement(low + probe * computeStep() - 1, prefetcher);
      }
    }
    return true;
  }

  @Override
  public int findDoc() {
    boolean hasStep = true;
    while (hasStep) {
      hasStep = takeStep(null);
    }
    int doc = findElementIndex(low);
    return values.readElement(section, doc) == element ? doc : -1;
  }

  private void compareEstimate() {
    int index = estimate;
    long previous = readElement(index - 1);
    long current = readElement(index);
    if (!isInRun) {
      slope = (double) (current - previous);
    }
    if (Long.compareUnsigned(previous, element) >= 0) {
      high = index - 1;
      estimateFrom(index - 1, previous);
    } else if (Long.compareUnsigned(current, element) < 0) {
      low = index + 1;
      estimateFrom(index, current);
    } else {
      low = index;
      high = index;
    }
  }

  /** Sets {@link #estimate}, given that {@code index} has {@code knownElement}. */
  private void estimateFrom(int index, long knownElement) {
    double target = index + Math.ceil((element - knownElement) / slope);
    boolean isUseful =
        estimateCount++ < MAX_ESTIMATE_COUNT && high - low > 1 && target >= low && target <= high;
    estimate = isUseful ? Math.clamp((long) target, low + 1, high - 1) : NO_ESTIMATE;
  }

  private void compareProbes() {
    int step = computeStep();
    int probeCount = countProbes();
    int lowerCount = 0;
    for (int probe = 1; probe <= probeCount; probe++) {
      long probed = readElement(low + probe * step - 1);
      lowerCount += Long.compareUnsigned(probed, element) >>> 31;
    }
    high = lowerCount == probeCount ? high : low + (lowerCount + 1) * step - 1;
    low += lowerCount * step;
  }

  private int computeStep() {
    return Math.max(1, (high - low + 1) / (MAX_PROBE_COUNT + 1));
  }

  private int countProbes() {
    return Math.min(MAX_PROBE_COUNT, high - low);
  }

  private long readElement(int index) {
    return getElements().readElement(section, findElementIndex(index));
  }

  private void prefetchElement(int index, Prefetcher prefetcher) {
    int elementIndex = findElementIndex(index);
    getElements().prefetchElements(section, elementIndex, elementIndex + 1, prefetcher);
  }

  private PackedArray getElements() {
    return isInRun ? values : order.runStarts();
  }

  /** Converts a run to itself, and an index of the order to its document. */
  private int findElementIndex(int index) {
    return isInRun ? (int) order.docs().readElement(section, index) : index;
  }
}
