package wulan.snapshot.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.CorruptDataException;
import wulan.snapshot.repository.RepositoryFormat.GlobalContent;
import wulan.snapshot.repository.RepositoryFormat.IndexContent;
import wulan.state.ClusterState;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.SnapshotOwner;
import wulan.state.index.IndexState;

/**
 * The snapshots in one {@link BlobStore}. Any number of nodes and clusters can use it at once,
 * because every decision is a conditional write of the root, and each can be repeated. Every method
 * blocks, and is thread-safe.
 *
 * @param formatVersion the version in which it writes the records that only a restore reads
 */
public record Repository(RepositoryDefinition definition, BlobStore store, int formatVersion) {
  /** Each conflict means that another writer has succeeded. */
  private static final int MAX_ROOT_ATTEMPTS = 100;

  /** The blob that release 0.3.0 wrote in place of a root when it registered a directory. */
  private static final String MARKER_NAME = "registered";

  private static final Duration ABANDONED_AGE = Duration.ofDays(7);

  /** A registered snapshot; see {@link BackupRun.Snapshot}. */
  public record Registration(long sequence, SortedMap<IndexUuid, String> parents) {}

  /** Returns the root. A location without one is unavailable, as a bare mount point is. */
  public RepositoryRoot readRoot() throws IOException {
    return decodeRoot(readRootRegister());
  }

  /** Returns null if the location has no root. */
  public @Nullable RepositoryRoot findRoot() throws IOException {
    BlobStore.Register register = findRootRegister();
    return register == null ? null : decodeRoot(register);
  }

  /** Writes a root without snapshots, unless the location has a root. */
  public void createRoot() throws IOException {
    definition.checkWritable();
    boolean hasSnapshots =
        store.listBlobs(RepositoryFormat.SNAPSHOT_DIRECTORY).keySet().stream()
            .anyMatch(name -> RepositoryFormat.parseSequence(name) > 0);
    if (store.readRegister(RepositoryFormat.ROOT_NAME) != null) {
      return;
    } else if (hasSnapshots) {
      // A new root would reuse their sequence numbers.
      throw new CorruptDataException("the repository has snapshots, but its root is missing");
    } else if (!replaceRoot(null, new RepositoryRoot(1, List.of()))
        && store.readRegister(RepositoryFormat.ROOT_NAME) == null) {
      throw new IOException("the storage has refused the conditional write of a new root");
    }
  }

  /** Registers {@code run}, and chooses the latest whole snapshot of each index as its parent. */
  public Registration registerSnapshot(BackupRun.Snapshot run, long clusterUuid)
      throws IOException {
    RepositoryRoot root =
        updateRoot(
            current ->
                current.findRun(run.id()) != null
                    ? current.entries()
                    : Stream.concat(
                            current.entries().stream(),
                            Stream.of(createEntry(current, run, clusterUuid)))
                        .toList());
    SnapshotEntry entry = requireNonNull(root.findRun(run.id()));
    if (!entry.isRunning()) {
      throw createNotRegistered(run);
    }
    String marker = RepositoryFormat.formatMarkerName(entry.sequence(), run.id());
    store.writeBlob(marker, new byte[0], 0);
    SortedMap<IndexUuid, String> parents = new TreeMap<>();
    for (SnapshotEntry.Index index : entry.indices()) {
      root.entries().stream()
          .filter(parent -> parent.sequence() == index.parentSequence())
          .forEach(parent -> parents.put(index.uuid(), requireNonNull(parent.findContentName())));
    }
    return new Registration(entry.sequence(), parents);
  }

