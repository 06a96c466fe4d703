package wulan.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.UnaryOperator;

/** Creates Netty event loops: epoll where available, NIO elsewhere. */
public final class EventLoops {
  /** When a loop polls its sockets. Timers and tasks are never delayed. */
  public enum Polling {
    /** As soon as a socket is ready, which heartbeats and leases need. */
    IMMEDIATE,
    /** Up to 3 ms later while the machine is short of CPU; see {@link CoalescingIoHandler}. */
    COALESCED
  }

  private EventLoops() {}

  /** Each thread runs the task that {@code threadWrapper} returns for its loop. */
  public static EventLoopGroup createGroup(
      String name, int threadCount, Polling polling, UnaryOperator<Runnable> threadWrapper) {
    ThreadFactory threads = new DefaultThreadFactory(name);
    IoHandlerFactory factory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();

    ThreadFactory wrappedThreads = task -> threads.newThread(threadWrapper.apply(task));
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        wrappedThreads,
        polling == Polling.IMMEDIATE
            ? factory
            : executor -> new CoalescingIoHandler(factory.newHandler(executor))) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new DetachableEventLoop(this, executor, handlerFactory, wrappedThreads);
      }
    };
  }
}
