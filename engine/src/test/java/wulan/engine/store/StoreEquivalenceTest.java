package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import org.apache.lucene.util.IOUtils;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.RandomListings.IndexKind;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.state.index.IndexMetadata;

/** A store answers as a plain Lucene index does, whatever its flushes and merges are doing. */
class StoreEquivalenceTest {
  private final IndexSchemas schemas = new IndexSchemas();
  private final List<Operation> history = new CopyOnWriteArrayList<>();
  private Path directory;
  private LuceneStoreProvider provider;
  private IndexMetadata index;
  private ShardStore store;
  private Random random;
  private RandomListings listings;

  private void openProvider(long seed, IndexKind kind, int tailDocCount) throws IOException {
    random = new Random(seed);
    listings = new RandomListings(random, kind);
    index = listings.createIndex();
    history.clear();
    directory = Files.createTempDirectory("store");
    StoreMaintenance maintenance = TestIndices.createMaintenance(64 << 20, tailDocCount);
    provider = new LuceneStoreProvider(directory, schemas, maintenance, StoreDirectory::new);
    store = provider.openStore(SHARD_ID, index);
  }

  @AfterTry
  void closeProvider() throws IOException {
    provider.close();
    IOUtils.rm(directory);
  }

  @Property(tries = 12, shrinking = ShrinkingMode.OFF)
  void matchesLuceneThroughEditsCommitsMergesAndReopens(@ForAll long seed, @ForAll IndexKind kind)
      throws IOException {
    openProvider(seed, kind, 1000);
    List<ShardSnapshot> snapshots = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      applyRandomOperations(random.nextInt(8) == 0 ? 200 : 15, 600);
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> store.commitStore(new byte[0]);
        case 3 -> store.forceMerge(1 + random.nextInt(2));
        case 4 -> {
          store.close();
          store = provider.openStore(SHARD_ID, index);
          snapshots.add(provider.acquireSnapshot(SHARD_ID));
          store.applyOperations(
              index,
              List.copyOf(history)
                  .subList((int) store.getLastCommit().seqNo() + 1, history.size()));
        }
        case 5, 6 -> {
          store.refreshReader();
          snapshots.add(provider.acquireSnapshot(SHARD_ID));
        }
        default -> store.refreshReader();
      }
      verifyLookups();
    }
    // Verified last, so that each snapshot has outlived edits, flushes and merges.
    for (ShardSnapshot snapshot : snapshots) {
      try (snapshot) {
        new ReferenceIndex(schemas.getSchema(index), List.copyOf(history), seed)
            .verifySnapshot(snapshot);
      }
    }
  }

  /** The edits exceed a batch of the tail, and the deletions that a segment's log keeps. */
  @Property(tries = 3, shrinking = ShrinkingMode.OFF)
  void matchesLuceneInSnapshotsThatAreFirstReadAfterManyEdits(
      @ForAll long seed, @ForAll IndexKind kind) throws IOException {
    openProvider(seed, kind, 100_000);
    while (history.size() < 2_500) {
      applyRandomOperations(100, 3_000);
    }
    store.commitStore(new byte[0]);
    List<ShardSnapshot> snapshots = new ArrayList<>();
    for (int step = 1; step <= 1_800; step++) {
      applyRandomOperations(3, 3_000);
      store.refreshReader();
      if (step == 1_000) {
        store.close();
        store = provider.openStore(SHARD_ID, index);
        store.applyOperations(
            index,
            List.copyOf(history).subList((int) store.getLastCommit().seqNo() + 1, history.size()));
      } else if (step % 300 == 0) {
        snapshots.add(provider.acquireSnapshot(SHARD_ID));
      }
    }
    Collections.shuffle(snapshots, random);
    for (ShardSnapshot snapshot : snapshots) {
      try (snapshot) {
        verifyFetches(snapshot);
        new ReferenceIndex(schemas.getSchema(index), List.copyOf(history), seed)
            .verifySnapshot(snapshot);
      }
    }
  }

  /** Finds each live document by its sequence number, as for a hit of a shared index. */
  private void verifyFetches(ShardSnapshot snapshot) throws IOException {
    Map<String, Operation> latest = new HashMap<>();
    history.stream()
        .limit(snapshot.getVisibleSeqNo() + 1)
        .forEach(operation -> latest.put(operation.id(), operation));
    for (Operation expected : latest.values()) {
      if (!expected.isDelete()) {
        int doc = snapshot.findRootDoc(expected.seqNo());
        assertThat(snapshot.readDocument(doc, ValueSelector.ALL).source())
            .isEqualTo(expected.source());
      }
    }
  }

  @Property(tries = 3, shrinking = ShrinkingMode.OFF)
  void matchesLuceneWhileOtherThreadsWriteFlushAndCommit(@ForAll long seed, @ForAll IndexKind kind)
      throws Exception {
    openProvider(seed, kind, 200);
    AtomicBoolean finished = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<?> searches =
          executor.submit(
              () -> {
                try {
                  for (int round = 0; round < 8; round++) {
                    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
                      new ReferenceIndex(schemas.getSchema(index), List.copyOf(history), round)
                          .verifySnapshot(snapshot);
                    }
                    store.commitStore(new byte[0]);
                    if (round % 3 == 2) {
                      store.forceMerge(1);
                    }
                  }
                } finally {
                  finished.set(true);
                }
                return null;
              });
      Future<?> lookups =
          executor.submit(
              () -> {
                for (long lastSeqNo = -1; !finished.get(); ) {
                  StoredDocument document = store.getDocument("id7", true);
                  long seqNo = document == null ? -1 : document.seqNo();
                  assertThat(seqNo).isGreaterThanOrEqualTo(lastSeqNo);
                  lastSeqNo = seqNo;
                }
                return null;
              });
      while (!finished.get() && history.size() < 30_000) {
        applyRandomOperations(5, 900);
        store.refreshReader();
      }
      searches.get();
      lookups.get();
    }
    verifyLookups();
    store.close();
    store = provider.openStore(SHARD_ID, index);
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      new ReferenceIndex(schemas.getSchema(index), List.copyOf(history), seed)
          .verifySnapshot(snapshot);
    }
  }

  private void applyRandomOperations(int maxCount, int idCount) throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (int count = 1 + random.nextInt(maxCount); count > 0; count--) {
      String id = "id" + random.nextInt(random.nextInt(3) == 0 ? 10 : idCount);
      String source = random.nextInt(6) == 0 ? null : listings.createSource();
      operations.add(
          TestIndices.createOperation(index, history.size() + operations.size(), id, source));
    }
    history.addAll(operations);
    store.applyOperations(index, operations);
  }

  private void verifyLookups() throws IOException {
    Map<String, Operation> latest = new HashMap<>();
    history.forEach(operation -> latest.put(operation.id(), operation));
    for (Operation expected : latest.values()) {
      StoredDocument actual = store.getDocument(expected.id(), true);
      assertThat(actual.seqNo()).isEqualTo(expected.seqNo());
      assertThat(actual.deleted()).isEqualTo(expected.isDelete());
      assertThat(actual.source()).isEqualTo(expected.source());
    }
  }
}
