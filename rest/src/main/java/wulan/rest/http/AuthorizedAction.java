package wulan.rest.http;

import static wulan.rest.admin.AdminContext.continueWith;

import java.util.Map;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Units;
import wulan.runtime.task.Scheduler;

/**
 * Starts an action only if its client still has the privileges that were checked when the request
 * was received and parsed, according to the leased state on which the action then resolves its
 * names.
 *
 * @param timeoutNanos how long the action can wait for the state lease
 */
record AuthorizedAction(
    RestHandler.Action action, Authorizer authorizer, Scheduler dataLoop, long timeoutNanos)
    implements RestHandler.Action {
  private static final long SEARCH_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final long DEFAULT_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** Returns the wait for the lease that the request would have without a credential. */
  static long computeTimeoutNanos(Map<String, String> parameters, Access access) {
    long timeoutNanos = DEFAULT_TIMEOUT_NANOS;
    for (String name : new String[] {"master_timeout", "cluster_manager_timeout", "timeout"}) {
      String value = parameters.get(name);
      if (value != null) {
        long nanos = Units.parseNanos(name, value);
        timeoutNanos = nanos < 0 ? Units.MAX_NANOS : nanos;
      }
    }
    return access == Access.SEARCH ? Math.min(timeoutNanos, SEARCH_TIMEOUT_NANOS) : timeoutNanos;
  }

  @Override
  public void executeAction(Callback<RestResponse> callback) {
    if (authorizer.isCurrent()) {
      startAction(callback);
    } else {
      dataLoop.executeTask(
          () ->
              authorizer.awaitCurrent(
                  timeoutNanos, continueWith(callback, _ -> startAction(callback))));
    }
  }

  private void startAction(Callback<RestResponse> callback) {
    authorizer.repeatChecks();
    action.executeAction(
        continueWith(
            callback,
            response -> {
              // A read can resolve a name later, and refusing it afterwards undoes nothing.
              if (authorizer.getHighestAccess().compareTo(Access.READ) <= 0) {
                authorizer.repeatChecks();
              }
              callback.onSuccess(response);
            }));
  }
}
