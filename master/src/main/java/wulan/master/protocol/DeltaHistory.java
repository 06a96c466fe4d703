package wulan.master.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest encoded deltas, bounded in count and bytes; the oldest are dropped. Not thread-safe.
 */
public final class DeltaHistory {
  /** The size of the history from which any node serves other nodes. */
  public static final long NODE_HISTORY_BYTES = 4L << 20;

  private static final int MAX_DELTA_COUNT = 4096;
  private static final int MAX_MESSAGE_BYTES = 256 * 1024;

  private final long maxBytes;
  private final NavigableMap<Long, byte[]> deltas = new TreeMap<>();
  private long byteCount;

  public DeltaHistory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds the delta to {@code version}. After a gap, earlier deltas are dropped. */
  public void addDelta(long version, byte[] delta) {
    if (!deltas.containsKey(version - 1)) {
      deltas.clear();
      byteCount = 0;
    }
    deltas.put(version, delta);
    byteCount += delta.length;
    while (deltas.size() > MAX_DELTA_COUNT || (byteCount > maxBytes && deltas.size() > 1)) {
      byteCount -= deltas.pollFirstEntry().getValue().length;
    }
  }

  /**
   * Returns the oldest version from which the deltas to {@code currentVersion} are held here, and
   * also by a history of {@code limitBytes}.
   */
  public long findBaseVersion(long currentVersion, long limitBytes) {
    if (!deltas.containsKey(currentVersion)) {
      return currentVersion;
    }
    long baseVersion = deltas.firstKey() - 1;
    long remainingBytes = byteCount;
    for (byte[] delta : deltas.headMap(currentVersion).values()) {
      if (remainingBytes <= limitBytes) {
        break;
      }
      remainingBytes -= delta.length;
      baseVersion++;
    }
    return baseVersion;
  }

  public static long sumBytes(List<byte[]> deltas) {
    return deltas.stream().mapToLong(delta -> delta.length).sum();
  }

  /** Returns one message's worth of deltas after {@code version}; none if the next is not held. */
  public List<byte[]> listDeltasAfter(long version) {
    List<byte[]> result = new ArrayList<>();
    int resultBytes = 0;
    for (byte[] delta = deltas.get(version + 1);
        delta != null && resultBytes < MAX_MESSAGE_BYTES;
        delta = deltas.get(version + 1 + result.size())) {
      result.add(delta);
      resultBytes += delta.length;
    }
    return result;
  }
}
