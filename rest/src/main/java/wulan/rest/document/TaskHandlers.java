package wulan.rest.document;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Consumer;
import wulan.rest.admin.AdminContext;
import wulan.rest.document.TaskRegistry.TaskStatus;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.ClusterView;

/**
 * Gets and cancels a task of any node. The client needs write access to what the task writes to.
 */
record TaskHandlers(Lane lane, ClusterView clusterView) {
  private static final long CALL_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(100);

  RestHandler.Action prepareGet(RestRequest request) {
    String id = parseId(request);
    boolean waits = request.getBoolean("wait_for_completion", false);
    long timeoutNanos = AdminContext.parseTimeout(request);
    return callback ->
        pollTask(request, id, waits, lane.scheduler().getNanos() + timeoutNanos, callback);
  }

  RestHandler.Action prepareCancel(RestRequest request) {
    String id = parseId(request);
    return callback ->
        fetchAuthorizedStatus(
            request,
            id,
            callback,
            _ ->
                callNode(
                    id,
                    true,
                    callback.onResult(
                        status -> {
                          ObjectNode json = Json.createObject();
                          json.putObject("nodes")
                              .putObject(status.json().at("/task/node").asText())
                              .putObject("tasks")
                              .set(id, status.json().path("task"));
                          callback.onSuccess(RestResponse.ofJson(200, json));
                        })));
  }

  private void pollTask(
      RestRequest request,
      String id,
      boolean waits,
      long deadlineNanos,
      Callback<RestResponse> callback) {
    fetchAuthorizedStatus(
        request,
        id,
        callback,
        status -> {
          if (!waits || status.json().path("completed").asBoolean() || request.isCancelled()) {
            callback.onSuccess(RestResponse.ofJson(200, status.json()));
          } else if (lane.scheduler().getNanos() >= deadlineNanos) {
            throw new WulanException(
                408, "timeout_exception", "Timed out waiting for completion of task [" + id + "]");
          } else {
            lane.scheduler()
                .scheduleTask(
                    POLL_INTERVAL_NANOS,
                    () -> pollTask(request, id, true, deadlineNanos, callback));
          }
        });
  }

  private void fetchAuthorizedStatus(
      RestRequest request,
      String id,
      Callback<RestResponse> callback,
      Consumer<TaskStatus> nextStep) {
    callNode(
        id,
        false,
        AdminContext.continueWith(
            callback,
            status -> {
              request.getAuthorizer().authorizeRequest(Access.WRITE, status.target());
              nextStep.accept(status);
            }));
  }

  private void callNode(String id, boolean cancels, Callback<TaskStatus> callback) {
    String[] parts = id.split(":", 2);
    clusterView.getState().nodes().values().stream()
        .filter(node -> node.online() && node.getId().toString().equals(parts[0]))
        .findFirst()
        .ifPresentOrElse(
            node ->
                lane.rpc()
                    .callNode(
                        node.getAddress(),
                        new TaskRegistry.TaskRequest(Long.parseLong(parts[1]), cancels),
                        CALL_TIMEOUT_NANOS,
                        callback),
            () -> callback.onFailure(TaskRegistry.createMissingFailure(id)));
  }

  private static String parseId(RestRequest request) {
    String id = request.getRequiredString("task_id");
    if (!id.matches("[^:]+:\\d{1,18}")) {
      throw WulanException.createIllegalArgument("malformed task id " + id);
    }
    return id;
  }
}
