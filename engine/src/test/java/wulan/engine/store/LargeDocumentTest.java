package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.segment.LargeHeadLock;
import wulan.engine.store.segment.Segment;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.Limit;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/** A store refuses to read a document that is too large for its node before it reads a value. */
class LargeDocumentTest {
  private static final int HEAP_BYTES = 16 << 20;
  private static final String SOURCE = "{\"price\":%d,\"photo\":\"" + "A".repeat(2 << 20) + "\"}";

  private final ListingHistory history = new ListingHistory(1, 1);
  private final long responseMemoryBytes = Limit.RESPONSE_MEMORY.getValue();
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private ShardStore store;

  @BeforeEach
  void storeDocument(@TempDir Path root) throws IOException {
    provider =
        new LuceneStoreProvider(
            root,
            new IndexSchemas(),
            new StoreMaintenance(
                new StoreLimits(HEAP_BYTES, 64 << 20, 2048, 2048, 64 << 20, 8 << 20)),
            path -> directory = new FaultyDirectory(path));
    store = provider.openStore(SHARD_ID, INDEX);
    store.applyOperations(INDEX, List.of(history.addSource("large", SOURCE.formatted(1))));
    store.refreshReader();
    Limit.RESPONSE_MEMORY.setValue(1 << 20);
  }

  @AfterEach
  void closeProvider() throws IOException {
    Limit.RESPONSE_MEMORY.setValue(responseMemoryBytes);
    provider.close();
  }

  @Test
  void getsHitsAndScansReserveMemoryBeforeTheyReadAValue() throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID);
        OperationReader scan = store.openScan(-1, false)) {
      for (ThrowingCallable read :
          List.<ThrowingCallable>of(
              () -> store.getDocument("large", true),
              () -> snapshot.readDocument(0, ValueSelector.ALL),
              () -> scan.readOperations(1))) {
        assertThatThrownBy(read).hasMessageContaining("http.max_response_memory");
      }
    }
    assertThat(directory.getReadBytes("values")).isZero();
  }

  @Test
  void aLargeHeadIsReadOnlyWhileOtherRequestsLeaveMemoryForIt() throws IOException {
    String source = commitLargeHead();
    store.refreshReader();
    Limit.RESPONSE_MEMORY.setValue(2 << 20);
    MemoryBudgets memory = new MemoryBudgets();

    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID);
        MemoryBudget.Reservation other = memory.responses.createReservation()) {
      other.adjustBytes(2 << 20);
      assertThatThrownBy(
              () -> memory.callBound(() -> store.readOperation("large", ValueSelector.NONE)))
          .hasMessageContaining("http.max_response_memory");
      assertThatThrownBy(() -> memory.callBound(() -> snapshot.readDocument(0, ValueSelector.NONE)))
          .hasMessageContaining("http.max_response_memory");
    }

    assertThat(memory.callBound(() -> store.getDocument("large", true)).source())
        .asString()
        .isEqualTo(source);
  }

  @Test
  void catchUpRefusesTheWholeDocumentButSendsItsPatch() throws IOException {
    store.applyOperations(INDEX, List.of(history.addSource("large", SOURCE.formatted(2))));

    try (OperationReader whole = store.openOperations(-1);
        OperationReader patch = store.openOperations(0)) {
      assertThatThrownBy(() -> whole.readOperations(1)).isInstanceOf(StoreRefusedException.class);
      assertThat(patch.readOperations(1).getFirst().isPatch()).isTrue();
    }
    assertThat(directory.getReadBytes("values")).isZero();
  }

  @Test
  void aMergeWaitsWhileAnotherThreadHoldsALargeHead() throws Exception {
    String source = commitLargeHead();
    Limit.RESPONSE_MEMORY.setValue(responseMemoryBytes);
    store.applyOperations(INDEX, List.of(history.addSource("small", "{}")));
    FutureTask<Void> merge =
        new FutureTask<>(
            () -> {
              store.forceMerge(1);
              return null;
            });
    Thread mergeThread = new Thread(merge);
    store.refreshReader();

    try (StoreSnapshot snapshot = (StoreSnapshot) provider.acquireSnapshot(SHARD_ID);
        LargeHeadLock lock = new LargeHeadLock()) {
      Segment segment = snapshot.getViews().getFirst().segment();
      lock.readRecord(segment, segment.openScanner(), 0);
      mergeThread.start();
      assertThatThrownBy(() -> merge.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }

    merge.get();
    assertThat(store.getDocument("large", true).source()).asString().isEqualTo(source);
  }

  private String commitLargeHead() throws IOException {
    String source =
        IntStream.range(0, 200_000)
            .mapToObj(number -> "\"key%d\":%d".formatted(number, number))
            .collect(
                Collectors.joining(",", "{\"details\":{", ",\"a\":\"" + "a".repeat(2000) + "\"}}"));
    store.applyOperations(INDEX, List.of(history.addSource("large", source)));
    store.commitStore(new byte[0]);
    return source;
  }
}
