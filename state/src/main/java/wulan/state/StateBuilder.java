package wulan.state;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.PVector;
import org.pcollections.TreePSet;
import org.pcollections.TreePVector;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.OptionLimits;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.FormatVersions;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupState;
import wulan.state.encoding.MappingPool;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.Template;
import wulan.state.job.Job;
import wulan.state.job.JobTable;
import wulan.state.lease.GrantorTable;
import wulan.state.lease.RemovalFence;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** Applies changes to a state one at a time and records them. Not thread-safe. */
public final class StateBuilder {
  /** The capacity of {@link ClusterState#recentRequestIds}. */
  public static final int MAX_RECENT_REQUEST_COUNT = 1024;

  /** A node that misses more deletions than this keeps the files of the earlier ones. */
  private static final int MAX_DELETED_INDEX_COUNT = 4096;

  private final ClusterState baseState;
  private final List<StateChange> changes = new ArrayList<>();

  /** The shards of the indices whose routing is newer than in {@link #indices}. */
  private final Map<IndexUuid, List<ShardRouting>> changedShards = new LinkedHashMap<>();

  /** Saves a comparison of all fields for each further index that has one decoded mapping. */
  private Mapping lastMapping = Mapping.EMPTY;

  private @Nullable Mapping lastSharedMapping;

  private long clusterUuid;
  private @Nullable NodeId masterId;
  private PSortedMap<NodeId, NodeInfo> nodes;
  private PSortedMap<IndexUuid, IndexState> indices;
  private PSortedMap<String, IndexUuid> indexNames;
  private PSortedMap<String, PSortedSet<IndexUuid>> aliasIndices;
  private MappingPool mappingPool;
  private PVector<Long> recentRequestIds;
  private Settings persistentSettings;
  private Settings transientSettings;
  private PSortedMap<String, Credential> credentials;
  private PSortedMap<String, Template> templates;
  private String initialName;
  private StateLineage lineage;
  private PVector<IndexUuid> deletedIndices;
  private BackupState backups;
  private JobTable jobs;
  private GrantorTable grantors;
  private int formatVersion;
  private boolean checkingFormat;

  /** Whether this is a proposal whose routings record their removals. */
  private boolean addingFences;

  private long acknowledgedVersion;

  public StateBuilder(ClusterState baseState) {
    this.baseState = baseState;
    loadState(baseState);
  }

  private void loadState(ClusterState state) {
    clusterUuid = state.clusterUuid();
    masterId = state.masterId();
    nodes = state.nodes();
    indices = state.indices();
    indexNames = state.indexNames();
    aliasIndices = state.aliasIndices();
    mappingPool = state.mappingPool();
    recentRequestIds = state.recentRequestIds();
    persistentSettings = state.persistentSettings();
    transientSettings = state.transientSettings();
    credentials = state.credentials();
    templates = state.templates();
    initialName = state.initialName();
    lineage = state.lineage();
    deletedIndices = state.deletedIndices();
    backups = state.backups();
    jobs = state.jobs();
    grantors = state.grantors();
    formatVersion = state.formatVersion();
  }

  /**
   * Returns a builder of a master's next delta. During an upgrade, it refuses with a 400 each
   * change that the cluster's format version cannot express. It adds a {@link RemovalFence} to each
   * routing that removes an in-sync copy, and drops the fences up to {@code acknowledgedVersion}.
   */
  public static StateBuilder createProposal(ClusterState baseState, long acknowledgedVersion) {
    StateBuilder builder = new StateBuilder(baseState);
    builder.checkingFormat = baseState.formatVersion() < FormatVersions.getLatest();
    builder.addingFences = true;
    builder.acknowledgedVersion = acknowledgedVersion;
    return builder;
  }

  /** Returns the state before any change. */
  public ClusterState getBaseState() {
    return baseState;
  }

  /** Returns the state with all changes so far, under the base state's version. */
  public ClusterState getState() {
    return buildState(baseState.term(), baseState.version(), baseState.hash());
  }

  /** Returns a live view of the changes so far. */
  public List<StateChange> getChanges() {
    return Collections.unmodifiableList(changes);
  }

  /** Applies and records {@code change}. If it throws, nothing has changed. */
  public void applyChange(StateChange change) {
    recordChange(
        addingFences && change instanceof StateChange.PutShard put ? addFences(put) : change);
  }

  private StateChange addFences(StateChange.PutShard put) {
    ShardId shardId = put.shardId();
    List<ShardRouting> shards =
        changedShards.getOrDefault(shardId.index(), requireIndex(shardId.index()).shards());
    ShardRouting previous = shards.get(shardId.number());
    if (masterId != null
        && lineage.position().generation() > baseState.lineage().position().generation()) {
      // Discarded versions can have put a copy on any node. Until the RollbackBarrier ends, a fence
      // is acknowledged for no node, so that of the master stands for all.
      List<RemovalFence> extended = new ArrayList<>(previous.fences());
      extended.add(new RemovalFence(masterId, baseState.version() + 1));
      previous = previous.withFences(extended);
    }
    List<RemovalFence> fences =
        RemovalFence.computeFences(
            previous, put.routing(), nodes::get, baseState.version() + 1, acknowledgedVersion);
    return fences.equals(put.routing().fences())
        ? put
        : new StateChange.PutShard(shardId, put.routing().withFences(fences));
  }

