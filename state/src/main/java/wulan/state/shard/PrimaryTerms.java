package wulan.state.shard;

import java.util.List;
import wulan.state.ClusterState;
import wulan.state.StateChange;

/**
 * Chooses the first primary term of a shard after a restore, the swap of a live reindex or {@code
 * force-master}. Another history of the shard can have used terms that the state does not list, so
 * the new term follows the wall clock, which advances faster than failovers raise a term.
 */
public final class PrimaryTerms {
  /**
   * The number of failovers that the other history can have while the wall clock is behind its
   * term. With a correct clock, it keeps a term ahead of the clock for at most one second.
   */
  private static final long MIN_INCREMENT = 1000;

  private PrimaryTerms() {}

  /** Returns a term above those of the history that was last seen in {@code previousTerm}. */
  public static long computeFirstTerm(long previousTerm, long epochMillis) {
    return Math.max(previousTerm + MIN_INCREMENT, epochMillis);
  }

  /**
   * Returns the highest primary term, mapping version or generation of {@code state}. A rollback
   * must raise all three above those of the lost versions.
   */
  public static long findMaxNumber(ClusterState state) {
    return state.indices().values().stream()
        .mapToLong(
            index -> Math.max(index.findMaxPrimaryTerm(), index.metadata().mapping().version()))
        .reduce(state.lineage().position().generation(), Math::max);
  }

  /** As {@link #findMaxNumber(ClusterState)}, for the numbers that {@code changes} set, or 0. */
  public static long findMaxNumber(List<StateChange> changes) {
    return changes.stream()
        .mapToLong(
            change ->
                switch (change) {
                  case StateChange.PutShard put -> put.routing().primaryTerm();
                  case StateChange.PutIndex put -> put.metadata().mapping().version();
                  case StateChange.PutFields put -> put.mappingVersion();
                  case StateChange.AcceptRollback rollback -> rollback.generation();
                  default -> 0;
                })
        .reduce(0, Math::max);
  }
}
