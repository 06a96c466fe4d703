package wulan.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the data directory in which a master last ran from a copy or a restored backup of its
 * files. Each start creates an empty file and records its change time, which no program that copies
 * files can set. A snapshot of the whole file system keeps it. The record also has the boot ID, so
 * a start that no quorum has registered does not make a copy pass for the original.
 */
public final class DirectoryStamp {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryStamp.class);
  private static final String STAMP_NAME = "stamp";
  private static final String RECORD_NAME = "stamp.ctime";

  private DirectoryStamp() {}

  /** A failure, as on a full disk, only makes {@link #isOriginal} false. */
  public static void writeStamp(Path directory, long bootId) {
    try {
      Files.deleteIfExists(directory.resolve(RECORD_NAME));
      Files.deleteIfExists(directory.resolve(STAMP_NAME));
      Files.createFile(directory.resolve(STAMP_NAME));
      Files.write(directory.resolve(RECORD_NAME), createRecord(directory, bootId));
    } catch (IOException | UnsupportedOperationException exception) {
      LOG.warn("cannot write {} in {}: {}", STAMP_NAME, directory, exception.toString());
    }
  }

  /** Returns whether the stamp is the file that the master process {@code bootId} has created. */
  public static boolean isOriginal(Path directory, long bootId) {
    try {
      return Arrays.equals(
          Files.readAllBytes(directory.resolve(RECORD_NAME)), createRecord(directory, bootId));
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  private static byte[] createRecord(Path directory, long bootId) throws IOException {
    return (Files.getAttribute(directory.resolve(STAMP_NAME), "unix:ctime") + " " + bootId)
        .getBytes(StandardCharsets.UTF_8);
  }
}
