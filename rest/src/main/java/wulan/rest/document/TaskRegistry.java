package wulan.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.rest.http.FailureWriter;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Lane;
import wulan.runtime.Message;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Request;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;
import wulan.runtime.codec.TypeId;

/**
 * The jobs that this node runs with {@code wait_for_completion=false}, and the latest outcomes.
 * Data loop only.
 */
public final class TaskRegistry {
  private static final int MAX_RUNNING_COUNT = 100;
  private static final int MAX_OUTCOME_COUNT = 1_000;

  /** Bounds the memory of a retained outcome. */
  private static final int MAX_RETAINED_FAILURE_COUNT = 10;

  /** Asks a node for its task {@code number}, after cancelling it if {@code cancels}. */
  @TypeId(803)
  public record TaskRequest(long number, boolean cancels) implements Request<TaskStatus> {}

  /**
   * {@code target} is the index expression that the task writes to, and {@code json} the response
   * of a get.
   */
  @TypeId(804)
  public record TaskStatus(String target, JsonNode json) implements Message {}

  private record Task(long number, SlicedJob job, String action, String target, long startMillis) {}

  private final Scheduler scheduler;
  private final NodeId nodeId;
  private final Map<Long, Task> runningTasks = new HashMap<>();
  private final LinkedHashMap<Long, TaskStatus> outcomes = new LinkedHashMap<>();

  TaskRegistry(NodeRuntime runtime) {
    Lane lane = runtime.getLane(Lane.Kind.DATA);
    scheduler = lane.scheduler();
    nodeId = runtime.getIdentity().id();
    lane.rpc()
        .registerHandler(
            TaskRequest.class, (_, request, reply) -> reply.onSuccess(getStatus(request)));
  }

  static WulanException createMissingFailure(String id) {
    return new WulanException(
        404,
        "resource_not_found_exception",
        "task [" + id + "] isn't running and its node does not have its outcome");
  }

  /** Starts {@code job} and returns its task ID. */
  String startTask(SlicedJob job, String action, String target) {
    if (runningTasks.size() >= MAX_RUNNING_COUNT) {
      throw WulanException.createRejection(
          "this node already runs " + MAX_RUNNING_COUNT + " tasks");
    }
    Task task =
        new Task(
            Ids.generateId(scheduler.getRandom()), job, action, target, scheduler.getWallMillis());
    runningTasks.put(task.number(), task);
    job.startJob(
        () -> {
          runningTasks.remove(task.number());
          outcomes.put(task.number(), renderStatus(task, true));
          if (outcomes.size() > MAX_OUTCOME_COUNT) {
            outcomes.pollFirstEntry();
          }
        });
    return nodeId + ":" + task.number();
  }

  private TaskStatus getStatus(TaskRequest request) {
    Task task = runningTasks.get(request.number());
    if (task != null && request.cancels()) {
      task.job().cancelJob();
    }
    TaskStatus status = task == null ? outcomes.get(request.number()) : renderStatus(task, false);
    if (status == null) {
      throw createMissingFailure(nodeId + ":" + request.number());
    }
    return status;
  }

  private TaskStatus renderStatus(Task task, boolean completed) {
    JobReport report = task.job().createReport();
    ObjectNode json = Json.createObject().put("completed", completed);
    json.putObject("task")
        .put("node", nodeId.toString())
        .put("id", task.number())
        .put("type", "transport")
        .put("action", "indices:data/write/" + task.action())
        .put("description", task.action() + " [" + task.target() + "]")
        .put("start_time_in_millis", task.startMillis())
        .put("running_time_in_nanos", Nanos.ofMillis(report.getTookMillis()))
        .put("cancellable", true)
        .put("cancelled", report.cancelled())
        .<ObjectNode>set("status", report.renderStatus())
        .putObject("headers");
    if (report.startFailure() != null) {
      json.set("error", FailureWriter.toJson(report.startFailure()));
    } else if (completed) {
      ObjectNode outcome = report.renderOutcome();
      List<JsonNode> failures =
          outcome.path("failures").valueStream().limit(MAX_RETAINED_FAILURE_COUNT).toList();
      outcome.putArray("failures").addAll(failures);
      json.set("response", outcome);
    }
    return new TaskStatus(task.target(), json);
  }
}
