package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import java.net.InetAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import wulan.runtime.Nanos;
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
 *
 * <p>A node that has connected to a host name sends its identity only after it has checked the
 * peer's, because the name can have resolved to another node.
 *
 * <p>A frame of length 0 ends one direction. A node sends it on an idle connection, and in reply to
 * the peer's. The connection closes once both directions have ended.
 */
public final class Transport {
  /** At the peak on 400 nodes, two nodes exchange a write about every 3 s. */
  private static final long IDLE_TIMEOUT_NANOS = Nanos.ofSeconds(120);

  private final Map<Lane.Kind, LaneNetwork> networks = new EnumMap<>(Lane.Kind.class);
  private final Sockets sockets;
  private final HostResolver resolver;

  public Transport(
      NodeIdentity identity,
      NodeFormat format,
      Function<Lane.Kind, LoopScheduler> schedulers,
      ChannelSecurity security,
      Sockets sockets) {
    this(identity, format, schedulers, security, sockets, IDLE_TIMEOUT_NANOS);
  }

  Transport(
      NodeIdentity identity,
      NodeFormat format,
      Function<Lane.Kind, LoopScheduler> schedulers,
      ChannelSecurity security,
      Sockets sockets,
      long idleTimeoutNanos) {
    this.sockets = sockets;
    resolver = new HostResolver(sockets);
    for (Lane.Kind kind : Lane.Kind.values()) {
      networks.put(
          kind,
          new LaneNetwork(
              identity,
              format,
              kind,
              schedulers.apply(kind),
              security,
              sockets,
              resolver,
              idleTimeoutNanos));
    }
  }

  public LaneNetwork getNetwork(Lane.Kind kind) {
    return requireNonNull(networks.get(kind));
  }

  /** Returns the IP address that each host name has while lookups fail. Thread-safe. */
  public Map<NodeAddress, InetAddress> listIpAddresses() {
    return resolver.listIpAddresses();
  }

  /** Takes the result of {@link #listIpAddresses} of an earlier process. */
  public void restoreIpAddresses(Map<NodeAddress, InetAddress> ipAddresses) {
    ipAddresses.forEach(resolver::addCandidate);
  }

  /** Starts to accept connections. The port closes with the control lane's loop. */
  public ChannelFuture bindAddress(NodeAddress address) {
    return sockets
        .createServerBootstrap(getNetwork(Lane.Kind.CONTROL).scheduler.getLoop(), address)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new Preamble(Transport.this));
              }
            })
        .bind();
  }
}
