package wulan.rest.cluster;

import wulan.rest.admin.AdminContext;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RequestGuard;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.state.node.NodeInfo;

/**
 * {@code GET} and {@code HEAD /_ready}: tells a load balancer at once whether this node serves
 * clients. Once its {@link StartupGate} is open, that depends on its state lease, and neither on a
 * master nor on any shard. The response names no index or node, because it needs no credential.
 */
public final class ReadinessHandler implements RestHandler {
  public static final String PATH = "/_ready";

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
        request.uri().equals(PATH) && request.method().name().matches("GET|HEAD")
            ? Authorizer.ANONYMOUS
            : guard.admitRequest(request);
  }

  @Override
  public Action prepareAction(RestRequest request) {
    return callback -> {
      NodeInfo node = context.clusterView().getState().findProcess(context.runtime().getIdentity());
      String status;
      if (node == null) {
        status = "not_joined";
      } else if (context.clusterStats().get().stopping()) {
        status = "shutting_down";
      } else if (!context.hasStateLease()) {
        status = "no_state_lease";
      } else {
        status = gate.findWaitReason() == null ? "ready" : "catching_up";
      }
      callback.onSuccess(
          RestResponse.ofJson(
              status.equals("ready") ? 200 : 503, Json.createObject().put("status", status)));
    };
  }
}
