package wulan.coordinator.repository;

import java.io.IOException;
import java.util.List;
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
   */
  public static void prepareRegistration(Repository repository, BackupState backups, boolean verify)
      throws IOException {
    RepositoryDefinition definition = repository.definition();
    if (verify && isRootExpected(repository, backups)) {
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
    // Release 0.2.0 wrote no marker, but its verification created the directory. Its ended runs
    // name no repository.
    boolean wasUsed =
        backups.repositories().size() == 1
            && backups.endedRuns().stream().anyMatch(end -> end.failure() == null);
    return !wasUsed && repository.store().hasLocation();
  }

  private static boolean isRootExpected(Repository repository, BackupState backups)
      throws IOException {
    List<String> names =
        backups.repositories().values().stream()
            .filter(registered -> hasSameLocation(repository, registered))
            .map(RepositoryDefinition::name)
            .toList();
    if (names.contains(repository.definition().name()) && !isNewRepository(repository, backups)) {
      return true;
    }
    boolean hadRootOrMarker =
        names.stream()
            .anyMatch(
                name ->
                    backups.repositoriesWithRoot().contains(name)
                        || backups.repositoriesWithMarker().contains(name));
    return hadRootOrMarker && !hasMarker(repository);
  }

  private static boolean hasSameLocation(Repository repository, RepositoryDefinition registered) {
    String location = registered.settings().getString("location");
    return location != null
        && (location.equals(repository.definition().settings().getString("location"))
            || repository.store().matchesLocation(location));
  }

  private static boolean hasMarker(Repository repository) throws IOException {
    return repository.store().listBlobs("").containsKey(MARKER_NAME);
  }
}
