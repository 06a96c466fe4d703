package wulan.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** Creates Netty event loops: epoll where available, NIO elsewhere. */
public final class EventLoops {
  /** When a loop polls its sockets. */
  public static final class Polling {
    /** As soon as a socket is ready, which heartbeats and leases need. */
    public static final Polling IMMEDIATE = new Polling(UnaryOperator.identity());

    /** Up to 3 ms later while the machine is short of CPU; see {@link CoalescingIoHandler}. */
    public static final Polling COALESCED = createTicked(() -> 0);

    private final UnaryOperator<IoHandler> decorator;

    private Polling(UnaryOperator<IoHandler> decorator) {
      this.decorator = decorator;
    }

    /**
     * Like {@link #COALESCED} while {@code tickDelayNanos} returns 0. Otherwise it returns the time
     * until the next tick, for which sockets, timers and the tasks of other threads all wait.
     */
    public static Polling createTicked(LongSupplier tickDelayNanos) {
      return new Polling(handler -> new CoalescingIoHandler(handler, tickDelayNanos));
    }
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
        executor -> polling.decorator.apply(factory.newHandler(executor))) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new DetachableEventLoop(this, executor, handlerFactory, wrappedThreads);
      }
    };
  }
}
