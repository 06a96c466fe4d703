package wulan.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;

/** Lost messages and partial partitions, which no disconnect reports. */
class RpcTest {
  @TypeId(60007)
  record Ping(long delayNanos) implements Request<Ping> {}

  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(60);

  private final Simulation simulation = new Simulation(1);
  private final NodeRuntime caller = simulation.addMachine("caller").startProcess();
  private final NodeRuntime callee = simulation.addMachine("callee").startProcess();
  private final NodeRuntime relay = simulation.addMachine("relay").startProcess();
  private final List<NodeIdentity> senders = new ArrayList<>();

  RpcTest() {
    simulation.getNetwork().setEncodingMessages(true);
    Lane lane = callee.getLane(Lane.Kind.DATA);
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

  /** Returns "answered" or the type of the failure. */
  private String sendPing(long delayNanos) {
    Lane lane = caller.getLane(Lane.Kind.DATA);
    return simulation.<String>awaitResult(
        done ->
            lane.scheduler()
                .executeTask(
                    () ->
                        lane.rpc()
                            .callNode(
                                getAddress(callee),
                                new Ping(delayNanos),
                                TIMEOUT_NANOS,
                                Callback.createCallback(
                                    _ -> done.onSuccess("answered"),
                                    failure -> done.onSuccess(failure.getFailure().type())))),
        2 * TIMEOUT_NANOS);
  }

  private static NodeAddress getAddress(NodeRuntime node) {
    return node.getIdentity().address();
  }
}
