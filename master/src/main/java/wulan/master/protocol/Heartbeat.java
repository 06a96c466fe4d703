package wulan.master.protocol;

import wulan.runtime.Message;
import wulan.runtime.codec.TypeId;
import wulan.state.NodeReport;

/**
 * From every node to the master, on the control lane. Only the elected master answers.
 *
 * @param clusterUuid the UUID stored on the sender's disk, or 0
 * @param masterTick the {@code tick} of the latest reply, which proves a round trip; 0 if none
 */
@TypeId(505)
public record Heartbeat(
    long clusterUuid, long sentNanos, long masterTick, long appliedVersion, NodeReport report)
    implements Message {
  /**
   * The master's committed state was current {@code confirmationAgeNanos} before this was sent.
   *
   * @param receiverBootId the process whose heartbeat of {@code sentNanos} is answered
   * @param mayJoin false while the failure detector keeps the receiver out
   */
  @TypeId(504)
  public record Reply(
      long receiverBootId,
      long sentNanos,
      long tick,
      long clusterUuid,
      long term,
      long version,
      long hash,
      long confirmationAgeNanos,
      boolean mayJoin)
      implements Message {}

  /** Asks for a heartbeat at once: after an election, and after a connection has failed. */
  @TypeId(503)
  public record Probe() implements Message {}
}
