package wulan.snapshot.repository;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.disk.CorruptDataException;
import wulan.state.backup.ShardOutcome;

/**
 * Deletes the blobs that no live snapshot of one root refers to. A later snapshot refers only to
 * its own blobs and to those of a live one, so the sweep is safe after any delay. Every method
 * blocks, and different indices can be swept concurrently.
 */
public final class RepositorySweep {
  private static final Logger LOG = LoggerFactory.getLogger(RepositorySweep.class);

  private final Repository repository;
  private final RepositoryRoot root;
  private final Map<Long, SnapshotEntry> liveEntries = new TreeMap<>();
  private final List<SnapshotEntry> deadEntries = new ArrayList<>();
  private final AtomicLong deletedBytes = new AtomicLong();
  private final AtomicLong deletedBlobCount = new AtomicLong();

  public RepositorySweep(Repository repository) throws IOException {
    repository.definition().checkWritable();
    this.repository = repository;
    root = repository.readRoot();
    for (SnapshotEntry entry : root.entries()) {
      if (root.isLive(entry)) {
        liveEntries.put(entry.sequence(), entry);
      } else {
        deadEntries.add(entry);
      }
    }
  }

  /** Returns the indices of the deleted snapshots, or with {@code all} those of every snapshot. */
  public List<SnapshotEntry.Index> listIndices(boolean all) {
    Map<IndexUuid, SnapshotEntry.Index> indices = new TreeMap<>();
    (all ? root.entries().stream() : deadEntries.stream().filter(SnapshotEntry::isDeleted))
        .flatMap(entry -> entry.indices().stream())
        .forEach(index -> indices.put(index.uuid(), index));
    return List.copyOf(indices.values());
  }

  public void sweepIndex(SnapshotEntry.Index index) throws IOException {
    // Any other live snapshot refers only to blobs that it or a live ancestor wrote or refers to.
    Map<SnapshotEntry, List<ShardOutcome>> orphans = new LinkedHashMap<>();
    long indexKeptSequence = 0;
    for (SnapshotEntry entry : liveEntries.values()) {
      SnapshotEntry.Index member = entry.findIndex(index.uuid());
      String contentName = entry.findContentName();
      if (member != null
          && contentName != null
          && member.parentSequence() != 0
          && !liveEntries.containsKey(member.parentSequence())) {
        try {
          orphans.put(entry, repository.readShards(contentName, index.uuid()));
        } catch (CorruptDataException | NoSuchFileException exception) {
          logDamage(entry, exception);
          indexKeptSequence = entry.sequence();
        }
      }
    }
    for (int number = 0; number < index.shardCount(); number++) {
      String directory = RepositoryFormat.formatShardDirectory(new ShardId(index.uuid(), number));
      Set<String> referencedNames = new HashSet<>();
      long keptSequence = indexKeptSequence;
      for (Map.Entry<SnapshotEntry, List<ShardOutcome>> orphan : orphans.entrySet()) {
        ShardOutcome shard = orphan.getValue().get(number);
        if (!shard.isFailed()) {
          try {
            repository
                .readRecord(directory + "/" + shard.manifestName(), RepositoryFormat.MANIFEST)
                .listBlobs()
                .forEach(blob -> referencedNames.add(blob.name()));
          } catch (CorruptDataException | NoSuchFileException exception) {
            logDamage(orphan.getKey(), exception);
            keptSequence = Math.max(keptSequence, orphan.getKey().sequence());
          }
        }
      }
      sweepDirectory(directory, referencedNames, keptSequence);
    }
  }

  private void logDamage(SnapshotEntry entry, IOException exception) {
    LOG.warn(
        "snapshot [{}:{}] is damaged, and keeps the earlier blobs that it may refer to until it is deleted: {}",
        repository.definition().name(),
        entry.name(),
        exception.toString());
  }

  /** Forgets the deleted snapshots. Call it after each of their indices has been swept. */
  public void finishSweep() throws IOException {
    sweepDirectory(RepositoryFormat.SNAPSHOT_DIRECTORY, Set.of(), 0);
    repository.updateRoot(
        current ->
            current.entries().stream()
                .filter(entry -> !entry.isDeleted() || !deadEntries.contains(entry))
                .toList());
  }

  public long getDeletedBytes() {
    return deletedBytes.get();
  }

  public long getDeletedBlobCount() {
    return deletedBlobCount.get();
  }

  /** Keeps all blobs up to {@code keptSequence}, the last snapshot with unknown references. */
  private void sweepDirectory(String directory, Set<String> referencedNames, long keptSequence)
      throws IOException {
    List<String> names = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    repository
        .store()
        .listBlobs(directory)
        .forEach(
            (name, length) -> {
              long sequence = RepositoryFormat.parseSequence(name);
              if (sequence > keptSequence
                  && sequence <= root.generation()
                  && !liveEntries.containsKey(sequence)
                  && !referencedNames.contains(name)) {
                names.add(directory + "/" + name);
                byteCount.addAndGet(length);
              }
            });
    repository.store().deleteBlobs(names);
    deletedBytes.addAndGet(byteCount.get());
    deletedBlobCount.addAndGet(names.size());
  }
}
