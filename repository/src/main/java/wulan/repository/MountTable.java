package wulan.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a bare mount point from a local directory. Both files have the format of fstab(5).
 *
 * @param declaredMounts lists the file systems that the machine should have
 * @param activeMounts lists those that it has
 * @param unitDirectories have the systemd units that declare further file systems
 * @param rootDirectory has the directories {@code mnt} and {@code media}
 */
record MountTable(
    Path declaredMounts, Path activeMounts, List<Path> unitDirectories, Path rootDirectory) {
  static final MountTable SYSTEM =
      new MountTable(
          Path.of("/etc/fstab"),
          Path.of("/proc/self/mounts"),
          List.of(Path.of("/etc/systemd/system"), Path.of("/run/systemd/system")),
          Path.of("/"));

  /** The Filesystem Hierarchy Standard reserves these directories for mount points. */
  private static final List<String> MOUNT_DIRECTORIES = List.of("mnt", "media");

  private static final Pattern ENTRY = Pattern.compile("(?m)^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S+)");
  private static final Pattern UNIT_ENTRY =
      Pattern.compile("(?m)^[ \\t]*Where[ \\t]*=[ \\t]*(/.*\\S)");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([01][0-7]{2})");

  /** Throws if the real path {@code directory} belongs on a file system that is not mounted. */
  void checkMounted(Path directory) throws IOException {
    if (!Files.isReadable(activeMounts)) {
      return;
    }
    int activeLength = findMountPoint(activeMounts, ENTRY, directory).orElse("").length();
    checkDeclaration(declaredMounts, ENTRY, directory, activeLength);
    for (Path unitDirectory : unitDirectories) {
      if (Files.isDirectory(unitDirectory) && Files.isReadable(unitDirectory)) {
        try (DirectoryStream<Path> units = Files.newDirectoryStream(unitDirectory, "*.mount")) {
          for (Path unit : units) {
            checkDeclaration(unit, UNIT_ENTRY, directory, activeLength);
          }
        }
      }
    }
  }

  /**
   * Throws if the real path {@code directory} is in a directory for mount points, but on the root
   * file system. It compares devices, because systemd lists each of its {@code ReadWritePaths} as a
   * mount.
   */
  void checkReservedPath(Path directory) throws IOException {
    if (MOUNT_DIRECTORIES.stream().map(rootDirectory::resolve).noneMatch(directory::startsWith)) {
      return;
    }
    Path existing = directory;
    while (!Files.exists(existing)) {
      existing = requireNonNull(existing.getParent());
    }
    if (Files.getAttribute(existing, "unix:dev")
        .equals(Files.getAttribute(rootDirectory, "unix:dev"))) {
      throw new IOException(
          "%s is on the root file system, so its storage is not mounted on this node; mount it, or keep a local repository outside /mnt and /media"
              .formatted(directory));
    }
  }

  /** {@code activeLength} is that of the innermost active mount point of {@code directory}. */
  private static void checkDeclaration(
      Path file, Pattern entryPattern, Path directory, int activeLength) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      return;
    }
    Optional<String> declared = findMountPoint(file, entryPattern, directory);
    if (declared.isPresent() && declared.get().length() > activeLength) {
      throw new IOException(
          "%s declares a file system on %s, which is not mounted on this node"
              .formatted(file, declared.get()));
    }
  }

  /**
   * Returns the innermost mount point of {@code table} that contains {@code directory}, except /.
   */
  private static Optional<String> findMountPoint(Path table, Pattern entryPattern, Path directory)
      throws IOException {
    return entryPattern
        .matcher(new String(Files.readAllBytes(table), StandardCharsets.UTF_8))
        .results()
        .map(entry -> decodeEscapes(entry.group(1)).replaceAll("/+$", ""))
        .filter(mountPoint -> (directory + "/").startsWith(mountPoint + "/"))
        .max(Comparator.comparingInt(String::length));
  }

  private static String decodeEscapes(String text) {
    return OCTAL_ESCAPE
        .matcher(text)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
