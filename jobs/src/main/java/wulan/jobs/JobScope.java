package wulan.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.coordinator.search.SearchScope;
import wulan.replication.protocol.ResolvedAliases;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.Credential;
import wulan.state.index.Alias;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexResolver.SearchTarget;
import wulan.state.index.IndexState;
import wulan.state.job.Job;

/** Compares what the names that a job writes to select now with what they did in its plan. */
record JobScope(long jobId, DocumentJob job, Function<JsonNode, Query> filterParser) {
  /**
   * Throws a 409 unless the names still select each document that the job can write, and a 403 if
   * its credential can no longer read a source.
   */
  void checkScope(ClusterState state) {
    if (job.destination() == null) {
      checkSources(state);
      return;
    }
    checkReadAccess(state);
    IndexState destination = state.getIndex(job.destination());
    if (destination != null
        && job.parameters().action() instanceof JobAction.Copy copy
        && !IndexResolver.isWriteTarget(state, copy.destination(), destination)) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "alias [%s] was removed from [%s], or has another write index, while the job wrote to it; start the job again"
              .formatted(copy.destination(), destination.metadata().name()));
    }
    Alias planned = job.destinationAlias();
    Alias current =
        planned == null || destination == null
            ? null
            : destination.metadata().aliases().get(planned.name());
    if (planned != null
        && current != null
        && !(Objects.equals(planned.indexRouting(), current.indexRouting())
            && Objects.equals(planned.filter(), current.filter()))) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "alias [%s] has another filter or routing than when the job started; start the job again"
              .formatted(planned.name()));
    }
  }

  /**
   * Checks the scope in {@code state}, and returns the aliases of {@code index} that the job writes
   * through, or null if it has none. The primary executes no write after one of them has changed.
   */
  @Nullable ResolvedAliases resolveAliases(ClusterState state, IndexMetadata index) {
    checkScope(state);
    List<String> names = index.aliases().keySet().stream().filter(this::writesThrough).toList();
    return names.isEmpty() ? null : new ResolvedAliases(state.version(), names);
  }

  /** The grants of a credential never change, but the aliases that they name can. */
  private void checkReadAccess(ClusterState state) {
    Job record = state.jobs().running().get(jobId);
    Job.CredentialId id = record == null ? null : record.header().credential();
    Credential credential = id == null ? null : state.credentials().get(id.name());
    if (id == null || credential == null) {
      return; // The master cancels the job of a deleted credential.
    }
    for (IndexUuid uuid :
        job.streams().stream().map(stream -> stream.shardId().index()).distinct().toList()) {
      IndexState index = state.getIndex(uuid);
      if (index != null && !credential.canReadAllDocuments(index.metadata())) {
        throw new WulanException(
            403,
            "security_exception",
            "credential [%s] can no longer read all documents of [%s], because an alias was removed or has got a filter"
                .formatted(id.name(), job.parameters().scope().toIndexExpression()));
      }
    }
  }

  private boolean writesThrough(String alias) {
    return job.destination() == null
        ? Wildcards.matchesExpression(job.parameters().scope().indices(), alias)
        : job.parameters().action() instanceof JobAction.Copy copy
            && copy.destination().equals(alias);
  }

  private void checkSources(ClusterState state) {
    SearchScope scope = job.parameters().scope();
    Map<IndexUuid, SearchTarget> targets = new HashMap<>();
    IndexResolver.resolveAliasRestrictions(
            state, scope.indices(), IndexOptions.LENIENT, scope.routingValues())
        .forEach(target -> targets.put(target.index().metadata().uuid(), target));
    Map<IndexUuid, Set<Integer>> shardNumbers = new LinkedHashMap<>();
    for (ShardId shardId : job.listWrittenShards(state)) {
      shardNumbers.computeIfAbsent(shardId.index(), _ -> new HashSet<>()).add(shardId.number());
    }
    shardNumbers.forEach(
        (uuid, numbers) -> {
          IndexState index = state.getIndex(uuid);
          SearchTarget target = targets.get(uuid);
          if (index != null
              && (target == null
                  || !selectsShards(target, numbers)
                  || !hasPlannedFilters(target))) {
            throw new WulanException(
                409,
                "illegal_state_exception",
                "an alias in [%s] %s [%s] %s; start the job again"
                    .formatted(
                        scope.toIndexExpression(),
                        target == null ? "was removed from" : "has another filter or routing on",
                        index.metadata().name(),
                        target == null
                            ? "while the job wrote to it"
                            : "than when the job started"));
          }
        });
  }

  private static boolean selectsShards(SearchTarget target, Set<Integer> shardNumbers) {
    List<String> routingValues = target.routingValues();
    return routingValues == null
        || routingValues.stream()
            .map(value -> DocumentRouting.computeShardNumber(target.index().metadata(), value))
            .collect(Collectors.toSet())
            .containsAll(shardNumbers);
  }

  /** The planned filter is a disjunction, so a further alias or a removed filter only widens it. */
  private boolean hasPlannedFilters(SearchTarget target) {
    return target.filters().isEmpty()
        || (job.aliasFilters().get(target.index().metadata().uuid()) instanceof Query.Bool planned
            && target.filters().stream()
                .map(filterParser)
                .collect(Collectors.toSet())
                .containsAll(planned.should()));
  }
}
