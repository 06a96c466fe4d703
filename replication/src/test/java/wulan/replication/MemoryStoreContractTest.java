package wulan.replication;

import java.io.IOException;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.replication.testing.MemoryStoreProvider;
import wulan.replication.testing.ShardStoreContract;
import wulan.replication.testing.StoreModel;
import wulan.simulation.Simulation;

final class MemoryStoreContractTest extends ShardStoreContract {
  private final Simulation simulation = new Simulation(1);

  @Override
  protected ShardStoreProvider createProvider(String nodeName) throws IOException {
    return new MemoryStoreProvider(simulation.addMachine(nodeName), new StoreModel(10_000, 0));
  }
}
