package wulan.master.service;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import wulan.master.protocol.Publication;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;

/**
 * Sends committed deltas to every process that sends heartbeats, for one term. State loop only.
 *
 * <p>Each process has a cursor into the shared history and at most one unanswered message, so a
 * slow node costs no memory, delays nobody, and gets its deltas in larger batches.
 */
final class Publisher {
  private static final long RESEND_NANOS = Nanos.ofMillis(500);
  private static final long CURSOR_EXPIRY_NANOS = Nanos.ofSeconds(30);

  /** A snapshot is reused until it is this many versions old. */
  private static final int MAX_SNAPSHOT_AGE = 512;

  /** A new process replays the history of a cluster this young instead of fetching a snapshot. */
  private static final int MAX_REPLAYED_VERSIONS = 16;

  private static final class Cursor {
    long appliedVersion;

    /** The version that answers the message in flight. */
    long awaitedVersion;

    long sentNanos;
    long heartbeatNanos;
  }

  private final Lane lane;
  private final CommittedState committed;
  private final NodeAddress localAddress;
  private final List<NodeAddress> snapshotSources;
  private final Map<NodeIdentity, Cursor> cursors = new LinkedHashMap<>();
  private long publishedBytes;

  Publisher(
      Lane lane,
      CommittedState committed,
      NodeAddress localAddress,
      List<NodeAddress> otherMasters) {
    this.lane = lane;
    this.committed = committed;
    this.localAddress = localAddress;
    this.snapshotSources = new ArrayList<>(otherMasters);
  }

  long getPublishedBytes() {
    return publishedBytes;
  }

  /** Returns the highest version that {@code identity} has reported in this term, or 0. */
  long getAppliedVersion(NodeIdentity identity) {
    Cursor cursor = cursors.get(identity);
    return cursor == null ? 0 : cursor.appliedVersion;
  }

  void publishToAll() {
    cursors.forEach(this::publishTo);
  }

  /** Resumes {@code sender} from {@code appliedVersion}, and repeats a message that seems lost. */
  void handleHeartbeat(NodeIdentity sender, long appliedVersion) {
    Cursor cursor = cursors.computeIfAbsent(sender, _ -> new Cursor());
    cursor.heartbeatNanos = lane.scheduler().getNanos();
    if (cursor.heartbeatNanos - cursor.sentNanos > RESEND_NANOS) {
      cursor.awaitedVersion = 0;
    }
    handleApplied(sender, appliedVersion);
  }

  void handleApplied(NodeIdentity sender, long appliedVersion) {
    Cursor cursor = cursors.get(sender);
    if (cursor != null) {
      cursor.appliedVersion = Math.max(cursor.appliedVersion, appliedVersion);
      publishTo(sender, cursor);
    }
  }

  /** Drops the cursors of silent processes that are not registered. */
  void expireCursors() {
    long oldestNanos = lane.scheduler().getNanos() - CURSOR_EXPIRY_NANOS;
    cursors
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().heartbeatNanos < oldestNanos
                    && committed.getState().findProcess(entry.getKey()) == null);
  }

  private void publishTo(NodeIdentity receiver, Cursor cursor) {
    ClusterState state = committed.getState();
    if (cursor.appliedVersion >= state.version()
        || cursor.appliedVersion < cursor.awaitedVersion
        || !lane.network().isWritable(receiver.address())) {
      return;
    }
    cursor.sentNanos = lane.scheduler().getNanos();
    long minSnapshotVersion =
        Math.max(
            committed.getHistory().getBaseVersion(state.version()),
            state.version() - MAX_SNAPSHOT_AGE);
    List<byte[]> deltas =
        cursor.appliedVersion == 0 && state.version() > MAX_REPLAYED_VERSIONS
            ? List.of()
            : committed.getHistory().listDeltasAfter(cursor.appliedVersion);
    if (deltas.isEmpty()) {
      // A snapshot older than the deltas that it replaces would save nothing.
      cursor.awaitedVersion = Math.max(minSnapshotVersion, state.version() / 2);
      Collections.rotate(snapshotSources, 1);
      List<NodeAddress> sources =
          Stream.concat(snapshotSources.stream(), Stream.of(localAddress)).toList();
      lane.network()
          .sendMessage(
              receiver.address(),
              new Publication.SnapshotOffer(state.clusterUuid(), cursor.awaitedVersion, sources));
    } else {
      cursor.awaitedVersion = cursor.appliedVersion + deltas.size();
      publishedBytes += deltas.stream().mapToLong(delta -> delta.length).sum();
      lane.network()
          .sendMessage(
              receiver.address(),
              new Publication.Deltas(state.clusterUuid(), cursor.appliedVersion + 1, deltas));
    }
  }
}
