package wulan.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Message;
import wulan.runtime.Nanos;
import wulan.runtime.NodeAddress;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Rpc;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.RecordCodec;

/** One TCP connection: decodes what arrives, and gathers what is sent into few socket writes. */
final class Connection extends ByteToMessageDecoder {
  static final int HIGH_WATERMARK_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Codec<NodeIdentity> IDENTITY_CODEC =
      RecordCodec.getCodec(NodeIdentity.class);
  private static final int MAX_IDENTITY_BYTES = 1024;
  private static final long MAX_MESSAGE_BYTES = Runtime.getRuntime().maxMemory() / 2;
  private static final long MAX_QUEUED_BYTES =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4);
  private static final int MAX_RETAINED_BUFFER_BYTES = 16 * 1024;
  private static final long HANDSHAKE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  private final LaneNetwork network;
  private BinaryWriter pending = new BinaryWriter();
  private @Nullable NodeAddress address;
  private @Nullable NodeIdentity peer;
  private @Nullable Channel channel;
  private boolean flushScheduled;
  private boolean closed;

  /** {@code destination} is null for an accepted connection, whose peer names its own address. */
  Connection(LaneNetwork network, @Nullable NodeAddress destination) {
    this.network = network;
    this.address = destination;
    appendValue(IDENTITY_CODEC, network.identity);
  }

  void activateChannel(Channel connectedChannel) {
    if (closed) {
      connectedChannel.close();
      return;
    }
    channel = connectedChannel;
    connectedChannel.closeFuture().addListener(_ -> close());
    network.scheduler.scheduleTask(
        HANDSHAKE_TIMEOUT_NANOS,
        () -> {
          if (peer == null) {
            close();
          }
        });
    flushMessages();
  }

  void sendMessage(Message message) {
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      LOG.warn(
          "closing the connection to {}: it has not read {} queued bytes",
          address,
          getQueuedBytes());
      close();
      return;
    }
    appendValue(MessageTypes.CODEC, message);
    if (!flushScheduled) {
      flushScheduled = true;
      network.scheduler.executeTask(this::flushMessages);
    }
  }

  boolean isWritable() {
    return getQueuedBytes() < HIGH_WATERMARK_BYTES;
  }

  boolean leadsToOtherProcessThan(NodeIdentity node) {
    return peer != null && !peer.equals(node);
  }

  void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (address != null) {
      network.removeConnection(address, this);
    }
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
    while (input.readableBytes() >= Integer.BYTES) {
      int length = input.getInt(input.readerIndex());
      if (length < 0 || length > (peer == null ? MAX_IDENTITY_BYTES : MAX_MESSAGE_BYTES)) {
        input.skipBytes(input.readableBytes());
        throw new CorruptedFrameException("a message claims a length of " + length + " bytes");
      }
      if (input.readableBytes() - Integer.BYTES < length) {
        return;
      }
      byte[] bytes = new byte[length];
      input.skipBytes(Integer.BYTES).readBytes(bytes);
      if (peer == null) {
        handleIdentity(IDENTITY_CODEC.decodeValue(bytes));
      } else {
        handleMessage(peer, bytes);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn(
          "closing the connection with {}: {}{}",
          context.channel().remoteAddress(),
          // The message of this exception is a hex dump of the peer's bytes.
          cause.getCause() instanceof NotSslRecordException
              ? "the peer does not use TLS"
              : cause.toString(),
          peer == null ? "; check that both nodes have a --security-dir of the same CA" : "");
    }
    close();
  }

  private void handleIdentity(NodeIdentity identity) {
    peer = identity;
    if (address == null && !closed) {
      address = identity.address();
      network.adoptConnection(this, identity);
    }
  }

  private void handleMessage(NodeIdentity sender, byte[] bytes) {
    Message message;
    try {
      message = MessageTypes.CODEC.decodeValue(bytes);
    } catch (RuntimeException exception) {
      // A call registers its response types, so such a reply answers a call of the previous
      // process at this address.
      if (exception instanceof MessageTypes.UnregisteredTypeException
          && MessageTypes.hasType(bytes, Rpc.Reply.class)) {
        LOG.debug("dropping a reply from {} to an earlier process", sender.address());
      } else {
        LOG.warn(
            "dropping an undecodable message from {}: {}", sender.address(), exception.toString());
      }
      return;
    }
    network.scheduler.runTask(() -> network.dispatchMessage(sender, message));
  }

  private <T> void appendValue(Codec<T> codec, T value) {
    int start = pending.getSize();
    pending.writeFixedInt(0);
    try {
      codec.writeValue(pending, value);
    } catch (RuntimeException exception) {
      pending.truncateBuffer(start);
      throw exception;
    }
    pending.asByteBuffer().putInt(start, pending.getSize() - start - Integer.BYTES);
  }

  private long getQueuedBytes() {
    if (channel == null) {
      return pending.getSize();
    }
    long socketQueueBytes =
        channel.isWritable() ? 0 : HIGH_WATERMARK_BYTES / 2 + channel.bytesBeforeWritable();
    return pending.getSize() + socketQueueBytes;
  }

  private void flushMessages() {
    flushScheduled = false;
    int size = pending.getSize();
    if (channel == null || closed || size == 0) {
      return;
    }
    network.countSentBytes(size);
    channel.writeAndFlush(
        channel.alloc().ioBuffer(size).writeBytes(pending.asByteBuffer()), channel.voidPromise());
    if (size > MAX_RETAINED_BUFFER_BYTES) {
      pending = new BinaryWriter();
    } else {
      pending.truncateBuffer(0);
    }
  }
}
