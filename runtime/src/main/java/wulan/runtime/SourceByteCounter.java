package wulan.runtime;

import org.jspecify.annotations.Nullable;

/** Bounds the document sources that one response collects. Not thread-safe. */
public final class SourceByteCounter {
  private static final long MAX_BYTES =
      Long.getLong("wulan.response.max_source_bytes", Runtime.getRuntime().maxMemory() / 8);

  private long byteCount;

  /**
   * Counts {@code source}, and throws a 400 over the limit. One document alone is always allowed.
   */
  public void addSource(byte @Nullable [] source) {
    byteCount += source == null ? 0 : source.length;
    if (source != null && byteCount > Math.max(MAX_BYTES, source.length)) {
      throw WulanException.illegalArgument(
          "the documents of one response exceed the "
              + MAX_BYTES
              + " bytes of [wulan.response.max_source_bytes]; request fewer, or filter [_source]");
    }
  }
}
