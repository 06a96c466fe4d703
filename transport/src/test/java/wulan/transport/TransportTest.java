package wulan.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.internal.logging.InternalLoggerFactory;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Callback;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.TypeId;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.simulation.Simulation;

class TransportTest {
  @TypeId(60008)
  record Echo(String text, byte[] payload) implements Request<Echo> {}

  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(30);
  private static final NodeIdentity NAMED_IDENTITY =
      new NodeIdentity(new NodeId(1), 1, NameServer.NAME);

  private final List<LoopScheduler> schedulers = new ArrayList<>();
  private final List<Throwable> defects = new CopyOnWriteArrayList<>();

  @TypeId(6482)
  record ReadBytes(int length) implements Request<ByteChunk> {
    byte[] createBytes() {
      byte[] bytes = new byte[length];
      new Random(length).nextBytes(bytes);
      return bytes;
    }
  }

  private record Node(NodeAddress address, Lane lane, LaneNetwork network, LoopScheduler data) {
    int countOpenConnections() {
      return CompletableFuture.supplyAsync(
              network::getOpenConnectionCount, network.scheduler::executeTask)
          .join();
    }
  }

  private long idleTimeoutNanos = Nanos.ofSeconds(120);
  private Sockets sockets = Sockets.TCP;
  private int formatVersion = FormatVersions.getLatest();
  private final List<NodeAddress> disconnectedAddresses = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopLoops() {
    schedulers.forEach(LoopScheduler::shutDown);
    assertThat(defects).isEmpty();
  }

