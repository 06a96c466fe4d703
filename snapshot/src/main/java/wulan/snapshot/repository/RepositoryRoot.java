package wulan.snapshot.repository;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The list of the snapshots of a repository, which its registration creates. Each change raises the
 * generation by one.
 *
 * @param entries in ascending order of sequence number
 */
public record RepositoryRoot(long generation, List<SnapshotEntry> entries) {
  /** Returns the snapshots that are not deleted, oldest first. */
  public List<SnapshotEntry> listSnapshots() {
    return entries.stream().filter(entry -> !entry.isDeleted()).toList();
  }

  public @Nullable SnapshotEntry findRun(long runId) {
    return entries.stream().filter(entry -> entry.runId() == runId).findAny().orElse(null);
  }

  /**
   * Returns whether the blobs of {@code entry} must be kept. A snapshot that was registered before
   * another was dropped can reuse the blobs of that one, so they are kept until it has ended.
   */
  boolean isLive(SnapshotEntry entry) {
    return entry.isRunning()
        || (entry.findContentName() != null
            && (!entry.isDeleted()
                || entries.stream()
                    .anyMatch(
                        other ->
                            other.isRunning() && other.sequence() < entry.deletedGeneration())));
  }
}
