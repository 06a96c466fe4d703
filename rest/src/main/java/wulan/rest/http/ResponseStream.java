package wulan.rest.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import java.io.OutputStream;
import wulan.runtime.memory.ResponseBudget;

/** Writes a response body into a buffer. Not thread-safe. */
public final class ResponseStream extends OutputStream {
  private final ByteBuf buffer;
  private long maxBytes = Long.MAX_VALUE;

  ResponseStream(ByteBuf buffer) {
    this.buffer = buffer;
  }

  /**
   * Makes the further output of {@code generator} fail with a 400 once the body exceeds the limit
   * of a response. For content whose rendered size is not known in advance.
   */
  public static void enforceSizeLimit(JsonGenerator generator) {
    if (generator.getOutputTarget() instanceof ResponseStream stream) {
      stream.maxBytes = ResponseBudget.getMaxResponseBytes();
    }
  }

  @Override
  public void write(int value) {
    ensureCapacity(1);
    buffer.writeByte(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    ensureCapacity(length);
    buffer.writeBytes(bytes, offset, length);
  }

  /** Netty grows a large buffer by 4 MiB at a time, which takes quadratic time. */
  private void ensureCapacity(int length) {
    if ((long) buffer.writerIndex() + length > maxBytes) {
      throw ResponseBudget.createSizeFailure();
    } else if (length > buffer.writableBytes()) {
      buffer.ensureWritable(Math.max(length, buffer.capacity() / 2));
    }
  }
}
