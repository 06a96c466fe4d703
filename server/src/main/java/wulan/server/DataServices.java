package wulan.server;

import java.io.Closeable;
import java.io.IOException;
import wulan.coordinator.placement.SearchLoadReporter;
import wulan.coordinator.search.ShardSearchService;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SourceProcessor;
import wulan.engine.search.LuceneNodeSearcher;
import wulan.engine.store.LuceneStoreProvider;
import wulan.replication.ReplicationOptions;
import wulan.replication.ReplicationService;
import wulan.runtime.Lane;
import wulan.server.runtime.FileDisk;
import wulan.server.runtime.ProcessRuntime;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.ShardSearchCounter;

/** The modules that only a data node has: shard storage, replication and shard search. */
final class DataServices implements Closeable {
  final LuceneStoreProvider stores;
  final ReplicationService replication;
  final ShardSearchService search;

  DataServices(
      ProcessRuntime runtime, ClusterView view, MasterClient masterClient, IndexSchemas schemas)
      throws IOException {
    stores =
        new LuceneStoreProvider(
            FileDisk.create(runtime.getDisk().directory().resolve("shards")).directory(), schemas);
    replication =
        new ReplicationService(
            runtime,
            view,
            masterClient,
            stores,
            new SourceProcessor(schemas),
            ReplicationOptions.forHeap(Runtime.getRuntime().maxMemory()));
    ShardSearchCounter searchCounter = new ShardSearchCounter();
    SearchLoadReporter.start(runtime.getScheduler(Lane.Kind.DATA), searchCounter, masterClient);
    search =
        new ShardSearchService(
            runtime,
            view,
            replication.getReadLeases(),
            new LuceneNodeSearcher(stores, schemas),
            searchCounter,
            replication::recordSearchLatency);
  }

  @Override
  public void close() throws IOException {
    replication.close();
    stores.close();
  }
}
