package wulan.simulator.engine;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.replication.testing.MemoryStore;
import wulan.replication.testing.MemoryStoreProvider;
import wulan.replication.testing.StoreModel;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedMachine;
import wulan.state.index.IndexMetadata;

/** The shard stores of one simulated process, whose operations are checked against the mapping. */
public final class MemoryEngine extends MemoryStoreProvider {
  private final BiConsumer<ShardId, Operation> applyListener;

  /** {@code applyListener} sees every operation that a store applies. */
  public MemoryEngine(
      SimulatedMachine machine, StoreModel model, BiConsumer<ShardId, Operation> applyListener)
      throws IOException {
    super(machine, model);
    separateValues();
    this.applyListener = applyListener;
  }

  /** Returns the searchable documents of a copy in ID order, or null if its store is not open. */
  public @Nullable List<Operation> findVisibleDocuments(ShardId shardId) {
    MemoryStore store = findStore(shardId);
    return store == null ? null : store.getVisibleDocuments();
  }

  @Override
  protected void onOperationApplied(ShardId shardId, IndexMetadata index, Operation operation) {
    FlatDocuments.checkIndexable(index, operation);
    applyListener.accept(shardId, operation);
  }
}
