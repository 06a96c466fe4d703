package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.Nanos;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.BackgroundBudget.Traffic;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.codec.FormatVersions;

/** The garbage collection, force merges and the scrubber under a budget whose clock can stop. */
class BackgroundWorkTest {
  private static final int ID_COUNT = 1200;
  private static final String VALUES = "values";

  @TempDir Path root;

  private final ListingHistory history = new ListingHistory(1, ID_COUNT);
  private final AtomicLong clockNanos = new AtomicLong();
  private volatile long clockStepNanos = Nanos.ofSeconds(1);
  private final BackgroundBudget budget =
      new BackgroundBudget(() -> clockNanos.addAndGet(clockStepNanos));
  private volatile Consumer<String> creationListener = _ -> {};
  private volatile Consumer<String> readListener = _ -> {};
  private volatile long usableBytes = Long.MAX_VALUE;
  private LuceneStoreProvider provider;
  private StoreDirectory directory;
  private LuceneShardStore store;

  private final class ObservedDirectory extends StoreDirectory {
    ObservedDirectory(Path path) {
      super(path);
    }

    @Override
    public OutputStream createFile(String name) throws IOException {
      creationListener.accept(name);
      return super.createFile(name);
    }

    @Override
    public int readFile(String name, FileChannel channel, ByteBuffer target, long offset)
        throws IOException {
      readListener.accept(name);
      return super.readFile(name, channel, target, offset);
    }

    @Override
    public long getUsableBytes() {
      return usableBytes;
    }
  }

  @BeforeEach
  void loadListings() throws IOException {
    openProvider();
    editListings(1, "price");
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void garbageCollectionClosesItsInputsAfterEachOutputFile() throws IOException {
    editListings(5);
    List<String> inputs = listValueFiles();
    List<Long> openInputCounts = new ArrayList<>();
    List<Long> committedInputCounts = new ArrayList<>();
    creationListener =
        name -> {
          if (name.startsWith(VALUES)) {
            openInputCounts.add(inputs.stream().filter(directory::isFileOpen).count());
            committedInputCounts.add(
                inputs.stream().filter(store.listCommittedFiles()::contains).count());
          }
        };

    store.forceMerge(1);

    // A file is deleted once it is neither open nor committed.
    assertThat(openInputCounts)
        .hasSizeGreaterThan(10)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(committedInputCounts).isEqualTo(openInputCounts);
    history.verifyDocuments(store, history.getLastSeqNo());
  }

  @Test
  void collectionThatWaitsForTheBudgetDelaysNeitherWritesNorCommitsNorClosing() throws IOException {
    List<String> inputs = startBlockedCollection();

    for (int round = 0; round < 3; round++) {
      editListings(4, "price");
    }

    assertThat(store.listCommittedFiles()).containsAll(inputs);
    history.verifyDocuments(store, history.getLastSeqNo());
    provider.close();
    clockStepNanos = Nanos.ofSeconds(1);
    openProvider();
    history.verifyDocuments(store, history.getLastSeqNo());
  }

  @Test
  void collectionIgnoresTheBudgetWhenItsGarbageWouldFillTheDisk() throws IOException {
    List<String> inputs = startBlockedCollection();

    usableBytes = directory.computeSizeBytes() / 2;

    TestIndices.waitUntil(() -> !store.listCommittedFiles().containsAll(inputs));
    history.verifyDocuments(store, history.getLastSeqNo());
  }

  @Test
  void forceMergeThatWaitsForTheBudgetCanBeCancelled() throws IOException {
    editListings(5);
    exhaustBudget();
    AtomicBoolean cancelled = new AtomicBoolean();
    FutureTask<Boolean> merge =
        new FutureTask<>(
            () -> {
              store.forceMerge(1, cancelled::get);
              return true;
            });
    Thread thread = Thread.ofPlatform().start(merge);
    TestIndices.waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);

    cancelled.set(true);

    assertThatThrownBy(merge::get).hasCauseInstanceOf(StoreRefusedException.class);
    assertThat(store.findFault()).isNull();
    history.verifyDocuments(store, history.getLastSeqNo());
  }

  @Test
  void scrubberResumesAtTheFileThatARestartInterrupted() throws IOException {
    List<String> names = listValueFiles();
    int interruptedIndex = names.size() / 2;
    readListener =
        name -> {
          if (name.equals(names.get(interruptedIndex))) {
            store.close();
          }
        };
    StoreScrubber.scrubStores(List.of(store));
    readListener = _ -> {};
    provider.close();
    openProvider();

    assertThat(scrubValueFiles()).isEqualTo(names.subList(interruptedIndex, names.size()));
    assertThat(scrubValueFiles()).isEqualTo(names);

    Files.write(directory.getPath().resolveSibling(StoreScrubber.POSITION_NAME), new byte[] {-1});
    assertThat(scrubValueFiles()).isEqualTo(names);
  }

  /** Returns the value files in the order in which the scrubber has read them. */
  private List<String> scrubValueFiles() {
    List<String> names = new ArrayList<>();
    Thread thread = Thread.currentThread();
    readListener =
        name -> {
          if (Thread.currentThread() == thread && name.startsWith(VALUES)) {
            names.add(name);
          }
        };
    StoreScrubber.scrubStores(List.of(store));
    return names.stream().distinct().toList();
  }

  /** Deletes half of the listings, and returns the value files, none of which is replaced yet. */
  private List<String> startBlockedCollection() throws IOException {
    List<String> inputs = listValueFiles();
    exhaustBudget();
    store.applyOperations(
        INDEX,
        IntStream.range(0, ID_COUNT / 2)
            .mapToObj(number -> history.addOperation("id" + (2 * number + 1)))
            .toList());
    store.refreshReader();
    store.commitStore(new byte[0]);
    TestIndices.waitUntil(
        () ->
            Thread.getAllStackTraces().entrySet().stream()
                .filter(entry -> entry.getKey().getName().startsWith("store-collect-"))
                .filter(entry -> entry.getKey().getState() == Thread.State.TIMED_WAITING)
                .flatMap(entry -> Arrays.stream(entry.getValue()))
                .anyMatch(frame -> frame.getMethodName().equals("paceWork")));
    assertThat(store.listCommittedFiles()).containsAll(inputs);
    return inputs;
  }

  private void exhaustBudget() {
    clockStepNanos = 0;
    budget.setLimits(Traffic.WRITES, 1, 1);
    budget.chargeBytes(WorkClass.MERGE, 1L << 40);
  }

  /** Edits the members {@code keys} of every {@code step}th listing, or deletes it, and commits. */
  private void editListings(int step, String... keys) throws IOException {
    store.applyOperations(
        INDEX,
        IntStream.range(0, ID_COUNT / step)
            .mapToObj(number -> history.addOperation("id" + number * step, keys))
            .toList());
    store.refreshReader();
    store.commitStore(new byte[0]);
  }

  private List<String> listValueFiles() {
    return store.listCommittedFiles().stream()
        .filter(name -> name.startsWith(VALUES))
        .sorted()
        .toList();
  }

  private void openProvider() throws IOException {
    StoreLimits limits =
        new StoreLimits(512 << 20, 64 << 20, 2048, 2048, 256 << 20, TestIndices.VALUE_FILE_BYTES);
    provider =
        new LuceneStoreProvider(
            root,
            new IndexSchemas(),
            new StoreMaintenance(limits, FormatVersions::getLatest, budget),
            path -> directory = new ObservedDirectory(path));
    store = (LuceneShardStore) provider.openStore(SHARD_ID, INDEX);
  }
}
