package wulan.engine.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Names and loads a value that depends only on a segment's core, and not on its deletions. A key is
 * created once for a search and used on every segment.
 */
public abstract class SegmentKey<T> {
  final byte[] bytes;
  final int hash;

  /** Keys are equal if their {@code kind}, unique to the subclass, field and argument are. */
  protected SegmentKey(char kind, String field, BytesRef argument) {
    byte[] fieldBytes = field.getBytes(UTF_8);
    bytes = new byte[fieldBytes.length + argument.length + 2];
    bytes[0] = (byte) kind;
    System.arraycopy(fieldBytes, 0, bytes, 1, fieldBytes.length);
    bytes[fieldBytes.length + 1] = (byte) 0xFF; // Never a byte of UTF-8.
    System.arraycopy(
        argument.bytes, argument.offset, bytes, fieldBytes.length + 2, argument.length);
    hash =
        StringHelper.murmurhash3_x86_32(bytes, 0, bytes.length, StringHelper.GOOD_FAST_HASH_SEED);
  }

  protected SegmentKey(char kind, String field) {
    this(kind, field, new BytesRef());
  }

  /** Returns how many sweeps a value survives after a use. Loading a column takes up to 50 ms. */
  int getRetainedSweepCount() {
    return 20;
  }

  /** Returns the value, which is immutable, and shared by all threads if it is cached. */
  protected abstract T loadValue(SearchSegment segment) throws IOException;

  protected abstract long computeByteCount(T value);
}
