package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import wulan.engineapi.source.ValueDigest;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreImport;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.network.ByteChunk;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.ShardDownload;
import wulan.snapshot.repository.ShardTransfer;
import wulan.snapshot.repository.ShardUpload;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.SnapshotSpec;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** One cluster with one shard of large values, which takes snapshots step by step. */
final class SnapshotWriter {
  static final int VALUE_BYTES = 2000;
  private static final ShardId SHARD = new ShardId(new IndexUuid(7), 0);
  private static final IndexMetadata METADATA =
      new IndexMetadata(
          SHARD.index(), "listings", 1, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>());

  private final Repository repository;
  private final Random random;

  /** The seed of each value's bytes, by its ID. */
  private final SortedMap<Long, Long> seeds = new TreeMap<>();

  private long nextId;

  /** What an upload can keep of the values. */
  long maxHeapBytes = 1 << 30;

  long startMillis;

  /** Writers with any {@code randomSeed} start with the same values. */
  SnapshotWriter(Repository repository, long randomSeed, int valueCount) {
    this.repository = repository;
    random = new Random(randomSeed);
    LongStream.range(0, valueCount).forEach(seed -> seeds.put(nextId++, seed));
  }

  /** Replaces {@code count} random values. */
  void changeValues(int count) {
    for (int i = 0; i < count; i++) {
      seeds.remove(List.copyOf(seeds.keySet()).get(random.nextInt(seeds.size())));
      seeds.put(nextId++, random.nextLong());
    }
  }

  /** Adds {@code count} values that all equal the first one. */
  void addEqualValues(int count) {
    IntStream.range(0, count).forEach(_ -> seeds.put(nextId++, seeds.firstEntry().getValue()));
  }

  BackupRun.Snapshot registerSnapshot() throws IOException {
    long runId = Ids.generateId(random);
    SnapshotSpec spec =
        new SnapshotSpec("backups", List.of(), false, false, false, Json.createObject());
    SortedMap<IndexUuid, BackupRun.SourceIndex> indices =
        new TreeMap<>(Map.of(SHARD.index(), BackupRun.SourceIndex.describeIndex(METADATA)));
    BackupRun.Snapshot run =
        new BackupRun.Snapshot(
            runId, "snapshot-" + runId, spec, null, startMillis, 1, indices, 0, new TreeMap<>());
    Repository.Registration registration = repository.registerSnapshot(run, 1);
    return run.withRegistration(registration.sequence(), registration.parents());
  }

  ShardOutcome uploadShard(BackupRun.Snapshot run) throws IOException {
    return runTransfer(
        new ShardUpload(
            repository,
            run,
            SHARD,
            new Export(new TreeMap<>(seeds)),
            Ids.generateId(random),
            maxHeapBytes));
  }

  void commitSnapshot(BackupRun.Snapshot run, ShardOutcome outcome) throws IOException {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    builder.applyChange(new StateChange.PutIndex(METADATA));
    builder.applyChange(
        new StateChange.ChangeBackups(new BackupChange.PutOutcome(run.id(), SHARD, outcome)));
    repository.commitSnapshot(run, builder.getState(), Ids.generateId(random), 0);
  }

  BackupRun.Snapshot takeSnapshot() throws IOException {
    BackupRun.Snapshot run = registerSnapshot();
    commitSnapshot(run, uploadShard(run));
    return run;
  }

  /** Checks each value of a snapshot against its digest, and returns their number. */
  int verifySnapshot(long runId) throws IOException {
    String contentName = repository.readRoot().findRun(runId).findContentName();
    Set<Long> ids = new HashSet<>();
    StoreImport target =
        new StoreImport() {
          @Override
          public void writeFile(StoreFile file, byte[] bytes, int length) {
            throw new AssertionError("the export had no " + file);
          }

          @Override
          public void writeValue(StoreExport.Value value, byte[] bytes, int offset) {
            assertThat(ValueDigest.computeDigest(bytes, offset, value.length()))
                .isEqualTo(value.digest());
            ids.add(value.id());
          }

          @Override
          public void installStore() {}

          @Override
          public void close() {}
        };
    runTransfer(
        new ShardDownload(
            repository,
            SHARD,
            repository.readShards(contentName, SHARD.index()).getFirst(),
            target));
    return ids.size();
  }

  private static ShardOutcome runTransfer(ShardTransfer transfer) throws IOException {
    try (transfer) {
      while (transfer.findOutcome() == null) {
        assertThat(transfer.runStep()).as("the bytes of one step").isLessThan(17 << 20);
      }
      return transfer.findOutcome();
    }
  }

  private record Export(SortedMap<Long, Long> seeds) implements StoreExport {
    @Override
    public ShardStore.Commit getCommit() {
      return new ShardStore.Commit(-1, new byte[0]);
    }

    @Override
    public List<Value> listValues(long minId, int maxCount) {
      return seeds.tailMap(minId).keySet().stream()
          .limit(maxCount)
          .map(
              id ->
                  new Value(
                      id, VALUE_BYTES, ValueDigest.computeDigest(createBytes(id), 0, VALUE_BYTES)))
          .toList();
    }

    @Override
    public void readValue(Value value, byte[] target, int offset) {
      System.arraycopy(createBytes(value.id()), 0, target, offset, VALUE_BYTES);
    }

    @Override
    public List<StoreFile> listFiles() {
      return List.of();
    }

    @Override
    public ByteChunk readFile(String name, long offset, int maxLength) throws IOException {
      throw new NoSuchFileException(name);
    }

    @Override
    public void close() {}

    private byte[] createBytes(long id) {
      byte[] bytes = new byte[VALUE_BYTES];
      new SplittableRandom(seeds.get(id)).nextBytes(bytes);
      return bytes;
    }
  }
}
