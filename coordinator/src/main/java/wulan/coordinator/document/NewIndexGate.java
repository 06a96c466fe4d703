package wulan.coordinator.document;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.master.protocol.Leases;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.IndexMetadata;
import wulan.state.IndexState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.PutMappingRequest;
import wulan.state.StateChange;

/**
 * Holds back writes to an index while another node may still serve from a state without it, and
 * would answer a later get or search with a 404. The wait ends when the master acknowledges the
 * state, or when every lease on an earlier state has expired. Data loop only.
 */
final class NewIndexGate {
  private static final long LEASE_WAIT_NANOS = Leases.addClockDrift(Leases.STATE_LEASE_NANOS);

  /** Changes nothing, and completes once the master's current version is acknowledged. */
  private static final MasterRequest EMPTY_CHANGE =
      new PutMappingRequest(List.of(), Json.createObject());

  private final Scheduler scheduler;
  private final ClusterView clusterView;
  private final MasterClient masterClient;
  private final Set<IndexUuid> newIndices = new TreeSet<>();
  private final List<Runnable> waitingChecks = new ArrayList<>();
  private boolean requestInFlight;

  NewIndexGate(Scheduler scheduler, ClusterView clusterView, MasterClient masterClient) {
    this.scheduler = scheduler;
    this.clusterView = clusterView;
    this.masterClient = masterClient;
    clusterView.addListener(this::recordNewIndices);
  }

  /** Runs {@code action} once none of {@code writes} addresses a new index; inline if none does. */
  void awaitKnownIndices(List<DocumentWrite> writes, Runnable action) {
    if (newIndices.isEmpty() || writes.stream().noneMatch(this::addressesNewIndex)) {
      action.run();
      return;
    }
    waitingChecks.add(() -> awaitKnownIndices(writes, action));
    if (!requestInFlight) {
      requestInFlight = true;
      List<IndexUuid> indices = List.copyOf(newIndices);
      masterClient.submit(
          EMPTY_CHANGE,
          MasterClient.Completion.ACKNOWLEDGED,
          LEASE_WAIT_NANOS,
          Callback.of(
              _ -> {
                requestInFlight = false;
                releaseIndices(indices);
              },
              _ -> requestInFlight = false));
    }
  }

  private boolean addressesNewIndex(DocumentWrite write) {
    ClusterState state = clusterView.getState();
    IndexState index = state.getIndex(write.index());
    return (index != null ? List.of(index) : state.getAliasedIndices(write.index()))
        .stream().anyMatch(target -> newIndices.contains(target.metadata().uuid()));
  }

  private void recordNewIndices(
      ClusterState previous, ClusterState current, @Nullable List<StateChange> changes) {
    List<IndexUuid> indices =
        new ArrayList<>(changes == null ? current.indices().keySet() : List.of());
    for (StateChange change : Objects.requireNonNullElse(changes, List.<StateChange>of())) {
      if (change instanceof StateChange.PutIndex(IndexMetadata metadata)) {
        indices.add(metadata.uuid());
      }
    }
    indices.removeIf(uuid -> previous.getIndex(uuid) != null);
    if (newIndices.addAll(indices)) {
      scheduler.schedule(LEASE_WAIT_NANOS, () -> releaseIndices(indices));
    }
  }

  private void releaseIndices(List<IndexUuid> indices) {
    indices.forEach(newIndices::remove);
    List<Runnable> checks = List.copyOf(waitingChecks);
    waitingChecks.clear();
    checks.forEach(Runnable::run);
  }
}
