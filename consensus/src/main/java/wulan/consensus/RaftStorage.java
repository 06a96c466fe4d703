package wulan.consensus;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.Feature;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;

/**
 * A voter's persistent state. A change takes effect in memory at once, and is <em>durable</em>
 * after its record is fsynced and its witness mark is stored. One record is in flight at a time,
 * and takes all changes so far. A failed write stops the node. Control loop only.
 */
final class RaftStorage {
  /** Lets a master of a small cluster restart and delete an index on a full disk. */
  private static final int RESERVED_BYTES = 64 << 10;

  private final NodeRuntime runtime;
  private final Lane lane;
  private final MarkSender markSender;
  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private final FrameFile<LogRecord> file;
  private final Runnable onDurable;
  private final RaftLog log = new RaftLog();
  private final boolean damaged;

  private long sequence;
  private long term;
  private @Nullable NodeId votedFor;

  private MarkTargets targets = MarkTargets.NONE;
  private @Nullable MarkTargets previousTargets;
  private WitnessSet witnesses;
  private boolean witnessesOffline;

  /** Whether the last write has no mark, and no client has asked for one since. */
  private boolean previousSkipped;

  private @Nullable MarkWriter markWriter;
  private long syncedSequence;

  private long durableIndex;
  private long writtenIndex;

  /** Below {@link #durableIndex} only while a sole voter reaches none of its witnesses. */
  private long markedIndex;

  private boolean dirty;
  private boolean rewriteNeeded = true;
  private boolean mirroringEnabled;
  private boolean hasStartedWrite;
  private boolean writing;
  private long writeStartNanos;
  private List<Runnable> currentWaiters = new ArrayList<>();
  private List<Runnable> nextWaiters = new ArrayList<>();

  /** Reads the log file. {@code onDurable} runs after each record has become durable. */
  RaftStorage(NodeRuntime runtime, Runnable onDurable) throws IOException {
    this.runtime = runtime;
    this.onDurable = onDurable;
    lane = runtime.getLane(Lane.Kind.CONTROL);
    scheduler = lane.scheduler();
    markSender = new MarkSender(lane);
    executor = runtime.getExecutor(NodeRuntime.Pool.SYNC, scheduler);
    file = openFile(runtime.getDisk());
    FrameFile.Content<LogRecord> content = file.recoverRecords();
    damaged = content.damaged();
    content.records().forEach(this::replayRecord);
    witnesses = new WitnessSet(targets.witnesses(), targets.writeQuorum());
    syncedSequence = sequence;
    // durableIndex stays 0 until the first write: the last record may lack its mark.
    runtime.getFormat().addVersionListener(() -> scheduler.executeTask(this::requestMirroring));
  }

  /**
   * An idle cluster would never rewrite the file. The first write of a process does so anyway, and
   * must wait for the voter's admission.
   */
  private void requestMirroring() {
    if (hasStartedWrite && !mirroringEnabled && isMirroringSupported()) {
      markDirty();
    }
  }

  private boolean isMirroringSupported() {
    return Feature.LOG_REDUNDANCY.isEnabled(runtime.getFormat().getVersion());
  }

  static FrameFile<LogRecord> openFile(Disk dataDirectory) throws IOException {
    return new FrameFile<>(
        dataDirectory.openDirectory(RaftNode.DIRECTORY_NAME),
        "log",
        LogRecord.class,
        RESERVED_BYTES);
  }

  /**
   * The term and the last index in the high bits put a repaired disk's records past its lost ones
   * from the next entry on, even while a holder of its old marks is unreachable.
   */
  static long computeNextSequence(long sequence, long term, long lastIndex) {
    return Math.max(sequence + 1, (term << 40) + (lastIndex << 8));
  }

  private void replayRecord(LogRecord record) {
    sequence = record.sequence();
    term = record.term();
    votedFor = record.votedFor();

    targets = Objects.requireNonNullElse(record.targets(), targets);
    previousTargets = record.previousTargets();
    log.replayRecord(record);
  }

  /** Returns the log for reading. All changes go through this class. */
  RaftLog getLog() {
    return log;
  }

  long getTerm() {
    return term;
  }

