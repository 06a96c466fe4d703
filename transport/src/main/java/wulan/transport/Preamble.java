package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.network.Lane;

/**
 * Reads the first bytes of an accepted connection (magic, 4 bytes; protocol version, 1; lane, 1)
 * and moves the connection to its lane's event loop. Anything else closes the connection.
 */
final class Preamble extends SimpleChannelInboundHandler<ByteBuf> {
  /** The version of the framing. The records inside the frames have a format version instead. */
  static final int PROTOCOL_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Preamble.class);
  private static final int MAGIC = 0x57554C4E; // "WULN"
  private static final int LENGTH = 6;
  private static final long TIMEOUT_SECONDS = 30;

  private final Transport transport;
  private final ByteBuf received = Unpooled.buffer();
  private @Nullable Future<?> timeout;
  private boolean complete;

  Preamble(Transport transport) {
    this.transport = transport;
  }

  static ByteBuf encodePreamble(int protocolVersion, Lane.Kind lane) {
    return Unpooled.buffer(LENGTH)
        .writeInt(MAGIC)
        .writeByte(protocolVersion)
        .writeByte(lane.ordinal());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    received.writeBytes(bytes);
    if (complete || received.readableBytes() < LENGTH) {
      return;
    }
    complete = true;
    requireNonNull(timeout).cancel(false);
    int magic = received.readInt();
    int version = received.readUnsignedByte();
    int lane = received.readUnsignedByte();
    Channel channel = context.channel();
    if (magic != MAGIC || version != PROTOCOL_VERSION || lane >= Lane.Kind.values().length) {
      transport
          .getNetwork(Lane.Kind.CONTROL)
          .peerWarnings
          .logWarning(
              LOG,
              "closing the connection from {}: {}",
              channel.remoteAddress(),
              magic != MAGIC
                  ? "it does not speak the transport protocol"
                  : "it has protocol version "
                      + version
                      + ", but this release speaks version "
                      + PROTOCOL_VERSION
                      + "; release 0.1.0 speaks version 1, and upgrading from it needs all nodes to be stopped first");
      channel.close();
      return;
    }
    LaneNetwork network = transport.getNetwork(Lane.Kind.values()[lane]);
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(
            _ ->
                network
                    .scheduler
                    .getLoop()
                    .register(channel)
                    .addListener(_ -> handOverChannel(channel, network)));
  }

  /** A channel that the peer has reset in the meantime is closed, and has lost its handlers. */
  private void handOverChannel(Channel channel, LaneNetwork network) {
    if (channel.isRegistered() && channel.isActive()) {
      channel.pipeline().remove(this);
      network.acceptConnection(channel);
      channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
      channel.config().setAutoRead(true);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
