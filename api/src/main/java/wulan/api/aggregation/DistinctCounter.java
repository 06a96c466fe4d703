package wulan.api.aggregation;

import java.util.Arrays;
import wulan.api.aggregation.AggregationResult.DistinctValues;

/**
 * Counts distinct 64-bit hashes: exactly up to a threshold, and with HyperLogLog (0.8% standard
 * error) above it. Not thread-safe.
 */
public final class DistinctCounter {
  private static final int INDEX_BITS = 14;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;
  private static final byte[] NO_REGISTERS = {};

  private final int threshold;

  /** An open-addressing set in which 0 marks an empty slot. */
  private long[] hashes = new long[4];

  private int hashCount;
  private byte[] registers = NO_REGISTERS;

  public DistinctCounter(int threshold) {
    this.threshold = threshold;
  }

  /** Returns a well-mixed hash of {@code value}; distinct values have distinct hashes. */
  public static long hashLong(long value) {
    long hash = value + 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  public void addHash(long hash) {
    if (registers.length > 0) {
      int index = (int) (hash >>> (Long.SIZE - INDEX_BITS));
      int rank = Long.numberOfLeadingZeros((hash << INDEX_BITS) | (1L << (INDEX_BITS - 1))) + 1;
      if (rank > registers[index]) {
        registers[index] = (byte) rank;
      }
    } else if (insertHash(hash == 0 ? 1 : hash)) {
      if (hashCount > threshold) {
        switchToRegisters();
      } else if (hashCount * 2 > hashes.length) {
        replaceTable(hashes.length * 2);
      }
    }
  }

  public void addAll(DistinctValues values) {
    if (values.registers().length > 0) {
      switchToRegisters();
      for (int i = 0; i < REGISTER_COUNT; i++) {
        registers[i] = (byte) Math.max(registers[i], values.registers()[i]);
      }
    }
    for (long hash : values.hashes()) {
      addHash(hash);
    }
  }

  public long getSizeInBytes() {
    return (long) hashes.length * Long.BYTES + registers.length;
  }

  public DistinctValues toResult() {
    return new DistinctValues(
        Arrays.stream(hashes).filter(hash -> hash != 0).toArray(), registers.clone());
  }

  public static long estimateCount(DistinctValues values) {
    if (values.registers().length == 0) {
      return values.hashes().length;
    }
    double harmonicSum = 0;
    int emptyCount = 0;
    for (byte rank : values.registers()) {
      harmonicSum += 1.0 / (double) (1L << rank);
      emptyCount += rank == 0 ? 1 : 0;
    }
    double size = REGISTER_COUNT;
    double linearEstimate = size * Math.log(size / emptyCount);
    double biasCorrection = 0.7213 / (1 + 1.079 / size);
    return Math.round(
        linearEstimate <= 3 * size ? linearEstimate : biasCorrection * size * size / harmonicSum);
  }

  private boolean insertHash(long hash) {
    int mask = hashes.length - 1;
    int slot = (int) hash & mask;
    while (hashes[slot] != 0) {
      if (hashes[slot] == hash) {
        return false;
      }
      slot = (slot + 1) & mask;
    }
    hashes[slot] = hash;
    hashCount++;
    return true;
  }

  private void switchToRegisters() {
    if (registers.length == 0) {
      registers = new byte[REGISTER_COUNT];
      replaceTable(0);
    }
  }

  private void replaceTable(int capacity) {
    long[] oldHashes = hashes;
    hashes = new long[capacity];
    hashCount = 0;
    for (long hash : oldHashes) {
      if (hash != 0) {
        addHash(hash);
      }
    }
  }
}
