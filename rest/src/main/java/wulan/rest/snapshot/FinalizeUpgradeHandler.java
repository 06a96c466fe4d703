package wulan.rest.snapshot;

import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;
import wulan.snapshot.service.SnapshotService;
import wulan.state.UpgradeBlockers;
import wulan.state.admin.FinalizeUpgradeRequest;

/**
 * {@code POST /_cluster/upgrade/_finalize}. It first requires a root in each repository, because an
 * earlier release can have registered one without it, whose policies would then fail unnoticed. The
 * master cannot check that, because it reads no repository while it executes a request.
 */
record FinalizeUpgradeHandler(AdminContext context, SnapshotService service)
    implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    Action finalize = context.prepareUpdate(request, _ -> new FinalizeUpgradeRequest());
    return context.prepareAction(
        request,
        (state, callback) -> {
          if (state.formatVersion() >= UpgradeBlockers.findTargetVersion(state)) {
            finalize.executeAction(callback);
            return;
          }
          service.listUnavailableRepositories(
              state,
              callback.onResult(
                  failures -> {
                    if (!failures.isEmpty()) {
                      callback.onFailure(
                          WulanException.createIllegalArgument(
                              "cannot finalize the upgrade, because the repositories %s are unavailable; mount, register again or unregister each: %s"
                                  .formatted(
                                      failures.keySet(), String.join("; ", failures.values()))));
                    } else {
                      finalize.executeAction(callback);
                    }
                  }));
        });
  }
}
