package wulan.coordinator.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.coordinator.repository.RepositoryFormat.Blob;
import wulan.coordinator.repository.RepositoryFormat.PackedValue;
import wulan.coordinator.repository.RepositoryFormat.ShardManifest;
import wulan.coordinator.repository.RepositoryFormat.StoredFile;
import wulan.coordinator.repository.RepositoryFormat.ValueTable;
import wulan.replication.ShardStore;
import wulan.replication.StoreFile;
import wulan.replication.backup.StoreExport;
import wulan.replication.log.TermHistory;
import wulan.runtime.ByteChunk;
import wulan.runtime.CorruptDataException;
import wulan.runtime.ShardId;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;

/** Writes the files and the large values of an export that the parent snapshot lacks. */
public final class ShardUpload extends ShardTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(ShardUpload.class);

  /** About the heap that an upload takes for each large value of its shard. */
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
  private List<StoreExport.Value> values = List.of();

  /** The position of each of {@link #values}, or null until it is uploaded. */
  private @Nullable PackedValue[] positions = new PackedValue[0];

  private int blobCount;

  /** Takes ownership of {@code export}. The upload fails if it needs over {@code maxHeapBytes}. */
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
    maxValueCount = Math.clamp(maxHeapBytes / HEAP_BYTES_PER_VALUE, 0, Integer.MAX_VALUE);
    steps.add(this::planUpload);
  }

  @Override
  public void close() throws IOException {
    export.close();
  }

  private long planUpload() throws IOException {
    checkMarker();
    values = export.listValues(maxValueCount);
    ValuePlan plan = new ValuePlan(values);
    SortedMap<String, Long> storedLengths = repository.store().listBlobs(getDirectory());
    Predicate<Blob> isStored =
        blob -> storedLengths.getOrDefault(blob.name(), -1L) == blob.length();
    ShardManifest parent;
    try {
      parent = readParent(plan, isStored);
    } catch (CorruptDataException | NoSuchFileException exception) {
      LOG.warn(
          "shard {}: uploading everything, because the previous snapshot is damaged: {}",
          shardId,
          exception.toString());
      parent = NO_PARENT;
      plan = new ValuePlan(values);
    }
    for (StoreFile file : export.listFiles()) {
      files.add(
          parent.files().stream()
              .filter(
                  stored ->
                      hasEqualBytes(stored.file(), file)
                          && stored.parts().stream().allMatch(isStored))
              .findAny()
              .orElseGet(() -> planFile(file)));
    }
    positions = plan.selectPositions(parent.packs(), packs);
    planPacks();
    for (int from = 0; from < values.size(); from += MAX_TABLE_VALUE_COUNT) {
      int firstIndex = from;
      steps.add(() -> writeTable(firstIndex));
    }
    steps.add(this::writeManifest);
    return 0;
  }

  /** A node whose path is not the shared file system would upload blobs that no other can read. */
  private void checkMarker() throws IOException {
    try {
      repository.store().readBlob(RepositoryFormat.formatMarkerName(run.sequence(), run.id()));
    } catch (NoSuchFileException _) {
      throw new IOException(
          "the repository lacks the marker of the snapshot: the snapshot was deleted, or this node's location is not the one that the master uses");
    }
  }

  /** Returns the parent's manifest, and offers its values in stored packs to {@code plan}. */
  private ShardManifest readParent(ValuePlan plan, Predicate<Blob> isStored) throws IOException {
    String contentName = run.parents().get(shardId.index());
    if (contentName == null) {
      return NO_PARENT;
    }
    ShardOutcome outcome =
        repository.readIndex(contentName, shardId.index()).shards().get(shardId.number());
    ShardManifest parent =
        repository.readRecord(resolveBlob(outcome.manifestName()), RepositoryFormat.MANIFEST);
    List<Boolean> storedPacks = parent.packs().stream().map(isStored::test).toList();
    for (Blob table : parent.valueTables()) {
      repository
          .readRecord(resolveBlob(table.name()), RepositoryFormat.VALUE_TABLE)
          .values()
          .stream()
          .filter(value -> storedPacks.get(value.packIndex()))
          .forEach(plan::addStoredValue);
    }
    return parent;
  }

  private static boolean hasEqualBytes(StoreFile first, StoreFile second) {
    return first.name().equals(second.name())
        && first.length() == second.length()
        && Arrays.equals(first.blockChecksums(), second.blockChecksums());
  }

  private StoredFile planFile(StoreFile file) {
    List<Blob> parts = new ArrayList<>();
    for (long offset = 0; offset < file.length(); offset += RepositoryFormat.BLOB_BYTES) {
      long partOffset = offset;
      Blob part = planBlob("file", Math.min(RepositoryFormat.BLOB_BYTES, file.length() - offset));
      parts.add(part);
      steps.add(() -> writePart(file, partOffset, part));
    }
    return new StoredFile(file, parts);
  }

  private void planPacks() {
    int firstIndex = 0;
    long length = 0;
    for (int index = 0; index <= values.size(); index++) {
      int valueLength =
          index < values.size() && positions[index] == null ? values.get(index).length() : 0;
      if (length > 0
          && (index == values.size() || length + valueLength > RepositoryFormat.BLOB_BYTES)) {
        int from = firstIndex;
        int to = index;
        int packIndex = packs.size();
        packs.add(planBlob("values", length));
        steps.add(() -> writePack(packIndex, from, to));
        firstIndex = index;
        length = 0;
      }
      length += valueLength;
    }
  }

  private Blob planBlob(String kind, long length) {
    plannedBytes.addAndGet(length);
    return new Blob(createBlobName(kind), length);
  }

  private String createBlobName(String kind) {
    return attemptName + "-" + kind + "-" + blobCount++;
  }

  private long writePart(StoreFile file, long fileOffset, Blob part) throws IOException {
    int length = (int) part.length();
    byte[] buffer = getBuffer(length);
    for (int offset = 0; offset < length; offset += ByteChunk.MAX_BYTES) {
      ByteChunk chunk =
          export.readFile(
              file.name(), fileOffset + offset, Math.min(ByteChunk.MAX_BYTES, length - offset));
      chunk.bytes().get(0, buffer, offset, chunk.getLength());
      chunk.releaseBuffer();
    }
    repository.store().writeBlob(resolveBlob(part.name()), buffer, length);
    return length;
  }

  /** Writes the values without a position among those from index {@code from} to {@code to}. */
  private long writePack(int packIndex, int from, int to) throws IOException {
    Blob pack = packs.get(packIndex);
    byte[] buffer = getBuffer(Math.toIntExact(pack.length()));
    int offset = 0;
    for (int index = from; index < to; index++) {
      if (positions[index] == null) {
        StoreExport.Value value = values.get(index);
        export.readValue(value, buffer, offset);
        int checksum = RepositoryFormat.computeChecksum(buffer, offset, value.length());
        positions[index] = new PackedValue(value, packIndex, offset, checksum);
        offset += value.length();
      }
    }
    repository.store().writeBlob(resolveBlob(pack.name()), buffer, offset);
    return offset;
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
    valueTables.add(new Blob(name, length));
    plannedBytes.addAndGet(length);
    return length;
  }

  private long writeManifest() throws IOException {
    String name = createBlobName("manifest");
    ShardManifest manifest = new ShardManifest(files, valueTables, packs);
    repository.writeRecord(resolveBlob(name), RepositoryFormat.MANIFEST, manifest);
    checkMarker();
    ShardStore.Commit commit = export.getCommit();
    long totalBytes =
        files.stream().mapToLong(stored -> stored.file().length()).sum()
            + valueTables.stream().mapToLong(Blob::length).sum()
            + values.stream().mapToLong(StoreExport.Value::length).sum();
    long lastTerm = TermHistory.fromMetadata(commit.metadata()).getTerm(commit.seqNo());
    ShardOutcome.Size total = new ShardOutcome.Size(manifest.listBlobs().size() + 1, totalBytes);
    setOutcome(
        new ShardOutcome(
            name, lastTerm, total, new ShardOutcome.Size(blobCount, movedBytes.get()), 0, 0, null));
    return 0;
  }
}
