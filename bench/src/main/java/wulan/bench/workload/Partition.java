package wulan.bench.workload;

/**
 * The listings of each index that one generator process writes: a contiguous range of the loaded
 * IDs, and every {@code generatorCount}-th ID above all loaded IDs. A <i>slot</i> is the dense
 * position of an owned listing, with the loaded listings first.
 */
public record Partition(int listingsPerIndex, int generatorIndex, int generatorCount) {
  public Partition {
    if (generatorIndex < 0
        || generatorIndex >= generatorCount
        || generatorCount > listingsPerIndex) {
      throw new IllegalArgumentException(
          "expected 0 <= generatorIndex < generatorCount <= %d, but they were %d and %d"
              .formatted(listingsPerIndex, generatorIndex, generatorCount));
    }
  }

  public int getFirstId() {
    return (int) ((long) listingsPerIndex * generatorIndex / generatorCount);
  }

  public int getLoadedCount() {
    return (int) ((long) listingsPerIndex * (generatorIndex + 1) / generatorCount) - getFirstId();
  }

  public int getId(int slot) {
    int createdOrdinal = slot - getLoadedCount();
    return createdOrdinal < 0
        ? getFirstId() + slot
        : listingsPerIndex + createdOrdinal * generatorCount + generatorIndex;
  }

  /** Returns the slot of a listing, or -1 if another generator owns it. */
  public int findSlot(int id) {
    if (id < listingsPerIndex) {
      int slot = id - getFirstId();
      return slot >= 0 && slot < getLoadedCount() ? slot : -1;
    }
    int offset = id - listingsPerIndex;
    return offset % generatorCount == generatorIndex
        ? getLoadedCount() + offset / generatorCount
        : -1;
  }

  /** Returns a query clause that matches the loaded listings of this partition. */
  public String formatLoadedFilter() {
    return "{\"range\":{\"id\":{\"gte\":%d,\"lt\":%d}}}"
        .formatted(getFirstId(), getFirstId() + getLoadedCount());
  }
}
