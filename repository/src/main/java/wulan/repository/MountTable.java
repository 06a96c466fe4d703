package wulan.repository;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a bare mount point from a local directory. Both files have the format of fstab(5).
 *
 * @param declaredMounts lists the file systems that the machine should have
 * @param activeMounts lists those that it has
 */
record MountTable(Path declaredMounts, Path activeMounts) {
  static final MountTable SYSTEM =
      new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  private static final Pattern ENTRY = Pattern.compile("(?m)^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S+)");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([01][0-7]{2})");

  /** Throws if the real path {@code directory} belongs on a file system that is not mounted. */
  void checkMounted(Path directory) throws IOException {
    if (!Files.isReadable(declaredMounts) || !Files.isReadable(activeMounts)) {
      return;
    }
    Optional<String> declared = findMountPoint(declaredMounts, directory);
    int activeLength = findMountPoint(activeMounts, directory).orElse("").length();
    if (declared.isPresent() && declared.get().length() > activeLength) {
      throw new IOException(
          "%s declares a file system on %s, which is not mounted on this node"
              .formatted(declaredMounts, declared.get()));
    }
  }

  /**
   * Returns the innermost mount point of {@code table} that contains {@code directory}, except /.
   */
  private static Optional<String> findMountPoint(Path table, Path directory) throws IOException {
    return ENTRY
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
