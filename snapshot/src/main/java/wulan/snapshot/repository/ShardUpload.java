package wulan.snapshot.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.replication.log.TermHistory;
import wulan.runtime.ShardId;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.ByteChunk;
import wulan.snapshot.repository.RepositoryFormat.Blob;
import wulan.snapshot.repository.RepositoryFormat.PackedValue;
import wulan.snapshot.repository.RepositoryFormat.ShardManifest;
import wulan.snapshot.repository.RepositoryFormat.StoredFile;
import wulan.snapshot.repository.RepositoryFormat.ValueTable;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;

/**
 * Writes the files and the large values of an export that the parent snapshot lacks. It reads every
 * byte that it reuses, and writes a blob again if that fails its checksum.
 */
public final class ShardUpload extends ShardTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(ShardUpload.class);

  /** About the heap that an upload takes for each large value of a batch. */
  private static final int HEAP_BYTES_PER_VALUE = 160;

  private static final int MAX_TABLE_VALUE_COUNT = 1 << 16;
  private static final ShardManifest NO_PARENT = new ShardManifest(List.of(), List.of(), List.of());

  private final BackupRun.Snapshot run;
  private final ShardId shardId;
  private final StoreExport export;
  private final String attemptName;
  private final int maxValueCount;
  private final List<StoredFile> files = new ArrayList<>();
  private final List<Blob> valueTables = new ArrayList<>();
  private final List<Blob> packs = new ArrayList<>();
  private final List<String> writtenNames = new ArrayList<>();

  /** The current batch. */
  private List<StoreExport.Value> values = List.of();

  /** The position of each of {@link #values}, or null until it is uploaded. */
  private @Nullable PackedValue[] positions = new PackedValue[0];

  private long valueBytes;
  private ShardOutcome.Size writtenSize = ShardOutcome.Size.ZERO;

  /** Takes ownership of {@code export}. It plans the values in batches of {@code maxHeapBytes}. */
  public ShardUpload(
      Repository repository,
      BackupRun.Snapshot run,
      ShardId shardId,
      StoreExport export,
      long attemptId,
      long maxHeapBytes) {
    super(repository, shardId);
    this.run = run;
    this.shardId = shardId;
    this.export = export;
    attemptName = RepositoryFormat.formatAttemptName(run.sequence(), attemptId);
    maxValueCount = Math.clamp(maxHeapBytes / HEAP_BYTES_PER_VALUE, 1, Integer.MAX_VALUE);
    steps.add(this::planUpload);
  }

  @Override
  public void close() throws IOException {
    export.close();
  }

  /** Returns the blobs that it has begun to write. After a failure, nothing refers to them. */
  public List<String> listWrittenNames() {
    return List.copyOf(writtenNames);
  }

  /** Without the mount, a step would write to the local disk. */
  @Override
  long runCheckedStep(Step step) throws IOException {
    checkMarker();
    return step.runStep();
  }

  private long planUpload() throws IOException {
    Predicate<Blob> isStored = listStoredBlobs();
    ShardManifest parent = readParent();
    for (StoreFile file : export.listFiles()) {
      files.add(
          parent.files().stream()
              .filter(
                  stored ->
                      hasEqualBytes(stored.file(), file)
                          && stored.parts().stream().allMatch(isStored))
              .findAny()
              .map(this::planReusedFile)
              .orElseGet(() -> planFile(file)));
    }
    steps.addFirst(() -> planValues(parent, isStored, Long.MIN_VALUE));
    return 0;
  }

  /** Plans as many values from {@code minId} on as fit in the heap, and after those the rest. */
  private long planValues(ShardManifest parent, Predicate<Blob> isStored, long minId)
      throws IOException {
    values = List.of();
    positions = new PackedValue[0];
    values = export.listValues(minId, maxValueCount);
    ValuePlan plan = new ValuePlan(values, parent.packs(), isStored);
    for (Blob table : parent.valueTables()) {
      try {
        repository
            .readRecord(resolveBlob(table.name()), RepositoryFormat.VALUE_TABLE)
            .values()
            .forEach(plan::addStoredValue);
      } catch (CorruptDataException | NoSuchFileException exception) {
        logDamagedParent(exception);
      }
    }
    int firstPackIndex = packs.size();
    positions = plan.selectPositions(packs);
    planReusedPacks(firstPackIndex);
    planPacks();
    for (int from = 0; from < values.size(); from += MAX_TABLE_VALUE_COUNT) {
      int firstIndex = from;
      steps.add(() -> writeTable(firstIndex));
    }
    if (values.size() == maxValueCount) {
      long nextId = values.getLast().id() + 1;
      steps.add(() -> planValues(parent, isStored, nextId));
    } else {
      steps.add(this::writeManifest);
    }
    valueBytes += values.stream().mapToLong(StoreExport.Value::length).sum();
    return 0;
  }

  /** Returns whether a blob exists now, with its size. */
  private Predicate<Blob> listStoredBlobs() throws IOException {
    SortedMap<String, Long> storedLengths = repository.store().listBlobs(getDirectory());
    return blob -> storedLengths.getOrDefault(blob.name(), -1L) == blob.length();
  }

  /** A node whose path is not the shared file system would upload blobs that no other can read. */
  private void checkMarker() throws IOException {
    try {
      repository.store().readBlob(RepositoryFormat.formatMarkerName(run.sequence(), run.id()));
    } catch (NoSuchFileException _) {
      repository.readRoot(); // Throws if the location is not mounted.
      throw new IOException(
          "the repository lacks the marker of the snapshot: the snapshot was deleted, or this node's location is not the one that the master uses");
    }
  }

  private ShardManifest readParent() throws IOException {
    String contentName = run.parents().get(shardId.index());
    if (contentName == null) {
      return NO_PARENT;
    }
    try {
      ShardOutcome outcome =
          repository.readShards(contentName, shardId.index()).get(shardId.number());
      return repository.readRecord(resolveBlob(outcome.manifestName()), RepositoryFormat.MANIFEST);
    } catch (CorruptDataException | NoSuchFileException exception) {
      logDamagedParent(exception);
      return NO_PARENT;
    }
  }

  private void logDamagedParent(IOException exception) {
    LOG.warn(
        "shard {}: uploading unchanged data again, because the previous snapshot is damaged: {}",
        shardId,
        exception.toString());
  }

  private static boolean hasEqualBytes(StoreFile first, StoreFile second) {
    return first.name().equals(second.name())
        && first.length() == second.length()
        && Arrays.equals(first.blockChecksums(), second.blockChecksums());
  }

  private StoredFile planFile(StoreFile file) {
    StoredFile stored = new StoredFile(file, new ArrayList<>());
    for (long offset = 0; offset < file.length(); offset += RepositoryFormat.BLOB_BYTES) {
      long partOffset = offset;
      int partIndex = stored.parts().size();
      stored.parts().add(planBlob(Math.min(RepositoryFormat.BLOB_BYTES, file.length() - offset)));
      steps.add(() -> writePart(stored, partIndex, partOffset));
    }
    return stored;
  }

  private StoredFile planReusedFile(StoredFile parentFile) {
    StoredFile stored = new StoredFile(parentFile.file(), new ArrayList<>());
    long offset = 0;
    for (Blob part : parentFile.parts()) {
      long partOffset = offset;
      int partIndex = stored.parts().size();
      stored.parts().add(part);
      planVerification(
          part,
          () -> readPart(stored.file(), partOffset, part),
          () -> writePart(stored, partIndex, partOffset));
      offset += part.length();
    }
    return stored;
  }

  private void planReusedPacks(int firstPackIndex) {
    List<IntStream.Builder> indicesByPack = packs.stream().map(_ -> IntStream.builder()).toList();
    for (int index = 0; index < positions.length; index++) {
      PackedValue position = positions[index];
      if (position != null) {
        indicesByPack.get(position.packIndex()).add(index);
      }
    }
    for (int index = firstPackIndex; index < packs.size(); index++) {
      int packIndex = index;
      Blob pack = packs.get(packIndex);
      int[] indices = indicesByPack.get(packIndex).build().toArray();
      planVerification(
          pack,
          () ->
              readValues(
                  pack,
                  Arrays.stream(indices)
                      .mapToObj(valueIndex -> requireNonNull(positions[valueIndex]))
                      .sorted(Comparator.comparingInt(PackedValue::offset))
                      .toList()),
          () -> writePack(packIndex, indices));
    }
  }

  /** Reads a reused blob, and throws unless it is intact. */
  private interface Verifier {
    void verifyBlob() throws IOException;
  }

  /**
   * Adds a step that runs {@code replacement} next if the reused {@code blob} is corrupt or
   * unreadable. If the whole repository is unavailable, the replacement fails too.
   */
  private void planVerification(Blob blob, Verifier verifier, Step replacement) {
    plannedBytes.addAndGet(blob.length());
    steps.add(
        () -> {
          try {
            verifier.verifyBlob();
          } catch (IOException exception) {
            LOG.warn(
                "shard {}: uploading the content of blob [{}] again; the earlier snapshots that have it may not be restorable: {}",
                shardId,
                resolveBlob(blob.name()),
                exception.toString());
            plannedBytes.addAndGet(blob.length());
            steps.addFirst(replacement);
          }
          return blob.length();
        });
  }

  private void planPacks() {
    int firstIndex = 0;
    long length = 0;
    for (int index = 0; index <= values.size(); index++) {
      int valueLength =
          index < values.size() && positions[index] == null ? values.get(index).length() : 0;
      if (length > 0
          && (index == values.size() || length + valueLength > RepositoryFormat.BLOB_BYTES)) {
        int[] indices =
            IntStream.range(firstIndex, index)
                .filter(member -> positions[member] == null)
                .toArray();
        int packIndex = packs.size();
        packs.add(planBlob(length));
        steps.add(() -> writePack(packIndex, indices));
        firstIndex = index;
        length = 0;
      }
      length += valueLength;
    }
  }

  /** Returns a placeholder. Each write chooses a new name, so that it can be repeated. */
  private Blob planBlob(long length) {
    plannedBytes.addAndGet(length);
    return new Blob("", length);
  }

  private String createBlobName(String kind) {
    String name = attemptName + "-" + kind + "-" + writtenNames.size();
    writtenNames.add(resolveBlob(name));
    return name;
  }

  private Blob writeBlob(String kind, byte[] bytes, int length) throws IOException {
    String name = createBlobName(kind);
    repository.store().writeBlob(resolveBlob(name), bytes, length);
    return recordWrite(name, length);
  }

  private Blob recordWrite(String name, int length) {
    writtenSize = writtenSize.addSize(new ShardOutcome.Size(1, length));
    return new Blob(name, length);
  }

  private long writePart(StoredFile stored, int partIndex, long fileOffset) throws IOException {
    int length = (int) stored.parts().get(partIndex).length();
    byte[] buffer = getBuffer(length);
    for (int offset = 0; offset < length; offset += ByteChunk.MAX_BYTES) {
      ByteChunk chunk =
          export.readFile(
              stored.file().name(),
              fileOffset + offset,
              Math.min(ByteChunk.MAX_BYTES, length - offset));
      chunk.bytes().get(0, buffer, offset, chunk.getLength());
      chunk.releaseBuffer();
    }
    stored.parts().set(partIndex, writeBlob("file", buffer, length));
    return length;
  }

  /**
   * Writes the values at {@code indices} as the pack {@code packIndex}. Values that shared their
   * bytes in the pack that it replaces share them again, so that it does not grow.
   */
  private long writePack(int packIndex, int[] indices) throws IOException {
    byte[] buffer = getBuffer(Math.toIntExact(packs.get(packIndex).length()));
    Map<Integer, PackedValue> writtenByOldOffset = new HashMap<>();
    PackedValue[] newPositions = new PackedValue[indices.length];
    int length = 0;
    for (int member = 0; member < indices.length; member++) {
      StoreExport.Value value = values.get(indices[member]);
      PackedValue old = positions[indices[member]];
      PackedValue written = old == null ? null : writtenByOldOffset.get(old.offset());
      if (written == null) {
        export.readValue(value, buffer, length);
        int checksum = RepositoryFormat.computeChecksum(buffer, length, value.length());
        written = new PackedValue(value, packIndex, length, checksum);
        length += value.length();
        if (old != null) {
          writtenByOldOffset.put(old.offset(), written);
        }
      }
      newPositions[member] =
          new PackedValue(value, packIndex, written.offset(), written.checksum());
    }
    packs.set(packIndex, writeBlob("values", buffer, length));
    for (int member = 0; member < indices.length; member++) {
      positions[indices[member]] = newPositions[member];
    }
    return length;
  }

  private long writeTable(int firstIndex) throws IOException {
    List<PackedValue> rows =
        IntStream.range(firstIndex, Math.min(values.size(), firstIndex + MAX_TABLE_VALUE_COUNT))
            .mapToObj(index -> requireNonNull(positions[index]))
            .toList();
    String name = createBlobName("table");
    int length =
        repository.writeRecord(
            resolveBlob(name), RepositoryFormat.VALUE_TABLE, new ValueTable(rows));
    valueTables.add(recordWrite(name, length));
    plannedBytes.addAndGet(length);
    return length;
  }

  private long writeManifest() throws IOException {
    String name = createBlobName("manifest");
    ShardManifest manifest = new ShardManifest(files, valueTables, packs);
    repository.writeRecord(resolveBlob(name), RepositoryFormat.MANIFEST, manifest);
    checkMarker();
    // Blobs that were written while the file system was not mounted have gone to the local disk.
    Predicate<Blob> isStored = listStoredBlobs();
    for (Blob blob : manifest.listBlobs()) {
      if (!isStored.test(blob)) {
        throw new IOException(
            "the repository lacks blob [%s]: the snapshot was deleted, or the location was not mounted for a while"
                .formatted(resolveBlob(blob.name())));
      }
    }
    ShardStore.Commit commit = export.getCommit();
    long totalBytes =
        files.stream().mapToLong(stored -> stored.file().length()).sum()
            + valueTables.stream().mapToLong(Blob::length).sum()
            + valueBytes;
    long lastTerm = TermHistory.fromMetadata(commit.metadata()).getTerm(commit.seqNo());
    ShardOutcome.Size total = new ShardOutcome.Size(manifest.listBlobs().size() + 1, totalBytes);
    setOutcome(
        new ShardOutcome(
            name, lastTerm, total, writtenSize.addSize(new ShardOutcome.Size(1, 0)), 0, 0, null));
    return 0;
  }
}
