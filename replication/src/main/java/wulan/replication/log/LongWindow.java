package wulan.replication.log;

import java.util.Objects;
import java.util.stream.LongStream;

/** A sliding window of {@code long} values, indexed by sequence number. */
final class LongWindow {
  private static final int MIN_CAPACITY = 16;

  private long[] values = new long[MIN_CAPACITY];
  private long start;
  private long end;

  long getStart() {
    return start;
  }

  /** Returns the index after the last value. */
  long getEnd() {
    return end;
  }

  long getValue(long index) {
    return values[toSlot(index)];
  }

  /** Returns -1 if the window is empty. */
  long getLastValue() {
    return start == end ? -1 : getValue(end - 1);
  }

  long[] copyValues() {
    return LongStream.range(start, end).map(this::getValue).toArray();
  }

  void setValue(long index, long value) {
    values[toSlot(index)] = value;
  }

  void addValue(long value) {
    if (end - start == values.length) {
      resizeWindow(values.length * 2);
    }
    setValue(end++, value);
  }

  void removeBefore(long index) {
    start = Math.clamp(index, start, end);
    if (values.length > MIN_CAPACITY && end - start < values.length / 8) {
      resizeWindow(values.length / 2);
    }
  }

  /** Removes the values from {@code index} on, so that the next one is added there. */
  void removeFrom(long index) {
    end = Math.min(end, index);
    start = Math.min(start, end);
  }

  void restartAt(long index) {
    start = index;
    end = index;
  }

  private int toSlot(long index) {
    Objects.checkIndex(index - start, end - start);
    return (int) (index & (values.length - 1));
  }

  private void resizeWindow(int capacity) {
    long[] resized = new long[capacity];
    for (long index = start; index < end; index++) {
      resized[(int) (index & (capacity - 1))] = getValue(index);
    }
    values = resized;
  }
}
