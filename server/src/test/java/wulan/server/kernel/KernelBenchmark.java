package wulan.server.kernel;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Listing;
import wulan.bench.workload.ListingGenerator;
import wulan.server.kernel.SearchKinds.Kind;
import wulan.server.kernel.ShardGroup.Edit;
import wulan.server.kernel.ShardGroup.Result;

/**
 * Compares the CPU time with which builds search one node's group of shards, without HTTP and the
 * fetch. The builds alternate in one thread, so that other load on the machine affects all alike.
 */
@Command(name = "bench-kernel", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class KernelBenchmark implements Callable<Integer> {
  /** The mean CPU time and allocation of a search, by build and kind. */
  private record Costs(double[][] micros, double[][] kilobytes) {}

  private static final int LOAD_BATCH_SIZE = 500;
  private static final int LATER_BATCH_SIZE = 40;
  private static final int DEFAULT_COUNT_LIMIT = 10_000;

  /** A full shard has 5 updates and about 100 searches a second. */
  private static final int SEARCHES_PER_UPDATE = 20;

  /** Shard {@code n} starts with {@code n} times this many documents in its tail. */
  private static final int TAIL_STEP = 200;

  @Parameters(paramLabel = "NAME=CHECKOUT", arity = "1..*", description = "The built checkouts.")
  private Map<String, Path> checkouts = new LinkedHashMap<>();

  @Option(names = "--data", required = true, description = "Keeps each build's shards.")
  private Path dataDirectory;

  @Option(names = "--shards")
  private int shardCount = 10;

  @Option(names = "--listings", description = "The listings of a shard.")
  private int listingCount = 170_000;

  @Option(names = "--updates", description = "The updates of a shard after its load.")
  private int updateCount = 170_000;

  @Option(
      names = "--later-updates",
      description = "The updates of a shard after the build of the shared index.")
  private int laterUpdateCount = 24_000;

  @Option(names = "--kinds", split = ",", description = "Names, mix, site or other.")
  private List<String> kindNames = List.of("mix");

  @Option(names = "--repeat-queries", description = "Uses the queries of the profile production.")
  private boolean repeatsQueries;

  @Option(names = "--count-limit", description = "NAME=LIMIT: a build's track_total_hits.")
  private Map<String, Integer> countLimits = Map.of();

  @Option(names = "--force-merge", description = "Starts with one segment file in each shard.")
  private boolean mergesFirst;

  @Option(names = "--fetch", description = "Includes the fetch of 20 hits.")
  private boolean fetchesHits;

  @Option(names = "--warm-up-seconds")
  private int warmUpSeconds = 20;

  @Option(names = "--seconds", description = "The length of each run.")
  private int runSeconds = 10;

  @Option(names = "--runs")
  private int runCount = 3;

  private final Map<String, ShardGroup> groups = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom();
  private ListingGenerator listings;
  private List<ListingHistory> histories;
  private List<Kind> kinds;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new KernelBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    listings = new ListingGenerator(new Dataset(1, "listings", 1, shardCount, listingCount));
    histories = IntStream.range(0, shardCount).mapToObj(this::createHistory).toList();
    kinds = SearchKinds.listKinds(listings, repeatsQueries, histories.getFirst()::getNowMillis);
    for (Map.Entry<String, Path> checkout : checkouts.entrySet()) {
      Path directory = dataDirectory.resolve(checkout.getKey());
      ShardGroup group = openGroup(checkout.getValue(), directory.resolve("shards"));
      groups.put(checkout.getKey(), group);
      if (!Files.exists(directory.resolve("loaded"))) {
        loadGroup(group);
        Files.createFile(directory.resolve("loaded"));
      }
      if (fetchesHits) {
        group.enableFetch();
      }
      if (mergesFirst) {
        group.mergeShards();
      }
    }
    for (int shard = 0; shard < shardCount; shard++) {
      for (int i = 0; i < listingCount + updateCount; i++) {
        histories.get(shard).skipEdit();
      }
      updateShard(shard, 1 + shard * TAIL_STEP);
    }
    List<Kind> selected = kinds.stream().filter(this::isSelected).toList();
    long startNanos = System.nanoTime();
    while (groups.values().stream().anyMatch(ShardGroup::isBuildingSharedIndex)) {
      runSearches(kinds.stream().filter(kind -> kind.share() > 0).toList(), 1);
    }
    System.out.printf(
        "built in %d s%n", Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    applyLaterUpdates();
    runSearches(selected, warmUpSeconds);
    for (int run = 0; run < runCount; run++) {
      Costs costs = runSearches(selected, runSeconds);
      printTable("us", selected, costs.micros());
      if (run == runCount - 1) {
        printTable("kB", selected, costs.kilobytes());
      }
    }
    for (Map.Entry<String, ShardGroup> group : groups.entrySet()) {
      System.out.println(
          group.getKey()
              + " segments: "
              + group.getValue().listSegmentSizes(0)
              + " "
              + group.getValue().describeSharedIndex());
      group.getValue().close();
    }
    return 0;
  }

  private ListingHistory createHistory(int shard) {
    return new ListingHistory(listings, shard, listingCount);
  }

  private boolean isSelected(Kind kind) {
    boolean isBuyerKind = kind.share() > 0 || kind.name().equals("fresh");
    return kindNames.contains(kind.name())
        || (isBuyerKind && kindNames.contains("mix"))
        || kindNames.contains(kind.siteShare() > 0 ? "site" : "other");
  }

  private ShardGroup openGroup(Path checkout, Path directory) throws Exception {
    List<URL> urls = new ArrayList<>();
    try (Stream<Path> jars = Files.list(checkout.resolve("server/target/lib"))) {
      for (Path jar : jars.toList()) {
        urls.add(jar.toUri().toURL());
      }
    }
    urls.add(KernelBenchmark.class.getProtectionDomain().getCodeSource().getLocation());
    ClassLoader loader =
        new URLClassLoader(urls.toArray(new URL[0]), ClassLoader.getPlatformClassLoader()) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            return name.startsWith(ShardGroup.class.getName())
                ? Class.forName(name)
                : super.findClass(name);
          }
        };
    return (ShardGroup)
        loader
            .loadClass(StoredShardGroup.class.getName())
            .getConstructor(Path.class, int.class, String.class, List.class)
            .newInstance(
                directory, shardCount, Listing.MAPPINGS, SearchKinds.listSynonymRules(listings));
  }

  /** Searches run meanwhile, because they select the merge policy and the order of documents. */
  private void loadGroup(ShardGroup group) throws IOException, InterruptedException {
    Thread loader =
        Thread.ofPlatform()
            .start(
                () -> IntStream.range(0, shardCount).parallel().forEach(n -> loadShard(group, n)));
    do {
      runMix(group);
    } while (!loader.join(Duration.ofMillis(200)));
    group.commitShards();
  }

  private void runMix(ShardGroup group) throws IOException {
    for (Kind kind : kinds) {
      for (int i = 0; i < kind.share() * SEARCHES_PER_UPDATE; i++) {
        group.runSearches(List.of(kind.generator().apply(random)));
      }
    }
  }

  /** Gives a new shared index the deletions and the small segments of one that has been edited. */
  private void applyLaterUpdates() throws IOException {
    for (int count = 0; count < laterUpdateCount; count += LATER_BATCH_SIZE) {
      for (int shard = 0; shard < shardCount; shard++) {
        updateShard(shard, LATER_BATCH_SIZE);
      }
      for (ShardGroup group : groups.values()) {
        runMix(group);
      }
    }
  }

  private void loadShard(ShardGroup group, int shard) {
    ListingHistory history = createHistory(shard);
    try {
      for (int left = listingCount + updateCount; left > 0; left -= LOAD_BATCH_SIZE) {
        group.applyEdits(
            shard,
            Stream.generate(history::generateEdit).limit(Math.min(left, LOAD_BATCH_SIZE)).toList());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void updateShard(int shard, int editCount) throws IOException {
    List<Edit> edits =
        Stream.generate(histories.get(shard)::generateEdit).limit(editCount).toList();
    for (ShardGroup group : groups.values()) {
      group.applyEdits(shard, edits);
    }
  }

  private Costs runSearches(List<Kind> selected, int seconds) throws IOException {
    double[][] micros = new double[groups.size()][selected.size()];
    double[][] kilobytes = new double[groups.size()][selected.size()];
    int[] counts = new int[selected.size()];
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (System.nanoTime() < endNanos) {
      List<Integer> kindIndexes = new ArrayList<>();
      while (kindIndexes.size() < SEARCHES_PER_UPDATE) {
        int index = random.nextInt(selected.size());
        if (random.nextDouble(0.4) < Math.max(0.05, selected.get(index).share())) {
          kindIndexes.add(index);
          counts[index]++;
        }
      }
      List<String> bodies =
          kindIndexes.stream().map(index -> selected.get(index).generator().apply(random)).toList();
      Result[] firstResults = new Result[bodies.size()];
      int build = 0;
      for (Map.Entry<String, ShardGroup> group : groups.entrySet()) {
        List<Result> results =
            group
                .getValue()
                .runSearches(
                    bodies.stream().map(body -> limitCount(body, group.getKey())).toList());
        for (int i = 0; i < bodies.size(); i++) {
          Result result = results.get(i);
          micros[build][kindIndexes.get(i)] += result.cpuNanos() / 1e3;
          kilobytes[build][kindIndexes.get(i)] += result.allocatedBytes() / 1e3;
          firstResults[i] = build == 0 ? result : firstResults[i];
          checkResult(bodies.get(i), firstResults[i], result);
        }
        build++;
      }
      for (int shard = 0; shard < shardCount; shard++) {
        updateShard(shard, 1);
      }
    }
    Stream.concat(Arrays.stream(micros), Arrays.stream(kilobytes))
        .forEach(sums -> Arrays.setAll(sums, kind -> sums[kind] / counts[kind]));
    return new Costs(micros, kilobytes);
  }

  private String limitCount(String body, String buildName) {
    Integer limit = countLimits.get(buildName);
    return limit == null || body.contains("track_total_hits")
        ? body
        : "{\"track_total_hits\":" + limit + (body.equals("{}") ? "" : ",") + body.substring(1);
  }

  private void checkResult(String body, Result expected, Result actual) {
    long limit = countLimits.values().stream().reduce(DEFAULT_COUNT_LIMIT, Math::min) + 1L;
    if (Math.min(expected.totalCount(), limit) != Math.min(actual.totalCount(), limit)
        || !expected.hits().equals(actual.hits())) {
      throw new IllegalStateException(body + ": expected " + expected + ", but was " + actual);
    }
  }

  private void printTable(String unit, List<Kind> selected, double[][] means) {
    System.out.printf("%-10s", unit);
    selected.forEach(kind -> System.out.printf(" %8s", kind.name()));
    System.out.printf(" %8s %8s%n", "mix", "site");
    int build = 0;
    for (String name : groups.keySet()) {
      System.out.printf("%-10s", name);
      double mixMean = 0;
      double siteMean = 0;
      for (int i = 0; i < selected.size(); i++) {
        int width = Math.max(8, selected.get(i).name().length());
        System.out.printf(" %" + width + ".0f", means[build][i]);
        mixMean += selected.get(i).share() * means[build][i];
        siteMean += selected.get(i).siteShare() * means[build][i];
      }
      System.out.printf(" %8.0f %8.0f%n", mixMean, siteMean);
      build++;
    }
  }
}
