package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.KeyFormatter;
import wulan.api.aggregation.ValueFormat;
import wulan.api.aggregation.ValueSource;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.shard.ShardSearchService;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.replication.ReadableCopies;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.Lane;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.shard.ShardSearchCounter;

/**
 * Coordinators and shard services on a simulated network, over one index. By default, shard {@code
 * s} has its copies on data nodes {@code s % 4} and {@code (s + 1 + s / 4 % 3) % 4}, and documents
 * ranked by {@link #computeScore}. The last node holds no shard.
 */
final class SimulatedSearchCluster {
  static final int DATA_NODE_COUNT = 4;
  static final int SHARD_COUNT = 12;
  static final int DOCUMENTS_PER_SHARD = 30;
  private static final IndexUuid INDEX = new IndexUuid(1);

  final Simulation simulation;
  final List<Node> nodes = new ArrayList<>();

  /** Whether all scores are equal, so that the first shard holds the whole first page. */
  boolean tiedScores;

  boolean masterKnown = true;

  /** The shards that fail on every copy in a refinement. */
  final Set<Integer> shardsFailingInRefinement = new HashSet<>();

  /** The count limit of each search of a node. */
  final List<Integer> countLimits = new ArrayList<>();

  /** The check that each search of a node was given. */
  final List<Runnable> deadlineChecks = new ArrayList<>();

  /** The number of matches that a shard reports. */
  IntToLongFunction matchCounts = _ -> DOCUMENTS_PER_SHARD;

  /** A node's search of more shards at once fails with a 429. */
  int maxSearchedShardCount = SHARD_COUNT;

  /** The key of the only bucket of a terms aggregation. */
  String bucketKey = "cars";

  /** Computes a node's result of an aggregation. */
  BiFunction<Aggregation, List<NodeSearcher.Shard>, AggregationResult> aggregator =
      this::countTerms;

  private final IntFunction<List<Integer>> layout;
  private ClusterState state = ClusterState.EMPTY;

  /** A node whose searcher and copies are fakes. */
  final class Node implements NodeSearcher, ReadableCopies, ClusterView {
    final SimulatedMachine machine;
    final NodeRuntime runtime;
    final SearchCoordinator coordinator;
    final Set<Integer> failingShards = new HashSet<>();
    final Set<Integer> rejectedShards = new HashSet<>();
    final Set<Integer> unreadableShards = new HashSet<>();
    int readerReferenceCount;
    int searchCount;
    int fetchedCount;
    int readWaitCount;
    long copiedBytes;
    boolean importsCopies;

    /** How long a search takes. */
    long searchNanos;

    /** The state of a node that applies states late, or null for the latest one. */
    @Nullable ClusterState outdatedState;

    /** A search fails with a 400 unless the mapping has this field. */
    @Nullable String sortField;

    /** The mapping version of each searched shard. */
    final List<Long> mappingVersions = new ArrayList<>();

    /** The distinct instances that were searched. */
    final Set<ShardSearchRequest> searchedRequests =
        Collections.newSetFromMap(new IdentityHashMap<>());

    Runnable acquisitionListener = () -> {};
    Runnable searchListener = () -> {};
    Consumer<List<Shard>> shardsListener = _ -> {};

    /** If set, it identifies the store of every shard, and their readers are acquired together. */
    @Nullable Object alignedStore;

    boolean readersPinMemory;
    long readerBytes;
    boolean leaseExpired;

    Node(SimulatedMachine machine) {
      this.machine = machine;
      runtime = machine.startProcess();
      coordinator =
          new SearchCoordinator(
              runtime,
              this,
              () -> masterKnown,
              callback -> callback.onSuccess(state),
              _ -> new Query.MatchAll(),
              KeyFormatter.RAW,
              _ -> {});
      new ShardSearchService(
          runtime, this, this, this, new ShardSearchCounter(), () -> copiedBytes, _ -> {});
    }

    @Override
    public boolean isImportingCopies() {
      return importsCopies;
    }

    @Override
    public ShardReader acquireReader(ShardId shardId) {
      readerReferenceCount++;
      acquisitionListener.run();
      return new ShardReader() {
        @Override
        public long estimateRetainedBytes() {
          return readerBytes;
        }

        @Override
        public boolean pinsMemory() {
          return readersPinMemory;
        }

        @Override
        public long getDocumentCount() {
          return 0;
        }

        @Override
        public void retainReference() {
          readerReferenceCount++;
        }

        @Override
        public void releaseReference() {
          assertThat(--readerReferenceCount).isNotNegative();
        }
      };
    }

