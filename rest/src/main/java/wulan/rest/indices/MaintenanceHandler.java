package wulan.rest.indices;

import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.index.IndexOptions;

/** {@code _refresh}, {@code _flush} and {@code _forcemerge}. */
public record MaintenanceHandler(AdminContext context, Function<RestRequest, Plan> parser)
    implements RestHandler {
  public static final Plan REFRESH =
      new Plan(new MaintenanceRequest.Refresh(), false, Nanos.ofSeconds(60));

  /** What to do on which copies. */
  public record Plan(MaintenanceRequest.Action action, boolean primaryOnly, long timeoutNanos) {}

  @Override
  public Action prepareAction(RestRequest request) {
    Plan plan = parser.apply(request);
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.DEFAULT);
    return context.prepareAction(
        request,
        (state, callback) ->
            new MaintenanceBroadcast(
                    context,
                    plan,
                    resolveIndices,
                    context.getScheduler().getNanos() + plan.timeoutNanos(),
                    callback)
                .startBroadcast(state));
  }

  public static Plan planFlush(RestRequest request) {
    // Every flush commits and waits for a running one, which satisfies both values of each.
    request.getBoolean("force", false);
    request.getBoolean("wait_if_ongoing", true);
    return new Plan(new MaintenanceRequest.Flush(), false, TimeUnit.HOURS.toNanos(1));
  }

  public static Plan planForceMerge(RestRequest request) {
    if (!request.getBoolean("wait_for_completion", true)) {
      throw WulanException.createIllegalArgument("[wait_for_completion=false] is not supported");
    }
    request.getBoolean("flush", true); // A merge is always committed.
    int maxSegmentCount = request.getInt("max_num_segments", -1);
    if (maxSegmentCount == 0 || maxSegmentCount < -1) {
      throw WulanException.createIllegalArgument(
          "[max_num_segments] must be at least 1, but was " + maxSegmentCount);
    }
    if (request.getBoolean("only_expunge_deletes", false)) {
      maxSegmentCount = 1; // A single merged segment has no deleted documents.
    }
    return new Plan(
        new MaintenanceRequest.ForceMerge(
            maxSegmentCount < 0 ? Integer.MAX_VALUE : maxSegmentCount),
        request.getBoolean("primary_only", false),
        TimeUnit.DAYS.toNanos(1));
  }
}
