package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.Manifest.SegmentEntry;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.DictionarySelector;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.IncompleteDocuments;
import wulan.engine.store.segment.SegmentReindexer;
import wulan.engine.store.value.ValueAppender;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileEntry;
import wulan.engine.store.value.ValueFileSet;

/**
 * Opens the files of a store's last commit, and replaces each segment whose index is corrupt.
 * Closing it releases its references to the files. Used once.
 */
final class CommitLoader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitLoader.class);

  private final StoreFiles files;
  private final CommitFiles commits;
  private final IndexSchema schema;
  private final OrderGoal order;
  private final DictionarySelector dictionaries;
  private final StoreLimits limits;
  private final List<DiskSegment> segments = new ArrayList<>();
  private final List<ValueFile> valueFiles = new ArrayList<>();

  CommitLoader(
      StoreFiles files,
      CommitFiles commits,
      IndexSchema schema,
      OrderGoal order,
      DictionarySelector dictionaries,
      StoreLimits limits) {
    this.files = files;
    this.commits = commits;
    this.schema = schema;
    this.order = order;
    this.dictionaries = dictionaries;
    this.limits = limits;
  }

  /**
   * Returns the state at the last commit.
   *
   * @param followsCorruption whether corruption has failed the previous store of these files, which
   *     a copy opens again only while no other one is active. Every block is then verified now, and
   *     a document with a corrupt value is indexed as incomplete
   */
  StoreState loadState(boolean followsCorruption) throws IOException {
    Manifest manifest = commits.recoverManifest();
    files.deleteUnreferencedFiles();
    for (ValueFileEntry entry : manifest.valueFiles()) {
      ValueFile.truncateUncommitted(files.getDirectory(), entry);
      valueFiles.add(new ValueFile(files, entry));
    }
    for (SegmentEntry entry : manifest.segments()) {
      segments.add(new DiskSegment(files, entry.name(), followsCorruption));
      entry.applyDeletions(segments.getLast());
    }
    List<DiskSegment> reindexed = new ArrayList<>();
    try (ValueFileSet values = new ValueFileSet(valueFiles)) {
      for (DiskSegment segment : segments) {
        if (segment.needsReindexing()
            || IncompleteDocuments.verifyValues(segment.createView(), values)) {
          reindexed.add(segment);
        }
      }
    }
    if (!reindexed.isEmpty()) {
      manifest = reindexSegments(manifest, reindexed, followsCorruption);
      commits.writeCommit(manifest);
    }
    try (ValueFileSet values = new ValueFileSet(valueFiles)) {
      return new StoreState(files, manifest, segments, values, limits, followsCorruption);
    }
  }

  @Override
  public void close() {
    segments.forEach(DiskSegment::releaseReference);
    valueFiles.forEach(ValueFile::releaseReference);
  }

  private Manifest reindexSegments(
      Manifest manifest, List<DiskSegment> inputs, boolean followsCorruption) throws IOException {
    AtomicInteger nextOrigin = new AtomicInteger(manifest.nextOrigin());
    try (ValueAppender appender =
        ValueAppender.createCollecting(
            files, nextOrigin, limits.getMaxValueFileBytes(), valueFiles)) {
      SegmentReindexer reindexer =
          new SegmentReindexer(
              files, schema, order, dictionaries, valueFiles, appender, followsCorruption);
      for (DiskSegment segment : inputs) {
        LOGGER.warn(
            "reindexing {}, whose index is corrupt, unreadable or incomplete",
            files.getDirectory().getPath().resolve(segment.getName()));
        reindexer.reindexSegment(
            segment, replacement -> segments.add(segments.indexOf(segment), replacement));
        segments.remove(segment);
        segment.releaseReference();
      }
      appender.sealFile();
    }
    return manifest.withFiles(
        segments.stream()
            .map(file -> SegmentEntry.describeSegment(file.getName(), file.createView().liveDocs()))
            .toList(),
        valueFiles.stream().map(ValueFile::getEntry).toList(),
        nextOrigin.get());
  }
}
