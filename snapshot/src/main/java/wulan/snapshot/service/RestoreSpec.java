package wulan.snapshot.service;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.WulanException;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositoryFormat.GlobalContent;
import wulan.snapshot.repository.RepositoryFormat.IndexContent;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.IncompleteDestinations.Completeness;
import wulan.state.ClusterState;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.settings.Settings;

/**
 * What to restore from a snapshot, and under which names.
 *
 * @param selectsIndex chooses by the names in the snapshot
 * @param requiredNames the indices that the snapshot must have
 * @param partial whether a shard that the snapshot lacks starts empty, instead of being an error
 * @param includeAliases null restores the aliases unless another index has one of them
 * @param settingChanges as for {@link Settings#applyChanges}
 */
public record RestoreSpec(
    String snapshotName,
    Predicate<String> selectsIndex,
    List<String> requiredNames,
    boolean partial,
    boolean includeGlobalState,
    @Nullable Boolean includeAliases,
    UnaryOperator<String> renameIndex,
    UnaryOperator<String> renameAlias,
    Settings settingChanges) {

  /** Reads the snapshot, and returns the request that creates its indices. Blocks. */
  BackupRequest.StartRestore createRequest(
      Repository repository, ClusterState state, long runId, long nowMillis) throws IOException {
    String repositoryName = repository.definition().name();
    SnapshotEntry entry =
        repository.readRoot().listSnapshots().stream()
            .filter(candidate -> candidate.name().equals(snapshotName))
            .findAny()
            .orElseThrow(() -> createFailure(repository, "snapshot does not exist"));
    String contentName = entry.findContentName();
    if (contentName == null) {
      throw createFailure(
          repository, "a snapshot in state " + entry.getState() + " cannot be restored");
    } else if (includeGlobalState && !entry.includesGlobalState()) {
      throw createFailure(repository, "the snapshot was taken with include_global_state=false");
    }
    for (String name : requiredNames) {
      if (entry.indices().stream().noneMatch(index -> index.name().equals(name))) {
        throw IndexResolver.createIndexNotFound(name);
      }
    }
    RandomGenerator random = new SplittableRandom(runId);
    SortedMap<IndexUuid, BackupRun.RestoredIndex> restored = new TreeMap<>();
    SortedMap<String, IndexMetadata> indices = new TreeMap<>();
    // The previous release, which a node can still run, cannot serve an index of a later format.
    IncompleteDestinations.ContentReader reader =
        index -> repository.readIndex(contentName, index.uuid(), state.getEncodingVersion());
    IncompleteDestinations incompleteDestinations = new IncompleteDestinations(entry, reader);
    for (SnapshotEntry.Index index : entry.indices()) {
      if (!selectsIndex.test(index.name())) {
        continue;
      } else if (!partial && !entry.hasWholeIndex(index.uuid())) {
        throw createFailure(
            repository,
            "index [%s] wasn't fully snapshotted; restore another snapshot, or set partial=true to start its missing shards empty"
                .formatted(index.name()));
      }
      IndexContent content = reader.readIndex(index);
      if (content.metadata() == null) {
        throw createFailure(
            repository,
            "index [" + index.name() + "] was deleted while the snapshot ran; exclude it");
      }
      IndexMetadata metadata =
          defineIndex(content.metadata(), new IndexUuid(Ids.generateId(random)));
      boolean isNamed = requiredNames.contains(index.name());
      Completeness completeness = incompleteDestinations.assessIndex(content);
      if (completeness == Completeness.INCOMPLETE && !isNamed) {
        continue;
      }
      String doubt =
          partial
              ? null
              : describeDoubt(completeness, isNamed || state.getIndex(metadata.name()) != null);
      if (doubt != null) {
        throw createFailure(
            repository,
            "index [%s] %s; set partial=true to get the documents that it had, or exclude it if another index has all of them"
                .formatted(index.name(), doubt));
      }
      if (indices.put(metadata.name(), metadata) != null) {
        throw createFailure(repository, "several indices are renamed to [" + metadata.name() + "]");
      }
      restored.put(
          metadata.uuid(),
          new BackupRun.RestoredIndex(metadata.name(), index.uuid(), content.shards(), null));
    }
    GlobalContent global =
        includeGlobalState
            ? repository.readGlobalState(contentName, state.getEncodingVersion())
            : null;
    BackupRequest.StartRestore request =
        new BackupRequest.StartRestore(
            new BackupRun.Restore(
                runId, repositoryName, snapshotName, entry.runId(), nowMillis, restored),
            List.copyOf(indices.values()),
            settingChanges,
            global == null ? null : global.settings(),
            global == null ? List.of() : global.templates(),
            state.version(),
            includeAliases == null);
    // The master decides, but before format version 5 it does not get the requirement.
    request.checkAliasesAreFree(state);
    return request;
  }

  /**
   * Returns why an index is restored only on request, or null. A pattern restores an abandoned
   * destination under a free name, because that index can have the only copy of clients' writes.
   */
  private static @Nullable String describeDoubt(
      Completeness completeness, boolean isNamedOrReplacing) {
    return switch (completeness) {
      case COMPLETE -> null;
      case INCOMPLETE -> "was the incomplete destination of a live reindex";
      case ABANDONED ->
          isNamedOrReplacing
              ? "was the destination of a live reindex that ended without a swap, and can be incomplete"
              : null;
      case UNKNOWN ->
          "can be the incomplete destination of a live reindex that swapped during the snapshot";
    };
  }

  /** A restored index is open, and keeps its other blocks. */
  private IndexMetadata defineIndex(IndexMetadata stored, IndexUuid uuid) {
    SortedMap<String, Alias> aliases = new TreeMap<>();
    if (!Boolean.FALSE.equals(includeAliases)) {
      for (Alias alias : stored.aliases().values()) {
        String name = renameAlias.apply(alias.name());
        if (aliases.containsKey(name)) {
          throw WulanException.createIllegalArgument(
              "several aliases of index [%s] are renamed to [%s]".formatted(stored.name(), name));
        }
        aliases.put(name, alias.withName(name));
      }
    }
    SortedMap<String, JsonNode> settings = new TreeMap<>(stored.settings().values());
    settings.remove(IndexBlock.CLOSED.getKey());
    return new IndexMetadata(
        uuid,
        renameIndex.apply(stored.name()),
        stored.shardCount(),
        stored.replicaCount(),
        new Settings(settings),
        stored.mapping(),
        aliases,
        stored.analysisVersion(),
        null,
        stored.hasOnlyStampedRecords());
  }

  private WulanException createFailure(Repository repository, String reason) {
    return BackupFailures.createRestoreFailure(
        repository.definition().name(), snapshotName, reason);
  }
}
