package wulan.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.network.Rpc;

/**
 * The frame of a reply that consists of a {@link ByteChunk}, which bypasses the codec and the heap:
 * the bitwise complement of the chunk's length, which no other frame starts with; the call ID; and
 * the bytes. An instance collects one frame.
 */
final class ChunkFrame {
  static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private final long callId;
  private final ByteChunk chunk;
  private int receivedBytes;

  /** Consumes the header, which {@code input} must have. */
  ChunkFrame(ByteBuf input) {
    int length = ~input.readInt();
    callId = input.readLong();
    if (length > ByteChunk.MAX_BYTES) {
      input.skipBytes(input.readableBytes());
      throw new CorruptedFrameException("a chunk claims a length of " + length + " bytes");
    }
    chunk = ByteChunk.allocateChunk(length);
  }

  /** Sends {@code chunk}, and releases it once the socket has taken it. */
  static void writeFrame(Channel channel, long callId, ByteChunk chunk) {
    channel.write(
        channel.alloc().ioBuffer(HEADER_BYTES).writeInt(~chunk.getLength()).writeLong(callId),
        channel.voidPromise());
    channel
        .writeAndFlush(Unpooled.wrappedBuffer(chunk.bytes()))
        .addListener(
            write -> {
              if (write.isSuccess()) {
                chunk.releaseBuffer();
              } else {
                channel.close();
              }
            });
  }

  /** Consumes the frame's bytes from {@code input}, and returns the reply once it is complete. */
  Rpc.@Nullable Reply readReply(ByteBuf input) {
    int count = Math.min(input.readableBytes(), chunk.getLength() - receivedBytes);
    input.readBytes(chunk.bytes().slice(receivedBytes, count));
    receivedBytes += count;
    return receivedBytes < chunk.getLength() ? null : new Rpc.Reply(callId, chunk, null);
  }
}
