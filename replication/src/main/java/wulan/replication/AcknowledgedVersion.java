package wulan.replication;

import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.state.MasterClient;

/**
 * The highest state version that this node knows to be acknowledged: no node serves clients from an
 * earlier one. All primaries of the node share one request to the master. Data loop only.
 */
final class AcknowledgedVersion {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  private final Scheduler scheduler;
  private final MasterClient masterClient;
  private long acknowledgedVersion;
  private long requestedVersion;
  private boolean requestInFlight;

  AcknowledgedVersion(Scheduler scheduler, MasterClient masterClient) {
    this.scheduler = scheduler;
    this.masterClient = masterClient;
  }

  boolean isAcknowledged(long version) {
    return acknowledgedVersion >= version;
  }

  /**
   * Asks the master, until it answers, for the acknowledgement of the committed {@code version}.
   */
  void requestVersion(long version) {
    requestedVersion = Math.max(requestedVersion, version);
    if (!requestInFlight) {
      sendRequest();
    }
  }

  private void sendRequest() {
    long version = requestedVersion;
    requestInFlight = !isAcknowledged(version);
    if (requestInFlight) {
      masterClient.awaitAcknowledgement(
          version,
          REQUEST_TIMEOUT_NANOS,
          Callback.createCallback(
              _ -> {
                acknowledgedVersion = version;
                sendRequest();
              },
              _ -> scheduler.scheduleTask(ReplicationContext.TICK_NANOS, this::sendRequest)));
    }
  }
}
