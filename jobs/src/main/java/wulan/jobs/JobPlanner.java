package wulan.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.RequestAuthorization;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.write.CopyRules;
import wulan.api.write.WriteFilter;
import wulan.coordinator.document.ExcludedValues;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchedShard;
import wulan.coordinator.search.routing.Preference;
import wulan.jobs.DocumentJob.JobStream;
import wulan.replication.protocol.SummaryRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;

/**
 * Turns a client's request into the definition of a job: resolves its indices, checks its query,
 * and divides the work into streams. Single use; data loop only.
 */
final class JobPlanner {
  /** Shards with more matches are divided, so that a node lists few at a time and runs several. */
  private static final long MATCHES_PER_STREAM = 100_000;

  private static final int MAX_AUTOMATIC_PART_COUNT = 128;

  private final JobContext context;
  private final RequestAuthorization authorization;
  private final JobParameters requestedParameters;
  private final Callback<DocumentJob> requestCallback;
  private final Callback<DocumentJob> callback;
  private final Map<ShardId, IndexMetadata> sources = new LinkedHashMap<>();
  private final Map<IndexUuid, Query> aliasFilters = new LinkedHashMap<>();
  private final Set<IndexUuid> resolvedIndices = new HashSet<>();
  private final Map<ShardId, Long> quotas = new HashMap<>();
  private final Map<ShardId, Long> startSeqNos = new HashMap<>();

  private JobParameters parameters;
  private @Nullable Alias destinationAlias;
  private long matchCount;

  /** Whether a search of the plan has resolved the names to other shards than {@link #sources}. */
  private boolean outdated;

  /** The definition that {@code callback} gets has no streams if there is nothing to do. */
  JobPlanner(
      JobContext context,
      JobParameters parameters,
      RequestAuthorization authorization,
      Callback<DocumentJob> callback) {
    this.context = context;
    this.parameters = parameters;
    this.authorization = authorization;
    requestedParameters = parameters;
    requestCallback = callback;
    this.callback = Callback.createCallback(callback::onSuccess, this::handleFailure);
  }

  void planJob() {
    context.searches().resolveShards(parameters.scope(), continueWith(this::addSources));
  }

  /** A swap or a restore can replace a resolved index, whose name then belongs to another. */
  private void handleFailure(WulanException failure) {
    ClusterState state = context.clusterView().getState();
    if (failure.hasType(IndexResolver.INDEX_NOT_FOUND)
        && resolvedIndices.stream().anyMatch(uuid -> state.getIndex(uuid) == null)) {
      planAgain();
    } else {
      requestCallback.onFailure(failure);
    }
  }

  private void planAgain() {
    new JobPlanner(context, requestedParameters, authorization, requestCallback).planJob();
  }

  private void addSources(List<SearchedShard> shards) {
    // This refuses an exclusion that a search would ignore.
    IndexResolver.resolveChangedIndices(
        context.clusterView().getState(),
        parameters.scope().indices(),
        parameters.scope().options());
    for (SearchedShard shard : shards) {
      sources.put(new ShardId(shard.index().uuid(), shard.number()), shard.index());
      resolvedIndices.add(shard.index().uuid());
      if (shard.aliasFilter() != null) {
        aliasFilters.put(shard.index().uuid(), shard.aliasFilter());
      }
      if (parameters.action() instanceof JobAction.Copy || parameters.action().script() != null) {
        ExcludedValues.authorizeAccess(authorization, shard.index());
      }
      int maxBatchSize = IndexSettings.MAX_RESULT_WINDOW.getValue(shard.index().settings());
      if (parameters.batchSize() > maxBatchSize) {
        throw WulanException.createIllegalArgument(
            "Batch size is too large, size must be less than or equal to: [%d] but was [%d]. See the [index.max_result_window] setting of [%s]"
                .formatted(maxBatchSize, parameters.batchSize(), shard.index().name()));
      }
    }
    if (parameters.action() instanceof JobAction.Mirror mirror) {
      planMirror(mirror);
      return;
    }
    if (parameters.action() instanceof JobAction.Copy copy) {
      findDestination(copy.destination(), null);
      createCopyRules();
      readStartSeqNos(_ -> refreshSources());
      return;
    }
    refreshSources();
  }