    @Override
    public @Nullable GroupReader tryAcquireAligned(IndexUuid index, int[] shardNumbers) {
      if (alignedStore == null) {
        return null;
      }
      List<ShardReader> readers =
          IntStream.of(shardNumbers).mapToObj(n -> acquireReader(new ShardId(index, n))).toList();
      return new GroupReader() {
        @Override
        public ShardReader getMemberReader(int shardNumber) {
          return readers.get(Arrays.binarySearch(shardNumbers, shardNumber));
        }

        @Override
        public long getDocumentCount() {
          return 0;
        }

        @Override
        public void retainReference() {
          readers.forEach(ShardReader::retainReference);
        }

        @Override
        public void releaseReference() {
          readers.forEach(ShardReader::releaseReference);
        }
      };
    }

    @Override
    public PartialResult searchShards(
        ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException {
      searchCount++;
      searchedRequests.add(job);
      deadlineChecks.add(checkDeadline);
      searchListener.run();
      shardsListener.accept(shards);
      machine.prolongCurrentTask(searchNanos);
      countLimits.add(job.body().totalHitsLimit());
      shards.forEach(shard -> mappingVersions.add(shard.index().mapping().version()));
      if (sortField != null && shards.getFirst().index().mapping().getField(sortField) == null) {
        throw WulanException.createIllegalArgument("No mapping found for [" + sortField + "]");
      }
      if (shards.size() > maxSearchedShardCount
          || shards.stream().anyMatch(shard -> rejectedShards.contains(shard.ordinal()))) {
        throw runtime.getMemory().heap.createRejection(0);
      }
      List<Hits> parts = new ArrayList<>();
      for (Shard shard : shards) {
        if (failingShards.contains(shard.ordinal())
            || (job.body().aggregations().stream().anyMatch(SimulatedSearchCluster::isRefined)
                && shardsFailingInRefinement.contains(shard.ordinal()))) {
          throw new IOException("corrupt segment");
        }
        SearchAfter after = job.body().searchAfter();
        Hit afterHit =
            after == null
                ? null
                : new Hit(
                    after.shardOrdinal(),
                    after.seqNo(),
                    0,
                    (Float) after.sortValues().getFirst(),
                    List.of(),
                    null,
                    null);
        HitComparator order = new HitComparator(List.of());
        parts.add(
            new Hits(
                matchCounts.applyAsLong(shard.ordinal()),
                1,
                listHits(shard.ordinal())
                    .filter(hit -> afterHit == null || order.compare(hit, afterHit) > 0)
                    .sorted(order)
                    .toList()));
      }
      Hits hits = job.body().mergeHits(parts);
      // The lowest count that the contract permits.
      long count = Math.min(hits.totalCount(), job.body().totalHitsLimit() + 1L);
      return new PartialResult(
          new Hits(count, hits.maxScore(), hits.hits()),
          job.body().aggregations().stream()
              .map(aggregation -> aggregator.apply(aggregation, shards))
              .toList(),
          false);
    }

    @Override
    public List<Hit> fetchHits(
        ShardSearchRequest job, List<Shard> shards, List<Hit> hits, Runnable checkDeadline) {
      fetchedCount += hits.size();
      return hits.stream()
          .map(
              hit ->
                  hit.withContent(
                      new HitContent("listings", formatId(hit), null, 1, -1, 1, null, null)))
          .toList();
    }

    @Override
    public ScoreStatistics collectStatistics(
        ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) {
      return new ScoreStatistics(Map.of(), Map.of());
    }

    @Override
    public boolean isReadable(ShardId shardId) {
      return !unreadableShards.contains(shardId.number());
    }

    /** Leaves the odd shards to the data loop, unless {@link #alignedStore} is set. */
    @Override
    public @Nullable Store[] findSearchedStores(IndexUuid index) {
      return IntStream.range(0, SHARD_COUNT)
          .mapToObj(
              n -> alignedStore != null || n % 2 == 0 ? findOpenStore(new ShardId(index, n)) : null)
          .toArray(Store[]::new);
    }

    @Override
    public Store findOpenStore(ShardId shardId) {
      Object opening = alignedStore;
      return new Store() {
        @Override
        public boolean isReadableAt(long nowNanos) {
          return isReadable(shardId);
        }

        @Override
        public boolean isOpen() {
          return alignedStore == opening;
        }
      };
    }

    @Override
    public void awaitReadable(ShardId shardId, long timeoutNanos, Callback<Unit> callback) {
      readWaitCount++;
      runtime
          .getLane(Lane.Kind.DATA)
          .scheduler()
          .scheduleTask(
              timeoutNanos,
              () -> {
                if (isReadable(shardId)) {
                  callback.onSuccess(Unit.INSTANCE);
                } else {
                  callback.onFailure(
                      new WulanException(
                          503, "no_shard_available_action_exception", "not readable"));
                }
              });
    }

    @Override
    public ClusterState getState() {
      return outdatedState != null ? outdatedState : state;
    }

    @Override
    public void addListener(Listener listener) {}

    @Override
    public void awaitState(
        Predicate<ClusterState> condition, long timeoutNanos, Callback<ClusterState> callback) {
      runtime
          .getLane(Lane.Kind.DATA)
          .scheduler()
          .scheduleTask(
              condition.test(getState()) ? 0 : timeoutNanos,
              () -> {
                if (condition.test(getState())) {
                  callback.onSuccess(getState());
                } else {
                  callback.onFailure(new WulanException(503, "timeout_exception", "no such state"));
                }
              });
    }

    @Override
    public boolean hasLease() {
      return !leaseExpired;
    }

    @Override
    public void awaitLease(long timeoutNanos, Callback<ClusterState> callback) {
      if (leaseExpired) {
        callback.onFailure(
            new WulanException(503, "cluster_block_exception", "the state lease has expired"));
      } else {
        callback.onSuccess(state);
      }
    }

    <T> T callCoordinator(BiConsumer<SearchCoordinator, Callback<T>> action) {
      return simulation.awaitResult(
          callback ->
              runtime
                  .getLane(Lane.Kind.DATA)
                  .scheduler()
                  .executeTask(() -> action.accept(coordinator, callback)),
          Nanos.ofSeconds(300));
    }

    SearchResponse searchShards(SearchRequest request) {
      return callCoordinator((target, callback) -> target.executeSearch(request, callback));
    }
  }

