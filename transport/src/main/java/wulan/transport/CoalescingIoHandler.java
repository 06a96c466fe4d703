package wulan.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes an idle event loop poll at most once an interval, so that each wake-up handles more events.
 *
 * <p>Off by default: at 2 ms it saves 6 to 12% of a node's CPU time, but it adds up to the interval
 * to every hop, which slows clients that wait for each answer. Turn it on with {@code
 * -Dwulan.data_loop.poll_interval_micros=2000} on nodes that are short of CPU under steady traffic.
 * See journal/runtime-tuning.md.
 */
final class CoalescingIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final long intervalNanos;
  private long lastPollNanos = System.nanoTime();

  CoalescingIoHandler(IoHandler delegate, long intervalNanos) {
    this.delegate = delegate;
    this.intervalNanos = intervalNanos;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      LockSupport.parkNanos(lastPollNanos + intervalNanos - System.nanoTime());
      lastPollNanos = System.nanoTime();
    }
    return delegate.run(context);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
