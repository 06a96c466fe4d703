package wulan.rest.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Limit;

/** Keeps clients from taking the file descriptors that the WAL and the stores need. Thread-safe. */
final class ConnectionLimit {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);
  private static final long MAX_DESCRIPTOR_COUNT = getMaxFileDescriptorCount() / 2;

  private final AtomicLong connectionCount = new AtomicLong();
  private final AtomicBoolean refusing = new AtomicBoolean();

  /** Counts {@code channel} until it closes, and returns whether it is within the limit. */
  boolean tryAdmit(Channel channel) {
    long maxCount = Math.min(MAX_DESCRIPTOR_COUNT, Limit.CONNECTION_COUNT.getValue());
    boolean admitted = connectionCount.incrementAndGet() <= maxCount;
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    if (!refusing.getAndSet(!admitted) && !admitted) {
      LOG.warn(
          "closing new HTTP connections: the smaller of {} and half of the open-file limit is {}",
          Limit.CONNECTION_COUNT,
          maxCount);
    }
    return admitted;
  }

  private static long getMaxFileDescriptorCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