  /** Every operation up to those numbers is visible to the job's searches and scans. */
  private void readStartSeqNos(Consumer<Map<ShardId, SummaryRequest.Summary>> nextStep) {
    ShardCalls.summarizeShards(
        context,
        List.copyOf(sources.keySet()),
        0,
        continueWith(
            summaries -> {
              summaries.forEach(
                  (shardId, summary) -> startSeqNos.put(shardId, summary.lastSeqNo()));
              nextStep.accept(summaries);
            }));
  }

  /** Returns {@link DocumentJob#copyRules}, or throws a 400 for contradictory parameters. */
  private @Nullable CopyRules createCopyRules() {

    return switch (parameters.action()) {
      case JobAction.Copy copy ->
          copy.createRules(
              sources.keySet().stream().map(ShardId::index).distinct().count() <= 1,
              parameters.isLimited(),
              parameters.excludesDocuments(aliasFilters));
      case JobAction.Mirror _ ->
          new CopyRules(CopyRules.Comparison.MIRROR, CopyRules.Deletes.APPLY, false, true, false);
      case JobAction.Delete _, JobAction.Update _ -> null;
    };
  }

  private void refreshSources() {
    // A search of these could otherwise miss an acknowledged write.
    List<ShardId> staleShards =
        sources.keySet().stream()
            .filter(
                shardId ->
                    IndexSettings.REFRESH_INTERVAL.getValue(
                            requireNonNull(sources.get(shardId)).settings())
                        != 0)
            .toList();
    context.documents().refreshShardsById(staleShards, continueWith(_ -> countMatches()));
  }

  private void countMatches() {
    context
        .searches()
        .executeSearch(
            new SearchRequest(
                parameters.scope(),
                SearchBody.createBody(parameters.query(), HitsRequest.NONE),
                SearchRequest.DEFAULT_TIMEOUT_NANOS,
                false,
                false),
            continueWith(
                response -> {
                  matchCount = response.hits().totalCount();
                  if (parameters.selectsBySort() && matchCount > 0) {
                    computeQuotas();
                  } else {
                    planDestination();
                  }
                }));
  }

  /** Counts how many of the first matches in the order of the sort each shard has. */
  private void computeQuotas() {
    Map<String, IndexMetadata> indices = new HashMap<>();
    sources.values().forEach(index -> indices.put(index.name(), index));
    new HitScroller(
            context.searches(),
            parameters.keepAliveNanos(),
            context.scheduler()::getWallMillis,
            _ -> true,
            (hits, next) -> {
              for (Hit hit : hits) {
                HitContent content = requireNonNull(hit.content());
                IndexMetadata index = indices.get(content.index());
                if (index == null) {
                  outdated = true;
                } else {
                  int number =
                      DocumentRouting.computeShardNumber(
                          index, requireNonNullElse(content.routing(), content.id()));
                  quotas.merge(new ShardId(index.uuid(), number), 1L, Long::sum);
                }
              }
              next.onSuccess(Unit.INSTANCE);
            },
            continueWith(_ -> planDestination()))
        .scrollHits(
            parameters.scope(),
            null,
            parameters.query(),
            parameters.sort(),
            (int) Math.min(parameters.batchSize(), parameters.maxDocumentCount()),
            parameters.maxDocumentCount());
  }

  /** A missing destination is created only if there is a document or a tombstone to copy. */
  private void planDestination() {
    if (!(parameters.action() instanceof JobAction.Copy copy)) {
      List<String> aliases =
          sources.values().stream()
              .flatMap(index -> index.aliases().keySet().stream())
              .distinct()
              .filter(alias -> Wildcards.matchesExpression(parameters.scope().indices(), alias))
              .toList();
      context
          .documents()
          .awaitKnownAliases(aliases, continueWith(_ -> completePlan(null, matchCount > 0)));
    } else if (matchCount > 0 || findDestination(copy.destination(), null) != null) {
      resolveDestination(copy);
    } else {
      ShardCalls.<Boolean>callShards(
          List.copyOf(sources.keySet()),
          (shardId, reply) -> findTombstone(shardId, -1, reply),
          continueWith(
              results -> {
                if (!results.containsValue(true)) {
                  completePlan(null, false);
                } else {
                  resolveDestination(copy);
                }
              }));
    }
  }

