package wulan.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Creates Netty event loops and matching channel types: epoll where available, NIO elsewhere. */
public final class EventLoops {
  private EventLoops() {}

  public static EventLoopGroup createGroup(String name, int threadCount) {
    IoHandlerFactory factory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    long pollIntervalNanos =
        TimeUnit.MICROSECONDS.toNanos(
            Long.getLong("wulan." + name + "_loop.poll_interval_micros", 0));
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name),
        pollIntervalNanos <= 0
            ? factory
            : executor -> new CoalescingIoHandler(factory.newHandler(executor), pollIntervalNanos));
  }

  public static EventLoop createLoop(String name) {
    return createGroup(name, 1).next();
  }

  public static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static Class<? extends Channel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
