package wulan.engine.store.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.StoreDirectory;
import wulan.runtime.disk.FileCalls;

/**
 * The directories of one shard. {@code index} is the store. {@code incoming} collects received
 * files, which are linked into {@code staging}; renaming that to {@code installed} is the atomic
 * step that replaces the store.
 */
public record ShardDirectory(Path root) {
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");
  private static final String DELETED_SUFFIX = ".deleted";

  public Path getIndexPath() {
    return root.resolve("index");
  }

  public Path getIncomingPath() {
    return root.resolve("incoming");
  }

  public Path getStagingPath() {
    return root.resolve("staging");
  }

  public Path getInstalledPath() {
    return root.resolve("installed");
  }

  /** Returns the directory of the current store, or null if there is none. */
  public @Nullable Path findStorePath() throws IOException {
    if (isPresent(getInstalledPath())) {
      return getInstalledPath();
    }
    return isPresent(getIndexPath()) ? getIndexPath() : null;
  }

  /** Durably creates the store's directory and completes an interrupted installation. */
  public void prepareIndex() throws IOException {
    if (isPresent(getInstalledPath())) {
      IOUtils.rm(getIndexPath());
      Files.move(getInstalledPath(), getIndexPath(), StandardCopyOption.ATOMIC_MOVE);
    } else if (!isPresent(getIndexPath())) {
      FileCalls.runCall(FileCalls.Kind.WRITE, () -> Files.createDirectories(getIndexPath()));
    }
    // Also for existing directories, because the fsync of the call that made them can have failed.
    StoreDirectory.syncDirectory(root);
    StoreDirectory.syncDirectory(requireNonNull(root.getParent()));
  }

  /** Returns the staging directory, which is then empty. */
  public Path createStaging() throws IOException {
    IOUtils.rm(getStagingPath());
    return Files.createDirectory(getStagingPath());
  }

  /** Atomically and durably makes the staging directory, whose files are synced, the store. */
  public void installStaging() throws IOException {
    StoreDirectory.syncDirectory(getStagingPath());
    Files.move(getStagingPath(), getInstalledPath(), StandardCopyOption.ATOMIC_MOVE);
    StoreDirectory.syncDirectory(root);
    prepareIndex();
  }

  /** Returns {@code name}, which comes from another node or a repository, if it is not a path. */
  public static String checkFileName(String name) throws IOException {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IOException("invalid store file name [" + name + "]");
    }
    return name;
  }

  /** Deletes the shard atomically: a crash leaves all of it, or a directory that is ignored. */
  public void deleteAll() throws IOException {
    Path deleted = root.resolveSibling(root.getFileName() + DELETED_SUFFIX);
    IOUtils.rm(deleted);
    if (isPresent(root)) {
      Files.move(root, deleted, StandardCopyOption.ATOMIC_MOVE);
      StoreDirectory.syncDirectory(requireNonNull(root.getParent()));
      IOUtils.rm(deleted);
    }
  }

  /** Returns whether {@code path} is the remainder of an interrupted {@link #deleteAll}. */
  public static boolean isDeleted(Path path) {
    return path.toString().endsWith(DELETED_SUFFIX);
  }

  /** Unlike {@link Files#exists}, it throws after an I/O error, which does not prove absence. */
  private static boolean isPresent(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
