package wulan.server.metrics;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.NodeStats;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.state.node.NodeInfo;

/**
 * The figures of this node that need its disk.
 *
 * @param process null if the node has not joined, or its disk has not answered in time
 * @param copies empty in the same cases
 */
record LocalUsage(@Nullable NodeStats process, List<CopyStats> copies) {
  /** Short, so that a node with a stalled disk still answers a scrape. */
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(1);

  /** Data loop only. */
  static void fetchUsage(AdminContext context, Callback<LocalUsage> callback) {
    NodeInfo node = context.clusterView().getState().findProcess(context.runtime().getIdentity());
    List<NodeInfo> nodes = node == null ? List.of() : List.of(node);
    context.collectResponses(
        nodes,
        new NodeStats.Query(),
        TIMEOUT_NANOS,
        callback.onResult(
            processes ->
                context.collectResponses(
                    nodes.stream().filter(NodeInfo::dataNode).toList(),
                    new CopyStatsRequest(List.of()),
                    TIMEOUT_NANOS,
                    callback.onResult(
                        responses ->
                            callback.onSuccess(
                                new LocalUsage(
                                    processes.values().stream().findAny().orElse(null),
                                    responses.values().stream()
                                        .flatMap(response -> response.copies().stream())
                                        .toList()))))));
  }
}
