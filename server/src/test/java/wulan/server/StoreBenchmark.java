package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.IOUtils;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Listing;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.Zipf;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/**
 * Measures shard stores alone, on the load generator's listings. Each update is a lookup, an apply
 * and a refresh; a plain Lucene search follows every twentieth update.
 *
 * <p>Arguments: directory, shard count, listings per shard, updates per round, and the Zipf
 * exponent of the updated listings.
 */
final class StoreBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int ROUND_COUNT = 4;
  private static final int BULK_SIZE = 500;
  private static final int UPDATES_PER_SEARCH = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> nanosByStep = new LinkedHashMap<>();
  private final List<ShardStore> stores = new ArrayList<>();
  private final LuceneStoreProvider provider;
  private final IndexMetadata index;
  private final ListingGenerator generator;
  private final int listingCount;
  private final long[] nextSeqNos;
  private long stepStartNanos;

  private StoreBenchmark(LuceneStoreProvider provider, int shardCount, int listingCount)
      throws IOException {
    this.provider = provider;
    this.listingCount = listingCount;
    Mapping mapping = Mapping.EMPTY.mergePatch(new ObjectMapper().readTree(Listing.MAPPINGS));
    index =
        new IndexMetadata(
            new IndexUuid(1), "listings", shardCount, 0, Settings.EMPTY, mapping, new TreeMap<>());
    generator = new ListingGenerator(new Dataset(1, "listings", 1, shardCount, listingCount));
    nextSeqNos = new long[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      stores.add(provider.openStore(new ShardId(index.uuid(), shard), index));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "store-benchmark");
    try (LuceneStoreProvider provider = new LuceneStoreProvider(directory, new IndexSchemas())) {
      StoreBenchmark benchmark =
          new StoreBenchmark(
              provider, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
      benchmark.loadListings();
      Zipf ranks = new Zipf(benchmark.listingCount, Double.parseDouble(arguments[4]));
      for (int round = 0; round < ROUND_COUNT; round++) {
        benchmark.runUpdates(Integer.parseInt(arguments[3]), ranks);
      }
    } finally {
      IOUtils.rm(directory);
    }
  }

  private void loadListings() throws IOException {
    long backgroundNanos = getBackgroundNanos();
    long sourceBytes = 0;
    for (int first = 0; first < listingCount; first += BULK_SIZE) {
      for (int shard = 0; shard < stores.size(); shard++) {
        List<Operation> operations = new ArrayList<>();
        for (int id = first; id < Math.min(listingCount, first + BULK_SIZE); id++) {
          operations.add(createOperation(shard, generator.generateLoadedListing(shard, id)));
          sourceBytes += operations.getLast().source().length;
        }
        stepStartNanos = System.nanoTime();
        stores.get(shard).applyOperations(index, operations);
        finishStep("apply");
      }
    }
    long sizeBytes = 0;
    for (ShardStore store : stores) {
      store.commitStore(new byte[0]);
      store.refreshReader();
      sizeBytes += store.getStats().sizeBytes();
    }
    finishStep("commit");
    nanosByStep.put("background", getBackgroundNanos() - backgroundNanos);
    long total = (long) listingCount * stores.size();
    printSteps(
        "load", total, "source " + sourceBytes / total + " B, disk " + sizeBytes / total + " B");
  }

  private void runUpdates(int updateCount, Zipf ranks) throws IOException {
    long backgroundNanos = getBackgroundNanos();
    long collectionMillis = getCollectionMillis();
    long leafCount = 0;
    long docCount = 0;
    for (int update = 0; update < updateCount; update++) {
      int shard = random.nextInt(stores.size());
      ShardStore store = stores.get(shard);
      int id = (int) (ranks.sampleRank(random) * 7919L % listingCount);
      Listing listing =
          generator.generateListing(shard, id, random.nextInt(1, 9), 1_800_000_000 + update);
      Operation operation = createOperation(shard, listing);
      stepStartNanos = System.nanoTime();
      requireNonNull(store.getDocument(operation.id(), true));
      finishStep("get");
      store.applyOperations(index, List.of(operation));
      finishStep("apply");
      store.refreshReader();
      finishStep("refresh");
      if (update % UPDATES_PER_SEARCH == 0) {
        try (ShardSnapshot snapshot = provider.acquireSnapshot(new ShardId(index.uuid(), shard))) {
          searchListings(
              snapshot,
              generator.generateLoadedListing(0, random.nextInt(listingCount)),
              update / UPDATES_PER_SEARCH % 3);
          leafCount += snapshot.getReader().leaves().size();
          docCount += snapshot.getReader().maxDoc();
        }
      }
    }
    nanosByStep.put("background", getBackgroundNanos() - backgroundNanos);
    nanosByStep.put("gc", TimeUnit.MILLISECONDS.toNanos(getCollectionMillis() - collectionMillis));
    List.of("text", "browse", "geo")
        .forEach(
            step ->
                nanosByStep.computeIfPresent(step, (_, nanos) -> 3 * UPDATES_PER_SEARCH * nanos));
    nanosByStep.computeIfPresent("fetch", (_, nanos) -> UPDATES_PER_SEARCH * nanos);
    printSteps(
        "update",
        updateCount,
        "%.1f leaves, %.2f documents per listing"
            .formatted(
                (double) UPDATES_PER_SEARCH * leafCount / updateCount,
                (double) UPDATES_PER_SEARCH * docCount / updateCount / listingCount));
  }

  private void searchListings(ShardSnapshot snapshot, Listing example, int kind)
      throws IOException {
    stepStartNanos = System.nanoTime();
    IndexSearcher searcher = new IndexSearcher(snapshot.getReader());
    searcher.setQueryCache(null);
    Query main =
        switch (kind) {
          case 0 -> new TermQuery(new Term("title", example.title().split(" ")[1]));
          case 1 -> new TermQuery(new Term("category", example.category()));
          default ->
              LatLonPoint.newDistanceQuery(
                  "location", example.latitude(), example.longitude(), 5000);
        };
    Query query =
        new BooleanQuery.Builder()
            .add(main, kind == 0 ? Occur.MUST : Occur.FILTER)
            .add(new TermQuery(new Term("status", Listing.ACTIVE)), Occur.FILTER)
            .build();
    Sort newestFirst = new Sort(new SortedNumericSortField("bumped_at", SortField.Type.LONG, true));
    ScoreDoc[] hits =
        (kind == 0 ? searcher.search(query, 20) : searcher.search(query, 20, newestFirst))
            .scoreDocs;
    finishStep(List.of("text", "browse", "geo").get(kind));
    for (ScoreDoc hit : hits) {
      requireNonNull(snapshot.readDocument(hit.doc, ValueSelector.ALL).source());
    }
    finishStep("fetch");
  }

  private Operation createOperation(int shard, Listing listing) {
    byte[] source = listing.appendJson(new StringBuilder()).toString().getBytes(UTF_8);
    long seqNo = nextSeqNos[shard]++;
    return new Operation(
        1,
        seqNo,
        Integer.toString(listing.id()),
        null,
        1,
        source,
        index.mapping().version(),
        Operation.NO_EXTERNAL_VERSION,
        seqNo);
  }

  private void finishStep(String step) {
    long now = System.nanoTime();
    nanosByStep.merge(step, now - stepStartNanos, Long::sum);
    stepStartNanos = System.nanoTime();
  }

  private void printSteps(String phase, long count, String details) {
    StringBuilder line = new StringBuilder(phase).append(" (µs each):");
    nanosByStep.forEach(
        (step, nanos) -> line.append(" %s %.1f,".formatted(step, nanos / 1e3 / count)));
    System.out.println(line + " " + details);
    nanosByStep.clear();
  }

  /** Returns the CPU time of the other Java threads that are alive. */
  private static long getBackgroundNanos() {
    return Arrays.stream(THREADS.getAllThreadIds()).map(THREADS::getThreadCpuTime).sum()
        - THREADS.getCurrentThreadCpuTime();
  }

  private static long getCollectionMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