  private static NodeAddress findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new NodeAddress("127.0.0.1", socket.getLocalPort());
    }
  }

  private Node startNode(NodeAddress address) {
    return startNode(address, Lane.Kind.DATA);
  }

  private Node startNode(NodeAddress address, Lane.Kind laneKind) {
    return startNode(
        new NodeIdentity(new NodeId(address.port()), schedulers.size() + 2, address),
        address,
        laneKind);
  }

  /** Starts a node that binds {@code address}, whichever address {@code identity} has. */
  private Node startNode(NodeIdentity identity, NodeAddress address, Lane.Kind laneKind) {
    LoopScheduler control = new LoopScheduler("control", 1, defects::add);
    LoopScheduler data = new LoopScheduler("data", 2, defects::add);
    schedulers.addAll(List.of(control, data));
    NodeFormat format = new Simulation(0).addMachine("node").startProcess().getFormat();
    if (formatVersion > format.getVersion()) {
      format.raiseVersion(1, formatVersion);
    }
    Transport transport =
        new Transport(
            identity,
            format,
            kind -> kind == Lane.Kind.DATA ? data : control,
            ChannelSecurity.PLAINTEXT,
            sockets,
            idleTimeoutNanos);
    LaneNetwork network = transport.getNetwork(laneKind);
    network.addDisconnectListener(disconnectedAddresses::add);
    Lane lane =
        new Lane(
            data,
            laneKind == Lane.Kind.DATA ? network : new CrossLoopNetwork(network, data),
            identity);
    lane.rpc()
        .registerHandler(
            Echo.class,
            (_, request, reply) -> {
              assertThat(data.getLoop().inEventLoop()).isTrue();
              reply.onSuccess(request);
            });
    lane.rpc()
        .registerHandler(
            ReadBytes.class,
            (_, request, reply) -> {
              ByteChunk chunk = ByteChunk.allocateChunk(request.length());
              chunk.bytes().put(0, request.createBytes());
              reply.onSuccess(chunk);
            });
    transport.bindAddress(address).syncUninterruptibly();
    return new Node(address, lane, network, data);
  }

  private static CompletableFuture<Echo> sendEcho(Node source, NodeAddress destination, Echo echo) {
    return callNode(source, destination, echo);
  }

  private static <R extends Message> CompletableFuture<R> callNode(
      Node source, NodeAddress destination, Request<R> request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    source.data.executeTask(
        () ->
            source
                .lane
                .rpc()
                .callNode(
                    destination,
                    request,
                    TIMEOUT_NANOS,
                    Callback.createCallback(result::complete, result::completeExceptionally)));
    return result;
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTROL", "DATA", "RECOVERY"})
  void closesIdleConnectionsWithoutADisconnect(Lane.Kind lane) throws Exception {
    idleTimeoutNanos = Nanos.ofMillis(40);
    Node first = startNode(findFreeAddress(), lane);
    Node second = startNode(findFreeAddress(), lane);

    for (String text : List.of("first connection", "second connection")) {
      assertThat(sendEcho(first, second.address, new Echo(text, new byte[0])).join().text())
          .isEqualTo(text);
      long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
      while (first.countOpenConnections() + second.countOpenConnections() > 0) {
        assertThat(deadlineNanos - System.nanoTime()).as("time left for the close").isPositive();
        Thread.sleep(10);
      }
    }

    assertThat(disconnectedAddresses).isEmpty();
  }

  /** Its constructor refuses a value on every thread while {@link #REFUSES_VALUES} is set. */
  @TypeId(60074)
  record FragileValue(int number) implements Request<FragileValue> {
    static final AtomicBoolean REFUSES_VALUES = new AtomicBoolean();

    FragileValue {
      if (REFUSES_VALUES.get()) {
        throw new IllegalArgumentException("number is refused");
      }
    }
  }

  @Test
  void failsTheCallOfAnUndecodableReplyWithAnInternalError() throws IOException {
    Node first = startNode(findFreeAddress());
    Node second = startNode(findFreeAddress());
    CompletableFuture.runAsync(
            () ->
                second
                    .lane
                    .rpc()
                    .registerHandler(
                        FragileValue.class,
                        (_, request, reply) -> {
                          FragileValue.REFUSES_VALUES.set(true);
                          reply.onSuccess(request);
                        }),
            second.data::executeTask)
        .join();

    assertThatThrownBy(callNode(first, second.address, new FragileValue(1))::join)
        .cause()
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(FailureKind.INTERNAL_ERROR));
  }

  @Test
  void losesNoCallThatRacesWithTheCloseOfAnIdleConnection() throws IOException {
    idleTimeoutNanos = Nanos.ofMillis(1);
    Node first = startNode(findFreeAddress());
    Node second = startNode(findFreeAddress());
    Random random = new Random(1);

    for (int i = 0; i < 500; i++) {
      Echo echo = new Echo("call " + i, new byte[0]);
      CompletableFuture<Echo> forward = sendEcho(first, second.address, echo);
      LockSupport.parkNanos(random.nextLong(3 * idleTimeoutNanos));
      assertThat(sendEcho(second, first.address, echo).join().text()).isEqualTo(echo.text());
      assertThat(forward.join().text()).isEqualTo(echo.text());
    }

    assertThat(disconnectedAddresses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsThatASendQueueHasDrainedOrIsDropped(boolean peerReads) throws Exception {
    Node node = startNode(findFreeAddress());
    CompletableFuture<Unit> drained = new CompletableFuture<>();
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeAddress address = new NodeAddress("127.0.0.1", peer.getLocalPort());
      node.data.executeTask(
          () -> {
            node.network.sendMessage(address, new Echo("large", new byte[32 << 20]));
            node.network.awaitWritable(address, () -> drained.complete(Unit.INSTANCE));
          });
      try (Socket socket = peer.accept()) {
        socket.getInputStream().skipNBytes(1 << 20);
        assertThat(drained).isNotDone();
        if (peerReads) {
          socket.getInputStream().skipNBytes(31 << 20);
          drained.get(30, TimeUnit.SECONDS);
        }
      }
    }
    drained.get(30, TimeUnit.SECONDS);
  }

  @Test
  void dropsAMessageOfFormatVersion2AndRepliesWithItsOwnVersion() throws IOException {
    formatVersion = FormatVersions.MIN_CLUSTER;
    Node node = startNode(findFreeAddress());
    NodeIdentity oldNode = new NodeIdentity(new NodeId(1), 1, findFreeAddress());
    BinaryWriter call = new BinaryWriter(FormatVersions.BASE);
    call.writeLong(FormatVersions.BASE);
    MessageTypes.CODEC.writeValue(call, new Rpc.Call(7, new Echo("old", new byte[0])));

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.address.port())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.write(
          ByteBufUtil.getBytes(Preamble.encodePreamble(Preamble.PROTOCOL_VERSION, Lane.Kind.DATA)));
      for (byte[] frame :
          List.of(
              RecordCodec.getCodec(NodeIdentity.class).encodeValue(oldNode), call.toByteArray())) {
        output.writeInt(frame.length);
        output.write(frame);
      }
      DataInputStream input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(input.readInt());
      BinaryReader reply = new BinaryReader(input.readNBytes(input.readInt()));

      assertThat(reply.readInt()).isEqualTo(FormatVersions.MIN_CLUSTER);
      assertThat(reply.readFixedLong()).isZero();
      assertThat(MessageTypes.CODEC.readLastValue(reply)).isEqualTo(new Rpc.Reply(0, null, null));
    }
  }

  @Test
  void carriesPipelinedChunksOfAnyLength() throws IOException {
    Node source = startNode(findFreeAddress(), Lane.Kind.RECOVERY);
    Node target = startNode(findFreeAddress(), Lane.Kind.RECOVERY);
    List<ReadBytes> requests =
        Stream.of(ByteChunk.MAX_BYTES, 0, 1, 3, ByteChunk.MAX_BYTES - 1, 70_000, 0)
            .map(ReadBytes::new)
            .toList();

    List<CompletableFuture<ByteChunk>> replies =
        requests.stream().map(request -> callNode(target, source.address, request)).toList();

    for (int i = 0; i < requests.size(); i++) {
      assertThat(replies.get(i).join().bytes())
          .isEqualTo(ByteBuffer.wrap(requests.get(i).createBytes()));
    }
  }

  @Test
  void acceptsAllWaitingConnectionsInOneLoopIteration() throws IOException {
    LoopScheduler scheduler = new LoopScheduler("acceptor", 1, defects::add);
    schedulers.add(scheduler);
    NodeAddress address = findFreeAddress();
    CompletableFuture<Integer> firstBatchSize = new CompletableFuture<>();
    Channel server =
        Sockets.TCP
            .createServerBootstrap(scheduler.getLoop(), address)
            .option(ChannelOption.AUTO_READ, false)
            .handler(
                new ChannelInboundHandlerAdapter() {
                  private int acceptedCount;

                  @Override
                  public void channelRead(ChannelHandlerContext context, Object child) {
                    acceptedCount++;
                    context.fireChannelRead(child);
                  }

                  @Override
                  public void channelReadComplete(ChannelHandlerContext context) {
                    firstBatchSize.complete(acceptedCount);
                  }
                })
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel child) {}
                })
            .bind()
            .syncUninterruptibly()
            .channel();
    for (int i = 0; i < 50; i++) {
      new Socket(InetAddress.getLoopbackAddress(), address.port()).close();
    }

    server.config().setAutoRead(true);

    // The last handshake can still be in the kernel.
    assertThat(firstBatchSize.join()).isGreaterThan(40);
  }

  @ParameterizedTest
  @EnumSource(names = {"DATA", "RECOVERY"})
  void carriesSmallAndLargeMessagesInBothDirections(Lane.Kind lane) throws IOException {
    Node first = startNode(findFreeAddress(), lane);
    Node second = startNode(findFreeAddress(), lane);
    byte[] payload = new byte[5 << 20];
    new SplittableRandom(1).nextBytes(payload);
    CompletableFuture<Echo> large = sendEcho(first, second.address, new Echo("besar", payload));
    for (int i = 0; i < 100; i++) {
      assertThat(sendEcho(second, first.address, new Echo("é" + i, new byte[0])).join().text())
          .isEqualTo("é" + i);
    }
    assertThat(large.join().payload()).isEqualTo(payload);
  }

  @ParameterizedTest
  @EnumSource(names = {"DATA", "RECOVERY"})
  void reportsRefusedConnectionAndReconnectsLater(Lane.Kind lane) throws IOException {
    Node first = startNode(findFreeAddress(), lane);
    NodeAddress address = findFreeAddress();
    Echo echo = new Echo("a", new byte[0]);
    assertThatThrownBy(() -> sendEcho(first, address, echo).join())
        .hasMessageContaining(Rpc.DISCONNECTED);
    startNode(address, lane);
    assertThat(sendEcho(first, address, echo).join().text()).isEqualTo("a");
  }

  @Test
  void closesConnectionThatSendsGarbageAndKeepsServing() throws IOException {
    Node first = startNode(findFreeAddress());
    for (String garbage :
        List.of("GET / HTTP/1.1\r\n\r\n", "WULN\1\2", "WULN\3\2", "WULN\2\2zzzzzzzz")) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), first.address.port())) {
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(garbage.getBytes(UTF_8));
        assertThat(socket.getInputStream().readAllBytes().length).isLessThan(100);
      }
    }
    assertThat(
            sendEcho(startNode(findFreeAddress()), first.address, new Echo("a", new byte[0]))
                .join()
                .text())
        .isEqualTo("a");
  }

  /** Netty logs through {@code java.util.logging} here, because SLF4J has no provider. */
  @Test
  void logsNothingForAConnectionThatIsResetDuringItsHandshake() throws IOException {
    Node node = startNode(findFreeAddress());
    List<String> warnings = new CopyOnWriteArrayList<>();
    Handler recorder =
        new StreamHandler() {
          @Override
          public void publish(LogRecord record) {
            warnings.add(record.getMessage() + ": " + record.getThrown());
          }
        };
    Logger nettyLogger = Logger.getLogger("io.netty");
    nettyLogger.addHandler(recorder);
    try {
      InternalLoggerFactory.getInstance(Channel.class).warn("marker");
      // About one reset in 200 arrives between the registration of a channel and its listener.
      for (int i = 0; i < 3000; i++) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.address.port())) {
          socket.setSoLinger(true, 0);
          socket.getOutputStream().write("WULN\2\2\0\0".getBytes(UTF_8), 0, 5 + i % 4);
          LockSupport.parkNanos(i % 7 * 30_000L);
        }
      }
      sendEcho(startNode(findFreeAddress()), node.address, new Echo("a", new byte[0])).join();
    } finally {
      nettyLogger.removeHandler(recorder);
    }
    assertThat(warnings).containsExactly("marker: null");
  }

  /** The third node relays a probe after 2.5 s, which overtakes a call that needs over 4 s. */
  @Test
  void callOnASlowConnectionIsNotReportedAsLost() throws Exception {
    Node caller = startNode(findFreeAddress());
    Node callee = startNode(findFreeAddress());
    Node relay = startNode(findFreeAddress());
    caller.data.executeTask(
        () -> caller.lane.rpc().setRelayCandidates(() -> List.of(relay.address)));
    try (ServerSocket proxy = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      NodeAddress proxyAddress = new NodeAddress("127.0.0.1", proxy.getLocalPort());
      CompletableFuture<Echo> echo =
          sendEcho(caller, proxyAddress, new Echo("slow", new byte[200 * 1024]));
      try (Socket _ = forwardConnection(proxy, callee.address, 20);
          Socket _ = forwardConnection(proxy, callee.address, 0)) {
        assertThat(echo.join().text()).isEqualTo("slow");
      }
    }
  }

  /** Accepts one connection, and forwards its bytes with a pause after each kilobyte. */
  private static Socket forwardConnection(ServerSocket proxy, NodeAddress target, long pauseMillis)
      throws IOException {
    proxy.setSoTimeout(30_000);
    Socket client = proxy.accept();
    Socket server = new Socket(target.host(), target.port());
    Thread.ofVirtual().start(() -> copyBytes(client, server, pauseMillis));
    Thread.ofVirtual().start(() -> copyBytes(server, client, 0));
    return client;
  }

  private static void copyBytes(Socket source, Socket destination, long pauseMillis) {
    byte[] buffer = new byte[1024];
    try (destination) {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        destination.getOutputStream().write(buffer, 0, length);
        Thread.sleep(pauseMillis);
      }
    } catch (IOException | InterruptedException _) {
      // The test has closed the connection.
    }
  }

  @Test
  void reportsADisconnectIfNoSocketCanBeCreated() throws Exception {
    AtomicBoolean lacksDescriptors = new AtomicBoolean(true);
    ChannelFactory<Channel> failingFactory =
        () -> {
          throw new ChannelException("Too many open files");
        };
    sockets =
        new Sockets(null) {
          @Override
          public Bootstrap createBootstrap(EventLoop loop) {
            return lacksDescriptors.get()
                ? new Bootstrap().group(loop).channelFactory(failingFactory)
                : super.createBootstrap(loop);
          }
        };
    Node first = startNode(findFreeAddress());
    Node second = startNode(findFreeAddress());
    Echo echo = new Echo("a", new byte[0]);

    assertThatThrownBy(() -> sendEcho(first, second.address, echo).join())
        .hasMessageContaining(Rpc.DISCONNECTED);
    lacksDescriptors.set(false);
    assertThat(sendEcho(first, second.address, echo).join().text()).isEqualTo("a");
  }

  /** The second transport has the first one's identity, as after a close that sent no packet. */
  @Test
  void repliesOnTheNewConnectionOfAPeerWhoseEarlierOneIsHalfOpen() throws Exception {
    Node callee = startNode(findFreeAddress());
    NodeIdentity identity = new NodeIdentity(new NodeId(1), 1, findFreeAddress());
    Node earlier = startNode(identity, findFreeAddress(), Lane.Kind.DATA);
    Node later = startNode(identity, findFreeAddress(), Lane.Kind.DATA);
    Echo echo = new Echo("a", new byte[0]);
    sendEcho(earlier, callee.address, echo).join();
    CompletableFuture<String> receiver = new CompletableFuture<>();
    for (Node node : List.of(earlier, later)) {
      runOnLoop(
          node,
          () ->
              node.network.registerHandler(
                  Notice.class, (_, _) -> receiver.complete(node == later ? "later" : "earlier")));
    }
    runOnLoop(
        callee,
        () ->
            callee.network.registerHandler(
                Notice.class,
                (sender, notice) -> callee.network.sendMessage(sender.address(), notice)));

    runOnLoop(later, () -> later.network.sendMessage(callee.address, new Notice()));

    assertThat(receiver.get(30, TimeUnit.SECONDS)).isEqualTo("later");
  }

  /** A disconnect would also fail the calls on the new connection, so a probe finds the loss. */
  @Test
  void failsACallThatWasLostOnAReplacedConnection() throws Exception {
    Node caller = startNode(findFreeAddress());
    NodeIdentity identity = new NodeIdentity(new NodeId(1), 1, findFreeAddress());
    Node earlier = startNode(identity, findFreeAddress(), Lane.Kind.DATA);
    Node later = startNode(identity, findFreeAddress(), Lane.Kind.DATA);
    Echo echo = new Echo("a", new byte[0]);
    sendEcho(earlier, caller.address, echo).join();
    CompletableFuture<Unit> released = new CompletableFuture<>();
    earlier.data.executeTask(released::join);

    try {
      CompletableFuture<Echo> lost = sendEcho(caller, identity.address(), echo);
      runOnLoop(caller, () -> {});
      runOnLoop(later, () -> later.network.sendMessage(caller.address, new Notice()));

      assertThatThrownBy(lost::join).hasMessageContaining(Rpc.DISCONNECTED);
    } finally {
      released.complete(Unit.INSTANCE);
    }
  }

  /** Resolves {@code node.test} to the port of a node, or not at all while that is null. */
  private static final class NameServer extends Sockets {
    static final NodeAddress NAME = new NodeAddress("node.test", 1);

    final Semaphore answerCount = new Semaphore(0);
    volatile NodeAddress target;
    volatile CompletableFuture<Unit> released = CompletableFuture.completedFuture(Unit.INSTANCE);

    NameServer() {
      super(null);
    }

    @Override
    public SocketAddress resolveAddress(NodeAddress address) {
      if (!address.equals(NAME)) {
        return super.resolveAddress(address);
      }
      released.join();
      NodeAddress result = target;
      answerCount.release();
      return result == null
          ? InetSocketAddress.createUnresolved(NAME.host(), NAME.port())
          : super.resolveAddress(result);
    }
  }

  /** Starts the node that declares {@link NameServer#NAME}. */
  private Node startNamedNode(Lane.Kind lane) throws IOException {
    return startNode(NAMED_IDENTITY, findFreeAddress(), lane);
  }

  private static void waitUntilIdle(Node node) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (node.countOpenConnections() > 0) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for the close").isPositive();
      Thread.sleep(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reconnectsWhileLookupsFailOrBlock(boolean lookupsBlock) throws Exception {
    idleTimeoutNanos = Nanos.ofMillis(40);
    NameServer nameServer = new NameServer();
    sockets = nameServer;
    Node caller = startNode(findFreeAddress());
    nameServer.target = startNamedNode(Lane.Kind.DATA).address;
    Echo echo = new Echo("a", new byte[0]);
    sendEcho(caller, NameServer.NAME, echo).join();
    waitUntilIdle(caller);

    nameServer.target = null;
    if (lookupsBlock) {
      nameServer.released = new CompletableFuture<>();
    }

    try {
      assertThat(sendEcho(caller, NameServer.NAME, echo).join().text()).isEqualTo("a");
    } finally {
      nameServer.released.complete(Unit.INSTANCE);
    }
  }

  @Test
  void opensTheFirstConnectionToARegisteredPeerWhileLookupsFail() throws Exception {
    NameServer nameServer = new NameServer();
    sockets = nameServer;
    Node caller = startNode(findFreeAddress());
    nameServer.target = startNamedNode(Lane.Kind.DATA).address;
    caller.network.registerPeer(NAMED_IDENTITY);
    assertThat(nameServer.answerCount.tryAcquire(30, TimeUnit.SECONDS)).isTrue();

    nameServer.target = null;

    waitUntilAddressAnswers(caller, NameServer.NAME);
  }

  /** Repeats the call, because the resolver stores an answer after the name server has given it. */
  private static void waitUntilAddressAnswers(Node caller, NodeAddress address)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (sendEcho(caller, address, new Echo("a", new byte[0]))
        .handle((_, failure) -> failure != null)
        .join()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for a response").isPositive();
      Thread.sleep(10);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTROL", "DATA", "RECOVERY"})
  void sendsNothingToAnotherNodeAtAnOutdatedIpAddress(Lane.Kind lane) throws Exception {
    NameServer nameServer = new NameServer();
    sockets = nameServer;
    Node caller = startNode(findFreeAddress(), lane);
    nameServer.target = startNode(findFreeAddress(), lane).address;
    caller.network.registerPeer(NAMED_IDENTITY);
    Echo echo = new Echo("a", new byte[0]);

    assertThatThrownBy(() -> sendEcho(caller, NameServer.NAME, echo).join())
        .hasMessageContaining(Rpc.DISCONNECTED);

    nameServer.target = startNamedNode(lane).address;
    waitUntilAddressAnswers(caller, NameServer.NAME);
  }

  @Test
  void usesAnAliasAndClosesItsConnectionWithoutADisconnect() throws Exception {
    NameServer nameServer = new NameServer();
    sockets = nameServer;
    Node caller = startNode(findFreeAddress());
    nameServer.target = startNode(findFreeAddress()).address;

    assertThat(sendEcho(caller, NameServer.NAME, new Echo("a", new byte[0])).join().text())
        .isEqualTo("a");

    waitUntilIdle(caller);
    assertThat(disconnectedAddresses).isEmpty();
  }

  @Test
  void usesANameAsAnAliasOnceNoNodeDeclaresIt() throws Exception {
    NameServer nameServer = new NameServer();
    sockets = nameServer;
    Node caller = startNode(findFreeAddress());
    nameServer.target = startNode(findFreeAddress()).address;
    caller.network.registerPeer(NAMED_IDENTITY);

    caller.network.unregisterAddress(NameServer.NAME);

    assertThat(sendEcho(caller, NameServer.NAME, new Echo("a", new byte[0])).join().text())
        .isEqualTo("a");
  }

  /** The control lane replies on a connection of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAPeerThatHasMovedWhileLookupsFail(boolean lookupsBlock) throws Exception {
    NodeAddress boundAddress = findFreeAddress();
    NodeAddress name = new NodeAddress("moved.test", boundAddress.port());
    CompletableFuture<Unit> released = new CompletableFuture<>();
    sockets =
        new Sockets(null) {
          @Override
          public SocketAddress resolveAddress(NodeAddress address) {
            if (!address.equals(name)) {
              return super.resolveAddress(address);
            } else if (lookupsBlock) {
              released.join();
            }
            return InetSocketAddress.createUnresolved(name.host(), name.port());
          }
        };
    Node callee = startNode(findFreeAddress(), Lane.Kind.CONTROL);
    callee.network.resolver.addCandidate(name, InetAddress.ofLiteral("127.0.0.2"));
    Node moved =
        startNode(new NodeIdentity(new NodeId(1), 1, name), boundAddress, Lane.Kind.CONTROL);

    try {
      waitUntilAddressAnswers(moved, callee.address);
    } finally {
      released.complete(Unit.INSTANCE);
    }

    assertThat(callee.network.resolver.listIpAddresses())
        .containsEntry(name, InetAddress.ofLiteral("127.0.0.1"));
  }

  @TypeId(60079)
  record Notice() implements Message {}

  private static void runOnLoop(Node node, Runnable task) {
    CompletableFuture.runAsync(task, node.network.scheduler::executeTask).join();
  }

  @Test
  void servesOtherNodesWhileHostNameLookupBlocks() throws Exception {
    Node first = startNode(findFreeAddress());
    Node second = startNode(findFreeAddress());
    Echo echo = new Echo("a", new byte[0]);
    CompletableFuture<Echo> byName =
        sendEcho(
            first,
            new NodeAddress(BlockingResolverProvider.SLOW_HOST, second.address.port()),
            echo);
    try {
      BlockingResolverProvider.LOOKUP_STARTED.get(30, TimeUnit.SECONDS);
      assertThat(sendEcho(first, second.address, echo).get(30, TimeUnit.SECONDS).text())
          .isEqualTo("a");
    } finally {
      BlockingResolverProvider.LOOKUP_RELEASED.complete(Unit.INSTANCE);
    }
    assertThat(byName.join().text()).isEqualTo("a");
    assertThatThrownBy(
            () ->
                sendEcho(first, new NodeAddress("absent.test", second.address.port()), echo).join())
        .hasMessageContaining(Rpc.DISCONNECTED);
  }
}
