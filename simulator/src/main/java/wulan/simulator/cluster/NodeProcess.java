package wulan.simulator.cluster;

import static java.util.Objects.requireNonNull;

import wulan.master.service.MasterStats;
import wulan.node.NodeServices;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Lane;
import wulan.simulator.engine.MemoryEngine;
import wulan.simulator.engine.MemorySearcher;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;

/** One run of a simulated node: the production services on an in-memory engine. */
public record NodeProcess(
    SimulatedNode node, NodeServices services, MemoryEngine engine, MemorySearcher searcher) {
  public NodeIdentity getIdentity() {
    return services.getRuntime().getIdentity();
  }

  public ClusterView getClusterView() {
    return services.getClusterService().getClusterView();
  }

  public MasterClient getMasterClient() {
    return services.getAdminClient();
  }

  public ClusterState getState() {
    return getClusterView().getState();
  }

  public MasterStats getMasterStats() {
    return requireNonNull(services.getMasterService()).getStats();
  }

  public boolean isRunning() {
    return node.findProcess() == this;
  }

  /** Queues {@code task} on the data loop, where client requests arrive. */
  public void executeTask(Runnable task) {
    services.getRuntime().getLane(Lane.Kind.DATA).scheduler().executeTask(task);
  }
}
