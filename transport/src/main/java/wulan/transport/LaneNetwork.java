package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;

/** The connections of one lane. Everything here runs on the lane's event loop. */
public final class LaneNetwork implements Network {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  /** Bounds how long TCP's retransmission backoff keeps a link down after a partition heals. */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 10_000;

  private static final int MAX_RECEIVE_BUFFER_BYTES = 512 << 10;

  private static final long MAX_READ_GAP_NANOS = Nanos.ofSeconds(1);

  final NodeIdentity identity;
  final NodeFormat format;
  final LoopScheduler scheduler;
  final HostResolver resolver;
  final PeerWarnings peerWarnings = new PeerWarnings();

  /** If set, every message is encoded here and written at once, as suits a lane of large ones. */
  final @Nullable BinaryWriter sharedWriter;

  private final Lane.Kind lane;
  private final ChannelSecurity security;
  private final Sockets sockets;
  private final long idleTimeoutNanos;

  /** The connection on which messages to each address are sent. */
  private final Map<NodeAddress, Connection> connections = new HashMap<>();

  /** Every connection with a channel, including those that only receive. */
  private final Set<Connection> openConnections = new HashSet<>();

  private final Map<Class<?>, BiConsumer<NodeIdentity, Message>> handlers = new HashMap<>();
  private final List<Consumer<NodeAddress>> disconnectListeners = new ArrayList<>();
  private final Map<NodeAddress, Long> partialArrivalNanos = new ConcurrentHashMap<>();
  private final AckDelayer ackDelayer = new AckDelayer();
  private final AtomicLong sentBytes = new AtomicLong();
  private byte[] receiveBuffer = new byte[0];
  private boolean sweepScheduled;

  LaneNetwork(
      NodeIdentity identity,
      NodeFormat format,
      Lane.Kind lane,
      LoopScheduler scheduler,
      ChannelSecurity security,
      Sockets sockets,
      HostResolver resolver,
      long idleTimeoutNanos) {
    this.sockets = sockets;
    this.resolver = resolver;
    this.idleTimeoutNanos = idleTimeoutNanos;
    this.identity = identity;
    this.format = format;
    this.lane = lane;
    this.scheduler = scheduler;
    this.security = security;
    this.sharedWriter = lane == Lane.Kind.RECOVERY ? new BinaryWriter() : null;
  }

  @Override
  public void sendMessage(NodeAddress destination, Message message) {
    checkOnLoop();
    if (destination.equals(identity.address())) {
      scheduler.executeTask(() -> dispatchMessage(identity, message));
    } else {
      connections.computeIfAbsent(destination, this::openConnection).sendMessage(message);
    }
  }

  @Override
  public <M extends Message> void registerHandler(
      Class<M> type, BiConsumer<NodeIdentity, M> handler) {
    for (Class<?> concreteType : MessageTypes.registerTypes(type)) {
      Object previous =
          handlers.put(
              concreteType, (sender, message) -> handler.accept(sender, type.cast(message)));
      Invariants.checkInvariant(previous == null, "%s already has a handler", concreteType);
    }
  }

  @Override
  public boolean isWritable(NodeAddress destination) {
    Connection connection = connections.get(destination);
    return connection == null || connection.isWritable();
  }

  @Override
  public void awaitWritable(NodeAddress destination, Runnable action) {
    if (isWritable(destination)) {
      action.run();
    } else {
      requireNonNull(connections.get(destination)).addDrainListener(action);
    }
  }

  /** Thread-safe. */
  @Override
  public boolean isReceivingMessage(NodeAddress source) {
    Long arrivalNanos = partialArrivalNanos.get(source);
    return arrivalNanos != null && scheduler.getNanos() - arrivalNanos < MAX_READ_GAP_NANOS;
  }

  /** Only these lanes have many connections that each carry an occasional request. */
  void delayAcks(Channel channel) {
    if (lane == Lane.Kind.DATA || lane == Lane.Kind.SEARCH) {
      ackDelayer.recordRead(channel, scheduler.getNanos());
    }
  }

  /** Records that bytes from {@code source} have arrived, and whether they end inside a message. */
  void recordRead(NodeAddress source, boolean partial) {
    if (partial) {
      partialArrivalNanos.put(source, scheduler.getNanos());
    } else if (!partialArrivalNanos.isEmpty()) {
      partialArrivalNanos.remove(source);
    }
  }

  /** Thread-safe. */
  @Override
  public void registerPeer(NodeIdentity peer) {
    resolver.registerPeer(peer);
  }

  /** Thread-safe. */
  @Override
  public void unregisterAddress(NodeAddress address) {
    resolver.unregisterAddress(address);
  }

  @Override
  public boolean hasMoved(NodeAddress address) {
    return resolver.hasMoved(address);
  }

  @Override
  public int getFormatVersion() {
    return format.getVersion();
  }

