package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import wulan.runtime.NodeIdentity;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/**
 * A node's transport port, and a {@link Network} for each lane.
 *
 * <p>A connection starts with a {@link Preamble} from the connecting side, then TLS if configured.
 * Each side then sends its {@link NodeIdentity}, followed by messages, all prefixed with a 4-byte
 * length. Each message starts with its format version, and, if that version needed a finalization,
 * with the UUID of the cluster that has finalized it. Two nodes use one connection a lane, in both
 * directions, opened on demand. A file's bytes travel in a {@link ChunkFrame} instead.
 */
public final class Transport {
  private final Map<Lane.Kind, LaneNetwork> networks = new EnumMap<>(Lane.Kind.class);

  public Transport(
      NodeIdentity identity,
      NodeFormat format,
      Function<Lane.Kind, LoopScheduler> schedulers,
      ChannelSecurity security) {
    for (Lane.Kind kind : Lane.Kind.values()) {
      networks.put(kind, new LaneNetwork(identity, format, kind, schedulers.apply(kind), security));
    }
  }

  public LaneNetwork getNetwork(Lane.Kind kind) {
    return requireNonNull(networks.get(kind));
  }

  /** Starts to accept connections. The port closes with the control lane's loop. */
  public ChannelFuture bindAddress(NodeAddress address) {
    return EventLoops.createServerBootstrap(getNetwork(Lane.Kind.CONTROL).scheduler.getLoop())
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new Preamble(Transport.this));
              }
            })
        .bind(address.host(), address.port());
  }
}
