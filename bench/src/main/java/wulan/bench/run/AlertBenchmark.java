package wulan.bench.run;

import static wulan.bench.http.HttpCall.createCall;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Filter;
import wulan.bench.workload.Listing;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.SavedSearchGenerator;

/** Percolates new listings against saved searches, while some of those are written again. */
public final class AlertBenchmark {
  private static final int BULK_SIZE = 2000;
  private static final int CONCURRENT_BULK_COUNT = 4;
  private static final int PAGE_SIZE = 10_000;

  /** The saved searches that are written again, unchanged, beside each percolation. */
  private static final int EDIT_COUNT = 4;

  /** {@code latencies} are nanoseconds from the scheduled time to the last page. */
  public record Result(Histogram latencies, long matchCount, double cpuSeconds, long wrongCount) {}

  /** {@code ids} are the ascending IDs of the saved searches that matched {@code listing}. */
  private record Answer(Listing listing, int[] ids, long latencyNanos) {}

  private final HttpClient client;
  private final String index;
  private final int searchCount;
  private final SavedSearchGenerator searches;

  public AlertBenchmark(HttpClient client, String index, int searchCount, long seed) {
    this.client = client;
    this.index = index;
    this.searchCount = searchCount;
    searches = new SavedSearchGenerator(seed);
  }

  /** Deletes and creates the index, and loads all saved searches. */
  public void loadSearches(int shardCount, int replicaCount) {
    client.fetchJson(createCall("DELETE", "/" + index + "?ignore_unavailable=true"));
    client.fetchJson(
        createCall(
            "PUT",
            "/" + index,
            "{\"settings\":{\"number_of_shards\":%d,\"number_of_replicas\":%d},\"mappings\":%s}"
                .formatted(shardCount, replicaCount, SavedSearchGenerator.MAPPINGS)));
    ParallelTasks.runAll(
        Math.ceilDiv(searchCount, BULK_SIZE),
        CONCURRENT_BULK_COUNT,
        bulk ->
            writeSearches(
                IntStream.range(bulk * BULK_SIZE, Math.min(searchCount, (bulk + 1) * BULK_SIZE))));
    client.fetchJson(createCall("POST", "/" + index + "/_flush"));
    client.fetchJson(createCall("POST", "/" + index + "/_refresh"));
  }

  /**
   * Sends {@code rate} listings a second in an open loop. It then compares the answers of the first
   * {@code checkedCount} with the model, outside of the measured time.
   */
  public Result percolateListings(
      double rate, Duration duration, int checkedCount, long seed, Map<String, Path> pidFiles) {
    ListingGenerator listings =
        new ListingGenerator(new Dataset(seed, "listings", 1, 1, 1_000_000));
    SplittableRandom random = new SplittableRandom(seed);
    CpuMeter cpuMeter = new CpuMeter(pidFiles);
    List<CompletableFuture<Answer>> futures = new ArrayList<>();
    List<CompletableFuture<Void>> edits = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int number = 0; number < rate * duration.toMillis() / 1000; number++) {
        Listing listing = listings.generateLoadedListing(0, number);
        long dueNanos = startNanos + (long) (number * 1e9 / rate);
        while (System.nanoTime() - dueNanos < 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        futures.add(
            CompletableFuture.supplyAsync(() -> percolateListing(listing, dueNanos), executor));
        int[] editedIds = random.ints(EDIT_COUNT, 0, searchCount).toArray();
        edits.add(
            CompletableFuture.runAsync(() -> writeSearches(Arrays.stream(editedIds)), executor));
      }
    }
    cpuMeter.sampleNodes();
    edits.forEach(CompletableFuture::join);
    List<Answer> answers = futures.stream().map(CompletableFuture::join).toList();
    Histogram latencies = new Histogram(3);
    answers.forEach(answer -> latencies.recordValue(answer.latencyNanos));
    return new Result(
        latencies,
        answers.stream().mapToLong(answer -> answer.ids.length).sum(),
        cpuMeter.getSecondsByNode().values().stream().mapToDouble(Double::doubleValue).sum(),
        countWrongPairs(answers.subList(0, Math.min(checkedCount, answers.size()))));
  }

  private Answer percolateListing(Listing listing, long dueNanos) {
    IntStream.Builder ids = IntStream.builder();
    int lastId = -1;
    for (int hitCount = PAGE_SIZE; hitCount == PAGE_SIZE; ) {
      StringBuilder body =
          new StringBuilder(
              "{\"size\":%d,\"_source\":false,\"track_total_hits\":false,\"sort\":\"id\",\"query\":{\"bool\":{\"filter\":[{\"range\":{\"id\":{\"gt\":%d}}},"
                  .formatted(PAGE_SIZE, lastId));
      listing
          .appendJson(body.append("{\"percolate\":{\"field\":\"query\",\"document\":"))
          .append("}}]}}}");
      HttpCall call =
          createCall(
              "POST",
              "/"
                  + index
                  + "/_search?allow_partial_search_results=false&filter_path=hits.hits._id,took",
              body);
      JsonNode hits =
          client.sendWithRetries(call, result -> result.isSuccess()).parseJson().at("/hits/hits");
      for (JsonNode hit : hits) {
        lastId = hit.path("_id").asInt();
        ids.add(lastId);
      }
      hitCount = hits.size();
    }
    return new Answer(listing, ids.build().toArray(), System.nanoTime() - dueNanos);
  }

  private long countWrongPairs(List<Answer> answers) {
    return IntStream.range(0, answers.isEmpty() ? 0 : searchCount)
        .parallel()
        .mapToLong(
            id -> {
              List<Filter> filters = searches.generateFilters(id);
              return answers.stream().filter(answer -> isWrong(answer, id, filters)).count();
            })
        .sum();
  }

  private static boolean isWrong(Answer answer, int id, List<Filter> filters) {
    List<Filter> cheapestFirst = filters.reversed();
    return Arrays.binarySearch(answer.ids, id) >= 0
        ? !cheapestFirst.stream().allMatch(filter -> filter.mayMatch(answer.listing))
        : cheapestFirst.stream().allMatch(filter -> filter.mustMatch(answer.listing));
  }

  private void writeSearches(IntStream ids) {
    StringBuilder body = new StringBuilder();
    ids.forEach(id -> searches.appendIndexAction(id, body));
    client.sendWithRetries(
        createCall("POST", "/" + index + "/_bulk?filter_path=errors", body),
        result -> result.isSuccess() && !result.parseJson().path("errors").asBoolean());
  }
}
