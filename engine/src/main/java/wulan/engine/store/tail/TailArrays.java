package wulan.engine.store.tail;

import java.util.Arrays;

/** Grows arrays by half, by copying, so that a reader of the previous array is unaffected. */
final class TailArrays {
  private TailArrays() {}

  static byte[] growArray(byte[] array, int minLength) {
    return minLength <= array.length ? array : Arrays.copyOf(array, computeLength(minLength));
  }

  static int[] growArray(int[] array, int minLength) {
    return minLength <= array.length ? array : Arrays.copyOf(array, computeLength(minLength));
  }

  static long[] growArray(long[] array, int minLength) {
    return minLength <= array.length ? array : Arrays.copyOf(array, computeLength(minLength));
  }

  static int computeLength(int minLength) {
    return Math.addExact(minLength, minLength >> 1);
  }
}
