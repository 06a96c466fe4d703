package wulan.replication.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.ShardStore.RetentionLease;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.ShardStoreProvider.FileReceiver;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreRefusedException;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.disk.CorruptDataException;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/**
 * What replication relies on in a {@link ShardStore} and its provider. The simulated and the real
 * store both run these tests, so that the simulator's results hold for the real one.
 */
public abstract class ShardStoreContract {
  private static final ShardId SHARD = new ShardId(new IndexUuid(7), 0);
  private static final byte[] METADATA = {1, 2, 3};
  private static final long PAST_RETENTION_MILLIS = 60_000;
  private static final IndexMetadata INDEX =
      new IndexMetadata(
          SHARD.index(),
          "listings",
          1,
          1,
          new Settings(
              new TreeMap<String, JsonNode>(Map.of("index.gc_deletes", TextNode.valueOf("10s")))),
          Mapping.EMPTY.mergePatch(
              Json.parseJson("{\"properties\":{\"value\":{\"type\":\"text\"}}}".getBytes(UTF_8))),
          new TreeMap<>());

  /** The latest operation of each ID that the source has applied. */
  private final Map<String, Operation> latestOperations = new HashMap<>();

  private ShardStoreProvider sourceProvider;
  private ShardStoreProvider targetProvider;
  private ShardStore source;
  private ShardStore target;
  private long nextSeqNo;
  private long elapsedMillis;

  /** Returns a provider on an empty disk of its own. */
  protected abstract ShardStoreProvider createProvider(String nodeName) throws IOException;

  @BeforeEach
  final void openStores() throws IOException {
    sourceProvider = createProvider("source");
    targetProvider = createProvider("target");
    source = sourceProvider.openStore(SHARD, INDEX);
    target = targetProvider.openStore(SHARD, INDEX);
  }

  @AfterEach
  final void closeStores() throws IOException {
    source.close();
    target.close();
    for (ShardStoreProvider provider : List.of(sourceProvider, targetProvider)) {
      if (provider instanceof Closeable closeable) {
        closeable.close();
      }
    }
  }

  @Test
  final void reopensAtItsLastCommit() throws IOException {
    assertThat(source.getLastCommit().seqNo()).isEqualTo(-1);
    writeToSource("a", "1");
    source.commitStore(METADATA);
    writeToSource("b", "1");

    source.close();
    ShardStore.Commit described = sourceProvider.describeStore(SHARD).commit();
    source = sourceProvider.openStore(SHARD, INDEX);

    for (ShardStore.Commit commit : List.of(described, source.getLastCommit())) {
      assertThat(commit.seqNo()).isZero();
      assertThat(commit.metadata()).isEqualTo(METADATA);
    }
    assertThat(source.getDocument("a", true).source()).isEqualTo(toSource("1"));
    assertThat(source.getDocument("b", true)).isNull();
  }

  @Test
  final void deletedStoreIsNeitherListedNorDescribed() throws IOException {
    writeToSource("a", "1");
    source.commitStore(METADATA);
    source.close();
    assertThat(sourceProvider.listShards()).containsExactly(SHARD);

    sourceProvider.deleteStore(SHARD);

    assertThat(sourceProvider.describeStore(SHARD)).isNull();
    assertThat(sourceProvider.listShards()).isEmpty();
  }

  @Test
  final void readerSuppliesTheLatestVersionsAndTombstonesAsOfItsOpening() throws IOException {
    writeToSource("old", "1");
    writeToSource("edited", "1");
    writeToSource("sold", "1");
    source.commitStore(METADATA);
    writeToSource("sold", null);
    writeToSource("edited", "2");

    try (OperationReader reader = source.openOperations(0)) {
      writeToSource("edited", "3");
      source.forceMerge(1);
      source.commitStore(METADATA);

      assertThat(reader.getLastSeqNo()).isEqualTo(4);
      assertThat(reader.readOperations(1)).singleElement().matches(Operation::isDelete);
      assertThat(reader.readOperations(1 << 20))
          .singleElement()
          .satisfies(edited -> assertThat(edited.seqNo()).isEqualTo(4))
          .satisfies(edited -> assertThat(edited.source()).isEqualTo(toSource("2")));
      assertThat(reader.readOperations(1 << 20)).isEmpty();
    }
  }

  @Test
  final void refusesOperationsBehindADroppedTombstoneAlsoAfterAFileCopy() throws IOException {
    writeToSource("sold", "1");
    writeToSource("sold", null);
    expireTombstones();
    copyFiles();

    for (ShardStore store : List.of(source, target)) {
      assertThat(store.getDocument("sold", false)).isNull();
      assertThatThrownBy(() -> store.openOperations(0)).isInstanceOf(StoreRefusedException.class);
      try (OperationReader reader = store.openOperations(1)) {
        assertThat(reader.readOperations(1 << 20)).map(Operation::seqNo).containsExactly(2L);
      }
    }
  }

