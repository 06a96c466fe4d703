package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import wulan.replication.testing.FlatDocumentProcessor;
import wulan.replication.testing.MemoryStore;
import wulan.replication.testing.MemoryStoreProvider;
import wulan.replication.testing.StoreModel;
import wulan.replication.testing.TermFilterCompiler;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedMachine;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.witness.WalMark;

/** A simulated machine that runs the replication service. */
public final class DataNode {
  static final ReplicationOptions OPTIONS =
      new ReplicationOptions(64 << 10, 4, 4 << 20, 4 << 20, 128 << 20, 16_384);

  final SimulatedMachine machine;
  private final ScriptedMaster master;
  private StoreModel storeModel = StoreModel.FREE;
  NodeRuntime runtime;
  ScriptedMasterLink link;
  MemoryStoreProvider stores;
  public ReplicationService service;

  DataNode(SimulatedMachine machine, ScriptedMaster master) {
    this.machine = machine;
    this.master = master;
    startNode();
  }

  void startNode() {
    startNode(false);
  }

  /** Starts a process and registers it; {@code oldDisk} is the verdict of the master's check. */
  void startNode(boolean oldDisk) {
    runtime = machine.startProcess();
    link = new ScriptedMasterLink(master, runtime);
    // No test of this module reads a mark, so a witness only confirms it.
    runtime
        .getLane(Lane.Kind.DATA)
        .rpc()
        .registerHandler(
            WalMark.Store.class,
            (_, store, reply) -> reply.onSuccess(new WalMark(store.walPosition())));
    try {
      stores = new MemoryStoreProvider(machine, storeModel);
      service =
          new ReplicationService(
              runtime,
              link,
              link,
              stores,
              new FlatDocumentProcessor(),
              new TermFilterCompiler(),
              OPTIONS);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    NodeInfo node =
        new NodeInfo(
            runtime.getIdentity(),
            getAddress().host(),
            getAddress(),
            "",
            false,
            true,
            true,
            oldDisk);
    master.commitBatch(builder -> builder.applyChange(new StateChange.PutNode(node)));
  }

  /** Sets the costs of the stores of this process and of later ones. */
  void setStoreModel(StoreModel model) {
    storeModel = model;
    stores.setModel(model);
  }

  NodeId getId() {
    return runtime.getIdentity().id();
  }

  NodeAddress getAddress() {
    return machine.getAddress();
  }

  void markOnline(boolean online) {
    master.commitBatch(builder -> markOnline(builder, online));
  }

  void markOnline(StateBuilder builder, boolean online) {
    builder.applyChange(
        new StateChange.PutNode(
            builder
                .getState()
                .getNode(getId())
                .withStatus(online, builder.getBaseState().version() + 1)));
  }

  /** Cuts the power, and lets the master notice. */
  void crashNode() {
    machine.losePower();
    markOnline(false);
  }

  /** Removes this stopped node from the state, as an operator does to end a wait for it. */
  void forgetNode() {
    master.commitBatch(builder -> builder.applyChange(new StateChange.RemoveNode(getId())));
  }

  MemoryStore getStore() {
    return stores.findStore(ShardFixture.SHARD);
  }

  boolean isReadable() {
    ReadableCopies copies = service.getReadableCopies();
    ReadableCopies.Store[] stores = copies.findSearchedStores(ShardFixture.SHARD.index());
    ReadableCopies.Store store = stores.length == 0 ? null : stores[ShardFixture.SHARD.number()];
    boolean isReadableAtOnce =
        store != null && store.isReadableAt(runtime.getLane(Lane.Kind.DATA).scheduler().getNanos());
    boolean isReadable = link.hasLease() && copies.isReadable(ShardFixture.SHARD);
    if (isReadableAtOnce && link.hasLease()) {
      assertThat(isReadable).as("the shortcut agrees with the data loop").isTrue();
      assertThat(store).isSameAs(copies.findOpenStore(ShardFixture.SHARD));
    }
    return isReadable;
  }

  /** Returns the source that a search of this copy would see, or null. */
  String searchDocument(String id) {
    return ShardFixture.toText(getStore().getSearchableDocuments().get(id));
  }
}
