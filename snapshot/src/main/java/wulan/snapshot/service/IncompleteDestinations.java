package wulan.snapshot.service;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.disk.CorruptDataException;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositoryFormat.IndexContent;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.backup.ShardOutcome;
import wulan.state.index.IndexMetadata;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;

/**
 * Recognizes the indices of one snapshot that a live reindex was still filling. A snapshot has the
 * aliases of its start, but the rest of the metadata of its end. Blocks; used by one thread.
 */
final class IncompleteDestinations {
  /** Bounds the failovers of a destination's shard during one job. */
  private static final long MAX_TERM_DISTANCE = 100;

  private final SnapshotEntry entry;
  private final ContentReader reader;
  private @Nullable List<IndexSwap> laterSwaps;

  /** What the snapshot shows about the live reindex that has filled an index, if there was one. */
  enum Completeness {
    COMPLETE,
    /** The job was still running, so the source has every document. */
    INCOMPLETE,
    /** The job has ended without a swap, and clients can have written to the index since. */
    ABANDONED,
    /** The index can be the destination of a running job, or that of one which had ended. */
    UNKNOWN
  }

  /** Reads an index of the snapshot from its {@link Repository}. */
  interface ContentReader {
    IndexContent readIndex(SnapshotEntry.Index index) throws IOException;
  }

  IncompleteDestinations(SnapshotEntry entry, ContentReader reader) {
    this.entry = entry;
    this.reader = reader;
  }

  /**
   * Before format version 5, a job that has ended during the snapshot has left its record only on
   * its source. The destination has the job's first primary term, or a later one after a failover.
   * But so has the complete destination of a job that began at about the same time.
   */
  Completeness assessIndex(IndexContent content) throws IOException {
    IndexSwap swap = requireNonNull(content.metadata()).swap();
    List<ShardOutcome> shards = content.shards();
    if (swap != null && swap.phase() == Phase.FILLING) {
      return Completeness.INCOMPLETE;
    } else if (swap != null && (swap.phase() == Phase.OPENING || swap.phase() == Phase.FILLED)) {
      return swap.version() > entry.startVersion()
          ? Completeness.INCOMPLETE
          : Completeness.COMPLETE;
    } else if (swap != null && swap.phase() == Phase.ABANDONED) {
      return Completeness.ABANDONED;
    } else if (content.statesOutcomes()
        || shards.stream().allMatch(shard -> shard.lastTerm() <= MAX_TERM_DISTANCE)) {
      return Completeness.COMPLETE;
    }
    for (IndexSwap later : listLaterSwaps()) {
      for (ShardOutcome shard : shards) {
        long distance = shard.lastTerm() - later.minPrimaryTerm();
        if (distance >= 0 && distance <= MAX_TERM_DISTANCE) {
          return Completeness.UNKNOWN;
        }
      }
    }
    return Completeness.COMPLETE;
  }

  /** Returns the swaps that have replaced an index of the snapshot after its start. */
  private List<IndexSwap> listLaterSwaps() throws IOException {
    if (laterSwaps == null) {
      List<IndexSwap> swaps = new ArrayList<>();
      for (SnapshotEntry.Index index : entry.indices()) {
        IndexSwap swap = findSwap(index);
        if (swap != null
            && swap.phase() == Phase.REPLACED
            && swap.version() > entry.startVersion()) {
          swaps.add(swap);
        }
      }
      laterSwaps = swaps;
    }
    return laterSwaps;
  }

  /** The damage of one index must not prevent the restore of another. */
  private @Nullable IndexSwap findSwap(SnapshotEntry.Index index) throws IOException {
    try {
      IndexMetadata metadata = reader.readIndex(index).metadata();
      return metadata == null ? null : metadata.swap();
    } catch (CorruptDataException | NoSuchFileException _) {
      return null;
    }
  }
}
