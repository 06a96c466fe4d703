package wulan.state.backup;

import wulan.runtime.WulanException;

/** The failures of snapshots and restores, with the types that OpenSearch gives them. */
public final class BackupFailures {
  public static final String REPOSITORY = "repository_exception";
  public static final String INVALID_NAME = "invalid_snapshot_name_exception";

  private BackupFailures() {}

  public static WulanException createMissingRepository(String repository) {
    return new WulanException(404, "repository_missing_exception", "[" + repository + "] missing");
  }

  public static WulanException createMissingSnapshot(String repository, String snapshot) {
    return createFailure(404, "snapshot_missing_exception", repository, snapshot, "is missing");
  }

  public static WulanException createDuplicateName(String repository, String snapshot) {
    return createFailure(
        400,
        INVALID_NAME,
        repository,
        snapshot,
        "Invalid snapshot name [" + snapshot + "], snapshot with the same name already exists");
  }

  public static WulanException createSnapshotFailure(
      String repository, String snapshot, String reason) {
    return createFailure(500, "snapshot_exception", repository, snapshot, reason);
  }

  public static WulanException createRestoreFailure(
      String repository, String snapshot, String reason) {
    return createFailure(500, "snapshot_restore_exception", repository, snapshot, reason);
  }

  public static WulanException createConflict(String repository, String snapshot, String reason) {
    return createFailure(
        503, "concurrent_snapshot_execution_exception", repository, snapshot, reason);
  }

  private static WulanException createFailure(
      int status, String type, String repository, String snapshot, String reason) {
    return new WulanException(status, type, "[" + repository + ":" + snapshot + "] " + reason);
  }

  /** Returns why no snapshot of {@code repository} expires, and the remedy. */
  public static String describeContest(String repository) {
    return "repository [%s] is contested, so no snapshot expires: a cluster on copied data directories uses it too, this cluster or the repository was rolled back, or its retention record is corrupt; stop any other such cluster, and then POST /_snapshot/%s/_claim"
        .formatted(repository, repository);
  }
}
