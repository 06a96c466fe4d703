package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.disk.BootRecord;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;

/** One TCP connection: decodes what arrives, and gathers what is sent into few socket writes. */
final class Connection extends ByteToMessageDecoder {
  static final int HIGH_WATERMARK_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Codec<NodeIdentity> IDENTITY_CODEC =
      RecordCodec.getCodec(NodeIdentity.class);
  private static final int MAX_IDENTITY_BYTES = 1024;

  /**
   * The same on every node, so that a sender can refuse a message instead of losing the connection.
   */
  private static final int MAX_MESSAGE_BYTES = 1 << 30;

  private static final long MAX_RECEIVED_BYTES =
      Math.min(MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 2);
  private static final long MAX_QUEUED_BYTES =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4);

  /** Messages of this size in all are written without waiting for the end of the iteration. */
  private static final int MAX_BATCH_BYTES = 32 * 1024;

  /** Holds a full batch, so that a busy connection does not allocate a buffer for each. */
  private static final int MAX_RETAINED_BUFFER_BYTES = 2 * MAX_BATCH_BYTES;

  private static final long HANDSHAKE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** The lifetime of a connection to a host name that no node is known to have declared. */
  private static final long ALIAS_LIFETIME_NANOS = Nanos.ofSeconds(5);

  /** The length of the frame after which its sender writes nothing more to the connection. */
  private static final int END_FRAME_LENGTH = 0;

  /** A connection is idle after this many calls of {@link #retireIfIdle} without any traffic. */
  private static final int IDLE_SWEEP_COUNT = 4;

  private final LaneNetwork network;
  private final boolean accepted;
  private final List<Runnable> drainListeners = new ArrayList<>(0);
  private BinaryWriter pending = new BinaryWriter();
  private @Nullable NodeAddress address;
  private @Nullable NodeIdentity peer;
  private @Nullable Channel channel;
  private @Nullable ChunkFrame incomingChunk;

  /**
   * Set while the peer at a host name is unchecked. Nothing is written to the channel meanwhile.
   */
  private boolean awaitsIdentity;

  /** What the destination has resolved to, or null. */
  private @Nullable SocketAddress resolvedAddress;

  private boolean flushScheduled;
  private boolean oldVersionRefused;
  private int idleSweepCount;
  private boolean retired;
  private boolean closed;

  /** {@code destination} is null for an accepted connection, whose peer names its own address. */
  Connection(LaneNetwork network, @Nullable NodeAddress destination) {
    this.network = network;
    this.address = destination;
    accepted = destination == null;
    awaitsIdentity = destination != null && network.resolver.needsLookup(destination);
    byte[] identity = IDENTITY_CODEC.encodeValue(network.identity);
    pending.writeFixedInt(identity.length);
    pending.writeRawBytes(identity, 0, identity.length);
  }

  void setResolvedAddress(SocketAddress newAddress) {
    resolvedAddress = newAddress;
  }

  void activateChannel(Channel connectedChannel) {
    if (closed) {
      connectedChannel.close();
      return;
    }
    channel = connectedChannel;
    network.addOpenConnection(this);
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
    idleSweepCount = 0;
    if (getQueuedBytes() > MAX_QUEUED_BYTES + network.getBudgetedBytes()) {
      LOG.warn(
          "closing the connection to {}: it has not read {} queued bytes",
          address,
          getQueuedBytes());
      close();
      return;
    }
    if (channel != null
        && !awaitsIdentity
        && message instanceof Rpc.Reply(long callId, ByteChunk chunk, _)) {
      flushMessages();
      network.countSentBytes(ChunkFrame.HEADER_BYTES + chunk.getLength());
      ChunkFrame.writeFrame(channel, callId, chunk);
      return;
    }
    BinaryWriter sharedWriter = network.sharedWriter;
    if (sharedWriter != null && channel != null && !awaitsIdentity) {
      sharedWriter.truncateBuffer(0);
      appendMessage(sharedWriter, message);
      writeToChannel(channel, sharedWriter);
      return;
    }
    appendMessage(pending, message);
    if (pending.getSize() >= MAX_BATCH_BYTES && channel != null) {
      flushMessages();
    } else if (!flushScheduled) {
      flushScheduled = true;
      network.scheduler.executeTask(this::flushMessages);
    }
  }

  boolean isWritable() {
    return getQueuedBytes() < HIGH_WATERMARK_BYTES;
  }

  /** Runs {@code listener} once, when this connection is writable again or closed. */
  void addDrainListener(Runnable listener) {
    drainListeners.add(listener);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    notifyIfDrained();
  }

  private void notifyIfDrained() {
    if (!drainListeners.isEmpty() && (closed || isWritable())) {
      drainListeners.forEach(network.scheduler::executeTask);
      drainListeners.clear();
    }
  }

  /** Returns whether the peer has opened this connection. */
  boolean isAccepted() {
    return accepted;
  }

  boolean leadsToOtherProcessThan(NodeIdentity node) {
    return peer != null && !peer.equals(node);
  }

  /** Returns the interval of {@link #retireIfIdle} for a timeout of {@code idleTimeoutNanos}. */
  static long computeSweepIntervalNanos(long idleTimeoutNanos) {
    return idleTimeoutNanos / IDLE_SWEEP_COUNT;
  }

  void retireIfIdle() {
    if (++idleSweepCount > IDLE_SWEEP_COUNT && peer != null) {
      retireConnection();
    }
  }

  /**
   * Sends the end frame, after which messages to the peer open another connection. The channel
   * stays open until the peer's end frame arrives, so no message is lost in either direction, and
   * no disconnect is reported.
   */
  private void retireConnection() {
    if (!retired && !closed) {
      retired = true;
      network.retireConnection(requireNonNull(address), this);
      pending.writeFixedInt(END_FRAME_LENGTH);
      flushMessages();
    }
  }

  private void handleEndFrame() {
    retireConnection();
    requireNonNull(channel)
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(ChannelFutureListener.CLOSE);
  }

  void close() {
    if (closed) {
      return;
    }
    closed = true;
    network.removeOpenConnection(this);
    notifyIfDrained();
    if (address != null) {
      if (awaitsIdentity && resolvedAddress != null) {
        network.resolver.recordFailure(address, resolvedAddress);
      }
      network.removeConnection(address, this);
    }
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
    idleSweepCount = 0;
    network.delayAcks(context.channel());
    decodeMessages(input);
    if (peer != null && address != null) {
      network.recordRead(address, input.isReadable() || incomingChunk != null);
    }
  }

  private void decodeMessages(ByteBuf input) {
    while (readChunk(input) && input.readableBytes() >= Integer.BYTES) {
      int length = input.getInt(input.readerIndex());
      if (length < 0 && peer != null) {
        if (input.readableBytes() < ChunkFrame.HEADER_BYTES) {
          return;
        }
        incomingChunk = new ChunkFrame(input);
        continue;
      }
      if (length < 0 || length > (peer == null ? MAX_IDENTITY_BYTES : MAX_RECEIVED_BYTES)) {
        input.skipBytes(input.readableBytes());
        throw new CorruptedFrameException("a message claims a length of " + length + " bytes");
      }
      if (input.readableBytes() - Integer.BYTES < length) {
        return;
      }
      byte[] bytes = peer == null ? new byte[length] : network.getReceiveBuffer(length);
      input.skipBytes(Integer.BYTES).readBytes(bytes, 0, length);
      if (peer == null) {
        handleIdentity(IDENTITY_CODEC.decodeValue(bytes));
      } else if (length == END_FRAME_LENGTH) {
        handleEndFrame();
      } else {
        handleMessage(peer, bytes, length);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      network.peerWarnings.logWarning(
          LOG,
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

  /** Continues the incoming chunk, if there is one. Returns false if it needs more bytes. */
  private boolean readChunk(ByteBuf input) {
    Rpc.Reply reply = incomingChunk == null ? null : incomingChunk.readReply(input);
    if (reply != null) {
      incomingChunk = null;
      network.scheduler.runTask(() -> network.dispatchMessage(requireNonNull(peer), reply));
    }
    return incomingChunk == null;
  }

  private void handleIdentity(NodeIdentity identity) {
    peer = identity;
    network.registerPeer(identity);
    if (address == null && !closed) {
      address = identity.address();
      if (requireNonNull(channel).remoteAddress() instanceof InetSocketAddress source) {
        network.resolver.recordSource(address, source.getAddress());
      }
      network.adoptConnection(this, identity);
    } else if (awaitsIdentity) {
      checkDestination(requireNonNull(address), identity.address());
    }
  }

  /**
   * Sends the queued messages, unless the name in {@code destination} has resolved to another node.
   * An undeclared name can be an alias of {@code peerAddress}, so it is used, but looked up again
   * after {@link #ALIAS_LIFETIME_NANOS}.
   */
  private void checkDestination(NodeAddress destination, NodeAddress peerAddress) {
    if (!peerAddress.equals(destination)) {
      if (network.resolver.isDeclared(destination)) {
        network.peerWarnings.logWarning(
            LOG,
            "closing the connection to {}: its host name resolves to the node at {}",
            destination,
            peerAddress);
        close();
        return;
      }
      network.scheduler.scheduleTask(ALIAS_LIFETIME_NANOS, this::retireConnection);
    }
    awaitsIdentity = false;
    flushMessages();
  }

  private void handleMessage(NodeIdentity sender, byte[] bytes, int length) {
    BinaryReader reader = new BinaryReader(bytes, 0, length);
    int version = reader.readInt();
    if (version < FormatVersions.MIN_CLUSTER) {
      refuseOldVersion(sender, version);
      return;
    }
    long formatClusterUuid = reader.readFixedLong();
    int messageOffset = reader.getOffset();
    Message message;
    try {
      reader.setFormatVersion(version, "its message");
      message = MessageTypes.CODEC.readLastValue(reader);
    } catch (UnsupportedFormatException exception) {
      if (!closed) {
        network.peerWarnings.logWarning(
            LOG,
            "closing the connection with {}: {}; its cluster has finalized an upgrade, so this node needs the newer release",
            sender.address(),
            String.valueOf(exception.getMessage()));
      }
      close();
      return;
    } catch (RuntimeException exception) {
      Rpc.Reply failedReply =
          Rpc.replaceUndecodableReply(
              new BinaryReader(bytes, messageOffset, length - messageOffset), exception);
      // A call registers its response types, so such a reply answers a call of the previous
      // process at this address.
      if (exception instanceof MessageTypes.UnregisteredTypeException && failedReply != null) {
        LOG.debug("dropping a reply from {} to an earlier process", sender.address());
      } else {
        network.peerWarnings.logWarning(
            LOG,
            "dropping an undecodable message from {}: {}",
            sender.address(),
            exception.toString());
      }
      if (failedReply != null) {
        network.scheduler.runTask(() -> network.dispatchMessage(sender, failedReply));
      }
      return;
    }
    network.scheduler.runTask(
        () -> {
          network.format.raiseVersion(formatClusterUuid, version);
          network.dispatchMessage(sender, message);
        });
  }

  /**
   * Drops a message of a {@code version} below {@link FormatVersions#MIN_CLUSTER}. A node of
   * release 0.4.0 sends those until a message tells it that its cluster is finalized, so the first
   * one gets a reply that answers no call.
   */
  private void refuseOldVersion(NodeIdentity sender, int version) {
    if (!oldVersionRefused) {
      oldVersionRefused = true;
      network.peerWarnings.logWarning(
          LOG,
          "dropping messages of format version {} from {}; unless its cluster has finalized release 0.4.0, stop all nodes and start them on this release",
          version,
          sender.address());
      network.scheduler.runTask(() -> sendMessage(new Rpc.Reply(0, null, null)));
    }
  }

  private void appendMessage(BinaryWriter writer, Message message) {
    int start = writer.getSize();
    writer.writeFixedInt(0);
    BootRecord boot = network.format.getBootRecord();
    writer.setFormatVersion(boot.formatVersion());
    writer.writeLong(boot.formatVersion());
    writer.writeFixedLong(boot.formatClusterUuid());
    try {
      MessageTypes.CODEC.writeValue(writer, message);
      if (writer.getSize() - start > MAX_MESSAGE_BYTES) {
        throw WulanException.createIllegalArgument(
            "a message between nodes can have at most %d bytes, but had %d"
                .formatted(MAX_MESSAGE_BYTES, writer.getSize() - start));
      }
    } catch (RuntimeException exception) {
      writer.truncateBuffer(start);
      throw exception;
    }
    writer.setFixedInt(start, writer.getSize() - start - Integer.BYTES);
  }

  private long getQueuedBytes() {
    if (channel == null) {
      return pending.getSize();
    }
    long socketQueueBytes =
        channel.isWritable() ? 0 : HIGH_WATERMARK_BYTES / 2 + channel.bytesBeforeWritable();
    return pending.getSize() + socketQueueBytes;
  }

  private void writeToChannel(Channel target, BinaryWriter writer) {
    network.countSentBytes(writer.getSize());
    target.writeAndFlush(
        target.alloc().ioBuffer(writer.getSize()).writeBytes(writer.asByteBuffer()),
        target.voidPromise());
  }

  private void flushMessages() {
    flushScheduled = false;
    int size = pending.getSize();
    if (channel == null || awaitsIdentity || closed || size == 0) {
      return;
    }
    writeToChannel(channel, pending);
    if (size > MAX_RETAINED_BUFFER_BYTES) {
      pending = new BinaryWriter();
    } else {
      pending.truncateBuffer(0);
    }
    notifyIfDrained();
  }
}
