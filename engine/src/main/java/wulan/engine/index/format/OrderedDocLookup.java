package wulan.engine.index.format;

import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocLookup;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.ValueOrder;
import wulan.engine.store.file.Section;

/**
 * Finds the lowest document with a value in a column's order: first among the starts of the runs,
 * and then among the documents of one run. A step compares a few evenly spaced probes.
 */
final class OrderedDocLookup implements DocLookup {
  private static final int MAX_PROBE_COUNT = 3;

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

  /**
   * {@code values} are the column's elements by document, and their bounds include {@code value}.
   */
  OrderedDocLookup(StoredValueOrder order, PackedArray values, long value) {
    this.order = order;
    this.values = values;
    section = order.section();
    element = value - order.minValue();
    high = order.getRunCount();
  }

  @Override
  public boolean takeStep(@Nullable Prefetcher prefetcher) {
    if (hasProbes) {
      compareProbes();
    }
    hasProbes = low < high;
    if (!hasProbes && isInRun) {
      return false;
    } else if (!hasProbes) {
      // The first occurrence is in the last run that starts below the value, or starts the next.
      isInRun = true;
      low = Math.max(0, low - 1) * ValueOrder.RUN_LENGTH;
      high = Math.min(order.docs().length() - 1, low + ValueOrder.RUN_LENGTH);
      if (prefetcher != null) {
        order.docs().prefetchElements(section, low, high + 1, prefetcher);
      }
      return true;
    }
    for (int probe = 1; prefetcher != null && probe <= countProbes(); probe++) {
      int index = findElementIndex(low + probe * computeStep() - 1);
      getElements().prefetchElements(section, index, index + 1, prefetcher);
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

  private void compareProbes() {
    int step = computeStep();
    int probeCount = countProbes();
    int lowerCount = 0;
    for (int probe = 1; probe <= probeCount; probe++) {
      long probed = getElements().readElement(section, findElementIndex(low + probe * step - 1));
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

  private PackedArray getElements() {
    return isInRun ? values : order.runStarts();
  }

  /** Converts a run to itself, and an index of the order to its document. */
  private int findElementIndex(int index) {
    return isInRun ? (int) order.docs().readElement(section, index) : index;
  }
}