  SimulatedSearchCluster(long seed) {
    this(seed, DATA_NODE_COUNT, shard -> List.of(shard % 4, (shard + 1 + shard / 4 % 3) % 4));
  }

  /** {@code layout} returns the indices of the nodes that hold a shard. */
  SimulatedSearchCluster(long seed, int dataNodeCount, IntFunction<List<Integer>> layout) {
    this.layout = layout;
    simulation = new Simulation(seed);
    simulation.getNetwork().setEncodingMessages(true);
    for (int i = 0; i <= dataNodeCount; i++) {
      Node node = new Node(simulation.addMachine("node-" + i));
      nodes.add(node);
      putNode(node, "node-" + i);
    }
    applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                INDEX,
                "listings",
                SHARD_COUNT,
                1,
                Settings.EMPTY,
                Mapping.EMPTY,
                new TreeMap<>())));
    applyChange(new StateChange.SetFormatVersion(FormatVersions.getLatest()));
    putShards();
  }

  private void putNode(Node node, String name) {
    applyChange(
        new StateChange.PutNode(
            new NodeInfo(
                node.runtime.getIdentity(),
                name,
                node.machine.getAddress(),
                "",
                false,
                true,
                true,
                false)));
  }

  void putShards() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      List<ShardCopy> copies = new ArrayList<>();
      for (Node node : listHolders(shard)) {
        copies.add(
            new ShardCopy(
                copies.size() + 1,
                node.runtime.getIdentity().id(),
                node.runtime.getIdentity().bootId(),
                0));
      }
      applyChange(
          new StateChange.PutShard(new ShardId(INDEX, shard), new ShardRouting(1, 1, 1, copies)));
    }
  }

  List<Node> listHolders(int shard) {
    return layout.apply(shard).stream().map(nodes::get).toList();
  }

  Node getClientNode() {
    return nodes.getLast();
  }

  void moveShardToClientNode(int shard) {
    NodeIdentity identity = getClientNode().runtime.getIdentity();
    applyChange(
        new StateChange.PutShard(
            new ShardId(INDEX, shard),
            new ShardRouting(
                2, 2, 3, List.of(new ShardCopy(3, identity.id(), identity.bootId(), 0)))));
  }

  /** Replaces the process of {@code node}, which keeps its copies. */
  Node restartNode(Node node) {
    Node restarted = restartProcess(node);
    putShards();
    return restarted;
  }

  /** As {@link #restartNode}, but the copies stay inactive until {@link #putShards}. */
  Node restartProcess(Node node) {
    node.machine.killProcess();
    Node restarted = new Node(node.machine);
    nodes.set(nodes.indexOf(node), restarted);
    putNode(restarted, state.getNode(node.runtime.getIdentity().id()).name());
    return restarted;
  }

  /** Sets the cluster setting {@code search.scroll.allow_first_id_reuse}. */
  void allowFirstScrollIdReuse() {
    applyChange(
        new StateChange.PutSettings(
            new Settings(
                new TreeMap<>(
                    Map.of(
                        ClusterSettings.ALLOW_FIRST_SCROLL_ID_REUSE.key(),
                        Json.parseJson("true")))),
            Settings.EMPTY));
  }

  void markSlow(Node node) {
    applyChange(
        new StateChange.PutNode(state.getNode(node.runtime.getIdentity().id()).withSlow(true)));
  }

  void markOffline(Node node) {
    applyChange(
        new StateChange.PutNode(
            state.getNode(node.runtime.getIdentity().id()).withStatus(false, 1)));
  }

  /** Adds a keyword field in a state of the next version. */
  void addField(String name) {
    Mapping previous = state.getIndex(INDEX).metadata().mapping();
    Mapping mapping =
        previous.mergePatch(
            Json.parseJson("{\"properties\":{\"" + name + "\":{\"type\":\"keyword\"}}}"));
    StateChange change =
        new StateChange.PutFields(INDEX, mapping.version(), mapping.listChangedFields(previous));
    StateDelta delta = new StateDelta(1, state.version() + 1, state.hash(), List.of(change));
    state = state.applyDelta(delta, delta.toBytes());
  }

  /** Returns a search for the first {@code size} hits, which allows partial results. */
  static SearchRequest createPageRequest(int size) {
    return new SearchRequest(
        SearchScope.createScope(List.of()),
        SearchBody.createBody(
            Query.MATCH_ALL, new HitsRequest(0, size, List.of(), false, FetchOptions.DEFAULT)),
        Nanos.ofSeconds(10),
        true,
        false);
  }

  /** Returns {@link #createPageRequest} with a terms aggregation that needs one refinement. */
  static SearchRequest createFacetRequest(int size) {
    return createFacetRequest(size, 1);
  }

  static SearchRequest createFacetRequest(int size, long minDocCount) {
    AggregationType terms =
        new AggregationType.Terms(
            new ValueSource("category"),
            1,
            minDocCount,
            List.of(BucketOrder.COUNT_DESCENDING),
            null,
            false,
            1,
            Set.of());
    SearchRequest page = createPageRequest(size);
    return page.withBody(
        page.body()
            .withAggregations(List.of(new Aggregation("categories", terms, List.of(), null))));
  }

  void unassignShard(int shard) {
    applyChange(new StateChange.PutShard(new ShardId(INDEX, shard), ShardRouting.UNASSIGNED));
  }

  /** Returns the IDs of a page of the ranking of all shards but {@code failures}. */
  List<String> listExpectedIds(List<ShardFailure> failures, int from, int size) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> failures.stream().noneMatch(failure -> failure.shard() == shard))
        .boxed()
        .flatMap(this::listHits)
        .sorted(new HitComparator(List.of()))
        .skip(from)
        .limit(size)
        .map(SimulatedSearchCluster::formatId)
        .toList();
  }

  /** Returns one bucket of all documents, whose count is uncertain until its key is required. */
  private AggregationResult countTerms(Aggregation aggregation, List<NodeSearcher.Shard> shards) {
    long count = shards.stream().mapToLong(shard -> matchCounts.applyAsLong(shard.ordinal())).sum();

    return new AggregationResult.TermBuckets(
        ValueFormat.UNMAPPED,
        List.of(new Bucket(bucketKey, count, 0, List.of())),
        0,
        isRefined(aggregation) ? 0 : 1);
  }

  private static boolean isRefined(Aggregation aggregation) {
    return !((AggregationType.Terms) aggregation.type()).requiredKeys().isEmpty();
  }

  private Stream<Hit> listHits(int shard) {
    return IntStream.range(0, DOCUMENTS_PER_SHARD)
        .mapToObj(doc -> new Hit(shard, doc, doc, computeScore(shard, doc), List.of(), null, null));
  }

  private float computeScore(int shard, int doc) {
    return tiedScores ? 1 : new SplittableRandom(shard * 1_000L + doc).nextInt(100);
  }

  private static String formatId(Hit hit) {
    return hit.shardOrdinal() + "/" + hit.seqNo();
  }

  private void applyChange(StateChange change) {
    StateBuilder builder = new StateBuilder(state);
    builder.applyChange(change);
    state = builder.getState();
  }
}
