package wulan.snapshot.repository;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.ShardId;
import wulan.runtime.disk.CorruptDataException;
import wulan.snapshot.repository.RepositoryFormat.Blob;
import wulan.snapshot.repository.RepositoryFormat.PackedValue;
import wulan.state.backup.ShardOutcome;

/**
 * One attempt to move a shard to or from a repository, in steps of about one blob. The steps block,
 * and one thread at a time runs them. The counters can be read on any thread.
 */
public abstract class ShardTransfer implements Closeable {
  /** Returns the bytes that it has moved. It changes nothing before its last call to the store. */
  interface Step {
    long runStep() throws IOException;
  }

  /** The remaining steps. A step can add others. */
  final Deque<Step> steps = new ArrayDeque<>();

  final Repository repository;

  /** The bytes that the whole attempt moves, or 0 until that is known. */
  final AtomicLong plannedBytes = new AtomicLong();

  final AtomicLong movedBytes = new AtomicLong();
  private final String directory;
  private byte[] buffer = new byte[0];
  private @Nullable ShardOutcome outcome;

  ShardTransfer(Repository repository, ShardId storedShard) {
    this.repository = repository;
    directory = RepositoryFormat.formatShardDirectory(storedShard);
  }

  /**
   * Runs the next step, and returns the bytes that it has moved. After a {@link
   * RepositoryUnavailableException}, the next call repeats that step. Any other failure is final.
   */
  public final long runStep() throws IOException {
    Step step = steps.removeFirst();
    try {
      long bytes = runCheckedStep(step);
      movedBytes.addAndGet(bytes);
      return bytes;
    } catch (RepositoryUnavailableException exception) {
      steps.addFirst(step);
      throw exception;
    }
  }

  /** Lets a subclass classify the failures of its steps. */
  long runCheckedStep(Step step) throws IOException {
    return step.runStep();
  }

  /** Returns null while steps remain. */
  public final @Nullable ShardOutcome findOutcome() {
    return outcome;
  }

  public final long getPlannedBytes() {
    return plannedBytes.get();
  }

  public final long getMovedBytes() {
    return movedBytes.get();
  }

  final void setOutcome(ShardOutcome finalOutcome) {
    outcome = finalOutcome;
  }

  final String getDirectory() {
    return directory;
  }

  final String resolveBlob(String name) {
    return directory + "/" + name;
  }

  /** Returns a buffer that starts with the verified {@code part} of {@code file}. */
  final byte[] readPart(StoreFile file, long fileOffset, Blob part) throws IOException {
    int length = (int) part.length();
    byte[] bytes = getBuffer(length);
    repository
        .store()
        .readRange(RepositoryFormat.checkPath(resolveBlob(part.name())), 0, bytes, length);
    if (file.countIntactBytes(fileOffset, ByteBuffer.wrap(bytes, 0, length)) < length) {
      throw createCorruption(part);
    }
    return bytes;
  }

  /**
   * Verifies the values of {@code range}, which ascend by their offsets in {@code pack}. Returns a
   * buffer that holds the pack from the first of those offsets.
   */
  final byte[] readValues(Blob pack, List<PackedValue> range) throws IOException {
    int startOffset = range.getFirst().offset();
    int length = range.getLast().offset() + range.getLast().value().length() - startOffset;
    byte[] bytes = getBuffer(length);
    repository
        .store()
        .readRange(
            RepositoryFormat.checkPath(resolveBlob(pack.name())), startOffset, bytes, length);
    for (PackedValue packed : range) {
      if (RepositoryFormat.computeChecksum(
              bytes, packed.offset() - startOffset, packed.value().length())
          != packed.checksum()) {
        throw createCorruption(pack);
      }
    }
    return bytes;
  }

  private CorruptDataException createCorruption(Blob blob) {
    return new CorruptDataException("blob [" + resolveBlob(blob.name()) + "] fails its checksum");
  }

  /** Returns at least {@code length} bytes, which the next call can return again. */
  final byte[] getBuffer(int length) {
    if (buffer.length < length) {
      buffer = new byte[length];
    }
    return buffer;
  }
}