  private void recordChange(StateChange change) {
    if (checkingFormat) {
      StateDelta.encodeEntry(List.of(change), baseState.getEncodingVersion());
    }
    switch (change) {
      case StateChange.SetFormatVersion(int version) -> formatVersion = version;
      case StateChange.SetMaster(long uuid, NodeId nodeId, String name, long leadershipId) -> {
        clusterUuid = uuid;
        masterId = nodeId;
        initialName = name;
        lineage = lineage.startLeadership(leadershipId);
      }
      case StateChange.AcceptRollback(long generation) ->
          lineage = lineage.advancePosition(generation, baseState.version() + 1);
      case StateChange.PutNode(NodeInfo node) -> nodes = nodes.plus(node.getId(), node);
      case StateChange.PutCredential(String name, Credential credential) ->
          credentials =
              credential == null ? credentials.minus(name) : credentials.plus(name, credential);
      case StateChange.PutTemplate(String key, Template template) ->
          templates = template == null ? templates.minus(key) : templates.plus(key, template);
      case StateChange.ChangeBackups(BackupChange step) -> backups = backups.applyChange(step);
      case StateChange.PutJob(Job job) -> jobs = jobs.putJob(job);
      case StateChange.PutGrantors(GrantorTable table) -> grantors = table;
      case StateChange.RemoveNode(NodeId nodeId) -> nodes = nodes.minus(nodeId);
      case StateChange.PutIndex(IndexMetadata metadata) -> putIndex(metadata);
      case StateChange.MergeMapping(IndexUuid uuid, JsonNode patch) -> {
        IndexMetadata metadata = requireIndex(uuid).metadata();
        putIndex(
            metadata.withMapping(
                OptionLimits.parseAccepted(() -> metadata.mapping().mergePatch(patch))));
      }
      case StateChange.PutFields(IndexUuid uuid, long version, List<FieldMapping> fields) -> {
        IndexMetadata metadata = requireIndex(uuid).metadata();
        putIndex(metadata.withMapping(metadata.mapping().withFields(version, fields)));
      }
      case StateChange.RemoveIndex(IndexUuid uuid) -> {
        if (indices.containsKey(uuid)) {
          IndexMetadata metadata = requireIndex(uuid).metadata();
          removeIndex(metadata);
          exposeNamesake(metadata.name());
          metadata.aliases().keySet().forEach(this::recordAliasRemoval);
        }
        deletedIndices = appendBounded(deletedIndices, uuid, MAX_DELETED_INDEX_COUNT);
      }
      case StateChange.PutShard(ShardId shardId, ShardRouting routing) ->
          changedShards
              .computeIfAbsent(
                  shardId.index(), uuid -> new ArrayList<>(requireIndex(uuid).shards()))
              .set(shardId.number(), routing);
      case StateChange.RecordRequest(long requestId) ->
          recentRequestIds = appendBounded(recentRequestIds, requestId, MAX_RECENT_REQUEST_COUNT);
      case StateChange.PutSettings(Settings persistent, Settings transients) -> {
        persistentSettings = persistent;
        transientSettings = transients;
      }
    }
    if (changes.isEmpty()) {
      lineage = lineage.advancePosition(lineage.position().generation(), baseState.version() + 1);
    }
    changes.add(change);
  }

  /**
   * Applies the changes of a request, unless it has taken effect. So a retry cannot undo a change
   * that was made after the first attempt.
   */
  public void applyOnce(long requestId, Supplier<List<StateChange>> computeChanges) {
    if (!recentRequestIds.contains(requestId)) {
      computeChanges.get().forEach(this::applyChange);
      applyChange(new StateChange.RecordRequest(requestId));
    }
  }

  /**
   * Discards all but the first {@code changeCount} changes. {@code state} is what {@link #getState}
   * returned after those, and no reader of {@link #getChanges} may have seen the others.
   */
  public void discardChanges(int changeCount, ClusterState state) {
    changes.subList(changeCount, changes.size()).clear();
    changedShards.clear();
    loadState(state);
  }

  /** Takes from {@code snapshot} the parts that no change sets. */
  void restoreHistory(StateSnapshot snapshot) {
    lineage = snapshot.lineage();
    deletedIndices = TreePVector.from(snapshot.deletedIndices());
  }

  ClusterState buildState(long term, long version, long hash) {
    storeChangedShards();
    return new ClusterState(
        clusterUuid,
        term,
        version,
        hash,
        masterId,
        nodes,
        indices,
        indexNames,
        credentials,
        templates,
        aliasIndices,
        mappingPool,
        recentRequestIds,
        persistentSettings,
        transientSettings,
        initialName,
        lineage,
        deletedIndices,
        backups,
        jobs,
        grantors,
        formatVersion);
  }

