package wulan.rest.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.jobs.JobService;
import wulan.jobs.SearchTaskService;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;

/**
 * Finds the tasks that a request selects and may see: a job with write access to what it writes to,
 * and a search with administrative access to what it reads. Data loop only.
 */
record TaskFinder(ClusterView clusterView, JobService jobs, SearchTaskService searchTasks) {
  private static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /**
   * Which tasks to find. A task ID also finds a job that has ended, and is a 404 or a 403 instead
   * of an empty result.
   *
   * @param changesTasks whether the request cancels or rethrottles the tasks
   * @param nodes patterns of the IDs or names of the nodes that received the requests; empty for
   *     all
   * @param actions patterns; empty for all
   */
  record Selector(
      Authorizer authorizer,
      boolean changesTasks,
      @Nullable String taskId,
      List<String> nodes,
      List<String> actions) {
    static Selector parseId(RestRequest request) {
      String id = request.getRequiredString("task_id");
      if (!id.matches("[^:]+:\\d{1,19}")) {
        throw WulanException.createIllegalArgument("malformed task id " + id);
      }
      return new Selector(
          request.getAuthorizer(), request.getMethod().equals("POST"), id, List.of(), List.of());
    }

    static Selector parseFilters(RestRequest request) {
      return new Selector(
          request.getAuthorizer(),
          request.getMethod().equals("POST"),
          null,
          request.getList("nodes"),
          request.getList("actions"));
    }

    private boolean matchesNode(ClusterState state, NodeId nodeId) {
      if (taskId != null) {
        return taskId.startsWith(nodeId + ":");
      }
      NodeInfo node = state.getNode(nodeId);
      return nodes.isEmpty()
          || nodes.contains("_all")
          || Wildcards.matchesAny(nodes, nodeId.toString())
          || (node != null && Wildcards.matchesAny(nodes, node.name()));
    }

    private boolean matchesAction(String action) {
      return actions.isEmpty() || Wildcards.matchesAny(actions, action);
    }

    private boolean permitsTask(String id, Access access, String indexExpression) {
      if (taskId != null && !taskId.equals(id)) {
        return false;
      }
      try {
        authorizer.authorizeRequest(access, indexExpression);
        return true;
      } catch (WulanException refusal) {
        if (taskId != null && refusal.getFailure().status() == 403) {
          // The refusal names the task's indices.
          throw new WulanException(
              403,
              "security_exception",
              "the credential lacks a role that task [" + id + "] needs");
        } else if (refusal.getFailure().status() != 403) {
          throw refusal;
        }
        return false;
      }
    }
  }

  /** The tasks, and the nodes whose searches could not be listed. */
  record Result(ClusterState state, List<TaskView> tasks, Map<NodeId, Failure> nodeFailures) {}

  void findTasks(Selector selector, Callback<RestResponse> callback, Consumer<Result> nextStep) {
    clusterView.awaitLease(
        LEASE_TIMEOUT_NANOS,
        AdminContext.continueWith(
            callback,
            state -> {
              List<Job> selectedJobs = selectJobs(state, selector);
              boolean listsSearches =
                  selector.matchesAction(TaskView.SEARCH_ACTION)
                      && (selector.taskId == null || selectedJobs.isEmpty());
              List<NodeInfo> nodes =
                  state.nodes().values().stream()
                      .filter(
                          node ->
                              listsSearches
                                  && node.online()
                                  && selector.matchesNode(state, node.getId()))
                      .toList();
              jobs.fetchStatuses(
                  selectedJobs,
                  statuses -> {
                    Callback<SearchTaskService.Listing> combine =
                        AdminContext.continueWith(
                            callback,
                            listing -> nextStep.accept(combineTasks(selector, statuses, listing)));
                    searchTasks.listSearches(nodes, combine::onSuccess);
                  });
            }));
  }

  private static List<Job> selectJobs(ClusterState state, Selector selector) {
    return (selector.taskId == null ? state.jobs().running().values() : state.jobs().listJobs())
        .stream()
            .filter(job -> selector.matchesNode(state, job.header().originNodeId()))
            .filter(job -> selector.matchesAction(job.header().action()))
            .filter(
                job ->
                    selector.permitsTask(
                        job.formatTaskId(),
                        selector.changesTasks && job.header().swap() != null
                            ? Access.ADMIN
                            : Access.WRITE,
                        job.header().target()))
            .toList();
  }

  private Result combineTasks(
      Selector selector, List<JobService.JobStatus> statuses, SearchTaskService.Listing listing) {
    List<TaskView> tasks = new ArrayList<>();
    statuses.forEach(status -> tasks.add(new TaskView.OfJob(status)));
    listing
        .searches()
        .forEach(
            (nodeId, searches) ->
                searches.stream()
                    .map(search -> new TaskView.OfSearch(nodeId, search))
                    .filter(
                        task ->
                            selector.permitsTask(
                                task.formatTaskId(), Access.ADMIN, task.search().indexExpression()))
                    .forEach(tasks::add));
    if (selector.taskId != null && tasks.isEmpty()) {
      throw JobService.createMissingFailure(selector.taskId);
    }
    return new Result(clusterView.getState(), tasks, listing.failures());
  }
}
