package wulan.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import wulan.runtime.Nanos;

/**
 * Keeps the connections of one lane in Linux's mode of delayed acknowledgements, so that a response
 * acknowledges its request instead of an empty packet. Linux leaves that mode whenever a delayed
 * acknowledgement is sent without data, which follows most responses between the nodes of a large
 * cluster. See journal/decisions/packets.md. The lane's loop only.
 */
final class AckDelayer {
  /** Linux sends a delayed acknowledgement after 40 ms, rounded up to its next tick. */
  private static final long MAX_ACK_DELAY_NANOS = Nanos.ofMillis(55);

  /** The channels that have read recently, with the time of their last read, oldest first. */
  private final SequencedMap<Channel, Long> readNanosByChannel = new LinkedHashMap<>();

  /** The traffic of the lane drives this class, so an idle lane has no timer. */
  void recordRead(Channel channel, long nowNanos) {
    readNanosByChannel.putLast(channel, nowNanos);
    for (Map.Entry<Channel, Long> oldest = readNanosByChannel.firstEntry();
        nowNanos - oldest.getValue() >= MAX_ACK_DELAY_NANOS;
        oldest = readNanosByChannel.firstEntry()) {
      readNanosByChannel.remove(oldest.getKey());
      if (oldest.getKey().isActive()) {
        oldest.getKey().config().setOption(EpollChannelOption.TCP_QUICKACK, false);
      }
    }
  }
}