  /** Adds or replaces an index without recording a change. */
  void putIndex(
      IndexMetadata metadata,
      List<ShardRouting> shards,
      long createdVersion,
      SortedMap<String, Long> aliasVersions) {
    IndexUuid uuid = metadata.uuid();
    Mapping mapping = getSharedMapping(metadata.mapping());
    IndexState existing = indices.get(uuid);
    if (existing != null) {
      removeIndex(existing.metadata());
    }
    mappingPool = mappingPool.addReference(mapping);
    indices =
        indices.plus(
            uuid,
            new IndexState(metadata.withMapping(mapping), shards, createdVersion, aliasVersions));
    indexNames = indexNames.plus(metadata.name(), uuid);
    for (String aliasName : metadata.aliases().keySet()) {
      aliasIndices =
          aliasIndices.plus(
              aliasName, aliasIndices.getOrDefault(aliasName, TreePSet.empty()).plus(uuid));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private Mapping getSharedMapping(Mapping mapping) {
    if (lastSharedMapping == null || mapping != lastMapping) {
      lastMapping = mapping;
      lastSharedMapping = mappingPool.getSharedInstance(mapping);
    }
    return lastSharedMapping;
  }

  private void putIndex(IndexMetadata metadata) {
    storeChangedShards();
    IndexState existing = indices.get(metadata.uuid());
    putIndex(
        metadata,
        existing != null
            ? existing.shards()
            : Collections.nCopies(metadata.shardCount(), ShardRouting.UNASSIGNED),
        existing != null ? existing.createdVersion() : baseState.version() + 1,
        computeAliasVersions(existing, metadata));
    if (existing != null) {
      existing.metadata().aliases().keySet().stream()
          .filter(name -> !metadata.aliases().containsKey(name))
          .forEach(this::recordAliasRemoval);
    }
  }

  /** An alias that leaves one index changes for its remaining indices too. */
  private void recordAliasRemoval(String name) {
    if (!Feature.ALIAS_VERSIONS.isEnabled(formatVersion)) {
      return;
    }
    for (IndexUuid uuid : aliasIndices.getOrDefault(name, TreePSet.empty())) {
      IndexState index = requireIndex(uuid);
      SortedMap<String, Long> versions = new TreeMap<>(index.aliasVersions());
      versions.put(name, baseState.version() + 1);
      indices =
          indices.plus(
              uuid,
              new IndexState(
                  index.metadata(),
                  index.shards(),
                  index.createdVersion(),
                  Collections.unmodifiableSortedMap(versions)));
    }
  }

  /** A snapshot of format version 2 has none of them, and every node must have the same state. */
  private SortedMap<String, Long> computeAliasVersions(
      @Nullable IndexState existing, IndexMetadata metadata) {
    SortedMap<String, Long> versions = new TreeMap<>();
    metadata
        .aliases()
        .forEach(
            (name, alias) -> {
              Long version =
                  existing != null && alias.equals(existing.metadata().aliases().get(name))
                      ? existing.aliasVersions().get(name)
                      : Long.valueOf(baseState.version() + 1);
              if (version != null && Feature.ALIAS_VERSIONS.isEnabled(formatVersion)) {
                versions.put(name, version);
              }
            });
    return Collections.unmodifiableSortedMap(versions);
  }

  /** Updates the tree of indices once for each index, however many of its shards have changed. */
  private void storeChangedShards() {
    changedShards.forEach(
        (uuid, shards) -> {
          IndexState index = requireIndex(uuid);
          indices =
              indices.plus(
                  uuid,
                  new IndexState(
                      index.metadata(),
                      Collections.unmodifiableList(shards),
                      index.createdVersion(),
                      index.aliasVersions()));
        });
    changedShards.clear();
  }

  private void removeIndex(IndexMetadata metadata) {
    changedShards.remove(metadata.uuid());
    indices = indices.minus(metadata.uuid());
    indexNames = indexNames.minus(metadata.name());
    mappingPool = mappingPool.removeReference(metadata.mapping());
    for (String aliasName : metadata.aliases().keySet()) {
      PSortedSet<IndexUuid> uuids =
          requireNonNull(aliasIndices.get(aliasName)).minus(metadata.uuid());
      aliasIndices =
          uuids.isEmpty() ? aliasIndices.minus(aliasName) : aliasIndices.plus(aliasName, uuids);
    }
  }

  /**
   * Lets {@code name} resolve to the next index that has it. Releases up to 0.2.0 stored an
   * unpaired surrogate as a question mark, and so could create several indices under one name.
   */
  private void exposeNamesake(String name) {
    if (name.contains("?")) {
      indices.values().stream()
          .map(IndexState::metadata)
          .filter(other -> other.name().equals(name))
          .findFirst()
          .ifPresent(other -> indexNames = indexNames.plus(name, other.uuid()));
    }
  }

  /** Appends {@code value}, and drops the oldest element if there are {@code maxCount}. */
  public static <T> PVector<T> appendBounded(PVector<T> values, T value, int maxCount) {
    return (values.size() < maxCount ? values : values.minus(0)).plus(value);
  }

  private IndexState requireIndex(IndexUuid uuid) {
    return requireNonNull(indices.get(uuid), () -> "index " + uuid + " does not exist");
  }
}