  /**
   * Stores the metadata of a run whose shards all have outcomes in {@code state}, and commits it if
   * it is still registered. The mappings of {@code state} cover every uploaded document.
   */
  public void commitSnapshot(
      BackupRun.Snapshot run, ClusterState state, long attemptId, long endMillis)
      throws IOException {
    readRoot(); // Writes no blob to a bare mount point.
    String contentName = RepositoryFormat.formatAttemptName(run.sequence(), attemptId);
    Map<ShardId, ShardOutcome> outcomes = state.backups().getOutcomes(run.id());
    List<SnapshotEntry.ShardFailure> failures = new ArrayList<>();
    for (Map.Entry<IndexUuid, BackupRun.SourceIndex> member : run.indices().entrySet()) {
      List<ShardId> shardIds = run.listShardIds(member.getKey());
      List<ShardOutcome> shards =
          shardIds.stream().map(id -> requireNonNull(outcomes.get(id))).toList();
      String previousReason = null;
      for (ShardId id : shardIds) {
        String reason = shards.get(id.number()).failure();
        if (reason != null) {
          failures.add(
              new SnapshotEntry.ShardFailure(id, reason.equals(previousReason) ? "" : reason));
          previousReason = reason;
        }
      }
      IndexState index = state.getIndex(member.getKey());
      writeIndex(
          contentName,
          member.getKey(),
          new IndexContent(
              index == null ? null : member.getValue().combineMetadata(index.metadata()),
              shards,
              true));
    }
    if (run.spec().includeGlobalState()) {
      writeRecord(
          RepositoryFormat.formatGlobalName(contentName),
          RepositoryFormat.GLOBAL,
          new GlobalContent(state.persistentSettings(), List.copyOf(state.templates().values())),
          formatVersion);
    }
    int failedCount = (int) outcomes.values().stream().filter(ShardOutcome::isFailed).count();
    SnapshotEntry.Result result =
        failedCount > 0 && failedCount == outcomes.size()
            ? new SnapshotEntry.Result(endMillis, null, "every shard failed", failedCount, failures)
            : new SnapshotEntry.Result(endMillis, contentName, null, failedCount, failures);
    RepositoryRoot root =
        replaceEntries(
            (_, current) ->
                current.sequence() == run.sequence()
                        && current.runId() == run.id()
                        && current.isRunning()
                    ? current.withEnd(result, 0)
                    : current);
    SnapshotEntry entry = root.findRun(run.id());
    if (entry == null || entry.sequence() != run.sequence() || entry.isDeleted()) {
      throw createNotRegistered(run);
    } else if (!result.equals(entry.result()) && !hasOutcomes(entry, run, outcomes)) {
      throw BackupFailures.createSnapshotFailure(
          definition.name(),
          run.snapshotName(),
          "was ended by another cluster, which runs on a copy of this one or took the snapshot for abandoned");
    }
  }

