package wulan.runtime.disk;

import java.io.IOException;
import java.util.List;
import wulan.runtime.task.BlockingExecutor;

/**
 * One directory of files. Every method blocks: call it at startup or in a {@link BlockingExecutor}.
 */
public interface Disk {
  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens a file, creating it if absent. Its name is durable after {@link #syncDirectory}. */
  DiskFile openFile(String name) throws IOException;

  /** Atomically renames a file, replacing {@code newName}. Durable after {@link #syncDirectory}. */
  void renameFile(String name, String newName) throws IOException;

  /**
   * Adds the hard link {@code newName}, which must not exist. Durable after {@link #syncDirectory}.
   */
  void linkFile(String name, String newName) throws IOException;

  /** Returns whether the existing {@code name} and {@code otherName} are links to one file. */
  boolean isSameFile(String name, String otherName) throws IOException;

  /**
   * Atomically and durably replaces the file {@code name} by {@code temporaryName}. The replaced
   * file then has {@code temporaryName}, so that no other program can take its space on a full
   * disk.
   */
  default void exchangeFiles(String temporaryName, String name) throws IOException {
    String linkName = name + ".old";
    boolean replaces = listFiles().contains(name);
    if (replaces) {
      deleteFile(linkName);
      linkFile(name, linkName);
    }
    renameFile(temporaryName, name);
    // Until this sync, a power loss can give the replaced file its name back, so it must not
    // change.
    syncDirectory();
    if (replaces) {
      renameFile(linkName, temporaryName);
    }
  }

  /**
   * Completes an {@link #exchangeFiles} that a crash has interrupted after its first rename, so
   * that {@code temporaryName} has its space again. Call it before writing that file.
   */
  default void reclaimReplacedFile(String temporaryName, String name) throws IOException {
    String linkName = name + ".old";
    List<String> names = listFiles();
    if (names.contains(temporaryName) || !names.contains(linkName) || !names.contains(name)) {
      return;
    }
    try {
      if (isSameFile(name, linkName)) {
        return;
      }
    } catch (IOException _) {
      return; // A new temporary file avoids the unreadable one.
    }
    syncDirectory();
    renameFile(linkName, temporaryName);
  }

  /** Deletes a file if it exists. Durable after {@link #syncDirectory}. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Returns a subdirectory, durably creating it if absent. */
  Disk openDirectory(String name) throws IOException;

  /**
   * Returns the size and the free space of the file system; for a data directory, that of the
   * stores.
   */
  Usage getUsage() throws IOException;

  /** File system space in bytes. */
  record Usage(long totalBytes, long freeBytes) {}
}
