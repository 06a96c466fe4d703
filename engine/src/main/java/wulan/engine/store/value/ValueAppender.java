package wulan.engine.store.value;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.AppendableFile;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.OverflowBudget;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.file.SyncSchedule;
import wulan.engineapi.store.StoreRefusedException;

/**
 * Appends values to new files, where they can be read at once. It never appends to a file of an
 * earlier process, so a committed byte is never overwritten. One thread at a time; it is unusable
 * after any exception but a {@link StoreRefusedException}.
 */
public final class ValueAppender implements Closeable {
  private final StoreFiles files;
  private final AtomicInteger nextOrigin;
  private final LongSupplier maxFileBytes;
  private final Consumer<ValueFile> fileListener;
  private final boolean appliesOperations;
  private @Nullable OpenFile openFile;

  private ValueAppender(
      StoreFiles files,
      AtomicInteger nextOrigin,
      LongSupplier maxFileBytes,
      Consumer<ValueFile> fileListener,
      boolean appliesOperations) {
    this.files = files;
    this.nextOrigin = nextOrigin;
    this.maxFileBytes = maxFileBytes;
    this.fileListener = fileListener;
    this.appliesOperations = appliesOperations;
  }

  /**
   * Returns an appender for committed operations. It keeps on the heap what the disk has no room
   * for, and leaves {@link #pollDueSync} to its owner.
   *
   * @param nextOrigin the store's counter of appended files
   * @param fileListener receives each new file before its first value, and retains it
   */
  public static ValueAppender createApplying(
      StoreFiles files,
      AtomicInteger nextOrigin,
      LongSupplier maxFileBytes,
      Consumer<ValueFile> fileListener) {
    return new ValueAppender(files, nextOrigin, maxFileBytes, fileListener, true);
  }

  /** Returns an appender that adds its files to {@code output}, whose owner releases them. */
  public static ValueAppender createCollecting(
      StoreFiles files, AtomicInteger nextOrigin, long maxFileBytes, List<ValueFile> output) {
    return new ValueAppender(
        files,
        nextOrigin,
        () -> maxFileBytes,
        file -> {
          file.retainReference();
          output.add(file);
        },
        false);
  }

  public ValueReference appendValue(byte[] bytes, int offset, int length) throws IOException {
    OpenFile target = prepareFile();
    byte[] frame =
        Compression.compressBytes(
            Compression.getValueCompressor(), bytes, offset, length, ValueFile.CHECKSUM_LENGTH);
    ValueReference reference =
        ValueReference.createReference(target.origin, target.content.getLength(), frame.length);
    ByteBuffer.wrap(frame).putInt(ValueFile.computeChecksum(reference, frame, 0));
    appendFrame(target, frame);
    return reference;
  }

  /**
   * Appends a frame that fails its checksum, in place of a lost value of the document {@code
   * documentId}. It is then treated like any other corrupt value.
   */
  public ValueReference appendLostValue(String documentId) throws IOException {
    OpenFile target = prepareFile();
    byte[] frame = new byte[ValueFile.CHECKSUM_LENGTH];
    ValueReference reference =
        ValueReference.createReference(target.origin, target.content.getLength(), frame.length);
    ByteBuffer.wrap(frame).putInt(~ValueFile.computeChecksum(reference, frame, 0));
    appendFrame(target, frame);
    target.file.markCorrupt(reference, documentId, "it was lost with a corrupt record");
    return reference;
  }

  /** Returns the file that receives the next value, or null. */
  public @Nullable ValueFile getOpenFile() {
    return openFile == null ? null : openFile.file;
  }

  /** Returns the heap of the values that are neither on the disk nor in an overflow budget. */
  public long getBufferedBytes() {
    return openFile == null ? 0 : openFile.content.getBufferedBytes();
  }

  /** Passes the values that the disk has had no room for to {@code budget}. */
  public void moveToOverflow(OverflowBudget budget) throws StoreRefusedException {
    if (openFile != null) {
      openFile.content.moveToOverflow(budget);
    }
  }

  /** Returns how much of the open file no commit includes. */
  public long getUncommittedBytes() {
    return openFile == null ? 0 : openFile.content.getLength() - openFile.file.getEntry().length();
  }

  /** Returns the name of a file that the caller is to sync now, or null. */
  public @Nullable String pollDueSync() {
    OpenFile target = openFile;
    return target != null
            && target.content.getUnwrittenBytes() == 0
            && target.schedule.pollDueSync(target.content.getLength())
        ? target.name
        : null;
  }

  /** Writes the values that the disk has had no room for. */
  public void writeValues() throws StoreRefusedException {
    if (openFile != null) {
      openFile.content.writeChunks();
    }
  }

  /**
   * Extends the open file's entry to all of its values. Like every store file, that prefix ends
   * with the block checksums of the preceding bytes.
   */
  public void prepareCommit() throws StoreRefusedException {
    OpenFile target = openFile;
    if (target != null && getUncommittedBytes() > 0) {
      writeValues();
      target.content.appendChecksumTable();
      target.file.setSizeBytes(target.content.getLength());
      writeValues();
      target.file.setEntry(target.createEntry());
      target.schedule.postponeSync(target.content.getLength());
    }
  }

  /** Completes the open file, so that the next value starts another one. */
  public void sealFile() throws IOException {
    prepareCommit();
    close();
  }

  @Override
  public void close() throws IOException {
    OpenFile target = openFile;
    openFile = null;
    if (target != null) {
      target.content.closeOutput();
    }
  }

  private OpenFile prepareFile() throws IOException {
    if (openFile != null && openFile.content.getLength() >= openFile.maxLength) {
      runWrite(this::sealFile);
    }
    if (openFile == null) {
      openFile = new OpenFile(nextOrigin.getAndIncrement());
    }
    return openFile;
  }

  private void appendFrame(OpenFile target, byte[] frame) throws IOException {
    target.content.appendChunk(frame);
    target.file.setSizeBytes(target.content.getLength());
    runWrite(this::writeValues);
    if (!appliesOperations && pollDueSync() != null) {
      files.getDirectory().syncFile(target.name);
    }
  }

  /** An operation is applied despite a refusal, which the next flush or commit then gets. */
  private void runWrite(IORunnable write) throws IOException {
    try {
      write.run();
    } catch (StoreRefusedException refusal) {
      if (!appliesOperations) {
        throw refusal;
      }
    }
  }

  private final class OpenFile {
    final String name = StoreFiles.createFileName(ValueFile.NAME_PREFIX);
    final long maxLength = maxFileBytes.getAsLong();
    final AppendableFile content = new AppendableFile(files.getDirectory(), name);
    final SyncSchedule schedule = new SyncSchedule();
    final int origin;
    final ValueFile file;

    OpenFile(int origin) throws IOException {
      this.origin = origin;
      file = new ValueFile(files, createEntry(), content);
      fileListener.accept(file);
      file.releaseReference();
      ByteBuffersDataOutput header = new ByteBuffersDataOutput();
      ValueFile.FORMAT.writeHeader(header);
      content.appendChunk(header.toArrayCopy());
    }

    ValueFileEntry createEntry() {
      return new ValueFileEntry(name, content.getLength(), List.of(origin), false);
    }
  }
}