  /**
   * Returns whether the ended {@code entry} has the uploads of {@code outcomes}, as after an
   * earlier attempt of this cluster. A shard that has failed since, by the deletion of its index,
   * is skipped.
   */
  private boolean hasOutcomes(
      SnapshotEntry entry, BackupRun.Snapshot run, Map<ShardId, ShardOutcome> outcomes)
      throws IOException {
    String contentName = entry.findContentName();
    for (IndexUuid index : run.indices().keySet()) {
      List<ShardOutcome> stored = contentName == null ? null : readShards(contentName, index);
      for (ShardId shardId : run.listShardIds(index)) {
        ShardOutcome outcome = requireNonNull(outcomes.get(shardId));
        if (!outcome.isFailed()
            && (stored == null || !outcome.equals(stored.get(shardId.number())))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Marks as failed each snapshot that the cluster of {@code state} has ended without a commit, and
   * each that another cluster has abandoned. Returns the resulting root.
   */
  public RepositoryRoot failAbandonedSnapshots(ClusterState state, long endMillis)
      throws IOException {
    return replaceEntries(
        (root, entry) -> {
          String reason = entry.isRunning() ? findAbandonment(state, root, entry) : null;
          return reason == null
              ? entry
              : entry.withEnd(
                  new SnapshotEntry.Result(endMillis, null, reason, entry.countShards(), List.of()),
                  0);
        });
  }

  /**
   * Returns why nobody will commit the running {@code entry}, or null. The age of another cluster's
   * counts up to two later snapshots, so that one wrong clock reading fails none.
   */
  private static @Nullable String findAbandonment(
      ClusterState state, RepositoryRoot root, SnapshotEntry entry) {
    boolean sameUuid = entry.clusterUuid() == SnapshotOwner.getId(state);
    BackupChange.EndRun end = state.backups().findEnd(entry.runId());
    if (state.backups().runs().containsKey(entry.runId())) {
      return null;
    } else if (!sameUuid || end == null) {
      // A cluster on copied data directories has the same ID.
      long laterCount =
          root.entries().stream()
              .filter(other -> other.sequence() > entry.sequence())
              .filter(other -> other.startMillis() - entry.startMillis() > ABANDONED_AGE.toMillis())
              .count();
      return laterCount < 2
          ? null
          : "its cluster has not finished it within " + ABANDONED_AGE.toDays() + " days";
    } else if (entry.startVersion() > state.version()) {
      return null;
    }
    return end.failure() == null ? "it ended without a commit" : end.failure().reason();
  }

  /** Drops snapshots, running or not. {@link RepositorySweep} then deletes their blobs. */
  public void dropSnapshots(Set<Long> runIds) throws IOException {
    replaceEntries(
        (root, entry) ->
            runIds.contains(entry.runId()) && !entry.isDeleted()
                ? entry.withEnd(entry.result(), root.generation() + 1)
                : entry);
  }

  /** Metadata of a later version gets its own blob, so that every release can read the shards. */
  private void writeIndex(String contentName, IndexUuid index, IndexContent content)
      throws IOException {
    IndexContent sharedContent = content;
    if (formatVersion > RepositoryFormat.SHARED_FORMAT_VERSION) {
      writeRecord(
          RepositoryFormat.formatMetadataName(contentName, index),
          RepositoryFormat.INDEX,
          content,
          formatVersion);
      sharedContent = new IndexContent(null, content.shards(), false);
    }
    writeRecord(
        RepositoryFormat.formatIndexName(contentName, index),
        RepositoryFormat.INDEX,
        sharedContent);
  }

  public List<ShardOutcome> readShards(String contentName, IndexUuid index) throws IOException {
    return readRecord(RepositoryFormat.formatIndexName(contentName, index), RepositoryFormat.INDEX)
        .shards();
  }

  /** Throws a 400 if the snapshot was committed in a version above {@code maxFormatVersion}. */
  public IndexContent readIndex(String contentName, IndexUuid index, int maxFormatVersion)
      throws IOException {
    IndexContent content =
        readRecord(
            RepositoryFormat.formatIndexName(contentName, index),
            RepositoryFormat.INDEX,
            maxFormatVersion);
    if (content.metadata() != null) {
      return content;
    }
    try {
      return readRecord(
          RepositoryFormat.formatMetadataName(contentName, index),
          RepositoryFormat.INDEX,
          maxFormatVersion);
    } catch (NoSuchFileException exception) {
      // Format version 2 has no such blob. It omits the metadata only of a deleted index.
      if (content.shards().stream().allMatch(ShardOutcome::isFailed)) {
        return content;
      }
      throw exception;
    }
  }

  /** Throws a 400 if the snapshot was committed in a version above {@code maxFormatVersion}. */
  public GlobalContent readGlobalState(String contentName, int maxFormatVersion)
      throws IOException {
    return readRecord(
        RepositoryFormat.formatGlobalName(contentName), RepositoryFormat.GLOBAL, maxFormatVersion);
  }

  <T> T readRecord(String name, Codec<T> codec) throws IOException {
    return readRecord(name, codec, FormatVersions.getLatest());
  }

  private <T> T readRecord(String name, Codec<T> codec, int maxFormatVersion) throws IOException {
    return RepositoryFormat.decodeRecord(
        name, codec, store.readBlob(RepositoryFormat.checkPath(name)), maxFormatVersion);
  }

  /** Writes a record that clusters of every version read, and returns the size of its blob. */
  <T> int writeRecord(String name, Codec<T> codec, T value) throws IOException {
    return writeRecord(name, codec, value, RepositoryFormat.SHARED_FORMAT_VERSION);
  }

  private <T> int writeRecord(String name, Codec<T> codec, T value, int recordVersion)
      throws IOException {
    byte[] bytes = RepositoryFormat.encodeRecord(name, codec, value, recordVersion);
    store.writeBlob(name, bytes, bytes.length);
    return bytes.length;
  }

  /** Gives the root the entries that {@code change} returns, which it calls for each attempt. */
  RepositoryRoot updateRoot(Function<RepositoryRoot, List<SnapshotEntry>> change)
      throws IOException {
    definition.checkWritable();
    for (int attempt = 0; attempt < MAX_ROOT_ATTEMPTS; attempt++) {
      BlobStore.Register register = readRootRegister();
      RepositoryRoot current = decodeRoot(register);
      RepositoryRoot next = new RepositoryRoot(current.generation() + 1, change.apply(current));
      if (next.entries().equals(current.entries())) {
        // The write that made this change can have failed before it was durable.
        if (store.confirmRegister(RepositoryFormat.ROOT_NAME, register)) {
          return current;
        }
      } else if (replaceRoot(register.tag(), next)) {
        return next;
      }
    }
    throw new IOException(
        "the root changed during each of " + MAX_ROOT_ATTEMPTS + " attempts to write it");
  }

  private boolean replaceRoot(@Nullable String expectedTag, RepositoryRoot root)
      throws IOException {
    return store.replaceRegister(
        RepositoryFormat.ROOT_NAME,
        expectedTag,
        RepositoryFormat.encodeRecord(
            RepositoryFormat.ROOT_NAME,
            RepositoryFormat.ROOT,
            root,
            RepositoryFormat.SHARED_FORMAT_VERSION));
  }

  private BlobStore.Register readRootRegister() throws IOException {
    BlobStore.Register register = findRootRegister();
    if (register == null) {
      throw new RepositoryUnavailableException(
          new IOException(
              "the root is missing: the location is not mounted on this node, or is empty and must be registered again with verify=false"));
    }
    return register;
  }

  /** Converts the marker of an unused repository of release 0.3.0 to a root. */
  private BlobStore.@Nullable Register findRootRegister() throws IOException {
    BlobStore.Register register = store.readRegister(RepositoryFormat.ROOT_NAME);
    if (register != null || definition.isReadOnly()) {
      return register;
    } else if (store.listBlobs("").containsKey(MARKER_NAME)) {
      createRoot();
      store.deleteBlobs(List.of(MARKER_NAME));
    }
    // Another node can have converted the marker since the first read.
    return store.readRegister(RepositoryFormat.ROOT_NAME);
  }

  private RepositoryRoot replaceEntries(
      BiFunction<RepositoryRoot, SnapshotEntry, SnapshotEntry> change) throws IOException {
    return updateRoot(
        root -> root.entries().stream().map(entry -> change.apply(root, entry)).toList());
  }

  private SnapshotEntry createEntry(RepositoryRoot root, BackupRun.Snapshot run, long clusterUuid) {
    List<SnapshotEntry> latestFirst = root.listSnapshots().reversed();
    if (latestFirst.stream().anyMatch(other -> other.name().equals(run.snapshotName()))) {
      throw BackupFailures.createDuplicateName(definition.name(), run.snapshotName());
    }
    List<SnapshotEntry.Index> indices = new ArrayList<>();
    run.indices()
        .forEach(
            (uuid, index) -> {
              long parentSequence =
                  latestFirst.stream()
                      .filter(other -> other.hasWholeIndex(uuid))
                      .mapToLong(SnapshotEntry::sequence)
                      .findFirst()
                      .orElse(0);
              indices.add(
                  new SnapshotEntry.Index(uuid, index.name(), index.shardCount(), parentSequence));
            });
    return SnapshotEntry.describeRun(run, root.generation() + 1, clusterUuid, indices);
  }

  private WulanException createNotRegistered(BackupRun.Snapshot run) {
    return BackupFailures.createSnapshotFailure(
        definition.name(), run.snapshotName(), "was deleted while it ran");
  }

  private static RepositoryRoot decodeRoot(BlobStore.Register register) throws IOException {
    return RepositoryFormat.decodeRecord(
        RepositoryFormat.ROOT_NAME,
        RepositoryFormat.ROOT,
        register.bytes(),
        FormatVersions.getLatest());
  }
}
