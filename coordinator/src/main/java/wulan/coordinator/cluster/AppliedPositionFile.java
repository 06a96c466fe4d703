package wulan.coordinator.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.RecordFile;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateLineage;
import wulan.state.shard.PrimaryTerms;

/**
 * The latest state that this data directory has applied as a member of its cluster. Masters that
 * lack it have lost committed versions, and would reuse primary terms and miss indices.
 *
 * <p>The generation of this position is the highest primary term, mapping version or generation
 * that the directory has applied. So only a rollback that passes all of them admits the node,
 * whatever the clock of {@code force-master} was.
 *
 * <p>It is written in the background, so that a slow or full disk never delays a state. State loop
 * only, unless noted.
 */
final class AppliedPositionFile {
  private static final long WRITE_INTERVAL_NANOS = Nanos.ofMillis(200);

  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private final RecordFile<StateLineage.Position> file;
  private volatile StateLineage.Position position = StateLineage.Position.START;
  private StateLineage.Position storedPosition;
  private boolean writing;

  AppliedPositionFile(NodeRuntime runtime) throws IOException {
    scheduler = runtime.getLane(Lane.Kind.STATE).scheduler();
    executor = runtime.getExecutor(NodeRuntime.Pool.SYNC, scheduler);
    file =
        new RecordFile<>(
            runtime.getDisk().openDirectory("cluster"), "applied", StateLineage.Position.class);
    position = Objects.requireNonNullElse(file.readRecordIfIntact(), position);
    storedPosition = position;
  }

  /** Callable from any thread. */
  StateLineage.Position getPosition() {
    return position;
  }

  /** {@code changes} lead to {@code state} from the last recorded one; null if there is a gap. */
  void recordState(ClusterState state, @Nullable List<StateChange> changes) {
    long maxNumber =
        changes == null ? PrimaryTerms.findMaxNumber(state) : PrimaryTerms.findMaxNumber(changes);
    StateLineage.Position applied = state.lineage().position();
    position =
        new StateLineage.Position(
            Math.max(position.generation(), maxNumber), applied.leadershipId(), applied.version());
    writeIfChanged();
  }

  private void writeIfChanged() {
    StateLineage.Position written = position;
    if (writing || written.equals(storedPosition)) {
      return;
    }
    writing = true;
    executor.submitTask(
        () -> {
          file.writeRecord(written);
          return written;
        },
        Callback.createCallback(this::finishWrite, _ -> finishWrite(storedPosition)));
  }

  private void finishWrite(StateLineage.Position newStoredPosition) {
    storedPosition = newStoredPosition;
    scheduler.scheduleTask(
        WRITE_INTERVAL_NANOS,
        () -> {
          writing = false;
          writeIfChanged();
        });
  }
}
