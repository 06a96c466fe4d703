package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import wulan.server.runtime.DataDirectory;

/** Opens the data directory of a stopped master for a command that changes it. */
final class MasterDirectory {
  private MasterDirectory() {}

  /** Locks the directory at {@code path}. {@code commandName} is for the error message. */
  static DataDirectory openDirectory(Path path, String commandName) throws IOException {
    if (!Files.isDirectory(path.resolve("raft"))) {
      throw new IllegalArgumentException(
          "--data-dir must be the data directory of a master, but was " + path);
    }
    checkOwner(path, commandName);
    return DataDirectory.openDirectory(path);
  }

  /**
   * The node could not open the files that another user, such as root, creates in its directory.
   */
  private static void checkOwner(Path path, String commandName) throws IOException {
    UserPrincipal owner = Files.getOwner(path.resolve("raft"));
    Path probe = Files.createTempFile(path, "owner-probe", ".tmp");
    try {
      UserPrincipal user = Files.getOwner(probe);
      if (!user.equals(owner)) {
        throw new IllegalArgumentException(
            "%s must run as user %s, who owns the files of --data-dir %s, but runs as %s"
                .formatted(commandName, owner.getName(), path, user.getName()));
      }
    } finally {
      Files.delete(probe);
    }
  }
}
