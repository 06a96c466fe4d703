package wulan.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import wulan.runtime.network.NodeAddress;

/** The sockets of a node, for the loops of {@link EventLoops}. */
public class Sockets {
  public static final Sockets TCP = new Sockets(null);

  private static final int MAX_ACCEPTS_PER_ITERATION = 256;

  private final @Nullable Path directory;

  /**
   * @param directory null for TCP. Otherwise the node uses no port: an address means the Unix
   *     domain socket in this directory whose name is the port number
   */
  public Sockets(@Nullable Path directory) {
    this.directory = directory;
  }

  public boolean usesDomainSockets() {
    return directory != null;
  }

  /** Blocks while it looks up a host name. */
  public SocketAddress resolveAddress(NodeAddress address) {
    if (directory == null) {
      return new InetSocketAddress(address.host(), address.port());
    }
    Path file = directory.resolve(Integer.toString(address.port()));
    return Epoll.isAvailable()
        ? new DomainSocketAddress(file.toFile())
        : UnixDomainSocketAddress.of(file);
  }

  public Bootstrap createBootstrap(EventLoop loop) {
    Bootstrap bootstrap = new Bootstrap().group(loop);
    if (directory == null) {
      return bootstrap.channel(
          Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
    }
    return bootstrap.channel(
        Epoll.isAvailable() ? EpollDomainSocketChannel.class : NioDomainSocketChannel.class);
  }

  /**
   * Returns a bootstrap for {@code address} that accepts many connections in one loop iteration.
   * Netty's default with epoll is one, so a busy loop would leave new clients waiting for many
   * seconds.
   */
  public ServerBootstrap createServerBootstrap(EventLoopGroup loops, NodeAddress address) {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(loops)
            .localAddress(resolveAddress(address))
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION));
    if (directory == null) {
      return bootstrap
          .childOption(ChannelOption.SO_KEEPALIVE, true)
          .channel(
              Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class);
    }
    return bootstrap.channel(
        Epoll.isAvailable()
            ? EpollServerDomainSocketChannel.class
            : NioServerDomainSocketChannel.class);
  }
}
