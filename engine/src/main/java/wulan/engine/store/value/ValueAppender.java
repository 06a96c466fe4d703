package wulan.engine.store.value;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.file.SyncingStream;

/**
 * Appends values to new files, where they can be read at once. It never appends to a file of an
 * earlier process, so a committed byte is never overwritten. One thread at a time; it is unusable
 * after an exception.
 */
public final class ValueAppender implements Closeable {
  private final StoreFiles files;
  private final AtomicInteger nextOrigin;
  private final LongSupplier maxFileBytes;
  private final Consumer<ValueFile> fileListener;
  private @Nullable OpenFile openFile;

  /**
   * Creates an appender without a file.
   *
   * @param nextOrigin the store's counter of appended files
   * @param fileListener receives each new file before its first value, and retains it
   */
  public ValueAppender(
      StoreFiles files,
      AtomicInteger nextOrigin,
      LongSupplier maxFileBytes,
      Consumer<ValueFile> fileListener) {
    this.files = files;
    this.nextOrigin = nextOrigin;
    this.maxFileBytes = maxFileBytes;
    this.fileListener = fileListener;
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
        });
  }

  public ValueReference appendValue(byte[] bytes, int offset, int length) throws IOException {
    OpenFile target = prepareFile();
    byte[] frame =
        Compression.compressBytes(
            Compression.getValueCompressor(), bytes, offset, length, ValueFile.CHECKSUM_LENGTH);
    ValueReference reference =
        ValueReference.createReference(target.origin, target.length, frame.length);
    ByteBuffer.wrap(frame).putInt(ValueFile.computeChecksum(reference.id(), frame));
    target.appendBytes(frame);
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
        ValueReference.createReference(target.origin, target.length, frame.length);
    ByteBuffer.wrap(frame).putInt(~ValueFile.computeChecksum(reference.id(), frame));
    target.appendBytes(frame);
    target.file.markCorrupt(reference, documentId, "it was lost with a corrupt record");
    return reference;
  }

  private OpenFile prepareFile() throws IOException {
    OpenFile target = openFile;
    if (target == null || target.length >= target.maxLength) {
      sealFile();
      target = new OpenFile(nextOrigin.getAndIncrement());
      openFile = target;
    }
    return target;
  }

  /** Returns the file that receives the next value, or null. */
  public @Nullable ValueFile getOpenFile() {
    return openFile == null ? null : openFile.file;
  }

  /**
   * Extends the open file's entry to all of its values. Like every store file, that prefix ends
   * with the block checksums of the preceding bytes.
   */
  public void prepareCommit() throws IOException {
    OpenFile target = openFile;
    if (target != null && target.file.getEntry().length() < target.length) {
      target.stream.writeChecksumTable();
      target.updateLength();
      target.file.setEntry(target.createEntry());
      target.stream.postponeSync();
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
      target.stream.close();
    }
  }

  private final class OpenFile {
    final String name = StoreFiles.createFileName(ValueFile.NAME_PREFIX);
    final long maxLength = maxFileBytes.getAsLong();
    final int origin;
    final SyncingStream stream;
    final ValueFile file;
    long length;

    OpenFile(int origin) throws IOException {
      this.origin = origin;
      stream = new SyncingStream(files.getDirectory(), name);
      try {
        file = new ValueFile(files, createEntry());
        fileListener.accept(file);
        file.releaseReference();
        ByteBuffersDataOutput header = new ByteBuffersDataOutput();
        ValueFile.FORMAT.writeHeader(header);
        appendBytes(header.toArrayCopy());
      } catch (IOException | RuntimeException exception) {
        IOUtils.closeWhileHandlingException(stream);
        throw exception;
      }
    }

    ValueFileEntry createEntry() {
      return new ValueFileEntry(name, length, List.of(origin), false);
    }

    void appendBytes(byte[] bytes) throws IOException {
      stream.write(bytes, 0, bytes.length);
      updateLength();
    }

    void updateLength() {
      length = stream.getLength();
      file.setSizeBytes(length);
    }
  }
}
