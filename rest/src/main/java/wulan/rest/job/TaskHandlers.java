package wulan.rest.job;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import wulan.jobs.JobService;
import wulan.jobs.SearchTaskService;
import wulan.rest.admin.AdminContext;
import wulan.rest.document.WriteSpec;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.job.TaskFinder.Selector;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;

/** Lists, gets, cancels and rethrottles tasks. */
record TaskHandlers(
    Scheduler scheduler, TaskFinder finder, JobService jobs, SearchTaskService searchTasks) {
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(100);

  RestHandler.Action prepareList(RestRequest request) {
    Selector selector = Selector.parseFilters(request);
    String grouping = parseGrouping(request);
    request.getBoolean("detailed", false); // Every task has its details.
    // A search is listed while it runs, so waiting for none would not end on a busy cluster.
    return preparePoll(
        request,
        selector,
        result -> result.tasks().stream().noneMatch(TaskView.OfJob.class::isInstance),
        result -> renderList(result, grouping));
  }

  RestHandler.Action prepareGet(RestRequest request) {
    Function<TaskFinder.Result, ObjectNode> render =
        result -> result.tasks().getFirst().renderResult(result.state());
    return preparePoll(
        request,
        Selector.parseId(request),
        result -> render.apply(result).path("completed").asBoolean(),
        render);
  }

  RestHandler.Action prepareCancel(RestRequest request) {
    Selector selector =
        request.getString("task_id") == null
            ? Selector.parseFilters(request)
            : Selector.parseId(request);
    boolean named = request.getString("task_id") != null;
    return callback ->
        finder.findTasks(
            selector, callback, result -> cancelTasks(request, result, named, callback));
  }

  RestHandler.Action prepareRethrottle(RestRequest request) {
    Selector selector = Selector.parseId(request);
    double rate = JobRequestParser.parseRate(request.getRequiredString("requests_per_second"));
    String grouping = parseGrouping(request);
    return callback ->
        finder.findTasks(
            selector,
            callback,
            found -> {
              TaskView task = found.tasks().getFirst();
              if (!(task instanceof TaskView.OfJob(JobService.JobStatus status))
                  || status.job().outcome() != null) {
                throw new WulanException(
                    404,
                    "resource_not_found_exception",
                    "task [" + task.formatTaskId() + "] is not a running job");
              }
              jobs.rethrottleJob(
                  task.getNumber(),
                  rate,
                  request.getAuthorizer().findCredentialId(),
                  callback.onResult(
                      _ ->
                          finder.findTasks(
                              selector,
                              callback,
                              result -> respond(callback, renderList(result, grouping)))));
            });
  }

  private static String parseGrouping(RestRequest request) {
    return WriteSpec.parseChoice(
        "group_by", request.getString("group_by", "nodes"), "nodes", "parents", "none");
  }

  private RestHandler.Action preparePoll(
      RestRequest request,
      Selector selector,
      Predicate<TaskFinder.Result> isComplete,
      Function<TaskFinder.Result, ObjectNode> render) {
    boolean waits = request.getBoolean("wait_for_completion", false);
    long timeoutNanos = AdminContext.parseTimeout(request);
    return callback ->
        pollTasks(
            selector,
            result -> !waits || request.isCancelled() || isComplete.test(result),
            scheduler.getNanos() + timeoutNanos,
            callback,
            result -> respond(callback, render.apply(result)));
  }

  private void pollTasks(
      Selector selector,
      Predicate<TaskFinder.Result> isComplete,
      long deadlineNanos,
      Callback<RestResponse> callback,
      Consumer<TaskFinder.Result> nextStep) {
    finder.findTasks(
        selector,
        callback,
        result -> {
          if (isComplete.test(result)) {
            nextStep.accept(result);
          } else if (scheduler.getNanos() >= deadlineNanos) {
            throw new WulanException(
                408,
                "timeout_exception",
                "Timed out waiting for completion of task ["
                    + result.tasks().getFirst().formatTaskId()
                    + "]");
          } else {
            scheduler.scheduleTask(
                POLL_INTERVAL_NANOS,
                () -> pollTasks(selector, isComplete, deadlineNanos, callback, nextStep));
          }
        });
  }

  /** A task that is {@code named} by its ID and cannot be cancelled any more is a 404. */
  private void cancelTasks(
      RestRequest request,
      TaskFinder.Result result,
      boolean named,
      Callback<RestResponse> callback) {
    ObjectNode json = renderList(result, "nodes");
    json.findParents("cancelled").forEach(task -> ((ObjectNode) task).put("cancelled", true));
    Set<TaskView> pendingTasks = new HashSet<>(result.tasks());
    List<WulanException> failures = new ArrayList<>();
    Runnable respondIfDone =
        () -> {
          if (pendingTasks.isEmpty() && failures.isEmpty()) {
            respond(callback, json);
          } else if (pendingTasks.isEmpty()) {
            callback.onFailure(failures.getFirst());
          }
        };
    respondIfDone.run();
    for (TaskView task : result.tasks()) {
      Callback<Object> done =
          Callback.createCallback(
              _ -> {
                pendingTasks.remove(task);
                respondIfDone.run();
              },
              failure -> {
                failures.add(failure);
                pendingTasks.remove(task);
                respondIfDone.run();
              });
      NodeInfo node = result.state().getNode(task.getNodeId());
      if (task instanceof TaskView.OfJob) {
        jobs.cancelJob(
            task.getNumber(),
            request.getAuthorizer().findCredentialId(),
            done.onResult(
                state -> {
                  Job job = state.jobs().findJob(task.getNumber());
                  if (job != null && job.cancelled()) {
                    done.onSuccess(task);
                  } else if (named) {
                    done.onFailure(
                        new WulanException(
                            404,
                            "resource_not_found_exception",
                            "task ["
                                + task.formatTaskId()
                                + "] was not cancelled, because it has ended or has moved its alias"));
                  } else {
                    ((ObjectNode) json.findValue(task.formatTaskId())).put("cancelled", false);
                    done.onSuccess(task);
                  }
                }));
      } else if (node != null) {
        searchTasks.cancelSearch(node, task.getNumber(), done.onResult(done::onSuccess));
      } else {
        done.onSuccess(task);
      }
    }
  }

  private static ObjectNode renderList(TaskFinder.Result result, String grouping) {
    ObjectNode json = Json.createObject();
    result
        .nodeFailures()
        .forEach(
            (nodeId, failure) ->
                json.withArrayProperty("node_failures")
                    .add(
                        FailureWriter.toJson(
                            new Failure(
                                    failure.status(),
                                    "failed_node_exception",
                                    "Failed node [" + nodeId + "]")
                                .withDetail("node_id", nodeId.toString())
                                .withCause(failure))));
    if (grouping.equals("none")) {
      ArrayNode tasks = json.putArray("tasks");
      result.tasks().forEach(task -> tasks.add(task.renderTask(result.state())));
      return json;
    }
    ObjectNode groups = json.putObject(grouping.equals("nodes") ? "nodes" : "tasks");
    for (TaskView task : result.tasks()) {
      ObjectNode tasks = groups;
      if (grouping.equals("nodes")) {
        ObjectNode nodeJson = groups.withObjectProperty(task.getNodeId().toString());
        NodeInfo node = result.state().getNode(task.getNodeId());
        if (node != null) {
          nodeJson
              .put("name", node.name())
              .put("transport_address", node.getAddress().toString())
              .put("host", node.getAddress().host())
              .put("ip", node.getAddress().toString());
        }
        tasks = nodeJson.withObjectProperty("tasks");
      }
      tasks.set(task.formatTaskId(), task.renderTask(result.state()));
    }
    return json;
  }

  private static void respond(Callback<RestResponse> callback, ObjectNode json) {
    callback.onSuccess(RestResponse.ofJson(200, json));
  }
}
