package wulan.replication.write;

import wulan.runtime.WulanException;
import wulan.runtime.memory.NodeMemory;

/** Bounds the size to which partial updates can grow a document. */
public final class DocumentSizes {
  /** The limit of this process, at which a get of the whole document still fits in its heap. */
  static final long MAX_SOURCE_BYTES =
      Math.min(100 << 20, NodeMemory.measureProcess().heapBytes() / 8);

  /** An update that adds at most this much, such as a new status, is accepted above the limit. */
  private static final long MAX_SMALL_GROWTH_BYTES = 1 << 10;

  /** Small updates cannot cross a multiple of this above the limit, so they are bounded too. */
  private static final long HEADROOM_BYTES = 1 << 20;

  private DocumentSizes() {}

  /** Throws a 400 unless a source of {@code oldBytes} may be updated to {@code newBytes}. */
  public static void checkGrowth(String id, long oldBytes, long newBytes, long maxBytes) {
    boolean withinHeadroom =
        newBytes - oldBytes <= MAX_SMALL_GROWTH_BYTES
            && (newBytes - maxBytes) / HEADROOM_BYTES
                == Math.max(0, oldBytes - maxBytes) / HEADROOM_BYTES;
    if (newBytes > maxBytes && newBytes > oldBytes && !withinHeadroom) {
      throw WulanException.createIllegalArgument(
          "[%s]: the update would grow the document from %d to %d bytes, but the limit is %d"
              .formatted(id, oldBytes, newBytes, maxBytes));
    }
  }
}
