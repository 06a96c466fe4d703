package wulan.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.KeyFormatter;
import wulan.api.query.Query;
import wulan.coordinator.cluster.ClusterService;
import wulan.coordinator.cluster.WalMarkReader;
import wulan.coordinator.cluster.WalMarkStore;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.DrainingMasterClient;
import wulan.coordinator.placement.SearchLoadReporter;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.protocol.CountContexts;
import wulan.coordinator.search.shard.ShardSearchService;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.jobs.JobService;
import wulan.master.allocation.Allocator;
import wulan.master.backup.BackupComponent;
import wulan.master.job.JobComponent;
import wulan.master.metadata.CredentialComponent;
import wulan.master.metadata.MetadataComponent;
import wulan.master.protocol.MasterCalls;
import wulan.master.service.MasterService;
import wulan.master.shard.ShardSupervisor;
import wulan.master.shard.WalWitnessAssigner;
import wulan.master.shard.WalWitnessComponent;
import wulan.replication.ReplicationOptions;
import wulan.replication.ReplicationService;
import wulan.replication.ReplicationStats;
import wulan.runtime.Callback;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.ConfirmStateRequest;
import wulan.state.MasterClient;
import wulan.state.index.IndexValidator;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardSearchCounter;

/**
 * Constructs and connects the deterministic modules of one node. A real process and the simulator
 * both use it, and differ only in the runtime and the engine that they pass.
 */
public final class NodeServices {
  /**
   * The engine of a data node.
   *
   * @param maxSnapshotBytes the heap for the uploads of snapshots
   */
  public record Storage(
      ShardStoreProvider stores,
      DocumentProcessor documents,
      FilterCompiler filters,
      NodeSearcher searcher,
      ReplicationOptions options,
      long maxSnapshotBytes) {}

  /**
   * What a node needs besides its runtime.
   *
   * @param masters the transport addresses of all master-eligible nodes
   * @param entriesPerSnapshot the number of entries after which a master compacts its Raft log
   * @param filterParser converts the JSON of an alias filter
   * @param keyFormatter prints the bucket keys that pipeline aggregations select or sort by
   * @param maxInFlightBytes the size of the writes that the node coordinates at once
   * @param maxJobMatchBytes the size of the matches that the node lists for all jobs
   * @param storage null unless {@code localNode} is a data node
   */
  public record Dependencies(
      NodeInfo localNode,
      String clusterName,
      List<NodeAddress> masters,
      int entriesPerSnapshot,
      IndexValidator validator,
      Function<JsonNode, Query> filterParser,
      KeyFormatter keyFormatter,
      long maxInFlightBytes,
      long maxJobMatchBytes,
      BlobStore.Factory repositories,
      @Nullable Storage storage) {}

  private final NodeRuntime runtime;
  private final @Nullable MasterService master;
  private final ClusterService cluster;
  private final @Nullable ReplicationService replication;
  private final @Nullable ShardSearchService shardSearches;
  private final DocumentCoordinator documents;
  private final MasterClient adminClient;
  private final SearchCoordinator searches;
  private final SnapshotService snapshots;
  private final JobService jobs;

