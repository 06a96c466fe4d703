package wulan.rest.http;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import wulan.runtime.Units;

/**
 * The clients' connections and their latest activity, so that a stopping node can close them
 * without losing a request. Thread-safe.
 */
public final class ActiveRequests {
  /** The event on which a connection closes, unless it is receiving or answering a request. */
  static final Object CLOSE_IF_IDLE = new Object();

  /** The events on which a connection answers its active request with a 503. */
  enum Abort {
    IF_READ,
    ALWAYS
  }

  private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final String probePath;
  private volatile long requestNanos = System.nanoTime() - Units.MAX_NANOS;
  private volatile long probeNanos = requestNanos;
  private volatile boolean draining;
  private volatile BooleanSupplier hasRecentLease = () -> true;

  /** {@code probePath} is the route with which load balancers check the node. */
  public ActiveRequests(String probePath) {
    this.probePath = probePath;
  }

  /** Makes every further response close its connection. */
  public void startDraining() {
    draining = true;
  }

  /**
   * Makes each response close its connection while {@code newHasRecentLease} is false, because a
   * load balancer sends only new connections to another node.
   */
  public void setLeaseCheck(BooleanSupplier newHasRecentLease) {
    hasRecentLease = newHasRecentLease;
  }

  public boolean hasConnections() {
    return !connections.isEmpty();
  }

  /** Returns the time since the latest request other than a probe began. */
  public long getIdleNanos() {
    return System.nanoTime() - requestNanos;
  }

  /** Returns the time since a load balancer last checked the node. */
  public long getProbeAgeNanos() {
    return System.nanoTime() - probeNanos;
  }

  /** Closes the idle connections. The result completes when the others have closed too. */
  public Future<?> closeConnections() {
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(CLOSE_IF_IDLE));
    return connections.newCloseFuture();
  }

  /** Answers each unanswered read with a 503, so that its client repeats it on another node. */
  public void abortReads() {
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Abort.IF_READ));
  }

  /** As {@link #abortReads}, and answers each other request with an unknown outcome. */
  public void abortRequests() {
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Abort.ALWAYS));
  }

  boolean keepsConnections() {
    return !draining && hasRecentLease.getAsBoolean();
  }

  void addConnection(Channel channel) {
    connections.add(channel);
  }

  void recordRequest(String routePath) {
    if (routePath.equals(probePath)) {
      probeNanos = System.nanoTime();
    } else {
      requestNanos = System.nanoTime();
    }
  }
}
