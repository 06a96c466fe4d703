package wulan.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;
import java.util.function.UnaryOperator;

/** Creates Netty event loops and matching channel types: epoll where available, NIO elsewhere. */
public final class EventLoops {
  /** When a loop polls its sockets. Timers and tasks are never delayed. */
  public enum Polling {
    /** As soon as a socket is ready, which heartbeats and leases need. */
    IMMEDIATE,
    /** Up to 3 ms later while the machine is short of CPU; see {@link CoalescingIoHandler}. */
    COALESCED
  }

  private static final int MAX_ACCEPTS_PER_ITERATION = 256;

  private EventLoops() {}

  /** Each thread runs the task that {@code threadWrapper} returns for its loop. */
  public static EventLoopGroup createGroup(
      String name, int threadCount, Polling polling, UnaryOperator<Runnable> threadWrapper) {
    ThreadFactory threads = new DefaultThreadFactory(name);
    IoHandlerFactory factory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();

    return new MultiThreadIoEventLoopGroup(
        threadCount,
        (ThreadFactory) task -> threads.newThread(threadWrapper.apply(task)),
        polling == Polling.IMMEDIATE
            ? factory
            : executor -> new CoalescingIoHandler(factory.newHandler(executor)));
  }

  /**
   * Returns a bootstrap that accepts many connections in one loop iteration. Netty's default with
   * epoll is one, so a busy loop would leave new clients waiting for many seconds.
   */
  public static ServerBootstrap createServerBootstrap(EventLoopGroup loops) {
    return new ServerBootstrap()
        .group(loops)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION));
  }

  static Class<? extends Channel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
