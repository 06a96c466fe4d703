package wulan.server;

import java.io.Closeable;
import java.io.IOException;
import wulan.coordinator.cluster.ClusterService;
import wulan.rest.http.RestRouter;
import wulan.runtime.Disk;
import wulan.server.runtime.ProcessRuntime;
import wulan.state.ClusterView;
import wulan.state.NodeInfo;
import wulan.state.NodeReport;

/** Constructs a node's modules and connects them. */
final class NodeAssembly implements Closeable {
  private final RestRouter router = new RestRouter();
  private final ClusterService clusterService;

  NodeAssembly(ProcessRuntime runtime, NodeOptions options) throws IOException {
    NodeInfo localNode =
        new NodeInfo(
            runtime.getIdentity(),
            options.name,
            options.httpAddress,
            options.zone,
            options.isMasterEligible(),
            options.isDataNode(),
            true,
            false);
    clusterService = new ClusterService(runtime, localNode, options.getMasterAddresses());
    Disk.Usage usage = runtime.getDisk().getUsage();
    clusterService.start(() -> new NodeReport(0, 0, usage));
  }

  ClusterView getClusterView() {
    return clusterService.getClusterView();
  }

  RestRouter getRouter() {
    return router;
  }

  void handOverDuties() {}

  @Override
  public void close() throws IOException {}
}