  @Test
  final void leaseKeepsTombstonesUntilItIsReleased() throws IOException {
    writeToBoth("sold", "1");
    RetentionLease lease = source.acquireRetentionLease(0);
    writeToSource("sold", null);

    expireTombstones();
    catchUpTarget();
    lease.releaseLease();
    lease.releaseLease();
    expireTombstones();

    // The tombstone has expired, so the target can drop it as soon as it has applied it.
    StoredDocument sold = target.getDocument("sold", false);
    assertThat(sold == null || sold.deleted()).isTrue();
    assertThat(source.getDocument("sold", false)).isNull();
  }

  @Test
  final void unfinishedCatchUpIsDiscarded() throws IOException {
    writeToBoth("a", "1");
    target.commitStore(METADATA);
    writeToSource("a", null);
    writeToSource("b", "1");

    try (OperationReader reader = source.openOperations(0)) {
      target.applyCatchUp(INDEX, reader.readOperations(1 << 20));
    }
    reopenTarget();

    assertThat(target.getLastCommit().seqNo()).isZero();
    assertThat(target.getDocument("a", true).source()).isEqualTo(toSource("1"));
    assertThat(target.getDocument("b", true)).isNull();
  }

  @Test
  final void catchUpWithoutChangesKeepsTheSeqNo() throws IOException {
    writeToBoth("a", "1");

    catchUpTarget();

    assertTargetEqualsSource();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  final void copyEqualsItsSourceAfterAnyMixOfStreamingCatchUpsAndFileCopies(long seed)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 8; round++) {
      int method = random.nextInt(3);
      for (int i = random.nextInt(1, 60); i > 0; i--) {
        String id = "id-" + random.nextInt(40);
        String value =
            random.nextInt(5) == 0
                ? null
                : ("word" + random.nextInt(3) + " ").repeat(1 << random.nextInt(11));
        if (method == 0) {
          writeToBoth(id, value);
        } else {
          writeToSource(id, value);
        }
      }
      if (random.nextBoolean()) {
        source.forceMerge(1);
      }
      switch (method) {
        case 0 -> target.commitStore(METADATA);
        case 1 -> catchUpTarget();
        default -> copyFiles();
      }
      if (random.nextBoolean()) {
        reopenTarget();
      }
      assertTargetEqualsSource();
    }
  }

  @Test
  final void pinnedCommitOutlivesMergesAndItsTransferResumes() throws IOException {
    writeToSource("a", "1");
    source.commitStore(METADATA);
    target.close();
    try (PinnedCommit commit = source.pinLastCommit()) {
      writeToSource("a", "2");
      source.forceMerge(1);
      source.commitStore(METADATA);
      StoreFile file = receiveFirstBlock(commit);

      targetProvider.deleteReceivedFiles(SHARD, commit.listFiles());
      assertThat(getReceivedLength(file)).isEqualTo(Math.min(file.length(), StoreFile.BLOCK_BYTES));
      receiveCommit(commit);
    }

    target = targetProvider.openStore(SHARD, INDEX);
    assertThat(target.getLastCommit().seqNo()).isZero();
    assertThat(target.getDocument("a", true).source()).isEqualTo(toSource("1"));
  }

  @Test
  final void abandonedAndCorruptReceivedFilesAreDeleted() throws IOException {
    writeToSource("a", "1");
    source.commitStore(METADATA);
    target.close();
    try (PinnedCommit commit = source.pinLastCommit()) {
      StoreFile file = receiveFirstBlock(commit);
      targetProvider.deleteReceivedFiles(SHARD, List.of());
      assertThat(getReceivedLength(file)).isZero();

      ByteBuffer bytes = commit.readFile(file.name(), 0, (int) file.length()).bytes();
      bytes.put(bytes.limit() / 2, (byte) (bytes.get(bytes.limit() / 2) ^ 1));
      try (FileReceiver receiver = targetProvider.openFileReceiver(SHARD)) {
        assertThatThrownBy(() -> receiver.writeChunk(file, 0, bytes))
            .isInstanceOf(CorruptDataException.class);
      }
      assertThat(getReceivedLength(file)).isZero();
    }
  }

  /** Writes {@code value}, or a tombstone if it is null. */
  private Operation writeToSource(String id, String value) throws IOException {
    long seqNo = nextSeqNo++;
    Operation operation =
        new Operation(
            1,
            seqNo,
            id,
            seqNo % 2 == 0 ? null : "routing",
            seqNo + 10,
            value == null ? null : toSource(value),
            INDEX.mapping().version(),
            seqNo % 3 == 0 ? Operation.NO_EXTERNAL_VERSION : seqNo,
            ++elapsedMillis);
    operation = seqNo % 3 == 1 ? operation.markExternalWrite() : operation;
    operation =
        seqNo % 5 < 2
            ? operation.withVersionDetails(
                operation.externalWrite(),
                new VersionMarker(
                    seqNo + 3,
                    seqNo % 2 == 0,
                    seqNo % 5 == 0
                        ? new VersionMarker.Origin(
                            new ShardId(INDEX.uuid(), 2), Long.MAX_VALUE - seqNo)
                        : null),
                null)
            : operation;
    operation =
        operation.withVersionDetails(
            operation.externalWrite(), operation.marker(), createHistory(seqNo));
    source.applyOperations(INDEX, List.of(operation));
    latestOperations.put(id, operation);
    return operation;
  }

  private static VersionHistory createHistory(long seqNo) {
    VersionStamp stamp = new VersionStamp(Long.MAX_VALUE - seqNo, seqNo, 1);
    return switch ((int) (seqNo % 4)) {
      case 0 -> null;
      case 1 -> new VersionHistory(seqNo, 0, seqNo, List.of(), null);
      default ->
          new VersionHistory(
              0,
              2,
              0,
              List.of(
                  new VersionHistory.FormerRouting(null, VersionStamp.NONE, 0),
                  new VersionHistory.FormerRouting("\u4e2d".repeat(300), stamp, seqNo)),
              new VersionHistory.Copy(
                  -seqNo,
                  seqNo % 4 - 3,
                  seqNo % 4 == 2,
                  seqNo % 4 == 2 ? null : stamp,
                  seqNo % 2 == 0 ? null : new IndexUuid(seqNo)));
    };
  }

  private void writeToBoth(String id, String value) throws IOException {
    target.applyOperations(INDEX, List.of(writeToSource(id, value)));
  }

  private void expireTombstones() throws IOException {
    elapsedMillis += PAST_RETENTION_MILLIS;
    writeToSource("clock", "1");
    source.commitStore(METADATA);
    source.forceMerge(1);
    source.commitStore(METADATA);
  }

  private void catchUpTarget() throws IOException {
    try (OperationReader reader = source.openOperations(target.commitStore(METADATA).seqNo())) {
      for (List<Operation> batch = reader.readOperations(2000);
          !batch.isEmpty();
          batch = reader.readOperations(2000)) {
        target.applyCatchUp(INDEX, batch);
      }
      assertThat(target.commitCatchUp(reader.getLastSeqNo(), METADATA).seqNo())
          .isEqualTo(nextSeqNo - 1);
    }
  }

  private void copyFiles() throws IOException {
    source.commitStore(METADATA);
    target.close();
    try (PinnedCommit commit = source.pinLastCommit()) {
      receiveCommit(commit);
    }
    target = targetProvider.openStore(SHARD, INDEX);
  }

  private void receiveCommit(PinnedCommit commit) throws IOException {
    try (FileReceiver receiver = targetProvider.openFileReceiver(SHARD)) {
      for (StoreFile file : commit.listFiles()) {
        long offset = receiver.getReceivedLength(file);
        if (offset < file.length()) {
          receiver.writeChunk(
              file,
              offset,
              commit.readFile(file.name(), offset, (int) (file.length() - offset)).bytes());
        }
      }
      receiver.installCommit(commit.listFiles());
    }
  }

  private StoreFile receiveFirstBlock(PinnedCommit commit) throws IOException {
    StoreFile file = commit.listFiles().getLast();
    try (FileReceiver receiver = targetProvider.openFileReceiver(SHARD)) {
      receiver.writeChunk(file, 0, commit.readFile(file.name(), 0, StoreFile.BLOCK_BYTES).bytes());
    }
    return file;
  }

  private long getReceivedLength(StoreFile file) throws IOException {
    try (FileReceiver receiver = targetProvider.openFileReceiver(SHARD)) {
      return receiver.getReceivedLength(file);
    }
  }

  private void reopenTarget() throws IOException {
    target.close();
    target = targetProvider.openStore(SHARD, INDEX);
  }

  private void assertTargetEqualsSource() throws IOException {
    assertThat(target.getLastCommit().seqNo()).isEqualTo(nextSeqNo - 1);
    assertThat(target.getLastCommit().metadata()).isEqualTo(METADATA);
    assertThat(target.getElapsedMillis()).isEqualTo(elapsedMillis);
    for (Operation operation : latestOperations.values()) {
      assertThat(target.getDocument(operation.id(), true))
          .usingRecursiveComparison()
          .ignoringFields(operation.isDelete() ? "mappingVersion" : "elapsedMillis")
          .isEqualTo(StoredDocument.fromOperation(operation, true));
    }
    target.refreshReader();
    assertThat(target.getStats().documentCount())
        .isEqualTo(latestOperations.values().stream().filter(last -> !last.isDelete()).count());
  }

  private static byte[] toSource(String value) {
    return ("{\"value\":\"" + value + "\"}").getBytes(UTF_8);
  }
}
