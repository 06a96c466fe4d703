package wulan.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.TypeId;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.RelayRouter;
import wulan.runtime.network.RelayedChannel;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;

/** Lost messages and partial partitions, which no disconnect reports. */
class RpcTest {
  @TypeId(60007)
  record Ping(long delayNanos) implements Request<Ping> {}

  /** Its response has {@code responseBytes} bytes. */
  @TypeId(60071)
  record Download(int responseBytes) implements Request<Content> {}

  @TypeId(60073)
  record BudgetedDownload() implements Request<Content> {}

  @TypeId(60072)
  record Content(byte[] bytes) implements Message {}

  @TypeId(60077)
  record Upload(byte[] bytes) implements Request<Content> {}

  sealed interface StreamPart extends Message {
    int streamId();

    byte[] bytes();
  }

  @TypeId(60075)
  record Data(int streamId, byte[] bytes) implements StreamPart {}

  @TypeId(60076)
  record Receipt(int streamId, byte[] bytes) implements StreamPart {}

  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(60);

  private final Simulation simulation = new Simulation(1);
  private final NodeRuntime caller = simulation.addMachine("caller").startProcess();
  private final SimulatedMachine calleeMachine = simulation.addMachine("callee");
  private final NodeRuntime callee = calleeMachine.startProcess();
  private final SimulatedMachine relayMachine = simulation.addMachine("relay");
  private final NodeRuntime relay = relayMachine.startProcess();
  private final List<NodeIdentity> senders = new ArrayList<>();

  RpcTest() {
    simulation.getNetwork().setEncodingMessages(true);
    registerPingHandler(callee);
  }

  private void registerPingHandler(NodeRuntime node) {
    Lane lane = node.getLane(Lane.Kind.DATA);
    lane.rpc()
        .registerHandler(
            Ping.class,
            (sender, ping, reply) -> {
              senders.add(sender);
              lane.scheduler().scheduleTask(ping.delayNanos(), () -> reply.onSuccess(ping));
            });
  }

  @Test
  void waitsForASlowHandler() {
    assertThat(sendPing(Nanos.ofSeconds(20))).isEqualTo("answered");
  }

