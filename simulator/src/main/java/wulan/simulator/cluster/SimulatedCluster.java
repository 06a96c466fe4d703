package wulan.simulator.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;

/** The masters and data nodes of one simulation. All of them are stopped at first. */
public final class SimulatedCluster {
  private final Simulation simulation;
  private final ClusterShape shape;
  private final ClusterObserver observer;
  private final MemoryBlobStore repository;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private int initialFormatVersion = FormatVersions.getLatest();

  public SimulatedCluster(Simulation simulation, ClusterShape shape, ClusterObserver observer) {
    this.simulation = simulation;
    this.shape = shape;
    this.observer = observer;
    repository = new MemoryBlobStore(simulation.getRandom());
    int dataNodeCount = 0;
    for (int i = 0; i < shape.masterCount(); i++) {
      boolean holdsData = shape.mastersHoldData() && dataNodeCount < shape.dataNodeCount();
      dataNodeCount += holdsData ? 1 : 0;
      addNode("master-", i, true, holdsData);
    }
    for (int i = dataNodeCount; i < shape.dataNodeCount(); i++) {
      addNode("data-", i, false, true);
    }
  }

  public Simulation getSimulation() {
    return simulation;
  }

  /** Returns the storage of every snapshot repository. */
  public MemoryBlobStore getRepository() {
    return repository;
  }

  public ClusterShape getShape() {
    return shape;
  }

  public List<SimulatedNode> listNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<SimulatedNode> listMasters() {
    return listNodes().subList(0, shape.masterCount());
  }

  public List<SimulatedNode> listDataNodes() {
    return nodes.stream().filter(SimulatedNode::isDataNode).toList();
  }

  public List<NodeProcess> listProcesses() {
    return nodes.stream().map(SimulatedNode::findProcess).filter(Objects::nonNull).toList();
  }

  public SimulatedNode getNode(NodeAddress address) {
    return nodes.stream()
        .filter(node -> node.getAddress().equals(address))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the running master that leads the highest term, or null. */
  public @Nullable NodeProcess findLeader() {
    return listMasters().stream()
        .map(SimulatedNode::findProcess)
        .filter(
            process ->
                process != null
                    && process.getIdentity().id().equals(process.getMasterStats().masterId()))
        .max(Comparator.comparingLong(process -> process.getMasterStats().term()))
        .orElse(null);
  }

  /** Returns a random element of {@code candidates}, which is not empty. */
  public <T> T drawElement(List<T> candidates) {
    return candidates.get(simulation.getRandom().nextInt(candidates.size()));
  }

  /** Lets the cluster form in {@code version}, as one whose upgrade is not finalized. */
  public void setInitialFormatVersion(int version) {
    initialFormatVersion = version;
  }

  int getInitialFormatVersion() {
    return initialFormatVersion;
  }

  ClusterObserver getObserver() {
    return observer;
  }

  private void addNode(String prefix, int number, boolean masterEligible, boolean dataNode) {
    int nodesPerHost = masterEligible ? 1 : shape.dataNodesPerHost();
    int hostIndex = number / nodesPerHost;
    nodes.add(
        new SimulatedNode(
            this,
            simulation.addMachine(
                new NodeAddress(prefix + hostIndex, 9700 + number % nodesPerHost)),
            prefix + number,
            "zone-" + hostIndex % shape.zoneCount(),
            masterEligible,
            dataNode));
  }
}
