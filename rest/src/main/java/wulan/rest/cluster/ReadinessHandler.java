package wulan.rest.cluster;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RequestGuard;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * {@code GET}, {@code HEAD} and {@code OPTIONS /_ready}: tells a load balancer at once whether this
 * node serves clients. Once its {@link StartupGate} is open, that depends on its state lease, its
 * slow mark and its share of CPU time, and it needs neither a master nor any shard. The response
 * names no index or node, because it needs no credential.
 */
public final class ReadinessHandler implements RestHandler {
  public static final String PATH = "/_ready";
  private static final Pattern PROBE_URI = Pattern.compile(PATH + "/?(\\?.*)?");

  private final AdminContext context;
  private final StartupGate gate;

  public ReadinessHandler(AdminContext context) {
    this.context = context;
    gate = new StartupGate(context);
    context.getScheduler().executeTask(gate::checkUntilOpen);
  }

  /**
   * Returns a guard that admits the probe without a credential, and asks {@code guard} otherwise.
   */
  public static RequestGuard exemptProbe(RequestGuard guard) {
    return request ->
        PROBE_URI.matcher(request.uri()).matches()
                && request.method().name().matches("GET|HEAD|OPTIONS")
            ? Authorizer.ANONYMOUS
            : guard.admitRequest(request);
  }

  /**
   * Returns whether {@code node} is slow and other nodes can take its clients. Without a master,
   * {@code allNodes} can be outdated, and nothing would clear the mark.
   */
  static boolean shouldShedClients(
      NodeInfo node, Collection<NodeInfo> allNodes, boolean hasMaster) {
    if (!node.slow() || !hasMaster) {
      return false;
    }
    List<NodeInfo> dataNodes = allNodes.stream().filter(NodeInfo::dataNode).toList();
    long healthyCount =
        dataNodes.stream()
            .filter(other -> other.online() && !other.slow() && !other.shuttingDown())
            .count();
    return 2 * healthyCount >= dataNodes.size();
  }

  @Override
  public Action prepareAction(RestRequest request) {
    return callback -> {
      ClusterState state = context.clusterView().getState();
      NodeInfo node = state.findProcess(context.runtime().getIdentity());
      String status;
      if (node == null) {
        status = "not_joined";
      } else if (context.clusterStats().get().stopping()) {
        status = "shutting_down";
      } else if (!context.hasStateLease()) {
        status = "no_state_lease";
      } else if (gate.findWaitReason() != null) {
        status = "catching_up";
      } else {
        status =
            context.isStarved().getAsBoolean()
                    || shouldShedClients(node, state.nodes().values(), context.hasMaster())
                ? "slow"
                : "ready";
      }
      callback.onSuccess(
          RestResponse.ofJson(
              status.equals("ready") ? 200 : 503, Json.createObject().put("status", status)));
    };
  }
}
