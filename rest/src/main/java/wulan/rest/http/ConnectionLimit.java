package wulan.rest.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps clients from taking the file descriptors that the WAL and the stores need. Thread-safe. */
final class ConnectionLimit {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);
  private static final long MAX_CONNECTION_COUNT =
      Long.getLong("wulan.http.max_connections", getMaxFileDescriptorCount() / 2);

  private final AtomicLong connectionCount = new AtomicLong();
  private final AtomicBoolean refusing = new AtomicBoolean();

  /** Counts {@code channel} until it closes, and returns whether it is within the limit. */
  boolean tryAdmit(Channel channel) {
    boolean admitted = connectionCount.incrementAndGet() <= MAX_CONNECTION_COUNT;
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    if (!refusing.getAndSet(!admitted) && !admitted) {
      LOG.warn(
          "closing new HTTP connections: the limit [wulan.http.max_connections] is {}",
          MAX_CONNECTION_COUNT);
    }
    return admitted;
  }

  private static long getMaxFileDescriptorCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
