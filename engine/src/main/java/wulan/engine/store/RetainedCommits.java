package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.transfer.ShardDirectory;

/**
 * Keeps hard links to the commits whose unreadable documents a store has recorded as lost, until no
 * document is lost. A read error does not prove that the bytes are gone. Thread-safe.
 */
final class RetainedCommits {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedCommits.class);

  private final ShardDirectory shard;
  private final StoreState state;
  private final CommitFiles commits;
  private final LostDocuments lostDocuments;

  /** Held from the creation of links until the losses that need them are installed. */
  private final ReentrantLock lock = new ReentrantLock();

  private boolean mayHaveCommits = true;

  RetainedCommits(
      StoreDirectory directory,
      StoreState state,
      CommitFiles commits,
      LostDocuments lostDocuments) {
    shard = new ShardDirectory(requireNonNull(directory.getPath().getParent()));
    this.state = state;
    this.commits = commits;
    this.lostDocuments = lostDocuments;
  }

  /**
   * Durably retains the last commit, and passes the names of its files to {@code rewrite}, which
   * can record their documents as lost.
   */
  void retainLastCommit(IOConsumer<List<String>> rewrite) throws IOException {
    lock.lock();
    try {
      mayHaveCommits = true;
      Set<String> filesWithLosses = state.peekSegments().getFilesWithLosses();
      Path path = shard.createRetainedCommit();
      try {
        List<String> names = commits.linkLastCommit(path);
        StoreDirectory.syncDirectory(path);
        StoreDirectory.syncDirectory(shard.root());
        rewrite.accept(names);
      } catch (IOException exception) {
        // Otherwise each retry would retain another commit.
        if (state.getHealth().isOpen()
            && filesWithLosses.containsAll(state.peekSegments().getFilesWithLosses())) {
          IOUtils.rm(path);
        }
        throw state.getHealth().classifyRewriteFailure(exception);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Deletes the retained commits if no document is lost. Never waits for a rewrite. */
  void deleteObsoleteCommits() {
    if (!lock.tryLock()) {
      return;
    }
    try {
      if (mayHaveCommits && !lostDocuments.mayHaveIds() && state.getHealth().isOpen()) {
        List<Path> paths = shard.listRetainedCommits();
        IOUtils.rm(paths.toArray(Path[]::new));
        mayHaveCommits = false;
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot delete a retained commit of {}: {}", shard.root(), exception.toString());
    } finally {
      lock.unlock();
    }
  }
}
