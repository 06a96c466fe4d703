package wulan.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.state.backup.BackupChange;
import wulan.state.encoding.StateEncoding;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.Template;
import wulan.state.job.Job;
import wulan.state.lease.GrantorTable;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** A whole cluster state in a form that can be encoded. Each distinct mapping is stored once. */
public record StateSnapshot(
    long term,
    long version,
    long hash,
    long clusterUuid,
    @Nullable NodeId masterId,
    Settings persistentSettings,
    Settings transientSettings,
    List<Long> recentRequestIds,
    SortedMap<String, Credential> credentials,
    List<Template> templates,
    List<NodeInfo> nodes,
    List<Mapping> mappings,
    List<IndexEntry> indices,
    @Since(2) String initialName,
    @Since(value = 2, defaultValue = "EMPTY") StateLineage lineage,
    @Since(2) List<IndexUuid> deletedIndices,
    @Since(value = 2, defaultValue = "2") int formatVersion,
    @Since(2) List<BackupChange> backups,
    @Since(2) List<Job> jobs,
    @Since(value = 4, defaultValue = "EMPTY") GrantorTable grantors) {
  private static final Codec<StateSnapshot> CODEC = RecordCodec.getCodec(StateSnapshot.class);

  /** An index whose {@code metadata} has an empty mapping in place of {@code mappingOrdinal}. */
  public record IndexEntry(
      IndexMetadata metadata,
      int mappingOrdinal,
      List<ShardRouting> shards,
      long createdVersion,
      @Since(3) SortedMap<String, Long> aliasVersions) {}

  public static StateSnapshot createSnapshot(ClusterState state) {
    Map<Mapping, Integer> mappingOrdinals = new LinkedHashMap<>();
    List<IndexEntry> indices = new ArrayList<>();
    for (IndexState index : state.indices().values()) {
      IndexMetadata metadata = index.metadata();
      int ordinal =
          mappingOrdinals.computeIfAbsent(metadata.mapping(), _ -> mappingOrdinals.size());
      indices.add(
          new IndexEntry(
              metadata.withMapping(Mapping.EMPTY),
              ordinal,
              index.shards(),
              index.createdVersion(),
              index.aliasVersions()));
    }
    return new StateSnapshot(
        state.term(),
        state.version(),
        state.hash(),
        state.clusterUuid(),
        state.masterId(),
        state.persistentSettings(),
        state.transientSettings(),
        state.recentRequestIds(),
        state.credentials(),
        List.copyOf(state.templates().values()),
        List.copyOf(state.nodes().values()),
        List.copyOf(mappingOrdinals.keySet()),
        indices,
        state.initialName(),
        state.lineage(),
        state.deletedIndices(),
        state.formatVersion(),
        state.backups().listChanges(),
        state.jobs().listJobs(),
        state.grantors());
  }

  public static StateSnapshot decodeSnapshot(byte[] bytes) throws UnsupportedFormatException {
    return StateEncoding.readValue(CODEC, new BinaryReader(bytes), "a cluster state snapshot");
  }

  public byte[] toBytes() {
    return StateEncoding.encodeValue(
        CODEC, this, Math.max(formatVersion, FormatVersions.MIN_CLUSTER));
  }

  public ClusterState toState() {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    if (masterId != null) {
      builder.applyChange(new StateChange.SetMaster(clusterUuid, masterId, initialName, 0));
    }
    builder.applyChange(new StateChange.PutSettings(persistentSettings, transientSettings));
    recentRequestIds.forEach(id -> builder.applyChange(new StateChange.RecordRequest(id)));
    credentials.forEach(
        (name, credential) -> builder.applyChange(new StateChange.PutCredential(name, credential)));
    templates.forEach(
        template -> builder.applyChange(new StateChange.PutTemplate(template.getKey(), template)));
    nodes.forEach(node -> builder.applyChange(new StateChange.PutNode(node)));
    for (IndexEntry index : indices) {
      builder.putIndex(
          index.metadata().withMapping(mappings.get(index.mappingOrdinal())),
          List.copyOf(index.shards()),
          index.createdVersion(),
          index.aliasVersions());
    }
    jobs.forEach(job -> builder.applyChange(new StateChange.PutJob(job)));
    backups.forEach(change -> builder.applyChange(new StateChange.ChangeBackups(change)));
    builder.applyChange(new StateChange.PutGrantors(grantors));
    builder.applyChange(new StateChange.SetFormatVersion(formatVersion));
    builder.restoreHistory(this);
    return builder.buildState(term, version, hash);
  }
}
