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
 * Runs rounds of features, one request at a time. Each round has new values. The features take
 * short turns, so that a cluster cannot adapt to one of them, and all see the same noise.
 */
public final class FeatureTimer {
  /**
   * The latencies of one feature in nanoseconds, with one histogram for each cluster.
   *
   * @param failure the error response that ended the feature's rounds
   */
  public record Timing(Feature feature, List<Histogram> latencies, @Nullable String failure) {}

  private record Round(long nanos, List<JsonNode> responses) {}

  private record TimedResult(long nanos, HttpResult result) {}

  private static final long TURN_NANOS = Duration.ofMillis(20).toNanos();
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

  /** Sends rounds to all clusters at the same time, to each as many as it answers. */
  public void warmUp(List<Feature> features, Duration duration) {
    long seed = seeds.nextLong();
    clients.parallelStream()
        .forEach(
            client ->
                new FeatureTimer(index, List.of(client), seed)
                    .timeFeatures(
                        features.stream()
                            .filter(feature -> feature.runsOnPeer() || client == clients.getFirst())
                            .toList(),
                        duration));
  }

  /**
   * Sends each round to every cluster, in alternating order, until {@code duration} has passed.
   * Each feature gets at least one turn.
   */
  public List<Timing> timeFeatures(List<Feature> features, Duration duration) {
    List<Timing> timings = new ArrayList<>();
    for (Feature feature : features) {
      // A feature that the peer lacks has one histogram.
      timings.add(
          new Timing(
              feature,
              clients.stream()
                  .limit(feature.runsOnPeer() ? clients.size() : 1)
                  .map(_ -> new Histogram(3))
                  .toList(),
              null));
    }
    long endNanos = System.nanoTime() + duration.toNanos();
    do {
      timings.replaceAll(timing -> timing.failure() == null ? runTurn(timing) : timing);
    } while (System.nanoTime() - endNanos < 0);
    return timings;
  }

  private Timing runTurn(Timing timing) {
    long endNanos = System.nanoTime() + TURN_NANOS;
    try {
      do {
        long seed = seeds.nextLong();
        long roundCount = timing.latencies().getFirst().getTotalCount();
        for (int step = 0; step < timing.latencies().size(); step++) {
          int cluster = (int) ((roundCount + step) % timing.latencies().size());
          Round round = runRound(clients.get(cluster), timing.feature(), seed, false);
          timing.latencies().get(cluster).recordValue(round.nanos());
        }
      } while (System.nanoTime() - endNanos < 0);
      return timing;
    } catch (UncheckedIOException exception) {
      return new Timing(timing.feature(), timing.latencies(), exception.getMessage());
    }
  }

  /** Returns the first error response or difference between the two clusters in further rounds. */
  public @Nullable String compareAnswers(Feature feature) {
    try {
      return findDifference(feature);
    } catch (UncheckedIOException exception) {
      return exception.getMessage();
    }
  }

  private @Nullable String findDifference(Feature feature) {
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
