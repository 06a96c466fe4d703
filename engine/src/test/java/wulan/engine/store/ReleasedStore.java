package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import wulan.engine.store.transfer.ShardDirectory;

/**
 * The fixture {@code store-0.1.0.zip}. The released build wrote it, from the whole operations of
 * {@link #createHistory}, with commits after sequence numbers 719, 899 and the last one.
 */
final class ReleasedStore {
  static final String SHARD_NAME = "fffffffffffffff9-3";
  static final int SEGMENT_COUNT = 3;
  static final byte[] METADATA = {4, 2};
  static final String DELETED_ID = "small5";

  private ReleasedStore() {}

  static ListingHistory createHistory() {
    ListingHistory history = new ListingHistory(1, 16);
    for (int number = 0; number < 860; number++) {
      history.addSource("small" + number, "{\"title\":\"small listing " + number + "\"}");
      if (number == 699 || number == 859) {
        history.addOperations(20);
      }
    }
    history.addSource(DELETED_ID, null);
    history.addOperations(8);
    return history;
  }

  /** Creates the shard under the provider directory {@code root}, and returns its files' path. */
  static Path extractStore(Path root) throws IOException {
    Path indexPath = new ShardDirectory(root.resolve(SHARD_NAME)).getIndexPath();
    Files.createDirectories(indexPath);
    try (ZipInputStream archive =
        new ZipInputStream(ReleasedStore.class.getResourceAsStream("store-0.1.0.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Files.copy(archive, indexPath.resolve(entry.getName()));
      }
    }
    return indexPath;
  }

  /** Returns the segment files of the fixture that {@code indexPath} still has. */
  static List<Path> listReleasedSegments(Path indexPath) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (ZipInputStream archive =
        new ZipInputStream(ReleasedStore.class.getResourceAsStream("store-0.1.0.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        paths.add(indexPath.resolve(entry.getName()));
      }
    }
    paths.removeIf(
        path -> !path.getFileName().toString().startsWith("segment") || !Files.exists(path));
    return paths;
  }
}
