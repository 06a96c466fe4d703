package wulan.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.network.NodeAddress;

/** The in-memory log: a snapshot and the entries after it. Not thread-safe. */
final class RaftLog {
  private final List<LogEntry> entries = new ArrayList<>();
  private Snapshot snapshot = Snapshot.EMPTY;
  private @Nullable Configuration configuration;
  private long configurationIndex;

  Snapshot getSnapshot() {
    return snapshot;
  }

  long getSnapshotIndex() {
    return snapshot.position().index();
  }

  long getLastIndex() {
    return getSnapshotIndex() + entries.size();
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** {@code index} must be from the snapshot's index to the last index. */
  LogPosition getPosition(long index) {
    return index == getSnapshotIndex()
        ? snapshot.position()
        : new LogPosition(getEntry(index).term(), index);
  }

  /**
   * Returns whether the log has {@code position}. Compacted entries are committed, so they match.
   */
  boolean matchesPosition(LogPosition position) {
    return position.index() < getSnapshotIndex()
        || (position.index() <= getLastIndex() && getPosition(position.index()).equals(position));
  }

  /** Returns the latest configuration, committed or not, or null before bootstrap. */
  @Nullable Configuration getConfiguration() {
    return configuration;
  }

  /** Returns {@code masters} and the addresses of the voters, except those of {@code local}. */
  Set<NodeAddress> listPeerAddresses(Set<NodeAddress> masters, Member local) {
    Set<NodeAddress> addresses = new TreeSet<>(masters);
    if (configuration != null) {
      configuration.listOtherVoters(local.id()).forEach(voter -> addresses.add(voter.address()));
    }
    addresses.remove(local.address());
    return addresses;
  }

  long getConfigurationIndex() {
    return configurationIndex;
  }

  /**
   * Returns entries {@code firstIndex} to {@code lastIndex}, stopping once past {@code maxBytes}.
   */
  List<LogEntry> copyEntries(long firstIndex, long lastIndex, long maxBytes) {
    List<LogEntry> copy = new ArrayList<>();
    long byteCount = 0;
    for (long index = firstIndex; index <= lastIndex && byteCount < maxBytes; index++) {
      LogEntry entry = getEntry(index);
      copy.add(entry);
      byteCount += entry.data().length;
    }
    return copy;
  }

  void replayRecord(LogRecord record) {
    if (record.snapshot() != null) {
      installSnapshot(record.snapshot());
    }
    truncateSuffix(record.firstIndex());
    record.entries().forEach(this::appendEntry);
  }

  void appendEntry(LogEntry entry) {
    Invariants.checkInvariant(
        entry.index() == getLastIndex() + 1,
        "entry %s does not follow lastIndex %s",
        entry.index(),
        getLastIndex());
    entries.add(entry);
    if (entry.configuration() != null) {
      configuration = entry.configuration();
      configurationIndex = entry.index();
    }
  }

  /** Removes the entries from {@code firstIndex} on. */
  void truncateSuffix(long firstIndex) {
    entries.subList(toOffset(firstIndex), entries.size()).clear();
    if (configurationIndex >= firstIndex) {
      updateConfiguration();
    }
  }

  /** Replaces the entries up to {@code newSnapshot}, and also the later ones if they conflict. */
  void installSnapshot(Snapshot newSnapshot) {
    LogPosition position = newSnapshot.position();
    entries
        .subList(0, matchesPosition(position) ? toOffset(position.index() + 1) : entries.size())
        .clear();
    snapshot = newSnapshot;
    updateConfiguration();
  }

  /** Returns the snapshot that replaces the entries up to {@code index} by {@code data}. */
  Snapshot createSnapshot(long index, byte[] data) {
    return new Snapshot(
        getPosition(index), getConfigurationAt(findConfigurationIndex(index)), data);
  }

  private void updateConfiguration() {
    configurationIndex = findConfigurationIndex(getLastIndex());
    configuration = getConfigurationAt(configurationIndex);
  }

  private long findConfigurationIndex(long lastIndex) {
    long index = lastIndex;
    while (index > getSnapshotIndex() && getEntry(index).configuration() == null) {
      index--;
    }
    return index;
  }

  private @Nullable Configuration getConfigurationAt(long index) {
    return index == getSnapshotIndex() ? snapshot.configuration() : getEntry(index).configuration();
  }

  private LogEntry getEntry(long index) {
    return entries.get(toOffset(index));
  }

  private int toOffset(long index) {
    return Math.toIntExact(index - getSnapshotIndex() - 1);
  }
}
