package wulan.snapshot.repository;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreImport;
import wulan.runtime.ShardId;
import wulan.snapshot.repository.RepositoryFormat.Blob;
import wulan.snapshot.repository.RepositoryFormat.PackedValue;
import wulan.snapshot.repository.RepositoryFormat.ShardManifest;
import wulan.snapshot.repository.RepositoryFormat.StoredFile;
import wulan.state.backup.ShardOutcome;

/** Builds a store from the snapshot of a shard. It verifies every byte before it stores it. */
public final class ShardDownload extends ShardTransfer {
  /** One request reads past this many unused bytes of a pack, which is faster than two requests. */
  private static final int MAX_GAP_BYTES = 1 << 20;

  private static final Comparator<PackedValue> READ_ORDER =
      Comparator.<PackedValue>comparingInt(packed -> packed.value().getGroup())
          .thenComparingInt(PackedValue::packIndex)
          .thenComparingInt(PackedValue::offset);

  private final ShardOutcome stored;
  private final StoreImport target;
  private List<Blob> packs = List.of();

  /** Takes ownership of {@code target}. {@code stored} is the outcome of the shard's upload. */
  public ShardDownload(
      Repository repository, ShardId storedShard, ShardOutcome stored, StoreImport target) {
    super(repository, storedShard);
    this.stored = stored;
    this.target = target;
    plannedBytes.set(stored.total().bytes());
    steps.add(this::planDownload);
  }

  @Override
  public void close() throws IOException {
    target.close();
  }

  /** If the root is missing too, the repository is not mounted, and the blob can return. */
  @Override
  long runCheckedStep(Step step) throws IOException {
    try {
      return step.runStep();
    } catch (NoSuchFileException exception) {
      throw repository.store().readRegister(RepositoryFormat.ROOT_NAME) == null
          ? new RepositoryUnavailableException(exception)
          : exception;
    }
  }

  private long planDownload() throws IOException {
    ShardManifest manifest =
        repository.readRecord(resolveBlob(stored.manifestName()), RepositoryFormat.MANIFEST);
    packs = manifest.packs();
    for (StoredFile file : manifest.files()) {
      long offset = 0;
      for (Blob part : file.parts()) {
        long partOffset = offset;
        steps.add(() -> restorePart(file.file(), partOffset, part));
        offset += part.length();
      }
    }
    manifest.valueTables().forEach(table -> steps.add(() -> planValues(table)));
    steps.add(this::installStore);
    return 0;
  }

  private long restorePart(StoreFile file, long fileOffset, Blob part) throws IOException {
    target.writeFile(file, readPart(file, fileOffset, part), (int) part.length());
    return part.length();
  }

  /** Puts the reads of one table's values before the next table, so that one is in memory. */
  private long planValues(Blob table) throws IOException {
    List<PackedValue> values =
        repository
            .readRecord(resolveBlob(table.name()), RepositoryFormat.VALUE_TABLE)
            .values()
            .stream()
            .sorted(READ_ORDER)
            .toList();
    List<Step> reads = new ArrayList<>();
    for (int from = 0, to = 1; from < values.size(); from = to++) {
      // Equal values share their bytes in a pack, so a short range can hold any number of them.
      long valueBytes = values.get(from).value().length();
      while (to < values.size()
          && valueBytes < RepositoryFormat.BLOB_BYTES
          && continuesRange(values.get(to - 1), values.get(to))) {
        valueBytes += values.get(to++).value().length();
      }
      List<PackedValue> range = values.subList(from, to);
      reads.add(() -> restoreValues(range));
    }
    reads.reversed().forEach(steps::addFirst);
    return table.length();
  }

  private static boolean continuesRange(PackedValue previous, PackedValue next) {
    return next.packIndex() == previous.packIndex()
        && next.offset() >= previous.offset()
        && next.offset() - previous.offset() - previous.value().length() <= MAX_GAP_BYTES;
  }

  private long restoreValues(List<PackedValue> range) throws IOException {
    byte[] buffer = readValues(packs.get(range.getFirst().packIndex()), range);
    long valueBytes = 0;
    for (PackedValue packed : range) {
      target.writeValue(packed.value(), buffer, packed.offset() - range.getFirst().offset());
      valueBytes += packed.value().length();
    }
    return valueBytes;
  }

  private long installStore() throws IOException {
    target.installStore();
    setOutcome(new ShardOutcome("", stored.lastTerm(), stored.total(), stored.total(), 0, 0, null));
    return 0;
  }
}
