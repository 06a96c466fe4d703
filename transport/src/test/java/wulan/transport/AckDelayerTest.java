package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

class AckDelayerTest {
  private final List<String> changes = new ArrayList<>();
  private final AckDelayer delayer = new AckDelayer();

  @Test
  void restoresDelayedAcksOnceAfterTheLastReadOfAnOpenChannel() {
    EmbeddedChannel idle = createChannel("idle");
    EmbeddedChannel closed = createChannel("closed");
    EmbeddedChannel busy = createChannel("busy");
    delayer.recordRead(idle, 0);
    delayer.recordRead(closed, 0);
    closed.close();

    delayer.recordRead(busy, Nanos.ofMillis(40));
    assertThat(changes).isEmpty();
    delayer.recordRead(busy, Nanos.ofMillis(80));
    delayer.recordRead(busy, Nanos.ofMillis(120));

    assertThat(changes).containsExactly("idle TCP_QUICKACK false");
  }

  private EmbeddedChannel createChannel(String name) {
    return new EmbeddedChannel() {
      @Override
      public ChannelConfig config() {
        return new DefaultChannelConfig(this) {
          @Override
          public <T> boolean setOption(ChannelOption<T> option, T value) {
            return changes.add(name + " " + option.name().replaceAll(".*#", "") + " " + value);
          }
        };
      }
    };
  }
}
