package wulan.rest.indices;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.replication.protocol.ShardFailures;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyView;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Runs one maintenance action on every shard of some indices, with one request for each node, and
 * follows failovers. A shard without a primary counts as failed. If an index is removed meanwhile,
 * the action starts again on the indices that the request then names. Data loop only.
 */
final class MaintenanceBroadcast {
  private static final long RETRY_INTERVAL_NANOS = Nanos.ofMillis(50);

  /** How long a shard can have no node to send to: enough for an election and a promotion. */
  private static final long FAILOVER_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** The action on one shard's primary, whichever that is, or on one of its copies. */
  private static final class Task {
    final CopyView view;
    final int copyCount;
    long firstFailureNanos;

    /** The node of the copy that an action on every copy is sent to; null before it has one. */
    @Nullable NodeId nodeId;

    Task(CopyView view, int copyCount) {
      this.view = view;
      this.copyCount = copyCount;
    }
  }

  private record Call(List<Task> tasks, Cancellable handle) {}

  private final AdminContext context;
  private final MaintenanceHandler.Plan plan;
  private final Callback<RestResponse> callback;
  private final Function<ClusterState, List<IndexState>> resolveIndices;
  private final boolean refresh;
  private final long deadlineNanos;
  private final List<Task> waitingTasks = new ArrayList<>();
  private final Map<NodeInfo, Call> callsByNode = new LinkedHashMap<>();
  private final List<Map.Entry<CopyView, Failure>> failures = new ArrayList<>();
  private final Set<Map.Entry<ShardId, NodeId>> assignedCopies = new HashSet<>();
  private List<IndexState> indices = List.of();
  private @Nullable Cancellable retryTimer;
  private int totalCount;
  private int successfulCount;
  private int failedCount;

  MaintenanceBroadcast(
      AdminContext context,
      MaintenanceHandler.Plan plan,
      Function<ClusterState, List<IndexState>> resolveIndices,
      long deadlineNanos,
      Callback<RestResponse> callback) {
    this.resolveIndices = resolveIndices;
    this.context = context;
    this.plan = plan;
    this.callback = callback;
    refresh = plan.action() instanceof MaintenanceRequest.Refresh;
    this.deadlineNanos = deadlineNanos;
  }

  void startBroadcast(ClusterState state) {
    try {
      indices = resolveIndices.apply(state);
    } catch (WulanException failure) {
      callback.onFailure(failure);
      return;
    }
    for (CopyView view : CopyView.listCopies(state, indices)) {
      if (view.primary() || !plan.primaryOnly()) {
        totalCount++;
        if (view.primary() || (!refresh && view.isActive())) {
          Task task = new Task(view, refresh ? 1 + view.index().replicaCount() : 1);
          if (view.isActive()) {
            task.nodeId = requireNonNull(view.node()).getId();
            assignedCopies.add(Map.entry(view.getShardId(), task.nodeId));
          }
          waitingTasks.add(task);
        }
      }
    }
    sendTasks();
  }

  private void sendTasks() {
    ClusterState state = context.clusterView().getState();
    if (indices.stream().anyMatch(index -> state.getIndex(index.metadata().uuid()) == null)) {
      callsByNode.values().forEach(call -> call.handle().cancelTask());
      new MaintenanceBroadcast(context, plan, resolveIndices, deadlineNanos, callback)
          .startBroadcast(state);
      return;
    }
    cancelObsoleteCalls(state);
    Map<NodeInfo, List<Task>> tasksByNode = new LinkedHashMap<>();
    List<Task> tasks = List.copyOf(waitingTasks);
    waitingTasks.clear();
    for (Task task : tasks) {
      NodeInfo node = findNode(state, task);
      if (node == null) {
        // A lost replica counts like one that was inactive from the start.
        if (task.view.primary()) {
          retryTask(
              task,
              ShardFailures.createNotPrimary(task.view.getShardId(), "no active copy to send to"));
        }
      } else if (callsByNode.containsKey(node)) {
        waitingTasks.add(task);
      } else {
        tasksByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(task);
      }
    }
    tasksByNode.forEach((node, nodeTasks) -> sendCall(state, node, nodeTasks));
    retryTimer = context.getScheduler().scheduleTask(RETRY_INTERVAL_NANOS, this::sendTasks);
    respondIfComplete();
  }

  /** Takes tasks back from a node that has lost their copies, because it may never answer. */
  private void cancelObsoleteCalls(ClusterState state) {
    for (NodeInfo node : List.copyOf(callsByNode.keySet())) {
      NodeInfo current = state.getNode(node.getId());
      if (current == null || !current.online() || !current.identity().equals(node.identity())) {
        Call call = requireNonNull(callsByNode.remove(node));
        call.handle().cancelTask();
        waitingTasks.addAll(call.tasks());
      }
    }
  }

