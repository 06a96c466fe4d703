package wulan.engine.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.replication.ShardStore.Commit;
import wulan.replication.ShardStore.PinnedCommit;
import wulan.replication.ShardStore.StoreFile;
import wulan.runtime.CorruptDataException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

/**
 * A store's last commit: a file {@code commit-GENERATION} that lists the segment files and their
 * live documents. Renaming that file into place is the atomic step. One thread at a time writes
 * commits; the other methods are thread-safe.
 */
final class CommitLog {
  /** A segment file. {@code liveDocs} is empty if all of its documents are live. */
  record SegmentEntry(String name, byte[] liveDocs) {
    static SegmentEntry describeSegment(String name, @Nullable FixedBitSet liveDocs) {
      long[] words = liveDocs == null ? new long[0] : liveDocs.getBits();
      ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
      bytes.asLongBuffer().put(words);
      return new SegmentEntry(name, bytes.array());
    }

    void applyDeletions(DiskSegment segment) throws IOException {
      if (liveDocs.length == 0) {
        return;
      }
      long[] words = new long[liveDocs.length / Long.BYTES];
      ByteBuffer.wrap(liveDocs).asLongBuffer().get(words);
      FixedBitSet live = new FixedBitSet(words, segment.getDocCount());
      for (int doc = 0; doc < live.length(); doc++) {
        int record = live.get(doc) ? Segment.NONE : segment.getRecord(doc);
        if (record != Segment.NONE) {
          segment.deleteRecord(record);
        }
      }
    }
  }

  /**
   * The content of a commit file.
   *
   * @param elapsedMillis the shard's time at the last operation, against which tombstones expire
   */
  record Manifest(long seqNo, long elapsedMillis, byte[] metadata, List<SegmentEntry> segments) {}

  private static final String FORMAT_NAME = "WulanCommit";
  private static final int FORMAT_VERSION = 2;
  private static final String FILE_PREFIX = "commit-";
  private static final String PENDING_PREFIX = "pending-";
  private static final Codec<Manifest> CODEC = RecordCodec.getCodec(Manifest.class);

  private final SegmentFiles files;
  private final Directory directory;
  private long generation;

  // Written under the lock.
  private volatile Commit lastCommit = new Commit(-1, new byte[0]);
  private volatile List<String> lastFileNames = List.of();

  CommitLog(SegmentFiles files) {
    this.files = files;
    directory = files.getDirectory();
  }

  /** Reads the last commit, or writes the first one into a directory without data. */
  Manifest recoverManifest() throws IOException {
    List<String> names = List.of(directory.listAll());
    generation = findGeneration(names);
    if (generation > 0) {
      Manifest manifest = readManifest(directory, generation);
      // The process can have died between the rename and the fsync of the directory.
      directory.syncMetaData();
      adoptCommit(manifest);
      return manifest;
    }
    if (!names.stream().allMatch(name -> name.startsWith(PENDING_PREFIX))) {
      throw new CorruptDataException(files.getPath() + " has no commit file, but has " + names);
    }
    files.deleteUnreferencedFiles();
    Manifest empty = new Manifest(-1, 0, new byte[0], List.of());
    writeCommit(empty);
    return empty;
  }

  /** Makes {@code manifest} durable. The caller retains its segment files during the call. */
  void writeCommit(Manifest manifest) throws IOException {
    String name = FILE_PREFIX + ++generation;
    String pendingName = PENDING_PREFIX + name;
    try (IndexOutput output = directory.createOutput(pendingName, IOContext.DEFAULT)) {
      CodecUtil.writeHeader(output, FORMAT_NAME, FORMAT_VERSION);
      byte[] bytes = CODEC.encodeValue(manifest);
      output.writeBytes(bytes, bytes.length);
      CodecUtil.writeFooter(output);
    }
    List<String> newSegments =
        manifest.segments().stream()
            .map(SegmentEntry::name)
            .filter(file -> !lastFileNames.contains(file))
            .toList();
    if (!newSegments.isEmpty()) {
      directory.sync(newSegments);
      directory.syncMetaData();
    }
    directory.sync(List.of(pendingName));
    // Retained first: after a failed rename or fsync, either commit can be the one that survives.
    newSegments.forEach(files::retainFile);
    directory.rename(pendingName, name);
    directory.syncMetaData();
    adoptCommit(manifest);
    newSegments.forEach(files::releaseFile);
  }

  Commit getLastCommit() {
    return lastCommit;
  }

  synchronized PinnedCommit pinLastCommit() throws IOException {
    List<StoreFile> storeFiles = new ArrayList<>();
    for (String name : lastFileNames) {
      storeFiles.add(describeFile(name));
    }
    lastFileNames.forEach(files::retainFile);
    return new Pin(List.copyOf(storeFiles));
  }

  List<String> getLastFileNames() {
    return lastFileNames;
  }

  StoreFile describeFile(String name) throws IOException {
    try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
      return new StoreFile(name, input.length(), CodecUtil.retrieveChecksum(input));
    }
  }

  private synchronized void adoptCommit(Manifest manifest) {
    List<String> previousNames = lastFileNames;
    lastFileNames =
        Stream.concat(
                Stream.of(FILE_PREFIX + generation),
                manifest.segments().stream().map(SegmentEntry::name))
            .toList();
    lastCommit = new Commit(manifest.seqNo(), manifest.metadata());
    lastFileNames.forEach(files::retainFile);
    previousNames.forEach(files::releaseFile);
  }

  /** Returns the last commit in {@code directory}, or null, and changes no file. */
  static @Nullable Commit readLastCommit(Directory directory) throws IOException {
    long lastGeneration = findGeneration(List.of(directory.listAll()));
    if (lastGeneration == 0) {
      return null;
    }
    Manifest manifest = readManifest(directory, lastGeneration);
    return new Commit(manifest.seqNo(), manifest.metadata());
  }

  private static long findGeneration(List<String> names) {
    return names.stream()
        .filter(name -> name.matches(FILE_PREFIX + "\\d{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(FILE_PREFIX.length())))
        .max()
        .orElse(0);
  }

  private static Manifest readManifest(Directory directory, long generation) throws IOException {
    try (IndexInput input = directory.openInput(FILE_PREFIX + generation, IOContext.READONCE)) {
      CodecUtil.checksumEntireFile(input);
      int version = CodecUtil.checkHeader(input, FORMAT_NAME, 1, FORMAT_VERSION);
      byte[] bytes =
          new byte
              [Math.toIntExact(input.length() - input.getFilePointer() - CodecUtil.footerLength())];
      input.readBytes(bytes, 0, bytes.length);
      Manifest manifest = CODEC.decodeValue(bytes);
      // Version 1 has a wall time in the position of the elapsed time.
      return version == 1
          ? new Manifest(manifest.seqNo(), 0, manifest.metadata(), manifest.segments())
          : manifest;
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
    public byte[] readFile(String name, long offset, int length) throws IOException {
      if (storeFiles.stream().noneMatch(file -> file.name().equals(name))) {
        throw new NoSuchFileException(name);
      }
      return CopyIo.DEFAULT.readRange(files.getPath().resolve(name), offset, length);
    }

    @Override
    public void close() {
      if (released.compareAndSet(false, true)) {
        storeFiles.forEach(file -> files.releaseFile(file.name()));
      }
    }
  }
}
