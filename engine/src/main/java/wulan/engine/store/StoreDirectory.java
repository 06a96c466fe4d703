package wulan.engine.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.lucene.store.DataAccessHint;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.ReadAdvice;

/**
 * A memory-mapped directory whose fsync can fail. Lucene's {@code IOUtils.fsync} ignores a failure
 * for a directory, after which a commit that is not durable would release its part of the WAL.
 */
final class StoreDirectory extends MMapDirectory {
  StoreDirectory(Path path) throws IOException {
    super(path, NoLockFactory.INSTANCE);
    setReadAdvice(
        (_, context) ->
            Optional.of(
                context.hints().contains(DataAccessHint.RANDOM)
                    ? ReadAdvice.RANDOM
                    : ReadAdvice.NORMAL));
  }

  /** Makes the names in the directory {@code path} durable. */
  static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public void syncMetaData() throws IOException {
    ensureOpen();
    syncDirectory(getDirectory());
  }
}
