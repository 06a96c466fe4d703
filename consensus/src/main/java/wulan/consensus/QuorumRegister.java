package wulan.consensus;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;

/**
 * One witness's durable part of a quorum register. An owner stores its position, a <em>mark</em>,
 * on a write quorum of witnesses before it relies on its disk, and its next process reads a quorum
 * that intersects each of those. A disk that ends before a mark is old. Voters store their Raft
 * log's position this way, and sole copies their WAL's.
 *
 * <p>All requests that arrive during one fsync share the next. Use it on one loop.
 *
 * @param <T> the marks of all owners
 */
public final class QuorumRegister<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumRegister.class);

  /** Each record holds all marks, so the file is rewritten only to bound its size. */
  private static final int MAX_RECORD_COUNT = 64;

  /** Holds that many records of at least seven marks, so that a full disk still stores them. */
  private static final int RESERVED_BYTES = 16 << 10;

  /**
   * Owners keep sending marks to a witness whose disk is stalled. Beyond this, the oldest fails.
   */
  private static final int MAX_PENDING_COUNT = 1024;

  private final String fileName;
  private final FrameFile<T> file;
  private final BlockingExecutor executor;
  private final Supplier<T> marksSupplier;
  private final Deque<Callback<Unit>> pendingCallbacks = new ArrayDeque<>();
  private boolean writing;
  private boolean failing;

  /** The records in the file, or 0 if the next write must replace it. */
  private int recordCount;

  /**
   * Opens the file {@code fileName} of the directory {@code witness}.
   *
   * @param formatVersion supplies the version in which each record is written
   * @param marksSupplier returns an immutable copy of the current marks, on {@code loop}
   */
  public QuorumRegister(
      NodeRuntime runtime,
      Scheduler loop,
      String fileName,
      Class<T> type,
      IntSupplier formatVersion,
      Supplier<T> marksSupplier)
      throws IOException {
    this.fileName = fileName;
    this.marksSupplier = marksSupplier;
    executor = runtime.getExecutor(NodeRuntime.Pool.SYNC, loop);
    file =
        new FrameFile<>(
            runtime.getDisk().openDirectory("witness"),
            fileName,
            type,
            RESERVED_BYTES,
            formatVersion);
  }

  /** Returns the stored records, of which the last has the latest marks. Blocks. */
  public FrameFile.Content<T> readRecords() throws IOException {
    FrameFile.Content<T> content;
    try {
      content = file.readRecords();
    } catch (CorruptDataException exception) {
      LOGGER.warn("the marks in witness/{} are lost: {}", fileName, exception.getMessage());
      return new FrameFile.Content<>(List.of(), true);
    }
    if (content.damaged()) {
      LOGGER.warn("the file witness/{} is corrupt, so witness marks are lost", fileName);
    }
    return content;
  }

  /**
   * Replaces the file by one that has {@code marks} and space for later ones, because a node can
   * become a witness when its disk is already full. Call it once after {@link #readRecords}.
   * Blocks.
   */
  public void allocateFile(T marks) {
    try {
      file.writeRecord(marks, true);
      recordCount = 1;
    } catch (IOException exception) {
      logFailure(exception);
    }
  }

  /** Calls back once the marks, as they are now or later, have been fsynced. */
  public void awaitDurable(Callback<Unit> callback) {
    if (pendingCallbacks.size() == MAX_PENDING_COUNT) {
      pendingCallbacks
          .removeFirst()
          .onFailure(
              WulanException.createRejection(
                  MAX_PENDING_COUNT + " marks already wait for an fsync of witness/" + fileName));
    }
    pendingCallbacks.add(callback);
    writeMarks();
  }

  private void writeMarks() {
    if (writing || pendingCallbacks.isEmpty()) {
      return;
    }
    writing = true;
    List<Callback<Unit>> callbacks = List.copyOf(pendingCallbacks);
    pendingCallbacks.clear();
    T marks = marksSupplier.get();
    boolean rewrite = recordCount == 0;
    recordCount = (recordCount + 1) % MAX_RECORD_COUNT;
    executor.submitTask(
        () -> {
          file.writeRecord(marks, rewrite);
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            result -> {
              writing = false;
              failing = false;
              callbacks.forEach(callback -> callback.onSuccess(result));
              writeMarks();
            },
            failure -> {
              writing = false;
              recordCount = 0;
              logFailure(failure);
              callbacks.forEach(callback -> callback.onFailure(failure));
              writeMarks();
            }));
  }

  /** Owners retry several times a second, so only the first of consecutive failures is logged. */
  private void logFailure(Exception failure) {
    if (!failing) {
      failing = true;
      LOGGER.warn("cannot store witness marks in witness/{}: {}", fileName, failure.getMessage());
    }
  }
}