  @Test
  void reportsALostReplyOnceThePartitionEnds() {
    simulation.getNetwork().blockOneWay(getAddress(callee), getAddress(caller));
    simulation.scheduleEvent(Nanos.ofSeconds(5), simulation.getNetwork()::healPartitions);
    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);
  }

  @Test
  void neverHandlesACallAfterReportingItAsLost() {
    simulation
        .getNetwork()
        .addDelayRule((_, _, message) -> message instanceof Rpc.Call ? Nanos.ofSeconds(10) : 0);
    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);
    simulation.runFor(Nanos.ofSeconds(20));
    assertThat(senders).isEmpty();
  }

  @Test
  void relaysCallsOnlyWhileTheDirectRouteIsBlocked() {
    caller
        .getLane(Lane.Kind.DATA)
        .rpc()
        .setRelayCandidates(() -> List.of(getAddress(callee), getAddress(relay)));
    simulation
        .getNetwork()
        .partitionNetwork(List.of(getAddress(caller)), List.of(getAddress(callee)));
    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);
    assertThat(sendPing(Nanos.ofSeconds(20))).isEqualTo("answered");

    simulation.getNetwork().healPartitions();
    simulation.runFor(Nanos.ofSeconds(1));
    simulation
        .getNetwork()
        .partitionNetwork(
            List.of(getAddress(relay)), List.of(getAddress(caller), getAddress(callee)));
    assertThat(sendPing(0)).isEqualTo("answered");
    assertThat(senders).containsExactly(caller.getIdentity(), caller.getIdentity());
  }

  @Test
  void relaysALargeMessageInSmallFrames() {
    separateCallerAndCallee(FormatVersions.getLatest());
    simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(Nanos.ofMillis(5), 0, 0, 0));
    IntSummaryStatistics frameBytes = new IntSummaryStatistics();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              frameBytes.accept(EncodedMessage.encodeMessage(message).getEncodedSize());
              return true;
            });

    // The transfer lasts for longer than the expiry of a relay that answers no probe.
    assertThat(sendDownload(113 << 20)).isEqualTo("answered");
    assertThat(frameBytes.getMax()).isLessThan(300 << 10);
  }

  @Test
  void keepsTheReservationOfAReplyUntilItsTransferEnds() {
    separateCallerAndCallee(FormatVersions.getLatest());
    int responseBytes = 4 << 20;
    Lane lane = callee.getLane(Lane.Kind.DATA);
    lane.rpc()
        .registerHandler(
            BudgetedDownload.class,
            (sender, _, reply) -> {
              ResponseBudget budget = callee.getMemory().createResponseBudget();
              budget.reserveBytes(responseBytes);
              budget
                  .closeAfterReply(lane, sender.address(), reply)
                  .onSuccess(new Content(new byte[responseBytes]));
            });
    List<Long> reservedBytes = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof RelayRouter.Forward forward
                  && forward.message().getEncodedSize() > 100_000) {
                reservedBytes.add(callee.getMemory().heap.getUsedBytes());
              }
              return true;
            });

    assertThat(sendRequest(new BudgetedDownload(), _ -> {})).isEqualTo("answered");
    simulation.runFor(Nanos.ofSeconds(1));

    assertThat(reservedBytes)
        .hasSizeGreaterThan(10)
        .allMatch(byteCount -> byteCount > responseBytes / 2);
    assertThat(callee.getMemory().heap.getUsedBytes()).isZero();
  }

  @Test
  void completesATransferWhoseFragmentsAreLostRepeatedAndReordered() {
    separateCallerAndCallee(FormatVersions.getLatest());
    simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(Nanos.ofMillis(1), 0, 0.3, 0.3));
    AtomicInteger fragmentCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof RelayRouter.Forward forward)
                    || forward.message().getEncodedSize() < 1000
                    || fragmentCount.incrementAndGet() % 5 != 0);

    for (int responseBytes : List.of(256 << 10, 3_000_000, 1 << 20)) {
      assertThat(sendDownload(responseBytes)).isEqualTo("answered");
    }
  }

  /** A primary removes a replica that has been silent for 2.8 s. */
  @Test
  void smallMessageDoesNotWaitForLargeTransfersThroughARelay() {
    separateCallerAndCallee(FormatVersions.getLatest());
    simulation.getNetwork().addDelayRule((_, _, _) -> Nanos.ofMillis(5));
    sendPings(10);
    Lane lane = caller.getLane(Lane.Kind.DATA);
    for (int i = 0; i < 8; i++) {
      lane.scheduler()
          .executeTask(
              () ->
                  lane.rpc()
                      .callNode(
                          getAddress(callee),
                          new Download(10 << 20),
                          TIMEOUT_NANOS,
                          Callback.createCallback(_ -> {}, _ -> {})));
    }

    assertThat(Nanos.toMillis(sendPings(10))).isLessThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "A message of over 256 KiB waits for the running transfer of its route.",
      withExceptions = AssertionError.class)
  void largeMessageDoesNotWaitForALargerTransferThroughARelay() {
    separateCallerAndCallee(FormatVersions.getLatest());
    simulation.getNetwork().addDelayRule((_, _, _) -> Nanos.ofMillis(5));
    sendPings(10);
    Lane lane = caller.getLane(Lane.Kind.DATA);
    lane.scheduler()
        .executeTask(
            () ->
                lane.rpc()
                    .callNode(
                        getAddress(callee),
                        new Download(100 << 20),
                        TIMEOUT_NANOS,
                        Callback.createCallback(_ -> {}, _ -> {})));
    simulation.runFor(Nanos.ofMillis(100));
    long startNanos = simulation.getNanos();

    sendDownload(300 << 10);

    assertThat(Nanos.toMillis(simulation.getNanos() - startNanos)).isLessThan(2800);
  }

  @Test
  void largeCallsThroughARelayAreHandledOnceAfterManySmallOnes() {
    separateCallerAndCallee(FormatVersions.getLatest());
    simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(Nanos.ofMillis(5), 0, 0.2, 0));
    AtomicInteger handledCount = new AtomicInteger();
    callee
        .getLane(Lane.Kind.DATA)
        .rpc()
        .registerHandler(
            Upload.class,
            (_, _, reply) ->
                reply.onSuccess(new Content(new byte[handledCount.incrementAndGet()])));
    List<String> outcomes = new ArrayList<>();
    Lane lane = caller.getLane(Lane.Kind.DATA);
    for (int i = 0; i < 4; i++) {
      lane.scheduler()
          .executeTask(
              () ->
                  lane.rpc()
                      .callNode(
                          getAddress(callee),
                          new Upload(new byte[20 << 20]),
                          TIMEOUT_NANOS,
                          Callback.createCallback(
                              _ -> outcomes.add("answered"),
                              failure -> outcomes.add(failure.getFailure().type()))));
    }

    for (int i = 0; i < 100; i++) {
      assertThat(sendPing(0)).isEqualTo("answered");
    }
    assertThat(outcomes).as("the large calls after 100 small ones").hasSizeLessThan(4);
    simulation.runFor(TIMEOUT_NANOS);

    assertThat(outcomes).hasSize(4).containsOnly("answered");
    assertThat(handledCount).hasValue(4);
  }

  @Test
  void relayedChannelKeepsOnlyTheOrderOfEachStream() {
    separateCallerAndCallee(FormatVersions.getLatest());
    List<Integer> receivedLengths = new ArrayList<>();
    createChannel(callee).registerHandler((_, part) -> receivedLengths.add(part.bytes().length));
    RelayedChannel<StreamPart> channel = createChannel(caller);

    caller
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .executeTask(
            () -> {
              channel.sendMessage(getAddress(callee), new Data(1, new byte[4 << 20]));
              channel.sendMessage(getAddress(callee), new Data(1, new byte[1]));
              channel.sendMessage(getAddress(callee), new Data(1, new byte[2 << 20]));
              channel.sendMessage(getAddress(callee), new Data(2, new byte[2]));
              channel.sendMessage(getAddress(callee), new Data(2, new byte[1 << 20]));
            });
    simulation.runFor(Nanos.ofSeconds(1));

    assertThat(receivedLengths).containsExactly(2, 4 << 20, 1, 1 << 20, 2 << 20);
  }

  private static RelayedChannel<StreamPart> createChannel(NodeRuntime node) {
    return node.getLane(Lane.Kind.DATA)
        .rpc()
        .createChannel(StreamPart.class, Receipt.class, StreamPart::streamId);
  }

  @Test
  void dropsAStalledTransferAndSendsTheLaterMessages() {
    separateCallerAndCallee(FormatVersions.getLatest());
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof RelayRouter.Forward forward)
                    || forward.message().getEncodedSize() < 1000);

    assertThat(sendDownload(1 << 20)).isEqualTo(Rpc.DISCONNECTED);
    assertThat(sendPing(0)).isEqualTo("answered");
  }

  /** Each probe adds to an overload, so their number must not grow with that of the peers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsTheProbesOfManyOverduePeersAndStillFindsABrokenLink(boolean peersPaused) {
    List<NodeAddress> peers = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      SimulatedMachine machine = simulation.addMachine("peer-" + i);
      NodeRuntime peer = machine.startProcess();
      registerPingHandler(peer);
      peers.add(getAddress(peer));
      machine.setPaused(peersPaused);
    }
    Lane lane = caller.getLane(Lane.Kind.DATA);
    lane.rpc().setRelayCandidates(() -> List.of(getAddress(relay), peers.get(0), peers.get(1)));
    AtomicInteger callCount = new AtomicInteger();
    Runnable callNextPeer =
        () ->
            lane.rpc()
                .callNode(
                    peers.get(callCount.getAndIncrement() % peers.size()),
                    new Ping(Nanos.ofMillis(300)),
                    Nanos.ofSeconds(2),
                    Callback.createCallback(_ -> {}, _ -> {}));
    lane.scheduler()
        .executeTask(() -> lane.scheduler().scheduleRepeating(Nanos.ofMillis(5), callNextPeer));
    simulation.runFor(Nanos.ofSeconds(10));
    AtomicInteger probeCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addFilter(
            (source, _, message) -> {
              if (source.equals(getAddress(caller)) && !(message instanceof Rpc.Call)) {
                probeCount.incrementAndGet();
              }
              return true;
            });
    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(probeCount.get()).isBetween(100, 1200);

    simulation
        .getNetwork()
        .partitionNetwork(List.of(getAddress(caller)), List.of(getAddress(callee)));
    long startNanos = simulation.getNanos();
    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);
    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(15));
    assertThat(sendPing(0)).isEqualTo("answered");
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1500})
  void findsABrokenLinkWithinSecondsAmongHundredsOfLatePeers(int latenessMillis) {
    callLatePeers(latenessMillis);
    simulation
        .getNetwork()
        .partitionNetwork(List.of(getAddress(caller)), List.of(getAddress(callee)));
    long startNanos = simulation.getNanos();

    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);

    System.out.printf("found after %d ms%n", Nanos.toMillis(simulation.getNanos() - startNanos));
    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(10));
    assertThat(sendPing(0)).isEqualTo("answered");
  }

  @Test
  void findsALostCallWithinSecondsAmongHundredsOfLatePeers() {
    callLatePeers(1500);
    simulation.getNetwork().blockOneWay(getAddress(callee), getAddress(caller));
    simulation.scheduleEvent(Nanos.ofMillis(50), simulation.getNetwork()::healPartitions);
    long startNanos = simulation.getNanos();

    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);

    assertThat(simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(5));
  }

  /** Lets the caller exhaust its budget with 200 calls a second to 400 peers that answer late. */
  private void callLatePeers(int latenessMillis) {
    List<NodeAddress> peers = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      NodeRuntime peer = simulation.addMachine("peer-" + i).startProcess();
      registerPingHandler(peer);
      peers.add(getAddress(peer));
    }
    simulation
        .getNetwork()
        .addRetransmissionRule(
            (source, destination, _) ->
                destination.equals(getAddress(caller)) && peers.contains(source)
                    ? Nanos.ofMillis(latenessMillis)
                    : 0);
    List<NodeAddress> candidates = new ArrayList<>(peers);
    candidates.add(getAddress(callee));
    Lane lane = caller.getLane(Lane.Kind.DATA);
    lane.rpc().setRelayCandidates(() -> candidates);
    AtomicInteger callCount = new AtomicInteger();
    Runnable callNextPeer =
        () ->
            lane.rpc()
                .callNode(
                    peers.get(callCount.getAndIncrement() % peers.size()),
                    new Ping(0),
                    TIMEOUT_NANOS,
                    Callback.createCallback(_ -> {}, _ -> {}));
    lane.scheduler()
        .executeTask(() -> lane.scheduler().scheduleRepeating(Nanos.ofMillis(5), callNextPeer));
    simulation.runFor(Nanos.ofSeconds(60));
  }

  /** The first probe is due while the queue is full, which drains before the relay answers. */
  @Test
  void fullSendQueueOfAnIntactLinkCausesNoRelay() {
    Lane lane = caller.getLane(Lane.Kind.DATA);
    lane.rpc().setRelayCandidates(() -> List.of(getAddress(relay)));
    List<Message> relayedCalls = recordRelayedCalls();
    Callback<Ping> callback = Callback.createCallback(_ -> {}, _ -> {});
    calleeMachine.setPaused(true);
    lane.scheduler()
        .executeTask(
            () -> {
              while (lane.network().isWritable(getAddress(callee))) {
                lane.rpc()
                    .callNode(
                        getAddress(callee), new Ping(Nanos.ofSeconds(5)), TIMEOUT_NANOS, callback);
              }
            });
    simulation.runFor(Nanos.ofMillis(250));
    calleeMachine.setPaused(false);
    simulation.runFor(Nanos.ofMillis(100));

    assertThat(sendPing(0)).isEqualTo("answered");
    assertThat(relayedCalls).isEmpty();
  }

  /** A congested machine delays a fifth of its packets by a retransmission. */
  @Test
  void probesOfACongestedMachineAreBoundedForTheClusterAndEndWithTheCalls() {
    List<NodeRuntime> nodes = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      nodes.add(simulation.addMachine("peer-" + i).startProcess());
    }
    List<NodeAddress> addresses = nodes.stream().map(RpcTest::getAddress).toList();
    List<NodeAddress> congested = addresses.subList(0, 16);
    SplittableRandom random = new SplittableRandom(1);
    simulation
        .getNetwork()
        .addRetransmissionRule(
            (source, destination, _) ->
                congested.contains(source) != congested.contains(destination)
                        && random.nextInt(5) == 0
                    ? Nanos.ofMillis(400)
                    : 0);
    long callsEndNanos = simulation.getNanos() + Nanos.ofSeconds(20);
    for (NodeRuntime node : nodes) {
      registerPingHandler(node);
      Lane lane = node.getLane(Lane.Kind.DATA);
      List<NodeAddress> peers =
          addresses.stream().filter(address -> !address.equals(getAddress(node))).toList();
      lane.rpc().setRelayCandidates(() -> peers);
      Runnable callPeer =
          () -> {
            if (simulation.getNanos() < callsEndNanos) {
              lane.rpc()
                  .callNode(
                      peers.get(random.nextInt(peers.size())),
                      new Ping(0),
                      TIMEOUT_NANOS,
                      Callback.createCallback(_ -> {}, _ -> {}));
            }
          };
      lane.scheduler()
          .executeTask(() -> lane.scheduler().scheduleRepeating(Nanos.ofMillis(50), callPeer));
    }
    AtomicInteger messageCount = new AtomicInteger();
    simulation.getNetwork().addFilter((_, _, _) -> messageCount.incrementAndGet() > 0);

    simulation.runFor(Nanos.ofSeconds(15));
    messageCount.set(0);
    simulation.runFor(Nanos.ofSeconds(5));
    int messagesUnderLoad = messageCount.get();
    simulation.runFor(Nanos.ofSeconds(15));
    messageCount.set(0);
    simulation.runFor(Nanos.ofSeconds(5));

    int callCount = nodes.size() * 20 * 5;
    System.out.printf(
        "%d calls took %d messages; %d when idle%n",
        callCount, messagesUnderLoad, messageCount.get());
    assertThat(messagesUnderLoad).isBetween(2 * callCount, 4 * callCount);
    assertThat(messageCount.get()).isZero();
  }

  private void separateCallerAndCallee(int formatVersion) {
    for (NodeRuntime node : List.of(caller, callee, relay)) {
      node.raiseFormatVersion(1, formatVersion);
      assertThat(node.getFormat().getVersion()).isEqualTo(formatVersion);
    }
    caller.getLane(Lane.Kind.DATA).rpc().setRelayCandidates(() -> List.of(getAddress(relay)));
    callee
        .getLane(Lane.Kind.DATA)
        .rpc()
        .registerHandler(
            Download.class,
            (_, download, reply) ->
                reply.onSuccess(new Content(createBytes(download.responseBytes()))));
    simulation
        .getNetwork()
        .partitionNetwork(List.of(getAddress(caller)), List.of(getAddress(callee)));
    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private String sendDownload(int responseBytes) {
    return sendRequest(
        new Download(responseBytes),
        content ->
            assertThat(Arrays.mismatch(content.bytes(), createBytes(responseBytes))).isEqualTo(-1));
  }

  @Test
  void pauseOfTheCalleeCausesNoRelayAndLosesNoCall() {
    caller.getLane(Lane.Kind.DATA).rpc().setRelayCandidates(() -> List.of(getAddress(relay)));
    List<Message> relayedCalls = recordRelayedCalls();
    for (long pauseMillis = 100; pauseMillis < 3000; pauseMillis += 70) {
      calleeMachine.setPaused(true);
      simulation.scheduleEvent(Nanos.ofMillis(pauseMillis), () -> calleeMachine.setPaused(false));
      assertThat(sendPing(0)).isEqualTo("answered");
      simulation.runFor(Nanos.ofSeconds(6));
      assertThat(sendPing(0)).isEqualTo("answered");
    }

    assertThat(relayedCalls).isEmpty();
  }

  @Test
  void avoidsALossyLinkUntilItRecovers() {
    caller.getLane(Lane.Kind.DATA).rpc().setRelayCandidates(() -> List.of(getAddress(relay)));
    List<Message> relayedCalls = recordRelayedCalls();
    Cancellable losses = addRetransmissions();
    sendPings(300);
    assertThat(sendPings(300)).isLessThan(Nanos.ofMillis(100));

    losses.cancelTask();
    sendPings(300);
    relayedCalls.clear();
    sendPings(10);
    assertThat(relayedCalls).isEmpty();
  }

  @Test
  void returnsToALossyLinkIfTheOnlyRelayFreezes() {
    caller.getLane(Lane.Kind.DATA).rpc().setRelayCandidates(() -> List.of(getAddress(relay)));
    addRetransmissions();
    sendPings(300);

    relayMachine.setPaused(true);
    assertThat(sendPing(0)).isEqualTo(Rpc.DISCONNECTED);

    assertThat(sendPings(100)).isLessThan(Nanos.ofSeconds(1));
  }

  /** Delays a tenth of the direct messages between the caller and the callee, as TCP would. */
  private Cancellable addRetransmissions() {
    return simulation
        .getNetwork()
        .addRetransmissionRule(
            (source, destination, _) ->
                !List.of(source, destination).contains(getAddress(relay))
                        && simulation.getRandom().nextInt(10) == 0
                    ? Nanos.ofMillis(210)
                    : 0);
  }

  /** Returns a list that receives each call that is sent to a relay from now on. */
  private List<Message> recordRelayedCalls() {
    List<Message> calls = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof RelayRouter.Forward forward
                  && forward.message().decodeMessage(Message.class) instanceof Rpc.Call call) {
                calls.add(call);
              }
              return true;
            });
    return calls;
  }

  /** Expects answers to {@code count} pings, 100 ms apart, and returns the longest round trip. */
  private long sendPings(int count) {
    long maxNanos = 0;
    for (int i = 0; i < count; i++) {
      long startNanos = simulation.getNanos();
      assertThat(sendPing(0)).isEqualTo("answered");
      maxNanos = Math.max(maxNanos, simulation.getNanos() - startNanos);
      simulation.runFor(Nanos.ofMillis(100));
    }
    return maxNanos;
  }

  private String sendPing(long delayNanos) {
    return sendRequest(new Ping(delayNanos), _ -> {});
  }

  /** Returns "answered" or the type of the failure. */
  private <R extends Message> String sendRequest(Request<R> request, Consumer<R> responseCheck) {
    Lane lane = caller.getLane(Lane.Kind.DATA);
    return simulation.<String>awaitResult(
        done ->
            lane.scheduler()
                .executeTask(
                    () ->
                        lane.rpc()
                            .callNode(
                                getAddress(callee),
                                request,
                                TIMEOUT_NANOS,
                                Callback.createCallback(
                                    response -> {
                                      responseCheck.accept(response);
                                      done.onSuccess("answered");
                                    },
                                    failure -> done.onSuccess(failure.getFailure().type())))),
        2 * TIMEOUT_NANOS);
  }

  private static NodeAddress getAddress(NodeRuntime node) {
    return node.getIdentity().address();
  }
}
