package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.api.aggregation.DeferredHit;
import wulan.api.search.Hit;
import wulan.api.search.SearchBody;
import wulan.api.suggest.Suggestion;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.Cancellation;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.ShardSnapshots;
import wulan.engine.store.shared.ShardFeed;
import wulan.engine.store.shared.SharedIndex;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.CorruptRecordException;
import wulan.runtime.FailureKind;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.index.IndexMetadata;

/** Searches a node's shard copies. Thread-safe. */
public final class LuceneNodeSearcher implements NodeSearcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(LuceneNodeSearcher.class);

  /** Compiled queries outlast the task that has reserved them, so a search keeps only this much. */
  private static final long MAX_KEPT_QUERY_BYTES = 2 << 20;

  private final class Preparation implements PreparedSearch {
    private final ShardSearchRequest request;
    private final Map<IndexUuid, CompiledQueries> queriesByIndex = new ConcurrentHashMap<>(1);

    /** What all compilations have reserved, including those of dropped queries. */
    private final AtomicLong compiledBytes = new AtomicLong();

    /** Whether the search has found that it needs the shards' own indexes. */
    private volatile boolean requiresShards;

    Preparation(ShardSearchRequest request) {
      this.request = request;
      requiresShards = !SharedSearch.supportsJob(request);
    }

    @Override
    public void compileSearch(List<Shard> shards, Runnable checkDeadline) throws IOException {
      for (List<Shard> indexShards : groupByIndex(shards)) {
        if (compiledBytes.get() > MAX_KEPT_QUERY_BYTES) {
          return;
        }
        try {
          runTask(indexShards, checkDeadline, () -> getQueries(indexShards.getFirst()));
        } catch (WulanException _) {
          // The search of these shards compiles again, and fails only them.
        }
      }
    }

    @Override
    public PartialResult searchShards(List<Shard> shards, Runnable checkDeadline)
        throws IOException {
      return searchIndices(request, this, shards, checkDeadline);
    }

    @Override
    public int countParts(List<Shard> shards, int maxCount) {
      if (KnnExecutor.ranksOnlyNeighbors(request.body())) {
        return 1; // Each subset of the shards would need most of the work of all.
      }
      SharedSearch shared = requiresShards ? null : SharedSearch.selectMembers(shards);
      if (shared == null) {
        // A subset of the members must not select its documents for one task.
        requiresShards |=
            shards.stream().anyMatch(shard -> SnapshotReader.getReader(shard).shared() != null);
        return 0;
      } else if (!shared.otherShards().isEmpty()) {
        return 1;
      }
      // In any other search, each part would count and rank as much as the whole does.
      SearchBody body = request.body();
      boolean readsAllMatches =
          !body.aggregations().isEmpty() || body.totalHitsLimit() == SearchBody.COUNT_ALL;
      // The window of a rescorer is defined on a whole shard.
      return readsAllMatches && body.rescore() == null ? maxCount : 1;
    }

    @Override
    public @Nullable PartialResult trySearchPart(
        List<Shard> shards, int part, int partCount, Runnable checkDeadline) {
      SharedSearch shared = requiresShards ? null : SharedSearch.selectMembers(shards);
      try {
        if (partCount == 1 && KnnExecutor.ranksOnlyNeighbors(request.body())) {
          return searchShards(shards, checkDeadline);
        } else if (shared == null) {
          return null;
        } else if (!shared.otherShards().isEmpty()) {
          return partCount == 1 ? searchShards(shards, checkDeadline) : null;
        }
        SharedSearch selected = shared.selectPart(part, partCount);
        return runTask(
                shards, checkDeadline, () -> Optional.ofNullable(trySearchShared(this, selected)))
            .orElse(null);
      } catch (IOException | RuntimeException _) {
        requiresShards = true;
        return null;
      }
    }

    /**
     * Takes no lock, because a task that waits for a long compilation would block a pool thread.
     */
    CompiledQueries getQueries(Shard shard) {
      CompiledQueries queries = queriesByIndex.get(shard.id().index());
      if (queries == null) {
        long previousBytes = TaskMemory.getHeldBytes();
        queries = CompiledQueries.compileQueries(request, shard, schemas);
        if (compiledBytes.addAndGet(TaskMemory.getHeldBytes() - previousBytes)
            > MAX_KEPT_QUERY_BYTES) {
          queriesByIndex.clear();
        }
        queriesByIndex.put(shard.id().index(), queries);
        if (!queries.compiler().getKnnScope().fields().isEmpty()) {
          requiresShards = true;
        }
      }
      return queries;
    }
  }

  private final ShardSnapshots snapshots;
  private final IndexSchemas schemas;

  private final Function<CompiledSearch, SearchExecutor> executorFactory;
  private final SearchWarmer warmer = new SearchWarmer();

  public LuceneNodeSearcher(ShardSnapshots snapshots, IndexSchemas schemas) {
    this(snapshots, schemas, GroupExecutor::new);
  }

  LuceneNodeSearcher(
      ShardSnapshots snapshots,
      IndexSchemas schemas,
      Function<CompiledSearch, SearchExecutor> executorFactory) {
    this.snapshots = snapshots;
    this.schemas = schemas;
    this.executorFactory = executorFactory;
  }

  /** Repeats recent searches of {@code index} on a copy that has just been opened. Blocks. */
  public void warmCopy(ShardId shardId, IndexMetadata index) {
    warmer.warmCopy(this, shardId, index);
  }

  @Override
  public boolean isImportingCopies() {
    return snapshots.isImportingCopies();
  }

  static ShardSnapshot getSnapshot(Shard shard) {
    return SnapshotReader.getReader(shard).snapshot();
  }

  /** Returns the one of {@code shards}, which ascend by ordinal, that {@code hit} is from. */
  static Shard findShard(List<Shard> shards, Hit hit) {
    if (shards instanceof AlignedShards aligned) {
      return aligned.getByOrdinal(hit.shardOrdinal());
    }
    int low = 0;
    int high = shards.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (shards.get(middle).ordinal() < hit.shardOrdinal()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return shards.get(low);
  }

  @Override
  public @Nullable ShardReader acquireReader(ShardId shardId) {
    ShardSnapshot snapshot = snapshots.acquireSnapshot(shardId);
    return snapshot == null ? null : new SnapshotReader(snapshot, null, false);
  }

  @Override
  public @Nullable GroupReader tryAcquireAligned(IndexUuid index, int[] shardNumbers) {
    SharedIndex shared = shardNumbers.length < 2 ? null : snapshots.findSharedIndex(index);
    return shared == null ? null : SharedReader.tryAcquire(shared, shardNumbers);
  }

  @Override
  public void alignReaders(List<Shard> shards) {
    for (List<Shard> indexShards : groupByIndex(shards)) {
      SharedIndex index =
          indexShards.size() < 2
              ? null
              : snapshots.findSharedIndex(indexShards.getFirst().id().index());
      if (index != null) {
        SharedSearch.alignReaders(index, indexShards);
      }
    }
  }

  @Override
  public ShardReader acquireLongLivedReader(Shard shard) throws IOException {
    ShardSnapshot snapshot = snapshots.acquireLongLivedSnapshot(shard.id());
    if (snapshot != null && snapshot.getVisibleSeqNo() >= getSnapshot(shard).getVisibleSeqNo()) {
      return new SnapshotReader(snapshot, null, false, true);
    }
    // The copy was closed, and perhaps reopened at an earlier commit.
    if (snapshot != null) {
      snapshot.close();
    }
    getSnapshot(shard).retainReference();
    return new SnapshotReader(getSnapshot(shard), null, false, true);
  }

  @Override
  public PartialResult searchShards(
      ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException {
    return prepareSearch(job).searchShards(shards, checkDeadline);
  }

  @Override
  public PreparedSearch prepareSearch(ShardSearchRequest request) {
    return request.body().composition() != null
        ? new ComposedSearch(this, request)
        : new Preparation(request);
  }

  private PartialResult searchIndices(
      ShardSearchRequest job, Preparation preparation, List<Shard> shards, Runnable checkDeadline)
      throws IOException {
    return runTask(
        shards,
        checkDeadline,
        () -> {
          List<PartialResult> results = new ArrayList<>(1);
          List<List<Shard>> groups = groupByIndex(shards);
          try (MemoryBudget.Reservation memory =
              MemoryBudgets.getCurrent().aggregations.createReservation()) {
            for (List<Shard> indexShards : groups) {
              results.add(TaskMemory.runTask(() -> searchIndex(preparation, indexShards)));
              if (!job.body().suggesters().isEmpty()) {
                results.add(
                    results
                        .removeLast()
                        .withSuggestions(computeSuggestions(job, preparation, indexShards)));
              }

              if (groups.size() > 1) {
                memory.reserveBytes(results.getLast().estimateBytes());
              }
            }
            return PartialResult.mergeResults(job.body(), results);
          }
        });
  }

  private PartialResult searchIndex(Preparation preparation, List<Shard> shards)
      throws IOException {
    SharedSearch shared = preparation.requiresShards ? null : SharedSearch.selectMembers(shards);
    PartialResult sharedResult = shared == null ? null : trySearchShared(preparation, shared);
    if (shared == null || sharedResult == null) {
      return searchOwnIndexes(preparation, shards);
    }
    return shared.otherShards().isEmpty()
        ? sharedResult
        : PartialResult.mergeResults(
            preparation.request.body(),
            List.of(sharedResult, searchOwnIndexes(preparation, shared.otherShards())));
  }

  /** Returns null if the members of {@code shared} have to be searched on their own indexes. */
  private @Nullable PartialResult trySearchShared(Preparation preparation, SharedSearch shared) {
    ShardSearchRequest job = preparation.request;
    Shard first = shared.members().getFirst();
    CompiledQueries queries = preparation.getQueries(first);
    SharedIndex index = snapshots.findSharedIndex(first.id().index());
    if (index == null || (job.body().isConfined() && first.filter() != null)) {
      return null;
    }
    try {
      PartialResult result =
          TaskMemory.runTask(() -> shared.searchMembers(job, queries, executorFactory));
      if (shared.snapshot().isFirstPart()) {
        index.recordServedSearch(shared.members().size());
        recordSharedFilters(index, job, queries);
        warmer.recordSearch(first.id().index(), job);
      }
      return result;
    } catch (IOException | RuntimeException exception) {
      Cancellation.getCurrent().checkNow();
      if (exception instanceof WulanException refusal
          && refusal.getKind() == FailureKind.REJECTED) {
        throw refusal;
      } else if (exception instanceof ShardRequiredException
          || exception instanceof WulanException
          || exception instanceof IllegalArgumentException) {
        index.recordUnsupportedSearch();
      } else {
        LOGGER.warn("a search of a shared index is repeated on the shards", exception);
        index.recordFailedSearch(exception);
      }
      preparation.requiresShards = true;
      return null;
    }
  }

  private static void recordSharedFilters(
      SharedIndex index, ShardSearchRequest job, CompiledQueries queries) {
    if (index.getFilterStatistics().shouldRecordSearch()) {
      index.getFilterStatistics().recordSearch(new IndexSearch(job, queries).findSortableFields());
    }
  }

  private PartialResult searchOwnIndexes(Preparation preparation, List<Shard> shards)
      throws IOException {
    ShardSearchRequest job = preparation.request;
    CompiledQueries queries = preparation.getQueries(shards.getFirst());
    IndexSearch search = new IndexSearch(job, queries);
    warmer.recordSearch(shards.getFirst().id().index(), job);
    List<Shard> confinedShards = confineShards(job, shards, _ -> true);
    if (recordDemand(preparation, confinedShards)) {
      recordFilters(search, shards);
    }
    KnnExecutor.recordSearch(
        snapshots.getVectorClusters(), queries.compiler().getKnnScope(), shards);
    PartialResult neighbors = KnnExecutor.trySearchGroup(job.body(), queries, confinedShards);
    return neighbors != null
        ? neighbors
        : search.searchShards(confinedShards, executorFactory, null);
  }

  /**
   * Tells the shared index which of {@code shards} it could have served, and the others that their
   * own indexes are searched. Returns whether any shard will have to serve such a search again.
   */
  private boolean recordDemand(Preparation preparation, List<Shard> shards) {
    List<ShardFeed> missingFeeds = new ArrayList<>(shards.size());
    boolean needsOwnIndex = false;
    for (Shard shard : shards) {
      SnapshotReader reader = SnapshotReader.getReader(shard);
      ShardFeed feed = reader.snapshot().getFeed();
      boolean isMissing =
          !preparation.requiresShards && reader.isAligned() && reader.shared() == null;
      if (isMissing) {
        missingFeeds.add(feed);
      }
      needsOwnIndex |= !feed.isCovered() || (!isMissing && feed.recordOwnSearch());
    }
    Shard first = shards.getFirst();
    SharedIndex index =
        missingFeeds.isEmpty() ? null : snapshots.findSharedIndex(first.id().index());
    if (index != null) {
      index.recordMissingShards(missingFeeds);
      recordSharedFilters(index, preparation.request, preparation.getQueries(first));
    }
    return needsOwnIndex;
  }

  private List<Suggestion> computeSuggestions(
      ShardSearchRequest job, Preparation preparation, List<Shard> shards) throws IOException {
    return TaskMemory.runTask(
        () ->
            new IndexSuggester(preparation.getQueries(shards.getFirst()).compiler())
                .computeSuggestions(
                    job.body().suggesters(),
                    confineShards(job, shards, _ -> true).stream()
                        .map(LuceneNodeSearcher::getSnapshot)
                        .toList()));
  }

  /** The group's first copy decides whether the search is in the sample of all of them. */
  private void recordFilters(IndexSearch search, List<Shard> shards) {
    FilterStatistics first = snapshots.findFilterStatistics(shards.getFirst().id());
    if (first != null && first.shouldRecordSearch()) {
      Set<String> fields = search.findSortableFields();
      for (Shard shard : shards) {
        FilterStatistics statistics = snapshots.findFilterStatistics(shard.id());
        if (statistics != null) {
          statistics.recordSearch(fields);
        }
      }
    }
  }

  @Override
  public List<Hit> fetchHits(
      ShardSearchRequest job, List<Shard> shards, List<Hit> hits, Runnable checkDeadline)
      throws IOException {
    if (job.body().composition() != null) {
      return ComposedSearch.fetchHits(this, job, shards, hits, checkDeadline);
    }
    return runTask(
        shards,
        checkDeadline,
        () -> {
          List<Shard> confinedShards =
              confineShards(
                  job,
                  shards,
                  shard -> hits.stream().anyMatch(hit -> hit.shardOrdinal() == shard.ordinal()));
          return new PageFetch(job, confinedShards, schemas).fetchHits(hits, checkDeadline);
        });
  }

  @Override
  public List<Hit> fetchTopHits(
      ShardSearchRequest job, List<Shard> shards, List<DeferredHit> hits, Runnable checkDeadline)
      throws IOException {
    return runTask(
        shards,
        checkDeadline,
        () -> {
          Map<IndexUuid, IndexSearch> searches = new HashMap<>();
          List<Shard> confinedShards = confineShards(job, shards, _ -> true);
          List<Hit> fetchedHits = new ArrayList<>(hits.size());
          for (DeferredHit deferred : hits) {
            checkDeadline.run();
            Shard shard = findShard(confinedShards, deferred.hit());
            fetchedHits.add(
                searches
                    .computeIfAbsent(shard.id().index(), _ -> new IndexSearch(job, shard, schemas))
                    .fetchTopHit(shard, deferred));
            TaskMemory.reserveBytes(fetchedHits.getLast().estimateContentBytes());
          }
          return fetchedHits;
        });
  }

  @Override
  public ScoreStatistics collectStatistics(
      ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException {
    if (job.body().composition() != null) {
      return ComposedSearch.collectStatistics(this, job, shards, checkDeadline);
    }
    return runTask(
        shards,
        checkDeadline,
        () -> {
          List<ScoreStatistics> statistics = new ArrayList<>();
          for (List<Shard> indexShards : groupByIndex(shards)) {
            IndexSearch search = new IndexSearch(job, indexShards.getFirst(), schemas);
            for (Shard shard : confineShards(job, indexShards, _ -> true)) {
              checkDeadline.run();
              statistics.add(
                  search
                      .createSearcher(shard)
                      .collectStatistics(search.getScoringQuery(), job.countsLivePostings()));
            }
          }
          return ScoreStatistics.sumStatistics(statistics);
        });
  }

  /**
   * Returns {@code shards}; in a confined search, each one that {@code isRead} accepts has only the
   * documents of its alias filter.
   */
  private List<Shard> confineShards(
      ShardSearchRequest job, List<Shard> shards, Predicate<Shard> isRead) throws IOException {
    if (!job.body().isConfined()) {
      return shards;
    }
    List<Shard> confinedShards = new ArrayList<>(shards.size());
    for (List<Shard> indexShards : groupByIndex(shards)) {
      Shard first = indexShards.getFirst();
      if (first.filter() == null) {
        confinedShards.addAll(indexShards);
        continue;
      }
      IndexSchema schema = schemas.getSchema(first.index());
      AliasConfinement confinement =
          new AliasConfinement(
              new QueryCompiler(first.index(), schema, job.getAliasNowMillis())
                  .compileQuery(first.filter()),
              schema);
      for (Shard shard : indexShards) {
        ShardReader reader =
            isRead.test(shard)
                ? new SnapshotReader(confinement.restrictSnapshot(getSnapshot(shard)), null, false)
                : shard.reader();
        confinedShards.add(shard.withReader(reader));
      }
    }
    return confinedShards;
  }

  private static List<List<Shard>> groupByIndex(List<Shard> shards) {
    if (shards instanceof AlignedShards) {
      return List.of(shards);
    }
    List<List<Shard>> groups = new ArrayList<>(1);
    int start = 0;
    for (int end = 1; end <= shards.size(); end++) {
      if (end == shards.size()
          || !shards.get(end).id().index().equals(shards.get(start).id().index())) {
        groups.add(shards.subList(start, end));
        start = end;
      }
    }
    return groups;
  }

  /**
   * Runs {@code task} until {@code checkDeadline} throws. Turns the exceptions with which Lucene
   * refuses a query into 400s. Lucene can throw any exception on corrupt files, so the checksums of
   * {@code shards} are verified too.
   */
  private <T> T runTask(List<Shard> shards, Runnable checkDeadline, BlockingExecutor.Task<T> task)
      throws IOException {
    try {
      return Cancellation.runCancellable(checkDeadline, () -> TaskMemory.runTask(task::runTask));
    } catch (WulanException | CorruptRecordException exception) {
      throw exception;
    } catch (StackOverflowError _) {
      throw QueryCompiler.createNestingFailure();
    } catch (IOException | RuntimeException exception) {
      if (exception instanceof RuntimeException unchecked
          && QueryCompiler.translateFailure(unchecked) instanceof WulanException refusal) {
        throw refusal;
      }
      for (Shard shard : shards) {
        snapshots.verifyAfterSearchFailure(shard.id());
      }
      if (exception instanceof IllegalArgumentException) {
        throw WulanException.createIllegalArgument(String.valueOf(exception.getMessage()));
      }
      throw exception;
    }
  }
}