  @Override
  public void addDisconnectListener(Consumer<NodeAddress> listener) {
    disconnectListeners.add(listener);
  }

  /** Returns the bytes handed to sockets so far, before TLS. Thread-safe. */
  public long getSentBytes() {
    return sentBytes.get();
  }

  /** Returns an array of at least {@code length} bytes, valid until the next call. */
  byte[] getReceiveBuffer(int length) {
    if (length > MAX_RECEIVE_BUFFER_BYTES) {
      return new byte[length];
    }
    if (length > receiveBuffer.length) {
      receiveBuffer = new byte[length];
    }
    return receiveBuffer;
  }

  /** Returns the queued bytes that the senders of this lane bound themselves, beyond the usual. */
  long getBudgetedBytes() {
    return lane == Lane.Kind.SEARCH ? Limit.RESPONSE_MEMORY.getValue() : 0;
  }

  void countSentBytes(int byteCount) {
    sentBytes.addAndGet(byteCount);
  }

  void dispatchMessage(NodeIdentity sender, Message message) {
    BiConsumer<NodeIdentity, Message> handler = handlers.get(message.getClass());
    if (handler != null) {
      handler.accept(sender, message);
    }
  }

  void acceptConnection(Channel channel) {
    activateConnection(new Connection(this, null), channel, false);
  }

  /**
   * Sends to {@code peer} over an accepted connection, unless this lane has opened one. An earlier
   * accepted one can be half-open, since the peer has replaced it. The control lane sends only on
   * connections that it has opened, so that the failure detector finds a node whose port is blocked
   * while its outgoing connections work.
   */
  void adoptConnection(Connection accepted, NodeIdentity peer) {
    Connection existing = connections.get(peer.address());
    if (existing != null && existing.leadsToOtherProcessThan(peer)) {
      existing.close();
    }
    if (lane != Lane.Kind.CONTROL) {
      connections.merge(
          peer.address(), accepted, (earlier, later) -> earlier.isAccepted() ? later : earlier);
    }
  }

  void addOpenConnection(Connection connection) {
    openConnections.add(connection);
    scheduleSweep();
  }

  void removeOpenConnection(Connection connection) {
    checkOnLoop();
    openConnections.remove(connection);
  }

  int getOpenConnectionCount() {
    return openConnections.size();
  }

  /** Stops sending on {@code connection}, without reporting a disconnect. */
  void retireConnection(NodeAddress address, Connection connection) {
    connections.remove(address, connection);
  }

  private void checkOnLoop() {
    Invariants.checkInvariant(
        scheduler.getLoop().inEventLoop(), "the %s lane was used off its loop", lane);
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !openConnections.isEmpty()) {
      sweepScheduled = true;
      scheduler.scheduleTask(
          Connection.computeSweepIntervalNanos(idleTimeoutNanos), this::retireIdleConnections);
    }
  }

  private void retireIdleConnections() {
    sweepScheduled = false;
    List.copyOf(openConnections).forEach(Connection::retireIfIdle);
    scheduleSweep();
  }

  void removeConnection(NodeAddress address, Connection connection) {
    partialArrivalNanos.remove(address);
    if (connections.remove(address, connection)) {
      scheduler.executeTask(
          () -> disconnectListeners.forEach(listener -> listener.accept(address)));
    }
  }

  private Connection openConnection(NodeAddress destination) {
    Connection connection = new Connection(this, destination);
    // Deferred, because a refusal can be reported inline, before the connection is in the map.
    var _ =
        resolver
            .resolveAddress(destination)
            .thenAccept(
                resolved -> scheduler.executeTask(() -> connectChannel(connection, resolved)));
    return connection;
  }

  private void connectChannel(Connection connection, SocketAddress address) {
    if (HostResolver.isUnresolved(address)) {
      connection.close();
      return;
    }
    connection.setResolvedAddress(address);
    ChannelFuture connecting =
        sockets
            .createBootstrap(scheduler.getLoop())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    connecting.addListener(
        result -> {
          if (result.isSuccess()) {
            connecting
                .channel()
                .writeAndFlush(Preamble.encodePreamble(Preamble.PROTOCOL_VERSION, lane));
            activateConnection(connection, connecting.channel(), true);
          } else {
            // If no socket could be created, Netty calls this listener on its global executor.
            scheduler.executeTask(connection::close);
          }
        });
  }

  private void activateConnection(Connection connection, Channel channel, boolean outbound) {
    if (!channel.isActive()) {
      connection.close();
      return;
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
    channel
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(
                Connection.HIGH_WATERMARK_BYTES / 2, Connection.HIGH_WATERMARK_BYTES));
    security.addHandlers(channel.pipeline(), outbound);
    channel.pipeline().addLast(connection);
    connection.activateChannel(channel);
  }
}
