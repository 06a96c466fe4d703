package wulan.engine.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.FileFormat;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.RedundantRead;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.transfer.VerifiedFiles;
import wulan.engine.store.value.ValueFileEntry;
import wulan.engineapi.store.ShardStore.Commit;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.ByteChunk;

/**
 * A store's last commit: a file {@code commit-GENERATION} with a {@link Manifest}. Renaming that
 * file into place is the atomic step. One thread at a time writes commits; the other methods are
 * thread-safe.
 *
 * <p>The file {@code mirror-GENERATION} has the same manifest, and is read if the commit file is
 * corrupt or unreadable. It is written only after its commit is durable, and is neither synced nor
 * transferred.
 */
final class CommitFiles {
  /** The version in the header is the format version of the manifest. */
  private static final FileFormat FORMAT = new FileFormat("WulanCommit", FormatVersions.BASE);

  private static final Logger LOGGER = LoggerFactory.getLogger(CommitFiles.class);
  private static final String FILE_PREFIX = "commit-";
  private static final String MIRROR_PREFIX = "mirror-";
  private static final String PENDING_PREFIX = "pending-";
  private static final int BUFFER_BYTES = 8192;
  private static final Codec<Manifest> CODEC = RecordCodec.getCodec(Manifest.class);

  private final StoreFiles files;
  private final StoreDirectory directory;
  private long generation;
  private @Nullable String mirrorName;

  // Written under the monitor.
  private volatile Manifest lastManifest = Manifest.EMPTY;
  private volatile List<String> lastFileNames = List.of();

  CommitFiles(StoreFiles files) {
    this.files = files;
    directory = files.getDirectory();
  }

  /** Returns the last commit, or null if {@code directory} has no data. Changes no file. */
  static @Nullable Manifest readLastManifest(StoreDirectory directory) throws IOException {
    List<String> names = directory.listFiles();
    long lastGeneration = findGeneration(names);
    if (lastGeneration > 0) {
      return readCommitOrMirror(directory, lastGeneration);
    }
    if (!names.stream().allMatch(name -> name.startsWith(PENDING_PREFIX))) {
      throw new CorruptDataException(directory.getPath() + " has no commit file, but has " + names);
    }
    return null;
  }

  /** Reads the last commit, or writes the first one into a directory without data. */
  Manifest recoverManifest() throws IOException {
    Manifest manifest = readLastManifest(directory);
    if (manifest == null) {
      files.deleteUnreferencedFiles();
      writeCommit(Manifest.EMPTY);
      return Manifest.EMPTY;
    }
    generation = findGeneration(directory.listFiles());
    // The process can have died between the rename and the fsync of the directory.
    directory.syncNames();
    adoptCommit(manifest);
    if (isCorrupt(directory, FILE_PREFIX + generation)) {
      try {
        writeCommit(manifest);
      } catch (StoreRefusedException refusal) {
        LOGGER.warn("a corrupt commit file stays until the next commit: {}", refusal.getMessage());
      }
    } else if (isCorrupt(directory, MIRROR_PREFIX + generation)) {
      writeMirror(manifest);
    }
    return manifest;
  }

  /**
   * Makes {@code manifest} durable. The caller retains its files during the call.
   *
   * @throws StoreRefusedException if the commit file cannot be written, which changes nothing
   */
  void writeCommit(Manifest manifest) throws IOException {
    String name = FILE_PREFIX + ++generation;
    String pendingName = PENDING_PREFIX + name;
    for (String fileName : manifest.listFileNames()) {
      directory.writeHeapFile(fileName);
    }
    writeManifest(manifest, pendingName);
    List<String> newNames =
        manifest.listFileNames().stream().filter(file -> !lastFileNames.contains(file)).toList();
    for (ValueFileEntry entry : manifest.valueFiles()) {
      if (!newNames.contains(entry.name()) && !lastManifest.valueFiles().contains(entry)) {
        directory.syncFile(entry.name());
      }
    }
    for (String newName : newNames) {
      directory.syncFile(newName);
    }
    if (!newNames.isEmpty()) {
      directory.syncNames();
    }
    directory.syncFile(pendingName);
    // Retained first: after a failed rename or fsync, either commit can be the one that survives.
    newNames.forEach(files::retainFile);
    directory.renameFile(pendingName, name);
    directory.syncNames();
    adoptCommit(manifest);
    newNames.forEach(files::releaseFile);
    writeMirror(manifest);
  }

  Commit getLastCommit() {
    Manifest manifest = lastManifest;
    return new Commit(manifest.seqNo(), manifest.metadata());
  }

  PinnedCommit pinLastCommit() throws IOException {
    Manifest manifest;
    List<String> names;
    synchronized (this) {
      manifest = lastManifest;
      names = lastFileNames;
      names.forEach(files::retainFile);
    }
    try {
      List<StoreFile> storeFiles = new ArrayList<>();
      for (String name : names) {
        storeFiles.add(describeFile(manifest, name, _ -> {}));
      }
      return new Pin(List.copyOf(storeFiles));
    } catch (IOException | RuntimeException exception) {
      names.forEach(files::releaseFile);
      throw exception;
    }
  }

