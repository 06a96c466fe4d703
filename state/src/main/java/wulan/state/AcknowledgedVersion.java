package wulan.state;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.task.Scheduler;

/**
 * The highest state version that this node knows to be acknowledged: no node serves clients from an
 * earlier one. At most one request to the master is in flight for the highest version. Data loop
 * only.
 */
public final class AcknowledgedVersion {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final long RETRY_NANOS = Nanos.ofMillis(100);

  private final Scheduler scheduler;
  private final MasterClient masterClient;
  private final @Nullable NodeId nodeId;
  private final Runnable onAdvanced;
  private final Set<Long> earlierVersionsInFlight = new HashSet<>();
  private long acknowledgedVersion;
  private long requestedVersion;
  private boolean requestInFlight;

  /** {@code onAdvanced} runs whenever the acknowledged version has risen. */
  public AcknowledgedVersion(Scheduler scheduler, MasterClient masterClient, Runnable onAdvanced) {
    this(scheduler, masterClient, null, onAdvanced);
  }

  /** Covers only the node {@code nodeId}, or all nodes if that is null. */
  public AcknowledgedVersion(
      Scheduler scheduler,
      MasterClient masterClient,
      @Nullable NodeId nodeId,
      Runnable onAdvanced) {
    this.nodeId = nodeId;
    this.onAdvanced = onAdvanced;
    this.scheduler = scheduler;
    this.masterClient = masterClient;
  }

  public boolean isAcknowledged(long version) {
    return acknowledgedVersion >= version;
  }

  /** Returns whether every version given to {@link #requestVersion} is acknowledged. */
  public boolean isCurrent() {
    return isAcknowledged(requestedVersion);
  }

  /**
   * Asks the master, until it answers, for the acknowledgement of the committed {@code version}.
   */
  public void requestVersion(long version) {
    requestedVersion = Math.max(requestedVersion, version);
    if (!requestInFlight) {
      sendRequest();
    }
  }

  /**
   * Asks the master once for {@code version}, which can be acknowledged while the highest is not.
   * {@code onAdvanced} also runs after a failure, so that a caller that still waits asks again.
   */
  public void requestEarlierVersion(long version) {
    if (version < requestedVersion && earlierVersionsInFlight.add(version)) {
      Runnable complete =
          () -> {
            earlierVersionsInFlight.remove(version);
            onAdvanced.run();
          };
      masterClient.awaitAcknowledgement(
          version,
          REQUEST_TIMEOUT_NANOS,
          Callback.createCallback(
              _ -> {
                acknowledgedVersion = Math.max(acknowledgedVersion, version);
                complete.run();
              },
              _ -> scheduler.scheduleTask(RETRY_NANOS, complete)));
    }
  }

  private void sendRequest() {
    long version = requestedVersion;
    requestInFlight = !isAcknowledged(version);
    if (requestInFlight) {
      Callback<ClusterState> callback =
          Callback.createCallback(
              _ -> {
                acknowledgedVersion = Math.max(acknowledgedVersion, version);
                sendRequest();
                onAdvanced.run();
              },
              _ -> scheduler.scheduleTask(RETRY_NANOS, this::sendRequest));
      if (nodeId == null) {
        masterClient.awaitAcknowledgement(version, REQUEST_TIMEOUT_NANOS, callback);
      } else {
        masterClient.awaitNodeAcknowledgement(nodeId, version, REQUEST_TIMEOUT_NANOS, callback);
      }
    }
  }
}