  private @Nullable NodeInfo findNode(ClusterState state, Task task) {
    ShardRouting routing = state.getShard(task.view.getShardId());
    if (routing == null) {
      return null;
    }
    ShardCopy copy =
        refresh || plan.primaryOnly()
            ? routing.findActivePrimary(state)
            : assignCopy(state, routing, task);
    return copy == null ? null : state.getNode(copy.nodeId());
  }

  /**
   * A task stays with its copy through a hand-over, and follows a copy that has left to one that no
   * other task has. The primary's task falls back to whichever copy is the primary.
   */
  private @Nullable ShardCopy assignCopy(ClusterState state, ShardRouting routing, Task task) {
    ShardCopy copy = task.nodeId == null ? null : routing.findCopy(task.nodeId);
    if (copy != null && copy.isActive(state)) {
      return copy;
    }
    for (ShardCopy candidate : routing.listActiveCopies(state)) {
      if (assignedCopies.add(Map.entry(task.view.getShardId(), candidate.nodeId()))) {
        task.nodeId = candidate.nodeId();
        return candidate;
      }
    }
    return task.view.primary() ? routing.findActivePrimary(state) : null;
  }

  private void sendCall(ClusterState state, NodeInfo node, List<Task> tasks) {
    long timeoutNanos = Math.max(1, deadlineNanos - context.getScheduler().getNanos());
    List<ShardId> shardIds = tasks.stream().map(task -> task.view.getShardId()).toList();
    Cancellable handle =
        context
            .getLane()
            .rpc()
            .callNode(
                node.getAddress(),
                new MaintenanceRequest(state.version(), timeoutNanos, plan.action(), shardIds),
                timeoutNanos,
                Callback.createCallback(
                    response -> completeCall(node, response.shards()),
                    failure ->
                        completeCall(
                            node,
                            Collections.nCopies(
                                tasks.size(),
                                new MaintenanceResponse.Outcome(0, failure.getFailure())))));
    callsByNode.put(node, new Call(tasks, handle));
  }

  private void completeCall(NodeInfo node, List<MaintenanceResponse.Outcome> outcomes) {
    List<Task> tasks = requireNonNull(callsByNode.remove(node)).tasks();
    for (int i = 0; i < tasks.size(); i++) {
      Task task = tasks.get(i);
      Failure failure = outcomes.get(i).failure();
      if (failure == null) {
        successfulCount += Math.min(task.copyCount, outcomes.get(i).successfulCopyCount());
      } else if (failure.status() == 503 || failure.status() == 429) {
        retryTask(task, failure);
      } else {
        failTask(task, failure);
      }
    }
    respondIfComplete();
  }

  private void retryTask(Task task, Failure failure) {
    long nowNanos = context.getScheduler().getNanos();
    if (task.firstFailureNanos == 0) {
      task.firstFailureNanos = nowNanos;
    }
    if (nowNanos < Math.min(deadlineNanos, task.firstFailureNanos + FAILOVER_TIMEOUT_NANOS)) {
      waitingTasks.add(task);
    } else {
      failTask(task, failure);
    }
  }

  private void failTask(Task task, Failure failure) {
    failedCount += task.copyCount;
    failures.add(Map.entry(task.view, failure));
  }

  private void respondIfComplete() {
    if (waitingTasks.isEmpty() && callsByNode.isEmpty()) {
      requireNonNull(retryTimer).cancelTask();
      int status = failures.isEmpty() ? 200 : failures.getFirst().getValue().status();
      callback.onSuccess(RestResponse.ofJson(status, this::writeResponse));
    }
  }

  private void writeResponse(JsonGenerator generator) throws IOException {
    generator.writeStartObject();
    generator.writeObjectFieldStart("_shards");
    generator.writeNumberField("total", totalCount);
    generator.writeNumberField("successful", successfulCount);
    generator.writeNumberField("failed", failedCount);
    if (!failures.isEmpty()) {
      generator.writeArrayFieldStart("failures");
      for (Map.Entry<CopyView, Failure> failure : failures) {
        generator.writeStartObject();
        generator.writeNumberField("shard", failure.getKey().shardNumber());
        generator.writeStringField("index", failure.getKey().index().name());
        generator.writeBooleanField("primary", failure.getKey().primary());
        generator.writeFieldName("reason");
        FailureWriter.writeFailure(generator, failure.getValue());
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    generator.writeEndObject();
    generator.writeEndObject();
  }
}
