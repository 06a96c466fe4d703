package wulan.rest.job;

import wulan.jobs.JobService;
import wulan.jobs.SearchTaskService;
import wulan.rest.http.Access;
import wulan.rest.http.LeaseGate;
import wulan.rest.http.RestRouter;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;

/** The routes that start jobs, and those of the task API. */
public final class JobRoutes {
  private JobRoutes() {}

  public static void registerRoutes(
      RestRouter router,
      Scheduler scheduler,
      ClusterView clusterView,
      JobService jobs,
      SearchTaskService searchTasks) {
    RestRouter starts = router.withLeaseGate(LeaseGate.createForWrites(clusterView));
    starts.registerRoute(
        "POST", Access.WRITE, new WriteByQueryHandler(jobs, true), "/{index}/_delete_by_query");
    starts.registerRoute(
        "POST", Access.WRITE, new WriteByQueryHandler(jobs, false), "/{index}/_update_by_query");
    starts.registerRoute("POST", null, new ReindexHandler(jobs), "/_reindex");

    TaskHandlers tasks =
        new TaskHandlers(
            scheduler, new TaskFinder(clusterView, jobs, searchTasks), jobs, searchTasks);
    router.registerRoute("GET", null, tasks::prepareList, "/_tasks");
    router.registerRoute("GET", null, tasks::prepareGet, "/_tasks/{task_id}");
    router.registerRoute(
        "POST", null, tasks::prepareCancel, "/_tasks/_cancel", "/_tasks/{task_id}/_cancel");
    router.registerRoute(
        "POST",
        null,
        tasks::prepareRethrottle,
        "/_reindex/{task_id}/_rethrottle",
        "/_delete_by_query/{task_id}/_rethrottle",
        "/_update_by_query/{task_id}/_rethrottle");
  }
}