  /**
   * Passes on whether the shard has a tombstone or a version marker to copy above {@code
   * afterSeqNo}.
   */
  private void findTombstone(ShardId shardId, long afterSeqNo, Callback<Boolean> reply) {
    ShardCalls.scanShard(
        context,
        shardId,
        parameters.selectTombstones(aliasFilters, afterSeqNo),
        1,
        JobContext.continueWith(
            reply,
            scan -> {
              if (scan.complete() || !scan.operations().isEmpty()) {
                reply.onSuccess(!scan.operations().isEmpty());
              } else {
                findTombstone(shardId, scan.end().seqNo(), reply);
              }
            }));
  }

  private void resolveDestination(JobAction.Copy copy) {
    String routing = copy.routing().startsWith("=") ? copy.routing().substring(1) : null;
    context
        .documents()
        .prepareWriteTarget(
            copy.destination(),
            copy.requireAlias(),
            authorization,
            continueWith(
                _ -> {
                  IndexResolver.DocumentTarget target =
                      findDestination(copy.destination(), routing);
                  if (target == null) {
                    throw IndexResolver.createIndexNotFound(copy.destination());
                  }
                  destinationAlias = target.index().metadata().aliases().get(copy.destination());
                  if (target.routing() != null) {
                    parameters = parameters.withAction(copy.withRouting("=" + target.routing()));
                  }
                  completePlan(target.index().metadata().uuid(), !sources.isEmpty());
                }));
  }

  private IndexResolver.@Nullable DocumentTarget findDestination(
      String name, @Nullable String routing) {
    IndexResolver.DocumentTarget target =
        IndexResolver.findWriteTarget(context.clusterView().getState(), name, routing);
    if (target != null
        && sources.values().stream()
            .anyMatch(source -> source.uuid().equals(target.index().metadata().uuid()))) {
      throw WulanException.createValidationError(
          "reindex cannot write into an index its reading from ["
              + target.index().metadata().name()
              + "]");
    }
    return target;
  }

  /** A live reindex copies the whole index, whatever the filter and routing of the alias. */
  private void planMirror(JobAction.Mirror mirror) {
    ClusterState state = context.clusterView().getState();
    List<IndexState> aliased = state.getAliasedIndices(mirror.alias());
    if (aliased.size() != 1
        || sources.isEmpty()
        || sources.keySet().stream()
            .anyMatch(shardId -> !shardId.index().equals(aliased.getFirst().metadata().uuid()))) {
      throw WulanException.createIllegalArgument(
          "[swap_alias] must be an alias of exactly one index, which is the source, but [%s] is an alias of %s"
              .formatted(
                  mirror.alias(), aliased.stream().map(index -> index.metadata().name()).toList()));
    }
    IndexMetadata source = aliased.getFirst().metadata();
    IndexState destination = state.getIndex(mirror.destination());
    if (findDestination(mirror.destination(), null) == null || destination == null) {
      throw WulanException.createIllegalArgument(
          "[swap_alias] needs a destination index that exists; create ["
              + mirror.destination()
              + "] first");
    }
    DroppedFields.checkAliases(source, mirror.sourceFilter(), context.searches()::parseAliasFilter);
    List<ShardId> sourceShards = ShardCalls.listShards(state, source.uuid());
    sources.clear();
    aliasFilters.clear();
    sourceShards.forEach(shardId -> sources.put(shardId, source));
    readStartSeqNos(
        summaries -> {
          matchCount =
              summaries.values().stream().mapToLong(SummaryRequest.Summary::documentCount).sum();
          completePlan(destination.metadata().uuid(), true);
        });
  }

  /** Each search has resolved the names again, so an alias that has changed needs a new plan. */
  private void completePlan(@Nullable IndexUuid destination, boolean hasWork) {
    if (destination != null) {
      resolvedIndices.add(destination);
    }
    if (parameters.action() instanceof JobAction.Mirror) {
      awaitAuthorization(destination, hasWork); // The master checks its alias.
      return;
    }
    context
        .searches()
        .resolveShards(
            parameters.scope(),
            continueWith(
                shards -> {
                  if (outdated
                      || !sources.keySet().containsAll(quotas.keySet())
                      || !selectsSources(shards)) {
                    planAgain();
                  } else {
                    awaitAuthorization(destination, hasWork);
                  }
                }));
  }

