package wulan.simulator.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedNetwork;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;

/** Partitions, unreliable links, and faults that affect one kind of message. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final MessageKinds messageKinds;
  private final RandomGenerator random;
  private final List<Runnable> partitions = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster, MessageKinds messageKinds) {
    this.cluster = cluster;
    this.network = cluster.getSimulation().getNetwork();
    this.messageKinds = messageKinds;
    this.random = cluster.getSimulation().getRandom();
  }

  void addFaults(Map<String, Fault> faults) {
    faults.put("isolation", node -> separateGroup(List.of(node)));
    faults.put(
        "partition",
        node ->
            separateGroup(
                cluster.listNodes().stream()
                    .filter(other -> other == node || random.nextInt(5) < 2)
                    .toList()));
    faults.put(
        "partition from the masters",
        node ->
            blockDirections(
                (source, destination) ->
                    (source == node && destination.isMasterEligible())
                        || (destination == node && source.isMasterEligible())));
    faults.put(
        "one-way partition",
        node ->
            random.nextBoolean()
                ? blockDirections((source, _) -> source == node)
                : blockDirections((_, destination) -> destination == node));
    faults.put(
        "partition of one pair",
        node -> {
          List<SimulatedNode> pair =
              List.of(
                  node,
                  cluster.drawElement(
                      node.isDataNode() ? cluster.listDataNodes() : cluster.listMasters()));
          return blockDirections(
              (source, destination) -> pair.contains(source) && pair.contains(destination));
        });
    faults.put("partial partition", _ -> blockDirections((_, _) -> random.nextInt(5) == 0));
    faults.put(
        "connection reset",
        node -> {
          node.getMachine().resetConnections();
          return () -> {};
        });
    faults.put("late repetitions", _ -> repeatLate());
    faults.put("unreliable network", _ -> degradeLinks());
    faults.put(
        "loss of one message kind",
        _ -> {
          Predicate<Message> selected = drawMessageKind();
          return network.addFilter(
                  (_, _, message) -> !selected.test(message) || random.nextInt(8) == 0)
              ::cancelTask;
        });
    faults.put(
        "delay of one message kind",
        _ -> {
          Predicate<Message> selected = drawMessageKind();
          return network.addDelayRule(
                  (_, _, message) ->
                      selected.test(message) && random.nextBoolean() ? drawLongDelay() : 0)
              ::cancelTask;
        });
    faults.put(
        "late requests to the master",
        node ->
            network.addDelayRule(
                    (source, _, message) ->
                        source.equals(node.getAddress())
                                && message instanceof Rpc.Call call
                                && call.request() instanceof MasterCalls.Submit
                            ? random.nextLong(Nanos.ofSeconds(30))
                            : 0)
                ::cancelTask);
    faults.put("late writes", _ -> delayWritesPastReset());
    faults.put(
        "slow node",
        node ->
            network.addDelayRule(
                    (source, _, _) ->
                        source.equals(node.getAddress()) && random.nextBoolean()
                            ? drawLongDelay()
                            : 0)
                ::cancelTask);
  }

  private Runnable separateGroup(List<SimulatedNode> group) {
    return blockDirections(
        (source, destination) -> group.contains(source) != group.contains(destination));
  }

  /** Partitions overlap, so the end of one applies the others again. */
  private Runnable blockDirections(BiPredicate<SimulatedNode, SimulatedNode> selector) {
    List<Runnable> blocks = new ArrayList<>();
    for (SimulatedNode source : cluster.listNodes()) {
      for (SimulatedNode destination : cluster.listNodes()) {
        if (selector.test(source, destination)) {
          blocks.add(() -> network.blockOneWay(source.getAddress(), destination.getAddress()));
        }
      }
    }
    Runnable partition = () -> blocks.forEach(Runnable::run);
    partitions.add(partition);
    partition.run();
    // Without relays, a primary removes the copies that it cannot reach.
    Cancellable relayBlock = random.nextInt(3) == 0 ? network.blockRelays() : () -> {};
    return () -> {
      relayBlock.cancelTask();
      partitions.remove(partition);
      network.healPartitions();
      partitions.forEach(Runnable::run);
    };
  }

  private Runnable degradeLinks() {
    List<Double> probabilities = List.of(0.0, 0.02, 0.1, 0.3);
    network.setConditions(
        new SimulatedNetwork.Conditions(
            Nanos.ofMillis(cluster.drawElement(List.of(1, 10, 100))),
            cluster.drawElement(probabilities),
            cluster.drawElement(probabilities),
            cluster.drawElement(probabilities)));
    return () -> network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
  }

  /** Delivers every message twice. The rule sees both deliveries, and holds some second ones. */
  private Runnable repeatLate() {
    network.setConditions(new SimulatedNetwork.Conditions(Nanos.ofMillis(1), 0, 1, 0));
    AtomicLong deliveryCount = new AtomicLong();
    Cancellable rule =
        network.addDelayRule(
            (_, _, _) -> deliveryCount.incrementAndGet() % 2 == 0 ? drawLongDelay() : 0);
    return () -> {
      rule.cancelTask();
      network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
    };
  }

  /** Holds some attempts of writes and resets their connection, so that a retry overtakes them. */
  private Runnable delayWritesPastReset() {
    return network.addDelayRule(
            (source, destination, message) -> {
              if (!MessageKinds.carriesWriteItems(message) || random.nextInt(4) > 0) {
                return 0;
              }
              network.resetConnection(source, destination, Lane.Kind.DATA);
              return drawLongDelay();
            })
        ::cancelTask;
  }

  private Predicate<Message> drawMessageKind() {
    String kind =
        messageKinds.listKinds().isEmpty() ? "" : cluster.drawElement(messageKinds.listKinds());
    return message -> MessageKinds.computeKind(message).equals(kind);
  }

  private long drawLongDelay() {
    return random.nextLong(Nanos.ofMillis(cluster.drawElement(List.of(100, 2_000, 12_000))));
  }
}
