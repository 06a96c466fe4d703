package wulan.master.service;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.DeltaHistory;
import wulan.master.protocol.Publication;
import wulan.master.protocol.SendBudget;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Sends committed deltas to every process that sends heartbeats, for one term. State loop only.
 *
 * <p>Each process has a cursor into the shared history and at most one unanswered message, so a
 * slow node costs no memory, delays nobody, and gets its deltas in larger batches.
 *
 * <p>In a large cluster, the master's own deltas have a budget. Beyond it, a process is told to
 * fetch them from a <em>relay</em>: a data node that has just reported them as applied. Every
 * process reports to the master itself, so a relay has no part in an acknowledgement.
 */
final class Publisher {
  private static final long RESEND_NANOS = Nanos.ofMillis(500);
  private static final long CURSOR_EXPIRY_NANOS = Nanos.ofSeconds(30);

  /** A snapshot is reused until it is this many versions old. */
  private static final int MAX_SNAPSHOT_AGE = 512;

  /** A new process replays the history of a cluster this young instead of fetching a snapshot. */
  private static final int MAX_REPLAYED_VERSIONS = 16;

  private static final long BYTES_PER_SECOND = 10_000_000;

  /** What the master, and a relay after each of its reports, sends at once: 32 ms at 1 Gbit/s. */
  private static final long BURST_BYTES = 4_000_000;

  private static final int MAX_RECEIVERS_PER_RELAY = 32;

  /** An offer and its fetch would cost more than deltas of this size, which never wait. */
  private static final int MAX_UNBUDGETED_BYTES = 512;

  /** A node whose latest report is older than this may have failed, and is no relay. */
  private static final long MAX_RELAY_REPORT_AGE_NANOS = Nanos.ofMillis(200);

  private static final class Cursor {
    final NodeIdentity identity;
    long appliedVersion;

    /** The version that answers the message in flight. */
    long awaitedVersion;

    long sentNanos;
    long heartbeatNanos;

    /** Whether the process has made no progress since it was offered a relay. */
    boolean offeredRelay;

    /** Whether the process has made no progress since it was offered a snapshot. */
    boolean offeredSnapshot;

    /** The process lacks the deltas up to this version, because it has loaded a snapshot. */
    long historyBaseVersion;

    long reportNanos;
    long reportSequence;
    long relayCreditBytes;

    Cursor(NodeIdentity identity) {
      this.identity = identity;
    }
  }

  private final NodeRuntime runtime;
  private final Lane lane;
  private final CommittedState committed;
  private final List<NodeAddress> snapshotSources;
  private final Map<NodeIdentity, Cursor> cursors = new LinkedHashMap<>();
  private final SendBudget budget = new SendBudget(BYTES_PER_SECOND, BURST_BYTES);

  /** The processes that wait for the budget or for a relay. */
  private final SequencedSet<Cursor> waitingCursors = new LinkedHashSet<>();

  /** The processes whose relay has failed, which wait for the budget. */
  private final SequencedSet<Cursor> unrelayedCursors = new LinkedHashSet<>();

  /** The last relay is the best. A cursor is removed before its keys change. */
  private final NavigableSet<Cursor> relays =
      new TreeSet<>(
          Comparator.<Cursor>comparingLong(cursor -> cursor.appliedVersion)
              .thenComparingLong(cursor -> cursor.reportSequence));

  private boolean usesRelays;

  /** The oldest version from which deltas are sent; an earlier one needs a snapshot. */
  private long baseVersion;

  private long reportCount;
  private boolean timerScheduled;
  private long publishedBytes;

