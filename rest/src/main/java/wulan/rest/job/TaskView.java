package wulan.rest.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.coordinator.search.RunningSearch;
import wulan.jobs.JobProgress;
import wulan.jobs.JobService;
import wulan.jobs.JobSummary;
import wulan.rest.http.FailureWriter;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;

/** A job or a search as the task API shows it. */
sealed interface TaskView {
  String SEARCH_ACTION = "indices:data/read/search";

  /** Returns the node that received the request, whose ID is the first part of the task's. */
  NodeId getNodeId();

  long getNumber();

  ObjectNode renderTask(ClusterState state);

  default String formatTaskId() {
    return getNodeId() + ":" + getNumber();
  }

  /** Returns the response of a get. */
  default ObjectNode renderResult(ClusterState state) {
    return Json.createObject().put("completed", false).set("task", renderTask(state));
  }

  private ObjectNode renderCommon(
      String action, String description, long startMillis, long runningNanos, boolean cancelled) {
    ObjectNode json =
        Json.createObject()
            .put("node", getNodeId().toString())
            .put("id", getNumber())
            .put("type", "transport")
            .put("action", action)
            .put("description", description)
            .put("start_time_in_millis", startMillis)
            .put("running_time_in_nanos", runningNanos)
            .put("cancellable", true)
            .put("cancelled", cancelled);
    json.putObject("headers");
    return json;
  }

  /** A reindex or a write by query. */
  record OfJob(JobService.JobStatus status) implements TaskView {
    @Override
    public NodeId getNodeId() {
      return status.job().header().originNodeId();
    }

    @Override
    public long getNumber() {
      return status.job().getId();
    }

    @Override
    public ObjectNode renderTask(ClusterState state) {
      Job job = status.job();
      JobSummary summary = status.findSummary();
      ObjectNode json =
          ((TaskView) this)
              .renderCommon(
                  job.header().action(),
                  job.header().description(),
                  job.header().startMillis(),
                  summary == null ? 0 : Nanos.ofMillis(summary.tookMillis()),
                  job.cancelled());
      if (summary != null) {
        json.set("status", new JobReport(job, summary, false).renderStatus());
      }
      if (job.outcome() == null) {
        json.set("progress", renderProgress(state));
      }
      return json;
    }

    @Override
    public ObjectNode renderResult(ClusterState state) {
      ObjectNode json = TaskView.super.renderResult(state);
      if (status.job().outcome() == null) {
        return json;
      }
      JobReport report = new JobReport(status.job(), requireNonNull(status.findSummary()), false);
      Failure startFailure = report.findStartFailure();
      json.put("completed", true);
      return startFailure == null
          ? json.set("response", report.renderOutcome())
          : json.set("error", FailureWriter.toJson(startFailure));
    }

    private ObjectNode renderProgress(ClusterState state) {
      NodeIdentity owner = status.job().owner();
      NodeInfo ownerNode = owner == null ? null : state.getNode(owner.id());
      ObjectNode json =
          Json.createObject().put("owner", ownerNode == null ? null : ownerNode.name());
      JobProgress progress = status.progress();
      if (progress == null) {
        return json.put("phase", "resuming")
            .put("waiting_for", "the node that runs the job does not answer");
      }
      json.put("phase", progress.phase())
          .put("done", progress.doneCount())
          .put("total", progress.totalCount());
      if (progress.remainingMillis() >= 0) {
        json.put("remaining_millis", progress.remainingMillis());
      }
      JobProgress.Lag lag = progress.lag();
      if (lag != null) {
        json.put("lag_operations", lag.operationCount()).put("lag_millis", lag.millis());
        if (lag.writeLimit() > 0) {
          json.put("shard_write_limit", lag.writeLimit());
        }
      }
      return progress.waitingFor() == null ? json : json.put("waiting_for", progress.waitingFor());
    }
  }

  /** A search that {@code nodeId} coordinates. */
  record OfSearch(NodeId nodeId, RunningSearch search) implements TaskView {
    @Override
    public NodeId getNodeId() {
      return nodeId;
    }

    @Override
    public long getNumber() {
      return search.id();
    }

    @Override
    public ObjectNode renderTask(ClusterState state) {
      return ((TaskView) this)
          .renderCommon(
              SEARCH_ACTION,
              "indices[" + search.indexExpression() + "]",
              search.startMillis(),
              search.runningNanos(),
              search.cancelled());
    }
  }
}
