package wulan.coordinator.cluster;

import java.util.List;
import java.util.function.Supplier;
import wulan.runtime.NodeAddress;
import wulan.runtime.NodeRuntime;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.NodeInfo;
import wulan.state.NodeReport;

/** The part of the control plane that runs on every node. */
@SuppressWarnings("DoNotCallSuggester")
public final class ClusterService {
  public ClusterService(NodeRuntime runtime, NodeInfo localNode, List<NodeAddress> masters) {}

  public ClusterView getClusterView() {
    throw new UnsupportedOperationException();
  }

  public MasterClient getMasterClient() {
    throw new UnsupportedOperationException();
  }

  /** Starts to join. {@code reportSupplier} is called once inline, and then on the data loop. */
  public void start(Supplier<NodeReport> reportSupplier) {}

  /** Callable from any thread. */
  public ClusterStats getStats() {
    throw new UnsupportedOperationException();
  }
}
