package wulan.bench.vector;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.bench.vector.VectorCatalog.FilterKind;

/** Compares responses with exact search, while listings are sold and relisted. Not thread-safe. */
final class NeighborChecker {
  static final int HIT_COUNT = 10;

  /** A hit counts as a neighbor if it is this close to the farthest one, as a duplicate is. */
  private static final double TIE_TOLERANCE = 1e-6;

  /** {@code problem} is null unless the answer is wrong. */
  record Verdict(double recall, @Nullable String problem) {}

  /** The time at which a delete, and then the write that lists it again, was acknowledged. */
  private static final class Sale {
    long deletedNanos = Long.MAX_VALUE;
    long relistedNanos = Long.MAX_VALUE;
  }

  private final VectorCatalog catalog;
  private final ExactNeighbors exact;
  private final double scoreTolerance;
  private final Map<Integer, Sale> salesById = new HashMap<>();

  NeighborChecker(VectorCatalog catalog, double scoreTolerance) {
    this.catalog = catalog;
    this.scoreTolerance = scoreTolerance;
    exact = new ExactNeighbors(catalog);
  }

  /** Returns whether the listing has certainly existed since {@code sinceNanos}. */
  boolean isListed(int id, long sinceNanos) {
    Sale sale = salesById.get(id);
    return sale == null || sale.relistedNanos < sinceNanos;
  }

  void recordDeleteSent(int id) {
    salesById.put(id, new Sale());
  }

  void recordDeleted(int id, long nanos) {
    salesById.computeIfAbsent(id, _ -> new Sale()).deletedNanos = nanos;
  }

  void recordRelistingSent(int id) {
    salesById.put(id, new Sale());
  }

  void recordRelisted(int id, long nanos) {
    salesById.computeIfAbsent(id, _ -> new Sale()).relistedNanos = nanos;
  }

  /** Checks the response that has just arrived for a search that was sent at {@code sentNanos}. */
  Verdict checkResponse(FilterKind kind, int query, long sentNanos, JsonNode response) {
    Set<Integer> hitIds = new HashSet<>();
    JsonNode hits = response.at("/hits/hits");
    double[] scores = new double[hits.size()];
    for (int rank = 0; rank < scores.length; rank++) {
      int id = hits.get(rank).path("_id").asInt();
      double score = hits.get(rank).path("_score").asDouble();
      scores[rank] = computeScore(query, id);
      Sale sale = salesById.get(id);
      String problem = null;
      if (!hitIds.add(id)) {
        problem = "is a hit twice";
      } else if (sale != null && sale.deletedNanos < sentNanos) {
        problem = "is a hit, but was sold";
      } else if (!catalog.matchesFilter(kind, query, id)) {
        problem = "does not match the filter";
      } else if (Math.abs(score - scores[rank]) > scoreTolerance) {
        problem = "has the score " + score + " instead of " + scores[rank];
      } else if (rank > 0 && score > hits.get(rank - 1).path("_score").asDouble()) {
        problem = "has a higher score than the previous hit";
      }
      if (problem != null) {
        return new Verdict(0, "listing " + id + " " + problem);
      }
    }
    int[] expectedIds =
        exact
            .streamNeighbors(kind, query)
            .filter(id -> hitIds.contains(id) || isListed(id, sentNanos))
            .limit(HIT_COUNT)
            .toArray();
    if (scores.length < expectedIds.length) {
      return new Verdict(0, "%d hits instead of %d".formatted(scores.length, expectedIds.length));
    } else if (expectedIds.length == 0) {
      return new Verdict(1, null);
    }
    double minScore = computeScore(query, expectedIds[expectedIds.length - 1]) - TIE_TOLERANCE;
    long foundCount = Arrays.stream(scores).filter(score -> score >= minScore).count();
    return new Verdict((double) foundCount / expectedIds.length, null);
  }

  private double computeScore(int query, int id) {
    return (1 + Embeddings.computeCosine(catalog.getQuery(query), catalog.readListing(id))) / 2;
  }
}
