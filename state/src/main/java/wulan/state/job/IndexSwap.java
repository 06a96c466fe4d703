package wulan.state.job;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.Rerouting;

/**
 * The part that an index has in a live reindex.
 *
 * @param version the state version in which {@code phase} began
 * @param minPrimaryTerm the term that the destination's shards reach before they are written to. It
 *     is far above the source's, so that no compare-and-set token of the source is valid there
 */
public record IndexSwap(long jobId, Phase phase, long version, long minPrimaryTerm) {
  /** The first three are the phases of the source, and the others those of the destination. */
  public enum Phase {
    /** Takes writes, and keeps all of its tombstones. */
    @TypeId(0)
    FOLLOWED,
    /** Writes wait on the primaries, while the job copies the last ones. */
    @TypeId(1)
    HELD,
    /** The alias has moved. While the index has a write block, coordinators route writes again. */
    @TypeId(2)
    REPLACED,
    /** Takes only the writes of the job. */
    @TypeId(3)
    FILLING,
    /** Has the alias. Writes wait until no node can answer a read of the alias from the source. */
    @TypeId(4)
    OPENING,
    /** The job has ended without a swap. The index takes writes, and only a restore reads this. */
    @TypeId(5)
    @Since(5)
    ABANDONED,
    /** The job has ended after its swap, whose version stays. Only a restore reads this. */
    @TypeId(6)
    @Since(5)
    FILLED
  }

  public static boolean hasPhase(IndexMetadata index, Phase phase) {
    IndexSwap swap = index.swap();
    return swap != null && swap.phase == phase;
  }

  /** Returns whether {@code index} is the source or the destination of a running live reindex. */
  public static boolean isInProgress(IndexMetadata index) {
    IndexSwap swap = index.swap();
    return swap != null
        && switch (swap.phase) {
          case FOLLOWED, HELD, FILLING, OPENING -> true;
          case REPLACED, ABANDONED, FILLED -> false;
        };
  }

  /** Returns the source or the destination of {@code job} if it is in {@code phase}, or null. */
  public static @Nullable IndexState findIndex(ClusterState state, Job job, Phase phase) {
    Job.Swap swap = job.header().swap();
    if (swap == null) {
      return null;
    }
    IndexState index =
        state.getIndex(
            phase == Phase.FILLING || phase == Phase.OPENING ? swap.destination() : swap.source());
    IndexSwap part = index == null ? null : index.metadata().swap();
    return part != null && part.jobId == job.getId() && part.phase == phase ? index : null;
  }

  /** Returns whether the primaries of {@code index} must start no write for now. */
  public static boolean holdsWrites(IndexMetadata index) {
    return hasPhase(index, Phase.HELD) || hasPhase(index, Phase.OPENING);
  }

  /** Returns whether a job still has to read every tombstone of {@code index}. */
  public static boolean retainsTombstones(IndexMetadata index) {
    return hasPhase(index, Phase.FOLLOWED) || hasPhase(index, Phase.HELD);
  }

  /**
   * Returns why a live reindex keeps a primary of {@code index} from executing a write, or null.
   *
   * @param jobId the job that sent the write, or 0
   */
  public static @Nullable Failure findWriteRefusal(IndexMetadata index, long jobId) {
    IndexSwap swap = index.swap();
    if (swap == null) {
      return null;
    } else if (swap.phase == Phase.FILLING && swap.jobId != jobId) {
      return new Failure(
          403,
          "cluster_block_exception",
          "index ["
              + index.name()
              + "] is the destination of a live reindex, and takes writes once it has the alias");
    } else if (swap.phase == Phase.REPLACED && jobId == 0 && IndexBlock.WRITE.isSet(index)) {
      // A request in format version 3 names no aliases, so only this refusal reroutes it.
      return Rerouting.createFailure(
          "a live reindex has replaced index [" + index.name() + "]", swap.version);
    }
    return null;
  }

  /**
   * Throws a 409 if a swap would undo an explicit change of {@code subject} in {@code index}. A
   * request can also have resolved an alias to the index just before the swap.
   */
  public static void checkDefinitionChange(IndexMetadata index, String subject) {
    if (retainsTombstones(index)) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "cannot change %s of [%s], because a live reindex is replacing that index and would undo the change; cancel the job, or repeat the request once it has ended"
              .formatted(subject, index.name()));
    } else if (hasPhase(index, Phase.REPLACED) && IndexBlock.WRITE.isSet(index)) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "cannot change %s of [%s], because a live reindex has replaced that index; send the request to its alias, or remove its write block first"
              .formatted(subject, index.name()));
    }
  }

  /**
   * Throws a 409 if a swap has replaced {@code index} after a request selected it in {@code
   * resolvedVersion}. The swap has copied the blocks, so a later change would not reach the alias.
   */
  public static void checkNotReplacedAfter(IndexMetadata index, long resolvedVersion) {
    IndexSwap swap = index.swap();
    if (swap != null && swap.phase == Phase.REPLACED && swap.version > resolvedVersion) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "a live reindex replaced [%s] while the request ran, and nothing was changed; repeat the request"
              .formatted(index.name()));
    }
  }
}
