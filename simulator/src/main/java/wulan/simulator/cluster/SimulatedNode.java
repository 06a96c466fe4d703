package wulan.simulator.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.api.aggregation.KeyFormatter;
import wulan.api.query.Query;
import wulan.master.service.MasterService;
import wulan.node.NodeServices;
import wulan.replication.testing.TermFilterCompiler;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulator.engine.FlatDocuments;
import wulan.simulator.engine.MemoryEngine;
import wulan.simulator.engine.MemorySearcher;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** A machine with a fixed name, zone and roles, and the process that currently runs on it. */
public final class SimulatedNode {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedNode.class);

  private final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private final String name;
  private String zone;
  private final boolean masterEligible;
  private final boolean dataNode;
  private final List<NodeIdentity> identities = new ArrayList<>();
  private @Nullable NodeProcess process;
  private boolean diskUnreadable;

  SimulatedNode(
      SimulatedCluster cluster,
      SimulatedMachine machine,
      String name,
      String zone,
      boolean masterEligible,
      boolean dataNode) {
    this.cluster = cluster;
    this.machine = machine;
    this.name = name;
    this.zone = zone;
    this.masterEligible = masterEligible;
    this.dataNode = dataNode;
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public NodeAddress getAddress() {
    return machine.getAddress();
  }

  public String getName() {
    return name;
  }

  public String getZone() {
    return zone;
  }

  /** Sets the zone of the processes that start from now on. */
  public void setZone(String newZone) {
    zone = newZone;
  }

  public boolean isMasterEligible() {
    return masterEligible;
  }

  public boolean isDataNode() {
    return dataNode;
  }

  /** Returns every process that has been started on this machine, oldest first. */
  public List<NodeIdentity> listIdentities() {
    return List.copyOf(identities);
  }

  /** Returns whether the last start failed because a file is corrupt. */
  public boolean isDiskUnreadable() {
    return diskUnreadable;
  }

  /** Returns the running process, or null. */
  public @Nullable NodeProcess findProcess() {
    return machine.isRunning() ? process : null;
  }

  public NodeProcess getProcess() {
    return requireNonNull(findProcess(), () -> getName() + " is not running");
  }

  /** Starts a process, unless one runs. A disk fault can make the start fail. */
  public void startNode() {
    if (machine.isRunning()) {
      return;
    }
    diskUnreadable = false;
    try {
      process = createProcess(machine.startProcess());
      cluster.getObserver().onProcessStarted(process);
      LOG.info("started {} as {}", getName(), identities.getLast());
    } catch (SimulatedDisk.PowerLoss _) {
      LOG.info("{} lost power while it started", getName());
      machine.losePower();
    } catch (IOException | UncheckedIOException failure) {
      LOG.info("{} cannot start: {}", getName(), failure.toString());
      diskUnreadable =
          failure instanceof CorruptDataException
              || failure.getCause() instanceof CorruptDataException;
      machine.killProcess();
    }
  }

  @Override
  public String toString() {
    return getName();
  }

  private NodeProcess createProcess(NodeRuntime runtime) throws IOException {
    identities.add(runtime.getIdentity());
    ClusterShape shape = cluster.getShape();
    ClusterObserver observer = cluster.getObserver();
    MemoryEngine engine =
        new MemoryEngine(machine, shape.storeModel(), observer::onOperationApplied);
    MemorySearcher searcher = new MemorySearcher(engine);
    NodeServices services =
        new NodeServices(
            runtime,
            new NodeServices.Dependencies(
                new NodeInfo(
                    runtime.getIdentity(),
                    getName(),
                    getAddress(),
                    zone,
                    masterEligible,
                    dataNode,
                    true,
                    false),
                ClusterState.DEFAULT_NAME,
                cluster.listMasters().stream().map(SimulatedNode::getAddress).toList(),
                shape.entriesPerSnapshot(),
                _ -> {},
                _ -> Query.MATCH_ALL,
                KeyFormatter.RAW,
                4 * shape.replication().maxInFlightBytes(),
                4 * shape.replication().maxInFlightBytes(),
                definition -> cluster.getRepository().openStore(definition, getMachine()),
                dataNode
                    ? new NodeServices.Storage(
                        engine,
                        new FlatDocuments(),
                        new TermFilterCompiler(),
                        searcher,
                        shape.replication(),
                        Long.MAX_VALUE)
                    : null));
    MasterService master = services.getMasterService();
    if (master != null) {
      master.setInitialFormatVersion(cluster.getInitialFormatVersion());
    }
    services.getClusterService().getClusterView().addListener(observer::onStateApplied);
    return new NodeProcess(this, services, engine, searcher);
  }
}
