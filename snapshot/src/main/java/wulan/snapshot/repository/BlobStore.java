package wulan.snapshot.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import wulan.state.backup.RepositoryDefinition;

/**
 * The storage of a repository. A name has segments that {@code /} separates. A blob is written
 * once. A register is a small value that changes by conditional writes. Every method blocks, and is
 * thread-safe. Reading a missing blob throws {@link NoSuchFileException}.
 */
public interface BlobStore {
  /** Opens the store of a repository. Thread-safe. */
  interface Factory {
    /** Throws a 400 if the definition is invalid, or not allowed on this node. */
    BlobStore openStore(RepositoryDefinition definition) throws IOException;

    /**
     * Returns a path that is equal for all {@code fs} repositories in one directory, which need not
     * exist. Blocks.
     */
    default String resolveLocation(RepositoryDefinition definition) {
      return requireNonNull(definition.findLocation());
    }
  }

  /** The content of a register, and a tag that no other content of it has had. */
  record Register(byte[] bytes, String tag) {}

  /** Durably stores the first {@code length} bytes. After a failure, a part of them can exist. */
  void writeBlob(String name, byte[] bytes, int length) throws IOException;

  byte[] readBlob(String name) throws IOException;

  /** Reads exactly {@code length} bytes from {@code offset} into the start of {@code target}. */
  void readRange(String name, long offset, byte[] target, int length) throws IOException;

  /** Returns the size of each blob in {@code directory} by its name, without subdirectories. */
  SortedMap<String, Long> listBlobs(String directory) throws IOException;

  /** Deletes those of {@code names} that exist. */
  void deleteBlobs(List<String> names) throws IOException;

  /** Returns null if the register does not exist. */
  @Nullable Register readRegister(String name) throws IOException;

  /**
   * Durably replaces a register if it has {@code expectedTag}, or creates it if that is null and it
   * does not exist. {@code bytes} differ from all of its earlier contents.
   *
   * @return true if it has replaced the register. A repeated request can return false although its
   *     first attempt has succeeded
   */
  boolean replaceRegister(String name, @Nullable String expectedTag, byte[] bytes)
      throws IOException;

  void deleteRegister(String name) throws IOException;

  /**
   * Makes {@code register}, which was just read, durable, also if its write has failed after it
   * became visible. Returns false if it has been replaced since.
   */
  default boolean confirmRegister(String name, Register register) throws IOException {
    return true;
  }
}
