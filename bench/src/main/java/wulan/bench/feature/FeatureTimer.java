package wulan.bench.feature;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.http.HttpResult;

/**
 * Runs rounds of a feature, one request at a time. Each round has new values, and goes to every
 * cluster, in alternating order.
 */
public final class FeatureTimer {
  /**
   * The latencies of one feature in nanoseconds, with one histogram for each cluster.
   *
   * @param failure the first error response, or the first difference between the clusters' answers
   */
  public record Timing(Feature feature, List<Histogram> latencies, @Nullable String failure) {}

  private record Round(long nanos, List<JsonNode> responses) {}

  private record TimedResult(long nanos, HttpResult result) {}

  private static final int MIN_ROUND_COUNT = 7;
  private static final int COMPARED_ROUND_COUNT = 3;

  private final FeatureIndex index;
  private final List<HttpClient> clients;
  private final SplittableRandom seeds;

  /** {@code clients} has the cluster under test, and optionally the peer after it. */
  public FeatureTimer(FeatureIndex index, List<HttpClient> clients, long seed) {
    this.index = index;
    this.clients = clients;
    seeds = new SplittableRandom(seed);
  }

  /** Sends rounds of {@code feature} to each cluster in turn, each for {@code duration}. */
  public void warmUp(Feature feature, Duration duration) {
    long seed = seeds.nextLong();
    for (HttpClient client : clients) {
      SplittableRandom roundSeeds = new SplittableRandom(seed);
      long endNanos = System.nanoTime() + duration.toNanos();
      try {
        do {
          runRound(client, feature, roundSeeds.nextLong(), false);
        } while (System.nanoTime() - endNanos < 0);
      } catch (UncheckedIOException _) {
        // timeFeature reports the failure.
      }
    }
  }

  /** Times rounds of {@code feature} for {@code duration}, and compares the answers of others. */
  public Timing timeFeature(Feature feature, Duration duration, boolean comparesAnswers) {
    List<Histogram> latencies = clients.stream().map(_ -> new Histogram(3)).toList();
    try {
      long endNanos = System.nanoTime() + duration.toNanos();
      for (int round = 0; round < MIN_ROUND_COUNT || System.nanoTime() - endNanos < 0; round++) {
        long seed = seeds.nextLong();
        for (int step = 0; step < clients.size(); step++) {
          int cluster = (round + step) % clients.size();
          latencies
              .get(cluster)
              .recordValue(runRound(clients.get(cluster), feature, seed, false).nanos());
        }
      }
      return new Timing(feature, latencies, comparesAnswers ? compareAnswers(feature) : null);
    } catch (UncheckedIOException exception) {
      return new Timing(feature, latencies, exception.getMessage());
    }
  }

  private @Nullable String compareAnswers(Feature feature) {
    for (int round = 0; round < COMPARED_ROUND_COUNT; round++) {
      long seed = seeds.nextLong();
      List<JsonNode> actual = runRound(clients.getFirst(), feature, seed, false).responses();
      List<JsonNode> expected = runRound(clients.getLast(), feature, seed, true).responses();
      for (int i = 0; i < actual.size(); i++) {
        String difference =
            new AnswerComparator(feature).findDifference("", actual.get(i), expected.get(i));
        if (difference != null) {
          return "request %d of the round with seed %d: %s".formatted(i + 1, seed, difference);
        }
      }
    }
    return null;
  }

  /**
   * @param requestsExactTerms whether each shard returns all buckets of a {@code terms}
   *     aggregation, without which OpenSearch's counts are estimates
   */
  private Round runRound(
      HttpClient client, Feature feature, long seed, boolean requestsExactTerms) {
    Placeholders placeholders = new Placeholders(index, seed);
    List<JsonNode> responses = new ArrayList<>();
    long nanos = 0;
    for (Feature.Step step : feature.steps()) {
      String body = placeholders.expandTemplate(step.body(), responses);
      if (requestsExactTerms) {
        body =
            body.replaceAll(
                "\"(terms|geo\\w+_grid)\":\\{\"field\"(?=[^}]*\"size\")",
                "\"$1\":{\"shard_size\":" + feature.exactShardSize() + ",\"field\"");
      }
      String path = placeholders.expandTemplate(step.path(), responses);
      TimedResult timed = sendTimed(client, HttpCall.createCall(step.method(), path, body));
      nanos += step.isTimed() ? timed.nanos() : 0;
      responses.add(parseResponse(step.method() + " " + path, timed.result()));
    }
    return new Round(nanos, responses);
  }

  /** Reads the clock on the client's event loop, so that no wake-up of this thread is included. */
  private static TimedResult sendTimed(HttpClient client, HttpCall call) {
    CompletableFuture<TimedResult> future = new CompletableFuture<>();
    client
        .getEventLoop()
        .execute(
            () -> {
              long startNanos = System.nanoTime();
              client.sendRequest(
                  call,
                  result ->
                      future.complete(new TimedResult(System.nanoTime() - startNanos, result)));
            });
    return future.join();
  }

  private static JsonNode parseResponse(String request, HttpResult result) {
    boolean isJson = result.body().length > 0 && "{[".indexOf(result.body()[0]) >= 0;
    JsonNode response = isJson ? result.parseJson() : MissingNode.getInstance();
    if (!result.isSuccess()
        || response.at("/_shards/failed").asInt() > 0
        || response.path("timed_out").asBoolean()
        || response.path("errors").asBoolean()) {
      String message = request + " failed: " + result;
      throw new UncheckedIOException(message, new IOException(message));
    }
    return response;
  }
}
