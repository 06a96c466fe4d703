package wulan.coordinator.admission;

import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.settings.ClusterSettings;

/**
 * The requests of an index that are admitted separately, so that none waits behind another kind.
 */
public enum RequestKind {
  SEARCH("searches"),
  GET("gets"),
  WRITE("writes"),
  IMPORT("imports");

  /** A pool of this many clients that each wait for their response is never refused as overload. */
  public static final int CLIENT_POOL_SIZE = 64;

  private static final long MAX_READ_WAIT_NANOS = Nanos.ofMillis(100);

  /** The searches that all nodes together tolerate, and the fewest that one node does. */
  private static final int CLUSTER_TOLERATED_SEARCH_COUNT = 256;

  private static final int MIN_TOLERATED_SEARCH_COUNT = 4;

  private final String pluralName;

  RequestKind(String pluralName) {
    this.pluralName = pluralName;
  }

  String getPluralName() {
    return pluralName;
  }

  private boolean isWrite() {
    return this == WRITE || this == IMPORT;
  }

  /** Returns how long a request can wait under overload, or -1 if overload refuses none. */
  long getMaxWaitNanos(ClusterState state) {
    return isWrite() ? ClusterSettings.MAX_WRITE_QUEUE_DELAY.getValue(state) : MAX_READ_WAIT_NANOS;
  }

  /** Returns the queueing delay on the data nodes that the concurrency limit aims at. */
  long getTargetDelayNanos(ClusterState state) {
    long maxWaitNanos = getMaxWaitNanos(state);
    return maxWaitNanos < 0 ? Long.MAX_VALUE : maxWaitNanos / 5 * 2;
  }

  /** Returns the running and waiting requests up to which one node refuses none as overload. */
  int getToleratedCount(int nodeCount) {
    return this == SEARCH
        ? Math.clamp(
            CLUSTER_TOLERATED_SEARCH_COUNT / nodeCount,
            MIN_TOLERATED_SEARCH_COUNT,
            CLIENT_POOL_SIZE)
        : CLIENT_POOL_SIZE;
  }
}
