package wulan.consensus;

import static java.util.Objects.requireNonNull;
import static wulan.consensus.MirroredFile.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;

/**
 * An append-only file of records, at one fsync a record. Every method blocks; one caller at a time.
 *
 * <p>Layout: the layout version (4 bytes), then frames. A frame is the payload length, the CRC32C
 * of the payload, the CRC32C of those 8 bytes, and a record that starts with its format version. In
 * layout 1, which release 0.1.0 wrote, a record names no version. Each frame is fsynced before the
 * next is written, so only the last one can be torn. The mirrored layout is layout 2 in a {@link
 * MirroredFile}, and a frame is valid if either copy is.
 */
public final class FrameFile<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameFile.class);
  private static final int LAYOUT_VERSION = 2;

  /** No corrupt bit turns this into another version. */
  private static final int MIRRORED_LAYOUT_VERSION = 0x57_52_46_33;

  private static final int FRAME_HEADER_BYTES = 12;
  private static final int ZERO_CHUNK_BYTES = 256 << 10;

  /**
   * The valid prefix of the file.
   *
   * @param damaged whether a frame that was once durable is invalid
   */
  public record Content<T>(List<T> records, boolean damaged) {}

  /** All bytes of a file, with zeros for the block at {@code unreadableOffset}, which can be -1. */
  private record StoredBytes(ByteBuffer bytes, int unreadableOffset) {}

  private final Disk disk;
  private final String name;
  private final IntSupplier formatVersion;
  private final Codec<T> codec;
  private final int reservedBytes;
  private @Nullable DiskFile file;
  private long size;
  private boolean mirroringEnabled;

  /** The layout of the current file. */
  private boolean mirrored;

  /**
   * The length up to which both the file and the temporary file of the next rewrite are allocated.
   */
  private long allocatedBytes;

  private volatile boolean shortOfSpace;

  /**
   * The file is padded with zeros to about twice its records' size plus {@code reservedBytes}, and
   * as much is allocated for the next rewrite. Records within that size can then be written on a
   * full disk.
   */
  public FrameFile(Disk disk, String name, Class<T> type, int reservedBytes) {
    this(disk, name, type, reservedBytes, () -> FormatVersions.BASE);
  }

  /** {@code formatVersion} supplies the version in which each record is written. */
  FrameFile(Disk disk, String name, Class<T> type, int reservedBytes, IntSupplier formatVersion) {
    this.formatVersion = formatVersion;
    this.reservedBytes = reservedBytes;
    this.disk = disk;
    this.name = name;
    this.codec = RecordCodec.getCodec(type);
  }

  /**
   * Fsyncs and reads the file. A last record whose own fsync failed can still be lost with the page
   * cache. The next write must be a rewrite.
   */
  public Content<T> readRecords() throws IOException {
    return readFrames(false);
  }

  /**
   * Like {@link #readRecords}, but writes the last frame again, so that all records are durable.
   */
  Content<T> recoverRecords() throws IOException {
    return readFrames(true);
  }

  private Content<T> readFrames(boolean rewritesLastFrame) throws IOException {
    if (!disk.listFiles().contains(name)) {
      return new Content<>(List.of(), false);
    }
    StoredBytes storedBytes;
    try (DiskFile existingFile = disk.openFile(name)) {
      existingFile.syncFile();
      storedBytes = readFile(existingFile);
    }
    ByteBuffer stored = storedBytes.bytes();
    disk.syncDirectory();
    boolean isMirrored = isMirrored(stored);
    mirrored = isMirrored;
    int layoutVersion = isMirrored ? LAYOUT_VERSION : readInt(stored, 0);
    // The marker of the data directory has already refused the layouts of later releases.
    if (layoutVersion != 1 && layoutVersion != LAYOUT_VERSION) {
      return new Content<>(List.of(), true);
    }
    List<ByteBuffer> copies = isMirrored ? MirroredFile.splitCopies(stored) : List.of(stored);
    List<T> records = new ArrayList<>();
    int offset = Integer.BYTES;
    ByteBuffer lastFrame = null;
    for (ByteBuffer frame; (frame = findFrame(copies, offset)) != null; offset += frame.limit()) {
      byte[] payload = new byte[frame.limit() - FRAME_HEADER_BYTES];
      frame.get(FRAME_HEADER_BYTES, payload);
      records.add(
          layoutVersion == 1
              ? codec.decodeValue(payload, FormatVersions.FIRST)
              : codec.decodeVersioned(payload, "file " + name));
      lastFrame = frame;
    }
    if (rewritesLastFrame && lastFrame != null) {
      rewriteBlocks(storedBytes, offset - lastFrame.limit(), offset);
    }
    // The first frame is durable before the file has its name, so it is never torn.
    boolean damaged =
        records.isEmpty()
            || IntStream.range(offset, copies.getFirst().limit())
                .anyMatch(start -> findFrame(copies, start) != null);
    return new Content<>(records, damaged);
  }

  /**
   * Writes the readable blocks that have the content from {@code startOffset} to {@code endOffset}
   * again. A failed fsync can leave its pages cached and marked clean, so that no later one writes
   * them.
   */
  private void rewriteBlocks(StoredBytes stored, int startOffset, int endOffset)
      throws IOException {
    int strideBytes = mirrored ? 2 * BLOCK_BYTES : BLOCK_BYTES;
    int storedEnd =
        Math.min(stored.bytes().limit(), Math.ceilDiv(endOffset, BLOCK_BYTES) * strideBytes);
    try (DiskFile existingFile = disk.openFile(name)) {
      for (int offset = startOffset / BLOCK_BYTES * strideBytes;
          offset < storedEnd;
          offset += BLOCK_BYTES) {
        if (offset != stored.unreadableOffset()) {
          existingFile.writeBytes(
              offset, stored.bytes().slice(offset, Math.min(BLOCK_BYTES, storedEnd - offset)));
        }
      }
      existingFile.syncFile();
    }
  }

  /** Tolerates one unreadable block of a mirrored file. */
  private StoredBytes readFile(DiskFile file) throws IOException {
    int length = Math.toIntExact(file.getSize());
    try {
      return new StoredBytes(ByteBuffer.wrap(file.readBytes(0, length)), -1);
    } catch (IOException exception) {
      ByteBuffer stored = ByteBuffer.allocate(length);
      int failureCount = 0;
      int unreadableOffset = -1;
      for (int offset = 0; offset < length && failureCount <= 1; offset += BLOCK_BYTES) {
        try {
          stored.put(offset, file.readBytes(offset, Math.min(BLOCK_BYTES, length - offset)));
        } catch (IOException _) {
          failureCount++;
          unreadableOffset = offset;
        }
      }
      if (failureCount > 1 || !isMirrored(stored)) {
        throw new CorruptDataException(
            "cannot read the file " + name + ": " + exception.getMessage());
      }
      return new StoredBytes(stored, unreadableOffset);
    }
  }

  private static boolean isMirrored(ByteBuffer stored) {
    return readInt(stored, 0) == MIRRORED_LAYOUT_VERSION
        || readInt(stored, BLOCK_BYTES) == MIRRORED_LAYOUT_VERSION;
  }

  /** Returns 0 past the end of {@code bytes}. */
  private static int readInt(ByteBuffer bytes, int offset) {
    return bytes.limit() < offset + Integer.BYTES ? 0 : bytes.getInt(offset);
  }

  private static DiskFile wrapFile(DiskFile file, boolean isMirrored) {
    return isMirrored ? new MirroredFile(file) : file;
  }

  /** Returns the frame at {@code offset} of the first copy in which it is valid, or null. */
  private static @Nullable ByteBuffer findFrame(List<ByteBuffer> copies, int offset) {
    for (ByteBuffer copy : copies) {
      int length = measureFrame(copy, offset);
      if (length > 0) {
        return copy.slice(offset, FRAME_HEADER_BYTES + length);
      }
    }
    return null;
  }

  /** Selects the layout that survives one bad sector for the first rewrite that has its space. */
  void enableMirroring() {
    mirroringEnabled = true;
  }

  /** Returns whether mirroring is enabled, and still needs a rewrite. */
  boolean isMirroringPending() {
    return mirroringEnabled && !mirrored;
  }

  /**
   * Appends {@code record} or, with {@code rewrite}, atomically replaces the file by one that holds
   * only {@code record}. It is durable on return.
   */
  public void writeRecord(T record, boolean rewrite) throws IOException {
    byte[] payload = codec.encodeVersioned(record, formatVersion.getAsInt());
    if (rewrite) {
      rewriteFile(payload);
    } else {
      size = writeFrame(requireNonNull(file), size, payload);
    }
    if (allocatedBytes < size + (size + reservedBytes) / 2) {
      reserveSpace();
    }
  }

  private void rewriteFile(byte[] payload) throws IOException {
    if (file != null) {
      file.close();
    }
    disk.reclaimReplacedFile(getTemporaryName(), name);
    mirrored =
        mirroringEnabled
            && (mirrored
                || reserveMirrorSpace(Integer.BYTES + FRAME_HEADER_BYTES + payload.length));
    try (DiskFile temporaryFile = disk.openFile(getTemporaryName())) {
      // It can have the frames of an earlier file, which must not follow the new one.
      long length = temporaryFile.getSize();
      long lastBlockOffset = length / BLOCK_BYTES * BLOCK_BYTES;
      writeZeros(temporaryFile, 0, lastBlockOffset);
      if (lastBlockOffset < length) {
        temporaryFile.overwriteBlocks(
            lastBlockOffset, ByteBuffer.allocate((int) (length - lastBlockOffset)));
      }
      DiskFile content = wrapFile(temporaryFile, mirrored);
      int layoutVersion = mirrored ? MIRRORED_LAYOUT_VERSION : LAYOUT_VERSION;
      content.writeBytes(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, layoutVersion));
      size = writeFrame(content, Integer.BYTES, payload);
    }
    disk.exchangeFiles(getTemporaryName(), name);
    file = wrapFile(disk.openFile(name), mirrored);
    allocatedBytes = 0;
  }

  /**
   * Extends the file and the temporary file to their reserved length in the mirrored layout for
   * {@code contentBytes}, and returns whether the disk had that space.
   */
  private boolean reserveMirrorSpace(long contentBytes) throws IOException {
    long length = 2 * Math.ceilDiv(2 * contentBytes + reservedBytes, BLOCK_BYTES) * BLOCK_BYTES;
    for (String fileName :
        disk.listFiles().contains(name)
            ? List.of(getTemporaryName(), name)
            : List.of(getTemporaryName())) {
      try (DiskFile target = disk.openFile(fileName)) {
        extendFile(target, length);
      } catch (IOException exception) {
        LOGGER.warn(
            "cannot reserve {} bytes to mirror the file {}: {}",
            length,
            name,
            exception.toString());
        return false;
      }
    }
    return true;
  }

  /** Returns whether the last attempt to extend the padding has failed. Thread-safe. */
  boolean isShortOfSpace() {
    return shortOfSpace;
  }

  /** A failure is not an error, and the next write tries again. */
  private void reserveSpace() {
    long length = 2 * size + reservedBytes;
    try (DiskFile temporaryFile = wrapFile(disk.openFile(getTemporaryName()), mirrored)) {
      for (DiskFile target : List.of(requireNonNull(file), temporaryFile)) {
        extendFile(target, length);
      }
      // A rewrite has created or renamed the temporary file.
      disk.syncDirectory();
      allocatedBytes = length;
      shortOfSpace = false;
    } catch (IOException exception) {
      shortOfSpace = true;
      LOGGER.debug("cannot reserve {} bytes for file {}", length, name, exception);
    }
  }

  /** Pads {@code target} with zeros. A power loss would release blocks that are not fsynced. */
  private static void extendFile(DiskFile target, long length) throws IOException {
    long currentLength = target.getSize();
    if (currentLength < length) {
      writeZeros(target, currentLength, length);
      target.syncFile();
    }
  }

  private static void writeZeros(DiskFile target, long startOffset, long endOffset)
      throws IOException {
    for (long offset = startOffset; offset < endOffset; offset += ZERO_CHUNK_BYTES) {
      target.writeBytes(
          offset, ByteBuffer.allocate((int) Math.min(ZERO_CHUNK_BYTES, endOffset - offset)));
    }
  }

  private String getTemporaryName() {
    return name + ".tmp";
  }

  /** Writes and fsyncs a frame at {@code position}, and returns its end. */
  private static long writeFrame(DiskFile destination, long position, byte[] payload)
      throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + payload.length);
    frame.putInt(payload.length).putInt(computeChecksum(ByteBuffer.wrap(payload)));
    frame.putInt(computeChecksum(frame.slice(0, 8))).put(payload).flip();
    destination.writeBytes(position, frame);
    destination.syncFile();
    return position + frame.capacity();
  }

  /** Returns the payload length of the frame at {@code offset}, or 0 if there is no valid frame. */
  private static int measureFrame(ByteBuffer bytes, int offset) {
    int payloadOffset = offset + FRAME_HEADER_BYTES;
    if (payloadOffset > bytes.limit()) {
      return 0;
    }
    int length = bytes.getInt(offset);
    boolean valid =
        length > 0
            && length <= bytes.limit() - payloadOffset
            && bytes.getInt(offset + 8) == computeChecksum(bytes.slice(offset, 8))
            && bytes.getInt(offset + 4) == computeChecksum(bytes.slice(payloadOffset, length));
    return valid ? length : 0;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
