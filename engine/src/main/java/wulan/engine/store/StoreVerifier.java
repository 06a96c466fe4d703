package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.MergePlanner.Range;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.transfer.VerifiedFiles;
import wulan.engine.store.value.ValueFile;
import wulan.replication.CorruptRecordException;
import wulan.replication.StoreFile;

/**
 * Checks a store's committed files on the disk, and rewrites the damaged ones. A file is damaged if
 * it fails its checksum outside the blocks of its index and tables. Thread-safe.
 *
 * @param recommit commits again if the store has applied no operation since its last commit
 */
record StoreVerifier(
    Path path,
    StoreState state,
    CommitFiles commits,
    SegmentCompactor compactor,
    ValueCollector collector,
    IORunnable recommit) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreVerifier.class);

  /** {@code throttle} receives the length of each chunk that is read. */
  void verifyFile(String name, IOConsumer<Integer> throttle) throws IOException {
    boolean intact = matchesChecksum(name, throttle);
    state.getHealth().ensureOpen();
    if (intact || !commits.getLastFileNames().contains(name)) {
      return;
    }
    String damage = path.resolve(name) + " is unreadable or fails its checksum";
    LOGGER.error(damage);
    try (SegmentList segments = state.acquireSegments()) {
      for (DiskSegment segment : segments.listDiskSegments()) {
        if (segment.getName().equals(name)) {
          segment.verifySections();
          segment.setDamage(damage);
        }
      }
      for (ValueFile file : segments.getValues().getFiles()) {
        if (file.getEntry().name().equals(name)) {
          file.setDamage(damage);
        }
      }
    }
    // Replaces a corrupt commit file, or a file that has been rewritten since the commit.
    recommit.run();
  }

  /** Makes the files match their checksums again. Throws if a live document is corrupt. */
  void rewriteDamagedFiles() throws IOException {
    for (String damage; (damage = state.peekSegments().findDamage()) != null; recommit.run()) {
      if (!compactor.mergeSegments(StoreVerifier::selectDamagedSegment)
          && !collector.rewriteDamagedFiles()
          && state.peekSegments().findDamage() != null) {
        throw new CorruptRecordException(damage);
      }
    }
  }

  private boolean matchesChecksum(String name, IOConsumer<Integer> throttle) {
    IOConsumer<Integer> listener =
        length -> {
          state.getHealth().ensureOpen();
          throttle.accept(length);
        };
    try {
      StoreFile file = commits.describeFile(name, listener);
      return VerifiedFiles.measureIntactLength(path.resolve(name), file, listener) == file.length();
    } catch (IOException exception) {
      // Also thrown for a file that a later commit has deleted.
      LOGGER.debug("cannot read {}: {}", path.resolve(name), exception.toString());
      return false;
    }
  }

  private static @Nullable Range selectDamagedSegment(List<SegmentView> views) throws IOException {
    for (int position = 0; position < views.size(); position++) {
      SegmentView view = views.get(position);
      if (((DiskSegment) view.segment()).getDamage() != null && view.isMergeable()) {
        return new Range(position, position + 1);
      }
    }
    return null;
  }
}
