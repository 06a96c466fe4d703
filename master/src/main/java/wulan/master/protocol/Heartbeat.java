package wulan.master.protocol;

import wulan.runtime.Nanos;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.state.StateLineage;
import wulan.state.node.NodeReport;

/**
 * From every node to the master, on the control lane. Only the elected master answers.
 *
 * @param clusterUuid the UUID stored on the sender's disk, or 0
 * @param masterTick the {@code tick} of the latest reply, which proves a round trip; 0 if none
 * @param position the latest state that a member of the cluster on this disk has applied
 * @param openedVersion the sender is open for each group of lease witnesses up to this version, and
 *     was closed for any later one when it had {@code appliedVersion}
 */
@TypeId(505)
public record Heartbeat(
    long clusterUuid,
    long sentNanos,
    long masterTick,
    long appliedVersion,
    StateLineage.Position position,
    NodeReport report,
    @Since(value = 5, defaultValue = "9223372036854775807", droppable = true) long openedVersion)
    implements Message {
  public static final long INTERVAL_NANOS = Nanos.ofMillis(400);

  /**
   * Answers a heartbeat. No node reads {@code confirmationAgeNanos}, which is 0.
   *
   * @param receiverBootId the process whose heartbeat of {@code sentNanos} is answered
   * @param historyMissing whether the master lacks the receiver's position, and so ignores it
   * @param mayJoin false while the failure detector keeps the receiver out
   * @param stalledVersion the lowest unacknowledged version if it has been so for seconds, or 0
   */
  @TypeId(504)
  public record Reply(
      long receiverBootId,
      long sentNanos,
      long tick,
      long clusterUuid,
      String clusterName,
      boolean historyMissing,
      long term,
      long version,
      long hash,
      long confirmationAgeNanos,
      boolean mayJoin,
      @Since(value = 5, droppable = true) long stalledVersion)
      implements Message {}

  /** Asks for a heartbeat at once: after an election, and after a connection has failed. */
  @TypeId(503)
  public record Probe() implements Message {}

  /** Tells an operator why a node at {@code position} and the masters refuse each other. */
  public static String describeMissingHistory(StateLineage.Position position) {
    return "the node has applied state version "
        + position.version()
        + ", which the masters have lost, as after a restore of their disks. Start them on their"
        + " current disks, or accept the loss with `wulan admin force-master --accept-data-loss`."
        + " If its clock is not past "
        + position.generation()
        + " epoch milliseconds, which is the node's highest term, pass a higher --first-term";
  }
}
