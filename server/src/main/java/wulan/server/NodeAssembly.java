package wulan.server;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.cluster.ClusterService;
import wulan.coordinator.search.SearchCoordinator;
import wulan.dsl.aggregation.BucketLabels;
import wulan.dsl.query.QueryParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaTermVectorAnalyzer;
import wulan.engine.document.SchemaTextAnalyzer;
import wulan.engine.document.SchemaValidator;
import wulan.engine.document.SourceProcessor;
import wulan.engine.document.StoredFields;
import wulan.engine.search.LuceneNodeSearcher;
import wulan.engine.search.SourceMatcher;
import wulan.engine.store.LuceneStoreProvider;
import wulan.jobs.SearchTaskService;
import wulan.master.service.MasterService;
import wulan.node.NodeServices;
import wulan.replication.ReplicationOptions;
import wulan.replication.ReplicationService;
import wulan.repository.BlobStores;
import wulan.rest.AdminRoutes;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.FinalizationGuard;
import wulan.rest.cat.CatRoutes;
import wulan.rest.document.AnalyzeHandler;
import wulan.rest.document.DocumentRoutes;
import wulan.rest.http.LeaseGate;
import wulan.rest.http.RestRouter;
import wulan.rest.job.JobRoutes;
import wulan.rest.search.SearchRoutes;
import wulan.rest.security.CredentialRoutes;
import wulan.rest.snapshot.SnapshotRoutes;
import wulan.rest.ui.StatusPageRoutes;
import wulan.runtime.Limit;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.network.Lane;
import wulan.server.metrics.NodeMetrics;
import wulan.server.metrics.NodeStatsRoutes;
import wulan.server.runtime.FileDisk;
import wulan.server.runtime.ProcessRuntime;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.wal.WriteAheadLog;

/** Connects a node's deterministic modules to Lucene and to the REST routes. */
final class NodeAssembly implements Closeable {
  private final RestRouter router = new RestRouter();
  private final NodeMetrics metrics;
  private final ClusterService clusterService;
  private final NodeServices services;
  private final @Nullable LuceneStoreProvider stores;

  /** Takes ownership of {@code stores}, the result of {@link #openStores}. */
  NodeAssembly(
      ProcessRuntime runtime,
      NodeOptions options,
      IndexSchemas schemas,
      @Nullable LuceneStoreProvider stores)
      throws IOException {
    this.stores = stores;
    NodeInfo localNode =
        new NodeInfo(
            runtime.getIdentity(),
            options.name,
            options.httpAddress,
            options.zone,
            options.isMasterEligible(),
            options.isDataNode(),
            true,
            false);
    NodeMemory memory = options.createNodeMemory();
    NodeServices.Storage storage =
        stores == null
            ? null
            : new NodeServices.Storage(
                stores,
                new SourceProcessor(schemas),
                new SourceMatcher(schemas),
                createSearcher(stores, schemas),
                ReplicationOptions.createForMemory(
                    memory,
                    options.isTemporary()
                        ? WarmUp.WAL_SEGMENT_BYTES
                        : WriteAheadLog.DEFAULT_SEGMENT_BYTES),
                memory.getSnapshotBytes());
    services =
        new NodeServices(
            runtime,
            new NodeServices.Dependencies(
                localNode,
                options.clusterName,
                options.getMasterAddresses(),
                MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT,
                new SchemaValidator(schemas, QueryParser::parseAcceptedQuery),
                QueryParser::parseAcceptedQuery,
                BucketLabels::formatKey,
                memory.getCoordinatedWriteBytes(),
                memory.getJobMatchBytes(),
                new BlobStores(options.repositoryPath),
                storage));
    clusterService = services.getClusterService();
    clusterService
        .getClusterView()
        .addListener(
            (previous, current, _) -> {
              runtime
                  .getRequestPacer()
                  .setMaxInterval(ClusterSettings.MAX_WRITE_BATCH_DELAY.getValue(current));
              if (!previous.persistentSettings().equals(current.persistentSettings())
                  || !previous.transientSettings().equals(current.transientSettings())) {
                ClusterSettings.applyLimits(current);
                IndexSearcher.setMaxClauseCount(Limit.CLAUSE_COUNT.getCount());
                if (stores != null) {
                  stores
                      .getSharedIndexes()
                      .setEnabled(ClusterSettings.SHARED_INDEX_ENABLED.getValue(current));
                }
              }
            });
    AdminContext adminContext =
        new AdminContext(
            runtime,
            clusterService.getClusterView(),
            services.getAdminClient(),
            clusterService::getStats,
            () -> stores != null && stores.getSharedIndexes().hasReturningShard(),
            services.getSearchCoordinator()::shouldShedClients);
    registerRoutes(runtime, options, schemas, adminContext);
    metrics = new NodeMetrics(runtime, adminContext);
    new NodeStatsRoutes(adminContext, runtime, metrics).registerRoutes(router);
    metrics.registerRoute(router);
    metrics.addClusterMetrics(clusterService::getStats);
    MasterService masterService = services.getMasterService();
    if (masterService != null) {
      metrics.addMasterMetrics(masterService::getStats);
    }
    ReplicationService replication = services.getReplicationService();
    if (replication != null) {
      metrics.addDataMetrics(
          replication::getStats, requireNonNull(services.getShardSearchService()));
      metrics.addBlockCacheMetrics(requireNonNull(stores).getBlockCache());
      metrics.addSharedIndexMetrics(stores.getSharedIndexes()::computeStats);
      stores
          .getSharedIndexes()
          .setDiskReserves(
              () -> replication.computeReservedDiskBytes(ClusterSettings.FLOOD_STAGE_WATERMARK),
              () -> replication.computeReservedDiskBytes(ClusterSettings.HIGH_WATERMARK),
              () -> replication.computeReservedDiskBytes(ClusterSettings.LOW_WATERMARK));
    }
  }

