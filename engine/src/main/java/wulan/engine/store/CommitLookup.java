package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.BlockCache;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.StoredRecord;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileEntry;
import wulan.engine.store.value.ValueFileSet;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;

/**
 * Reads one document from a commit without opening its store. It changes no file and verifies every
 * byte, so the files can be damaged, and can be replaced or deleted meanwhile.
 */
final class CommitLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitLookup.class);

  private CommitLookup() {}

  /** Returns the write {@code seqNo} of {@code id}, or null if the commit lacks it intact. */
  static @Nullable Operation findDocument(Path path, BlockCache cache, String id, long seqNo) {
    StoreFiles files = new StoreFiles(new StoreDirectory(path), cache, Runnable::run);
    files.close(); // Otherwise the release of a file would delete it.
    try {
      Manifest manifest = CommitFiles.readLastManifest(files.getDirectory());
      if (manifest != null) {
        for (Manifest.SegmentEntry entry : manifest.segments()) {
          Operation found = searchSegment(files, manifest, entry.name(), id, seqNo);
          if (found != null) {
            return found;
          }
        }
      }
    } catch (IOException exception) {
      LOGGER.debug("cannot read the commit in {}: {}", path, exception.toString());
    }
    return null;
  }

  private static @Nullable Operation searchSegment(
      StoreFiles files, Manifest manifest, String name, String id, long seqNo) {
    List<Runnable> releases = new ArrayList<>();
    try {
      DiskSegment segment = new DiskSegment(files, name, false);
      releases.add(segment::releaseReference);
      int record = segment.findRecord(id);
      if (record == Segment.NONE || segment.getDoc(record) == Segment.NONE) {
        return null;
      }
      StoredRecord stored = segment.readDocument(segment.getDoc(record));
      if (stored.getHeader().seqNo() != seqNo) {
        return null;
      }
      List<ValueFile> valueFiles = new ArrayList<>();
      for (ValueFileEntry entry : manifest.valueFiles()) {
        if (stored.getValues().stream()
            .anyMatch(value -> entry.origins().contains(value.reference().getOrigin()))) {
          valueFiles.add(new ValueFile(files, entry));
          releases.add(valueFiles.getLast()::releaseReference);
        }
      }
      try (ValueFileSet values = new ValueFileSet(valueFiles)) {
        return stored.getHeader().withSource(stored.readSource(values, ValueSelector.ALL));
      }
    } catch (IOException exception) {
      LOGGER.debug("cannot read document [{}] from {}: {}", id, name, exception.toString());
      return null;
    } finally {
      releases.forEach(Runnable::run);
    }
  }
}
