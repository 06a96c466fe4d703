package wulan.state.index;

import wulan.runtime.Failure;
import wulan.state.job.JobRequest;

/**
 * The failure of write items that were not executed because their name no longer resolves as it
 * did. The coordinator applies the failure's state version and resolves the name again, so no
 * client receives it.
 */
public final class Rerouting {
  private static final String STATE_VERSION_DETAIL = "state_version";

  private Rerouting() {}

  /** {@code stateVersion} is a state version that includes the change named by {@code reason}. */
  public static Failure createFailure(String reason, long stateVersion) {
    return new Failure(503, JobRequest.INDEX_REPLACED, reason + "; nothing was written")
        .withDetail(STATE_VERSION_DETAIL, Long.toString(stateVersion));
  }

  /** Returns the state version in a result of {@link #createFailure}, or -1 for any other. */
  public static long findStateVersion(Failure failure) {
    return failure.type().equals(JobRequest.INDEX_REPLACED)
        ? Long.parseLong(failure.details().getOrDefault(STATE_VERSION_DETAIL, "-1"))
        : -1;
  }
}
