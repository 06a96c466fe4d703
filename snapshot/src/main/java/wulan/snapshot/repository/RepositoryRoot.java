package wulan.snapshot.repository;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only mutable object of a repository. Each change raises the generation by one.
 *
 * @param entries in ascending order of sequence number
 */
public record RepositoryRoot(long generation, List<SnapshotEntry> entries) {
  static final RepositoryRoot EMPTY = new RepositoryRoot(0, List.of());

  /** Returns whether the repository has no root: it has never had a snapshot, or is not mounted. */
  public boolean isMissing() {
    return generation == 0;
  }

  /** For a caller that knows of a registered snapshot, a missing root is an outage. */
  public void checkMounted() throws RepositoryUnavailableException {
    if (isMissing()) {
      throw new RepositoryUnavailableException(
          new IOException(
              "the root is missing: the location is not mounted on this node, or was emptied and must be registered again with verify=false"));
    }
  }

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
