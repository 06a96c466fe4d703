package wulan.coordinator.repository;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.backup.ShardOutcome;

/**
 * Deletes the blobs that no live snapshot of one root refers to. A later snapshot refers only to
 * its own blobs and to those of a live one, so the sweep is safe after any delay. Every method
 * blocks, and different indices can be swept concurrently.
 */
public final class RepositorySweep {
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
    List<List<ShardOutcome>> orphans = new ArrayList<>();
    for (SnapshotEntry entry : liveEntries.values()) {
      SnapshotEntry.Index member = entry.findIndex(index.uuid());
      String contentName = entry.findContentName();
      if (member != null
          && contentName != null
          && member.parentSequence() != 0
          && !liveEntries.containsKey(member.parentSequence())) {
        orphans.add(repository.readIndex(contentName, index.uuid()).shards());
      }
    }
    for (int number = 0; number < index.shardCount(); number++) {
      String directory = RepositoryFormat.formatShardDirectory(new ShardId(index.uuid(), number));
      Set<String> referencedNames = new HashSet<>();
      for (List<ShardOutcome> shards : orphans) {
        if (!shards.get(number).isFailed()) {
          repository
              .readRecord(
                  directory + "/" + shards.get(number).manifestName(), RepositoryFormat.MANIFEST)
              .listBlobs()
              .forEach(blob -> referencedNames.add(blob.name()));
        }
      }
      sweepDirectory(directory, referencedNames);
    }
  }

  /** Forgets the deleted snapshots. Call it after each of their indices has been swept. */
  public void finishSweep() throws IOException {
    sweepDirectory(RepositoryFormat.SNAPSHOT_DIRECTORY, Set.of());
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

  private void sweepDirectory(String directory, Set<String> referencedNames) throws IOException {
    List<String> names = new ArrayList<>();
    repository
        .store()
        .listBlobs(directory)
        .forEach(
            (name, length) -> {
              long sequence = RepositoryFormat.parseSequence(name);
              if (sequence > 0
                  && sequence <= root.generation()
                  && !liveEntries.containsKey(sequence)
                  && !referencedNames.contains(name)) {
                names.add(directory + "/" + name);
                deletedBytes.addAndGet(length);
              }
            });
    repository.store().deleteBlobs(names);
    deletedBlobCount.addAndGet(names.size());
  }
}