  @Nullable NodeId getVotedFor() {
    return votedFor;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  /**
   * Returns whether a mark covers the committed entry at {@code index}, and otherwise tries to
   * store one.
   */
  boolean ensureMark(long index) {
    boolean marked = markedIndex >= Math.min(index, durableIndex);
    if (!marked && !writing) {
      previousSkipped = false; // A witness with a slow disk gets the full timeout.
      markDirty();
    }
    return marked;
  }

  long getSequence() {
    return sequence;
  }

  /** Returns the sequence number of the last record on the disk, which no stored mark exceeds. */
  long getSyncedSequence() {
    return syncedSequence;
  }

  /** Returns whether the file was corrupt at startup, so that durable records are missing. */
  boolean isDamaged() {
    return damaged;
  }

  /** Returns the targets of which one holds a mark past this file, if the file is not current. */
  List<MarkTargets> listMarkTargets() {
    return previousTargets == null ? List.of(targets) : List.of(previousTargets, targets);
  }

  /** Thread-safe. */
  boolean isShortOfSpace() {
    return file.isShortOfSpace();
  }

  boolean isDurable() {
    return !dirty && !writing;
  }

  /** Returns how long the record in flight has waited, or 0. */
  long getPendingWriteNanos() {
    return writing ? scheduler.getNanos() - writeStartNanos : 0;
  }

  /** Returns what the overdue mark of the record in flight waits for, or null. */
  @Nullable String findMarkWaitReason() {
    return markWriter == null ? null : markWriter.findWaitReason();
  }

  void setTermAndVote(long newTerm, @Nullable NodeId newVotedFor) {
    term = newTerm;
    votedFor = newVotedFor;
    markDirty();
  }

  /** Writes a record with a sequence number past {@code highestMark}. */
  void advanceSequence(long highestMark) {
    sequence = Math.max(sequence, highestMark);
    markDirty();
  }

  List<Member> listWitnesses() {
    return witnesses.members();
  }

  void setWitnesses(WitnessSet newWitnesses, boolean offline) {
    witnessesOffline = offline;
    if (!newWitnesses.equals(witnesses)) {
      witnesses = newWitnesses;
      markDirty();
    }
  }

  /** Appends {@code entry}, replacing any entries at and after its index. */
  void putEntry(LogEntry entry) {
    log.truncateSuffix(entry.index());
    discardProgressAfter(entry.index() - 1);
    log.appendEntry(entry);
    markDirty();
  }

  void installSnapshot(Snapshot snapshot) {
    if (!log.matchesPosition(snapshot.position())) {
      discardProgressAfter(log.getSnapshotIndex());
    }
    log.installSnapshot(snapshot);
    rewriteNeeded = true;
    markDirty();
  }

  /** Runs {@code action} once all changes so far are durable, inline if they already are. */
  void runWhenDurable(Runnable action) {
    if (dirty) {
      nextWaiters.add(action);
    } else if (writing) {
      currentWaiters.add(action);
    } else {
      action.run();
    }
  }

  /** Keeps the write in flight from counting for entries that have been overwritten since. */
  private void discardProgressAfter(long index) {
    durableIndex = Math.min(durableIndex, index);
    writtenIndex = Math.min(writtenIndex, index);
  }

  private void markDirty() {
    if (!dirty) {
      dirty = true;
      scheduler.executeTask(this::writeRecord);
    }
  }

  private void writeRecord() {
    if (writing || !dirty) {
      return;
    }
    writing = true;
    dirty = false;
    writeStartNanos = scheduler.getNanos();
    currentWaiters = nextWaiters;
    nextWaiters = new ArrayList<>();
    hasStartedWrite = true;
    if (isMirroringSupported()) {
      mirroringEnabled = true;
      file.enableMirroring();
    }
    boolean rewrite = rewriteNeeded || file.isMirroringPending();
    rewriteNeeded = false;
    LogRecord record = createRecord(rewrite);
    writtenIndex = log.getLastIndex();
    // An old copy of the file names the previous targets, so they must get the first later mark.
    MarkTargets markTargets = Objects.requireNonNullElse(previousTargets, targets);
    executor.submitTask(
        () -> {
          file.writeRecord(record, rewrite);
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            _ -> {
              syncedSequence = record.sequence();
              markWriter =
                  MarkWriter.storeMark(
                      lane,
                      markSender,
                      log,
                      markTargets,
                      syncedSequence,
                      witnessesOffline,
                      previousSkipped,
                      this::completeWrite);
            },
            failure -> runtime.haltNode("cannot write the Raft log: " + failure.getMessage())));
  }

  private LogRecord createRecord(boolean rewrite) {
    Configuration configuration = log.getConfiguration();
    MarkTargets newTargets =
        new MarkTargets(
            witnesses.members(),
            configuration == null
                ? List.of()
                : configuration.listOtherVoters(runtime.getIdentity().id()),
            witnesses.writeQuorum());
    boolean targetsChange = previousTargets == null && !newTargets.equals(targets);
    if (targetsChange) {
      previousTargets = targets;
      targets = newTargets;
    }
    sequence = computeNextSequence(sequence, term, log.getLastIndex());
    long firstIndex = (rewrite ? log.getSnapshotIndex() : writtenIndex) + 1;
    return new LogRecord(
        sequence,
        term,
        votedFor,
        rewrite || targetsChange ? targets : null,
        previousTargets,
        rewrite ? log.getSnapshot() : null,
        firstIndex,
        log.copyEntries(firstIndex, log.getLastIndex(), Long.MAX_VALUE));
  }

  private void completeWrite(MarkWriter writer) {
    writing = false;
    durableIndex = Math.max(durableIndex, writtenIndex);
    previousSkipped = writer.isSkipped();
    markedIndex = previousSkipped ? markedIndex : durableIndex;
    if (previousTargets != null) {
      previousTargets = null;
      dirty = true;
    }
    List<Runnable> waiters = currentWaiters;
    currentWaiters = new ArrayList<>();
    writeRecord();
    waiters.forEach(Runnable::run);
    onDurable.run();
  }
}