  List<String> getLastFileNames() {
    return lastFileNames;
  }

  /** Describes a file of the last commit; of a value file, the committed prefix. */
  StoreFile describeFile(String name, IOConsumer<Integer> throttle) throws IOException {
    return describeFile(lastManifest, name, throttle);
  }

  private StoreFile describeFile(Manifest manifest, String name, IOConsumer<Integer> throttle)
      throws IOException {
    for (ValueFileEntry entry : manifest.valueFiles()) {
      if (entry.name().equals(name)) {
        return VerifiedFiles.describeFile(directory, name, entry.length(), throttle);
      }
    }
    try (ReadableFile file = new ReadableFile(directory, name)) {
      return VerifiedFiles.describeFile(directory, name, file.readLength(), throttle);
    }
  }

  private synchronized void adoptCommit(Manifest manifest) {
    List<String> previousNames = lastFileNames;
    lastManifest = manifest;
    lastFileNames =
        Stream.concat(Stream.of(FILE_PREFIX + generation), manifest.listFileNames().stream())
            .toList();
    lastFileNames.forEach(files::retainFile);
    previousNames.forEach(files::releaseFile);
    if (mirrorName != null) {
      files.releaseFile(mirrorName);
    }
    mirrorName = MIRROR_PREFIX + generation;
    files.retainFile(mirrorName);
  }

  private static Manifest readCommitOrMirror(StoreDirectory directory, long generation)
      throws IOException {
    return RedundantRead.readWithFallback(
        () -> readManifest(directory, FILE_PREFIX + generation),
        () -> readManifest(directory, MIRROR_PREFIX + generation));
  }

  /** A failure does not fail the commit, because the next commit or open writes a mirror again. */
  private void writeMirror(Manifest manifest) {
    try {
      directory.deleteFile(MIRROR_PREFIX + generation);
      writeManifest(manifest, MIRROR_PREFIX + generation);
    } catch (IOException exception) {
      LOGGER.warn("a commit file has no mirror: {}", exception.toString());
    }
  }

  /** Returns true for a missing file too, and false after a read error, which can be transient. */
  private static boolean isCorrupt(StoreDirectory directory, String name) {
    try {
      readManifest(directory, name);
      return false;
    } catch (IOException exception) {
      return StoreHealth.isCorruption(exception);
    }
  }

  private void writeManifest(Manifest manifest, String name) throws IOException {
    byte[] bytes = CODEC.encodeValue(manifest, FORMAT.version());
    try (OutputStream file = directory.createFile(name);
        IndexOutput output = new OutputStreamIndexOutput(name, name, file, BUFFER_BYTES)) {
      FORMAT.writeHeader(output);
      output.writeBytes(bytes, bytes.length);
      CodecUtil.writeFooter(output);
    } catch (IOException exception) {
      directory.deleteFile(name);
      throw new StoreRefusedException(
          "cannot write %s: %s".formatted(directory.getPath().resolve(name), exception));
    }
  }

  private static long findGeneration(List<String> names) {
    return names.stream()
        .filter(name -> name.matches(FILE_PREFIX + "\\d{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(FILE_PREFIX.length())))
        .max()
        .orElse(0);
  }

  static Manifest readManifest(StoreDirectory directory, String name) throws IOException {
    try (ReadableFile file = new ReadableFile(directory, name)) {
      byte[] bytes = file.readBytes(0, Math.toIntExact(file.readLength()));
      int endOffset = bytes.length - CodecUtil.footerLength();
      CRC32 checksum = new CRC32();
      checksum.update(bytes, 0, Math.max(0, bytes.length - Long.BYTES));
      if (endOffset < FORMAT.getHeaderLength()
          || checksum.getValue() != ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES)) {
        throw new CorruptDataException(file + " fails its checksum");
      }
      return CODEC.decodeValue(
          Arrays.copyOfRange(bytes, FORMAT.getHeaderLength(), endOffset),
          FormatVersions.checkReadable(FORMAT.readVersion(file), file.toString()));
    }
  }

  private final class Pin implements PinnedCommit {
    private final List<StoreFile> storeFiles;
    private final AtomicBoolean released = new AtomicBoolean();

    Pin(List<StoreFile> storeFiles) {
      this.storeFiles = storeFiles;
    }

    @Override
    public List<StoreFile> listFiles() {
      return storeFiles;
    }

    @Override
    public ByteChunk readFile(String name, long offset, int maxLength) throws IOException {
      StoreFile file =
          storeFiles.stream()
              .filter(candidate -> candidate.name().equals(name))
              .findAny()
              .orElseThrow(() -> new NoSuchFileException(name));
      return VerifiedFiles.readBlocks(directory.getPath().resolve(name), file, offset, maxLength);
    }

    @Override
    public void close() {
      if (released.compareAndSet(false, true)) {
        storeFiles.forEach(file -> files.releaseFile(file.name()));
      }
    }
  }
}
