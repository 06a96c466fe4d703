package wulan.engine.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.MergePlanner.Range;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.transfer.VerifiedFiles;
import wulan.engine.store.value.ValueFile;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.disk.CorruptDataException;

/**
 * Checks a store's committed files on the disk, and rewrites the damaged ones. A file is damaged if
 * it fails its checksum outside the blocks of its index and tables. Thread-safe.
 *
 * @param recommit commits again if the store has applied no operation since its last commit, and
 *     otherwise makes a commit due
 */
record StoreVerifier(
    StoreDirectory directory,
    StoreState state,
    CommitFiles commits,
    SegmentCompactor compactor,
    ValueCollector collector,
    BackgroundBudget budget,
    IORunnable recommit) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreVerifier.class);

  /** A file that cannot be opened or read does not count as damaged. */
  void verifyFile(String name, WorkClass workClass) throws IOException {
    boolean corrupt = failsChecksum(name, createPacer(workClass));
    state.getHealth().ensureOpen();
    if (!corrupt || !commits.getLastFileNames().contains(name)) {
      return;
    }
    String damage = directory.getPath().resolve(name) + " fails its checksum";
    LOGGER.error(damage);
    String commitName = commits.getLastFileNames().getFirst();
    if (!name.equals(commitName)) {
      // A corrupt section fails the store, which can then no longer replace a corrupt commit file.
      verifyFile(commitName, workClass);
    }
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

  /**
   * Makes the files readable and match their checksums again. Throws if a live document is
   * unreadable, or if it is corrupt and {@code lossPolicy} does not record it as lost.
   */
  void rewriteDamagedFiles(LossPolicy lossPolicy) throws IOException {
    boolean recordsLosses = lossPolicy == LossPolicy.ALL;
    directory.getUnreadableRanges().retryReads(directory);
    if (directory.getUnreadableRanges().findDescription() != null) {
      while (rewriteSegment(lossPolicy, DiskSegment::hasUnreadableRange)) {
        recommit.run();
      }
      collector.rewriteUnreadableFiles(createPacer(WorkClass.URGENT));
      recommit.run();
    }
    for (String damage; (damage = state.peekSegments().findDamage()) != null; recommit.run()) {
      if (!(recordsLosses && compactor.copyDamagedSegment())
          && !rewriteSegment(lossPolicy, segment -> segment.getDamage() != null)
          && !collector.rewriteDamagedFiles(recordsLosses, createPacer(WorkClass.URGENT))
          && state.peekSegments().findDamage() != null) {
        throw new CorruptRecordException(damage);
      }
    }
  }

  private Pacer createPacer(WorkClass workClass) {
    return new Pacer(budget, () -> workClass, state.getHealth()::ensureOpen);
  }

  private boolean failsChecksum(String name, Pacer pacer) {
    IOConsumer<Integer> listener = pacer::paceBytes;
    try {
      StoreFile file = commits.describeFile(name, listener);
      return VerifiedFiles.measureIntactLength(directory, file, listener) != file.length();
    } catch (CorruptDataException | EOFException | NoSuchFileException _) {
      // Also thrown for a file that a later commit has deleted.
      return true;
    } catch (IOException exception) {
      if (state.getHealth().isOpen()) {
        LOGGER.warn(
            "cannot verify {}: {}", directory.getPath().resolve(name), exception.toString());
      }
      return false;
    }
  }

  private boolean rewriteSegment(LossPolicy lossPolicy, Predicate<DiskSegment> needsRewrite)
      throws IOException {
    return compactor.mergeSegments(
        lossPolicy, views -> selectSegment(views, lossPolicy, needsRewrite));
  }

  private static @Nullable Range selectSegment(
      List<SegmentView> views, LossPolicy lossPolicy, Predicate<DiskSegment> needsRewrite)
      throws IOException {
    for (int position = 0; position < views.size(); position++) {
      SegmentView view = views.get(position);
      if (needsRewrite.test((DiskSegment) view.segment()) && view.isMergeable(lossPolicy)) {
        return new Range(position, position + 1);
      }
    }
    return null;
  }
}
