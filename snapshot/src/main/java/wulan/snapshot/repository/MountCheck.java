package wulan.snapshot.repository;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;

/**
 * Distinguishes an {@code fs} repository that has had no snapshot from a bare mount point, by a
 * marker that its registration writes. Every method blocks.
 */
public final class MountCheck {
  private static final String MARKER_NAME = "registered";

  private MountCheck() {}

  /**
   * Writes the marker before {@code repository} is registered. With {@code verify}, throws if that
   * fails, or if the same location is registered in {@code backups}, under any name, and has lost
   * its root or marker.
   *
   * @param names those under which the location is registered in {@code backups}
   */
  public static void prepareRegistration(
      Repository repository, BackupState backups, Set<String> names, boolean verify)
      throws IOException {
    RepositoryDefinition definition = repository.definition();
    if (verify && isRootExpected(repository, backups, names)) {
      repository.readRoot().checkMounted();
    }
    try {
      if (definition.needsMarker() && repository.readRoot().isMissing() && !hasMarker(repository)) {
        repository.store().writeBlob(MARKER_NAME, new byte[0], 0);
      }
    } catch (IOException exception) {
      if (verify) {
        throw exception;
      }
    }
  }

  /** Deletes the marker of {@code repository}, which has a root now. */
  static void deleteMarker(Repository repository) throws IOException {
    if (repository.definition().needsMarker()) {
      repository.store().deleteBlobs(List.of(MARKER_NAME));
    }
  }

  /** Returns whether {@code repository}, which has no root, is the location that was registered. */
  static boolean isNewRepository(Repository repository, BackupState backups) throws IOException {
    RepositoryDefinition definition = repository.definition();
    if (backups.repositoriesWithRoot().contains(definition.name())) {
      return false;
    } else if (!definition.needsMarker() || hasMarker(repository)) {
      return true;
    } else if (backups.repositoriesWithMarker().contains(definition.name())) {
      return false;
    }
    // Release 0.2.0 wrote no marker, but its verification created the directory.
    return !wasUsed(backups, definition.name()) && repository.store().hasLocation();
  }

  /** Uses only what release 0.2.0 records. Its ended runs name no repository; its deletions do. */
  private static boolean wasUsed(BackupState backups, String name) {
    return (backups.repositories().size() == 1
            && backups.endedRuns().stream().anyMatch(end -> end.failure() == null))
        || backups.droppedSnapshots().stream().anyMatch(drop -> drop.repository().equals(name));
  }

  private static boolean isRootExpected(
      Repository repository, BackupState backups, Set<String> names) throws IOException {
    if (names.contains(repository.definition().name()) && !isNewRepository(repository, backups)) {
      return true;
    }
    for (String name : names) {
      Repository registered =
          new Repository(
              backups.getRepository(name), repository.store(), repository.formatVersion());
      if (!isNewRepository(registered, backups)) {
        return !hasMarker(repository);
      }
    }
    return false;
  }

  private static boolean hasMarker(Repository repository) throws IOException {
    return repository.store().listBlobs("").containsKey(MARKER_NAME);
  }
}