  Publisher(NodeRuntime runtime, CommittedState committed, List<NodeAddress> otherMasters) {
    this.runtime = runtime;
    this.lane = runtime.getLane(Lane.Kind.STATE);
    this.committed = committed;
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

  /** Publishes the committed state. Grantors go first, since every acknowledgement needs them. */
  void publishToAll() {
    ClusterState state = committed.getState();
    usesRelays = Publication.isLargeCluster(state);
    baseVersion =
        committed
            .getHistory()
            .findBaseVersion(
                state.version(), usesRelays ? DeltaHistory.NODE_HISTORY_BYTES : Long.MAX_VALUE);
    if (!usesRelays) {
      cursors.values().forEach(this::publishTo);
      return;
    }
    Set<NodeId> grantors =
        state.grantors().groups().stream()
            .flatMap(group -> group.members().stream())
            .map(grantor -> grantor.id())
            .collect(Collectors.toSet());
    List<Cursor> onlineCursors = new ArrayList<>();
    List<Cursor> offlineCursors = new ArrayList<>();
    for (Cursor cursor : cursors.values()) {
      NodeInfo node = state.findProcess(cursor.identity);
      if (node == null || !node.online()) {
        offlineCursors.add(cursor);
      } else if (grantors.contains(node.getId())) {
        publishTo(cursor);
      } else {
        onlineCursors.add(cursor);
      }
    }
    onlineCursors.forEach(this::publishTo);
    offlineCursors.forEach(this::publishTo);
  }

  /** Resumes {@code sender} from {@code appliedVersion}, and repeats a message that seems lost. */
  void handleHeartbeat(NodeIdentity sender, long appliedVersion) {
    Cursor cursor = cursors.computeIfAbsent(sender, Cursor::new);
    cursor.heartbeatNanos = lane.scheduler().getNanos();
    if (cursor.heartbeatNanos - cursor.sentNanos > RESEND_NANOS) {
      cursor.awaitedVersion = 0;
    }
    handleApplied(sender, appliedVersion);
  }

  void handleApplied(NodeIdentity sender, long appliedVersion) {
    Cursor cursor = cursors.get(sender);
    if (cursor != null) {
      recordReport(cursor, appliedVersion);
      publishTo(cursor);
      serveQueues();
    }
  }

  void handleRelayFailure(NodeIdentity sender) {
    Cursor cursor = cursors.get(sender);
    if (cursor != null && cursor.offeredRelay) {
      cursor.awaitedVersion = 0;
      publishTo(cursor);
    }
  }

  /** Drops the cursors of silent processes that are not registered. */
  void expireCursors() {
    long oldestNanos = lane.scheduler().getNanos() - CURSOR_EXPIRY_NANOS;
    cursors
        .values()
        .removeIf(
            cursor -> {
              boolean expired =
                  cursor.heartbeatNanos < oldestNanos
                      && committed.getState().findProcess(cursor.identity) == null;
              if (expired) {
                relays.remove(cursor);
              }
              return expired;
            });
  }

  /** Sends nothing more. */
  void close() {
    waitingCursors.clear();
    unrelayedCursors.clear();
  }

  private void recordReport(Cursor cursor, long appliedVersion) {
    relays.remove(cursor);
    if (appliedVersion > cursor.appliedVersion) {
      cursor.historyBaseVersion =
          cursor.offeredSnapshot ? appliedVersion : cursor.historyBaseVersion;
      cursor.offeredSnapshot = false;
      cursor.offeredRelay = false;
      cursor.appliedVersion = appliedVersion;
    }
    NodeInfo node = usesRelays ? committed.getState().findProcess(cursor.identity) : null;
    if (node != null && node.online() && !node.slow() && !node.masterEligible()) {
      cursor.reportNanos = lane.scheduler().getNanos();
      cursor.reportSequence = ++reportCount;
      cursor.relayCreditBytes = BURST_BYTES;
      relays.add(cursor);
    }
  }

  private void publishTo(Cursor cursor) {
    if (trySend(cursor)) {
      waitingCursors.remove(cursor);
      unrelayedCursors.remove(cursor);
    } else {
      (cursor.offeredRelay ? unrelayedCursors : waitingCursors).add(cursor);
      scheduleQueues();
    }
  }

  private void serveQueues() {
    for (SequencedSet<Cursor> queue : List.of(unrelayedCursors, waitingCursors)) {
      while (!queue.isEmpty() && trySend(queue.getFirst())) {
        queue.removeFirst();
      }
      if (!queue.isEmpty()) {
        scheduleQueues();
      }
    }
  }

  private void scheduleQueues() {
    if (!timerScheduled) {
      timerScheduled = true;
      lane.scheduler()
          .scheduleTask(
              budget.computeDelayNanos(lane.scheduler().getNanos()),
              () -> {
                timerScheduled = false;
                serveQueues();
              });
    }
  }

  /** Sends what {@code cursor} needs, if anything, and returns false if that has to wait. */
  private boolean trySend(Cursor cursor) {
    ClusterState state = committed.getState();
    NodeAddress address = cursor.identity.address();
    if (cursor.appliedVersion >= state.version()
        || cursor.appliedVersion < cursor.awaitedVersion
        || !lane.network().isWritable(address)) {
      return true;
    }
    List<byte[]> deltas =
        cursor.appliedVersion < baseVersion
                || (cursor.appliedVersion == 0 && state.version() > MAX_REPLAYED_VERSIONS)
            ? List.of()
            : committed.getHistory().listDeltasAfter(cursor.appliedVersion);
    if (deltas.isEmpty()) {
      offerSnapshot(cursor, state);
      return true;
    }
    long nowNanos = lane.scheduler().getNanos();
    long byteCount = DeltaHistory.sumBytes(deltas);
    if (usesRelays && byteCount > MAX_UNBUDGETED_BYTES && budget.computeDelayNanos(nowNanos) > 0) {
      return !cursor.offeredRelay && offerRelay(cursor, byteCount, nowNanos);
    }
    budget.recordBytes(byteCount, nowNanos);
    cursor.sentNanos = nowNanos;
    cursor.awaitedVersion = cursor.appliedVersion + deltas.size();
    publishedBytes += byteCount;
    lane.network()
        .sendMessage(
            address,
            new Publication.Deltas(state.clusterUuid(), cursor.appliedVersion + 1, deltas));
    return true;
  }

  /** Returns false if no relay has the deltas that {@code cursor} needs. */
  private boolean offerRelay(Cursor cursor, long byteCount, long nowNanos) {
    Cursor relay = findRelay(cursor.appliedVersion, nowNanos);
    if (relay == null) {
      return false;
    }
    relay.relayCreditBytes -= Math.max(byteCount, BURST_BYTES / MAX_RECEIVERS_PER_RELAY);
    if (relay.relayCreditBytes <= 0) {
      relays.remove(relay);
    }
    cursor.offeredRelay = true;
    cursor.sentNanos = nowNanos;
    cursor.awaitedVersion = cursor.appliedVersion + 1;
    lane.network()
        .sendMessage(
            cursor.identity.address(),
            new Publication.RelayOffer(
                committed.getState().clusterUuid(), relay.identity.address(), byteCount));
    return true;
  }

  private @Nullable Cursor findRelay(long appliedVersion, long nowNanos) {
    for (var iterator = relays.descendingIterator(); iterator.hasNext(); ) {
      Cursor relay = iterator.next();
      if (relay.appliedVersion <= appliedVersion) {
        break;
      } else if (nowNanos - relay.reportNanos > MAX_RELAY_REPORT_AGE_NANOS) {
        iterator.remove();
      } else if (relay.historyBaseVersion <= appliedVersion) {
        return relay;
      }
    }
    return null;
  }

  private void offerSnapshot(Cursor cursor, ClusterState state) {
    cursor.sentNanos = lane.scheduler().getNanos();
    cursor.offeredSnapshot = true;
    // A snapshot older than the deltas that it replaces would save nothing.
    cursor.awaitedVersion =
        Math.max(Math.max(baseVersion, state.version() - MAX_SNAPSHOT_AGE), state.version() / 2);
    Collections.rotate(snapshotSources, 1);
    List<NodeAddress> sources =
        Stream.concat(snapshotSources.stream(), Stream.of(runtime.getIdentity().address()))
            .toList();
    lane.network()
        .sendMessage(
            cursor.identity.address(),
            new Publication.SnapshotOffer(state.clusterUuid(), cursor.awaitedVersion, sources));
  }
}
