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
 * clients. That depends on its state lease, and neither on a master nor on any shard.
 */
public record ReadinessHandler(AdminContext context) implements RestHandler {
  public static final String PATH = "/_ready";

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
      } else {
        status = context.hasStateLease() ? "ready" : "no_state_lease";
      }
      callback.onSuccess(
          RestResponse.ofJson(
              status.equals("ready") ? 200 : 503, Json.createObject().put("status", status)));
    };
  }
}
