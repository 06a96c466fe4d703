package wulan.rest.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * The body of one request, within a {@link BodyBudget}. A compressed body is inflated once it is
 * complete. One thread uses it at a time.
 */
final class RequestBody {
  private static final byte[] EMPTY = {};

  private final BodyBudget budget;
  private String clientName = "";
  private byte[] bytes = EMPTY;
  private int length;
  private long declaredLength = -1;
  private long reservedBytes;
  private BodyCoding coding = BodyCoding.IDENTITY;
  private @Nullable InputStream inflater;

  RequestBody(BodyBudget budget) {
    this.budget = budget;
  }

  /** Throws a 413 or a 415 if the headers announce a body that cannot be accepted. */
  void readHeaders(HttpRequest request, String newClientName) {
    clientName = newClientName;
    declaredLength = HttpUtil.getContentLength(request, -1L);
    budget.checkBodySize(declaredLength);
    if (declaredLength > 0 || HttpUtil.isTransferEncodingChunked(request)) {
      coding = BodyCoding.parseHeaders(request.headers());
    }
  }

  int getLength() {
    return length;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Throws a 413 or a 429 if the budget has no room for {@code chunk}. */
  void appendChunk(ByteBuf chunk) {
    int newLength = length + chunk.readableBytes();
    if (newLength == length) {
      return;
    }
    budget.checkBodySize(newLength);
    reserveHeap((long) chunk.readableBytes() * BodyBudget.HEAP_BYTES_PER_BODY_BYTE);
    if (newLength > bytes.length) {
      // Grown as bytes arrive, so that a declared length alone cannot take memory.
      long capacity = Math.max(newLength, 2L * bytes.length);
      bytes =
          Arrays.copyOf(
              bytes,
              (int) (declaredLength >= newLength ? Math.min(capacity, declaredLength) : capacity));
    }
    chunk.readBytes(bytes, length, chunk.readableBytes());
    length = newLength;
  }

  /**
   * Continues to inflate the complete body. Returns false as soon as its compressed or its inflated
   * size exceeds {@code maxLength}, and true once all of it is inflated.
   */
  boolean inflateUpTo(int maxLength) {
    try {
      if (length > 0 && length <= maxLength && coding != BodyCoding.IDENTITY) {
        inflater = coding.openContent(bytes, length);
        coding = BodyCoding.IDENTITY;
        bytes = EMPTY;
        length = 0;
      }
      while (inflater != null && length <= maxLength) {
        byte[] chunk = inflater.readNBytes(16 * 1024);
        appendChunk(Unpooled.wrappedBuffer(chunk));
        if (chunk.length == 0) {
          closeInflater();
        }
      }
    } catch (IOException exception) {
      throw WulanException.createIllegalArgument("malformed request body: " + exception);
    }
    return length <= maxLength;
  }

  /** Hands the bytes over. Their reservation stays until {@link #releaseMemory}. */
  byte[] takeBytes() {
    byte[] content = bytes.length == length ? bytes : Arrays.copyOf(bytes, length);
    bytes = EMPTY;
    return content;
  }

  void reserveHeap(long heapBytes) {
    budget.reserveBytes(clientName, reservedBytes, heapBytes);
    reservedBytes += heapBytes;
  }

  void releaseMemory() {
    budget.releaseBytes(clientName, reservedBytes);
    reservedBytes = 0;
    bytes = EMPTY;
    length = 0;
    closeInflater();
  }

  private void closeInflater() {
    try (InputStream _ = inflater) {
      inflater = null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