  /** Reads the node's logs and starts to join the cluster. Blocks. */
  public NodeServices(NodeRuntime runtime, Dependencies dependencies) throws IOException {
    this.runtime = runtime;
    master =
        dependencies.localNode.masterEligible()
            ? new MasterService(
                runtime,
                dependencies.masters,
                dependencies.clusterName,
                dependencies.entriesPerSnapshot,
                MasterService.DEFAULT_REQUEST_TABLE_SIZE,
                context ->
                    List.of(
                        new MetadataComponent(context, dependencies.validator),
                        new CredentialComponent(),
                        new BackupComponent(context, dependencies.validator),
                        new JobComponent(context, dependencies.validator),
                        new Allocator(context),
                        new WalWitnessComponent(),
                        new ShardSupervisor(context),
                        new WalWitnessAssigner()))
            : null;
    cluster =
        new ClusterService(
            runtime, dependencies.localNode, dependencies.clusterName, dependencies.masters);
    if (master != null) {
      cluster.setVoterWaitReason(master::findVoterWaitReason);
      cluster.setLeaseRequestListener(master::recordContact);
    }
    ClusterView view = cluster.getClusterView();
    MasterClient masterClient = cluster.getMasterClient();
    for (Lane.Kind kind : List.of(Lane.Kind.DATA, Lane.Kind.SEARCH)) {
      runtime
          .getLane(kind)
          .rpc()
          .setRelayCandidates(new RelayCandidates(view, dependencies.localNode.getId()));
    }
    runtime
        .getLane(Lane.Kind.RECOVERY)
        .rpc()
        .setFallbackRelayCandidates(new RelayCandidates(view, dependencies.localNode.getId()));
    view.addListener(new PeerRegistrar(runtime.getLane(Lane.Kind.DATA).network()));
    WalMarkStore.registerHandlers(runtime, view);
    WalMarkReader.startReading(runtime, view, masterClient);
    snapshots = new SnapshotService(runtime, view, masterClient, dependencies.repositories);
    if (master != null) {
      snapshots.startSupervisor(view);
    }
    Storage storage = dependencies.storage;
    if (storage == null) {
      replication = null;
      shardSearches = null;
      cluster.startService(0, new MasterReports(runtime), () -> false);
    } else {
      replication =
          new ReplicationService(
              runtime,
              view,
              masterClient,
              storage.stores,
              storage.documents,
              storage.filters,
              storage.options);
      Supplier<ReplicationStats> stats = replication::getStats;
      snapshots.startTransfers(view, replication.getBackupAccess(), storage.maxSnapshotBytes);
      ShardSearchCounter searchCounter = new ShardSearchCounter();
      SearchLoadReporter.startReporting(
          runtime.getLane(Lane.Kind.DATA).scheduler(), searchCounter, masterClient);
      shardSearches =
          new ShardSearchService(
              runtime,
              view,
              replication.getReadableCopies(),
              storage.searcher,
              searchCounter,
              () -> stats.get().recoveryBytesSent() + stats.get().recoveryBytesReceived(),
              replication::recordSearchLatency);
      cluster.startService(
          replication.getLogId(), replication::createNodeReport, replication::hasOpeningCopy);
    }
    new ProblemReporter(
            runtime,
            view,
            masterClient,
            () -> cluster.getStats().voterWaitReason() != null,
            replication == null ? List::of : replication::listDamagedShards)
        .startReporting(runtime.getLane(Lane.Kind.DATA).scheduler());
    documents = new DocumentCoordinator(runtime, view, masterClient, dependencies.maxInFlightBytes);
    adminClient =
        new DrainingMasterClient(
            runtime.getLane(Lane.Kind.DATA).scheduler(), masterClient, documents);
    searches =
        new SearchCoordinator(
            runtime,
            view,
            () -> cluster.getStats().masterAddress() != null,
            callback ->
                masterClient.submitRequest(
                    new ConfirmStateRequest(),
                    MasterClient.Completion.APPLIED_LOCALLY,
                    SearchCoordinator.STATE_READ_TIMEOUT_NANOS,
                    callback),
            dependencies.filterParser,
            dependencies.keyFormatter,
            replication == null ? _ -> {} : _ -> replication.recordSentSearch());
    jobs =
        new JobService(
            runtime, view, masterClient, documents, searches, dependencies.maxJobMatchBytes);
    runtime
        .getLane(Lane.Kind.SEARCH)
        .rpc()
        .registerHandler(
            CountContexts.class,
            (_, _, reply) ->
                reply.onSuccess(
                    new CountContexts.Response(
                        searches.getContextCount(),
                        shardSearches == null ? 0 : shardSearches.getContextCount())));
  }

  /**
   * Ends the node's state lease and its writes for good, and lets its next process prove that its
   * disk has them all. The process must exit afterwards, whatever the outcome. Data loop only.
   */
  public void recordCleanShutdown(long timeoutNanos, Callback<ClusterState> callback) {
    if (cluster.getStats().masterAddress() == null) {
      callback.onFailure(MasterCalls.createRetryFailure("no master is reachable"));
    } else {
      cluster.recordCleanShutdown(
          replication == null ? 0 : replication.sealLog(), timeoutNanos, callback);
    }
  }

  public NodeRuntime getRuntime() {
    return runtime;
  }

  /** Returns null unless the node is master-eligible. */
  public @Nullable MasterService getMasterService() {
    return master;
  }

  public ClusterService getClusterService() {
    return cluster;
  }

  /** Returns null unless the node is a data node. */
  public @Nullable ReplicationService getReplicationService() {
    return replication;
  }

  /** Returns null unless the node is a data node. */
  public @Nullable ShardSearchService getShardSearchService() {
    return shardSearches;
  }

  public DocumentCoordinator getDocumentCoordinator() {
    return documents;
  }

  /** Returns the master client for the requests of clients. */
  public MasterClient getAdminClient() {
    return adminClient;
  }

  public SnapshotService getSnapshotService() {
    return snapshots;
  }

  public SearchCoordinator getSearchCoordinator() {
    return searches;
  }

  public JobService getJobService() {
    return jobs;
  }
}