  /** Returns null unless the node is a data node. Its shared indexes load in the background. */
  static @Nullable LuceneStoreProvider openStores(
      ProcessRuntime runtime, NodeOptions options, IndexSchemas schemas) throws IOException {
    return options.isDataNode()
        ? new LuceneStoreProvider(
            FileDisk.createDisk(runtime.getDisk().directory().resolve("shards")).directory(),
            schemas,
            options.createNodeMemory(),
            runtime.getFormat()::getVersion,
            runtime.getBackgroundBudget())
        : null;
  }

  ClusterView getClusterView() {
    return clusterService.getClusterView();
  }

  NodeMetrics getMetrics() {
    return metrics;
  }

  RestRouter getRouter() {
    return router;
  }

  NodeServices getServices() {
    return services;
  }

  @Override
  public void close() throws IOException {
    if (stores != null) {
      requireNonNull(services.getReplicationService()).close();
      stores.close();
    }
  }

  private static LuceneNodeSearcher createSearcher(
      LuceneStoreProvider stores, IndexSchemas schemas) {
    LuceneNodeSearcher searcher = new LuceneNodeSearcher(stores, schemas);
    stores.setOpenListener(searcher::warmCopy);
    return searcher;
  }

  private void registerRoutes(
      ProcessRuntime runtime,
      NodeOptions options,
      IndexSchemas schemas,
      AdminContext adminContext) {
    ClusterView view = clusterService.getClusterView();
    MasterClient masterClient = services.getAdminClient();
    SearchCoordinator searches = services.getSearchCoordinator();
    RestRouter documentRouter =
        router.withPrecondition(new FinalizationGuard(runtime.getFormat(), view)::checkFinalized);
    JobRoutes.registerRoutes(
        documentRouter,
        runtime.getLane(Lane.Kind.DATA).scheduler(),
        view,
        services.getJobService(),
        new SearchTaskService(runtime, searches));
    DocumentRoutes.registerRoutes(
        documentRouter,
        runtime,
        view,
        services.getDocumentCoordinator(),
        searches,
        (index, patterns, source) ->
            new StoredFields(schemas.getSchema(index), patterns).extractFields(source),
        new SchemaTermVectorAnalyzer(schemas));
    AdminRoutes.registerRoutes(
        router, adminContext, options.name, Version.LATEST.toString(), options.getMaxBodyBytes());
    SnapshotRoutes.registerRoutes(router, adminContext, services.getSnapshotService());
    CatRoutes.registerRoutes(
        router, adminContext, searches, services.getSnapshotService().getClient());
    StatusPageRoutes.registerRoutes(router, adminContext);
    SearchRoutes.registerRoutes(
        documentRouter.withLeaseGate(LeaseGate.createForSearches(view)),
        runtime,
        searches,
        services.getDocumentCoordinator());
    AnalyzeHandler.registerRoutes(router, runtime, view, new SchemaTextAnalyzer(schemas));
    if (options.securityDirectory != null) {
      new CredentialRoutes(view, masterClient, runtime.getScheduler(Lane.Kind.DATA))
          .registerRoutes(router);
    }
  }
}
