package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import wulan.master.MasterContext;
import wulan.master.shard.ShardSupervisor;
import wulan.master.shard.WalWitnessAssigner;
import wulan.master.shard.WalWitnessComponent;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.index.IndexMetadata;
import wulan.state.index.PutMappingRequest;
import wulan.state.node.NodeReport;

/**
 * A master with the real {@link ShardSupervisor}, but no consensus, allocator or failure detector:
 * the test decides when nodes go offline and when states reach them.
 */
public final class ScriptedMaster implements MasterContext {
  private final Scheduler scheduler;
  private final ShardSupervisor supervisor = new ShardSupervisor(this);
  private final WalWitnessAssigner witnessAssigner = new WalWitnessAssigner();
  private final List<ClusterState> states = new ArrayList<>(List.of(ClusterState.EMPTY));
  private final List<List<StateChange>> deltas = new ArrayList<>(List.of(List.of()));
  private final List<ScriptedMasterLink> links = new ArrayList<>();
  final List<MasterRequest> executedRequests = new ArrayList<>();
  boolean assignsWitnesses = true;

  ScriptedMaster(Simulation simulation) {
    this(simulation, "master");
  }

  ScriptedMaster(Simulation simulation, String machineName) {
    scheduler =
        simulation.addMachine(machineName).startProcess().getLane(Lane.Kind.STATE).scheduler();
    scheduler.scheduleRepeating(Nanos.ofMillis(100), () -> commitBatch(_ -> {}));
  }

  ClusterState getState() {
    return states.getLast();
  }

  ClusterState getState(long version) {
    return states.get((int) version);
  }

  List<StateChange> getChanges(long version) {
    return deltas.get((int) version);
  }

  void addLink(ScriptedMasterLink link) {
    links.add(link);
  }

  /** Returns whether no process can serve clients from a state before {@code version}. */
  boolean isAcknowledged(long version) {
    return links.stream()
        .allMatch(link -> link.getState().version() >= version || !link.hasLease());
  }

  /** Commits one batch. */
  public void commitBatch(Consumer<StateBuilder> batch) {
    ClusterState state = getState();
    StateBuilder builder = StateBuilder.createProposal(state, 0);
    batch.accept(builder);
    supervisor.reconcileState(builder);
    if (assignsWitnesses) {
      witnessAssigner.reconcileState(builder);
    }
    if (!builder.getChanges().isEmpty()) {
      deltas.add(builder.getChanges());
      StateDelta delta = new StateDelta(1, state.version() + 1, state.hash(), builder.getChanges());
      byte[] entry = StateDelta.encodeEntry(delta.changes(), state.getEncodingVersion());
      states.add(
          state.applyDelta(delta, StateDelta.encodeDelta(1, delta.version(), state.hash(), entry)));
    }
  }

  void executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    executedRequests.add(request);
    if (request instanceof PutMappingRequest put) {
      IndexMetadata metadata = builder.getState().getIndex(put.indices().getFirst()).metadata();
      builder.applyChange(
          StateChange.PutFields.createChange(metadata, put.applyPatch(metadata.mapping())));
    } else if (!new WalWitnessComponent().executeRequest(builder, sender, request)) {
      supervisor.executeRequest(builder, sender, request);
    }
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public NodeReport getNodeReport(NodeId nodeId) {
    return null;
  }

  @Override
  public <R extends Message, Q extends Request<R>> void registerQueryHandler(
      Class<Q> type, Rpc.Handler<Q, R> handler) {
    throw new AssertionError("unexpected query type " + type);
  }
}