  /** Returns whether {@code shards} include every source, with its planned filter. */
  private boolean selectsSources(List<SearchedShard> shards) {
    return sources.size()
        == shards.stream()
            .filter(shard -> sources.containsKey(new ShardId(shard.index().uuid(), shard.number())))
            .filter(
                shard ->
                    Objects.equals(shard.aliasFilter(), aliasFilters.get(shard.index().uuid())))
            .count();
  }

  /** The client's credential can have been deleted while the plan waited for shards. */
  private void awaitAuthorization(@Nullable IndexUuid destination, boolean hasWork) {
    if (authorization.isCurrent()) {
      createPlan(destination, hasWork);
    } else {
      context
          .clusterView()
          .awaitLease(
              JobContext.CALL_TIMEOUT_NANOS, continueWith(_ -> createPlan(destination, hasWork)));
    }
  }

  private void createPlan(@Nullable IndexUuid destination, boolean hasWork) {
    authorization.repeatChecks();
    // The search that counted the matches has resolved the names again.
    resolvedIndices.forEach(context::requireIndex);
    if (sources.values().stream().anyMatch(this::isNewlyReplaced)) {
      planAgain();
      return;
    } else if (hasWork) {
      checkWritable(destination);
    }
    List<JobStream> streams = new ArrayList<>();
    int partCount = hasWork ? computePartCount() : 0;
    // A shard indexes on one thread, so the streams that run together are of different shards.
    for (int part = 0; part < partCount; part++) {
      for (ShardId shardId : sources.keySet()) {
        long quota = parameters.selectsBySort() ? quotas.getOrDefault(shardId, 0L) : Long.MAX_VALUE;
        streams.add(
            new JobStream(
                shardId,
                new Query.Slice(part, partCount),
                quota,
                startSeqNos.getOrDefault(shardId, -1L)));
      }
    }
    callback.onSuccess(
        new DocumentJob(
            parameters,
            destination,
            resolvePreference(),
            aliasFilters,
            streams,
            Math.min(matchCount, parameters.maxDocumentCount()),
            context.scheduler().getWallMillis(),
            DocumentJob.readHistorySums(context.clusterView().getState(), streams, destination),
            createCopyRules(),
            destinationAlias));
  }

  /** Throws the block of a written index. */
  private void checkWritable(@Nullable IndexUuid destination) {
    for (IndexMetadata planned :
        destination == null ? sources.values() : List.of(context.requireIndex(destination))) {
      Failure block = IndexBlock.findWriteBlock(context.requireIndex(planned.uuid()));
      if (block != null) {
        throw block.toException();
      }
    }
  }

  private boolean isNewlyReplaced(IndexMetadata planned) {
    return IndexSwap.hasPhase(context.requireIndex(planned.uuid()), IndexSwap.Phase.REPLACED)
        && !IndexSwap.hasPhase(planned, IndexSwap.Phase.REPLACED);
  }

  /** The searches run on other nodes, so "local" has to become this node's ID. */
  private Preference resolvePreference() {
    Preference requested = parameters.scope().preference();
    String localId = context.localNodeId().toString();
    return switch (requested.rule()) {
      case NONE -> new Preference(List.of(), Preference.Rule.PRIMARY, List.of());
      case LOCAL -> new Preference(List.of(), Preference.Rule.PREFER_NODES, List.of(localId));
      case ONLY_LOCAL -> new Preference(List.of(), Preference.Rule.ONLY_NODES, List.of(localId));
      default ->
          new Preference(
              List.of(),
              requested.rule(),
              requested.arguments().stream()
                  .map(node -> node.equals("_local") ? localId : node)
                  .toList());
    };
  }

  private int computePartCount() {
    if (sources.isEmpty()
        || parameters.selectsBySort()
        || parameters.action() instanceof JobAction.Mirror
        // Each stream has a search of its own; see DocumentJob.selectsOnce.
        || !WriteFilter.isDecidable(parameters.query())
        || !aliasFilters.values().stream().allMatch(WriteFilter::isDecidable)) {
      return 1;
    }
    long automaticCount =
        Math.min(
            MAX_AUTOMATIC_PART_COUNT,
            Math.ceilDiv(matchCount / sources.size(), MATCHES_PER_STREAM));
    return (int) Math.max(automaticCount, Math.ceilDiv(parameters.sliceCount(), sources.size()));
  }

  private <T> Callback<T> continueWith(Consumer<T> nextStep) {
    return JobContext.continueWith(callback, nextStep);
  }
}
