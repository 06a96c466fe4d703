package wulan.server.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;

/**
 * Computes the whole result list of a search by brute force. It asks the server only for the scores
 * of plain queries, and for the shard and the tie order of each document.
 */
final class PageModel {
  record Entry(String id, float score, boolean isPromoted) {}

  private record Listing(int shard, int tieRank, JsonNode source) {}

  private final Function<JsonNode, JsonNode> searcher;
  private final Map<String, Listing> listings = new HashMap<>();

  /** {@code shardHits} are the hits of {@code match_all} on each shard. */
  PageModel(List<JsonNode> shardHits, Function<JsonNode, JsonNode> searcher) {
    this.searcher = searcher;
    for (int shard = 0; shard < shardHits.size(); shard++) {
      for (JsonNode hit : shardHits.get(shard)) {
        listings.put(
            hit.get("_id").asText(), new Listing(shard, listings.size(), hit.get("_source")));
      }
    }
  }

  List<Entry> listEntries(JsonNode body) {
    List<Entry> organic =
        body.get("query").has("hybrid")
            ? fuseRankings(body)
            : sortEntries(
                rescoreEntries(findMatches(body.get("query"), body, body.get("min_score")), body),
                body.get("sort"));
    JsonNode promote = body.path("promote");
    List<Entry> promoted =
        promote.isMissingNode()
            ? List.of()
            : sortEntries(findMatches(promote.get("query"), body, null), promote.get("sort"));
    int maxCount =
        body.has("collapse") ? body.at("/collapse/max_hits_per_group").asInt(1) : Integer.MAX_VALUE;
    Map<String, Entry> entries = new LinkedHashMap<>();
    Map<String, Integer> sellerCounts = new HashMap<>();
    Function<List<Entry>, @Nullable Entry> findEligible =
        ranking ->
            ranking.stream()
                .filter(entry -> !entries.containsKey(entry.id()))
                .filter(entry -> sellerCounts.getOrDefault(getSeller(entry), 0) < maxCount)
                .findFirst()
                .orElse(null);
    while (true) {
      int position = entries.size() % promote.path("every").asInt(Integer.MAX_VALUE);
      boolean isPromotedPosition =
          promote.path("positions").valueStream().anyMatch(each -> each.asInt() == position);
      Entry promotedEntry = isPromotedPosition ? findEligible.apply(promoted) : null;
      Entry entry = promotedEntry != null ? promotedEntry : findEligible.apply(organic);
      if (entry == null) {
        return List.copyOf(entries.values());
      }
      entries.put(entry.id(), new Entry(entry.id(), entry.score(), promotedEntry != null));
      sellerCounts.merge(getSeller(entry), 1, Integer::sum);
    }
  }

  private Listing getListing(Entry entry) {
    return Objects.requireNonNull(listings.get(entry.id()));
  }

  private String getSeller(Entry entry) {
    return getListing(entry).source().path("seller").asText();
  }

  /** Returns the matches of {@code query} and the {@code post_filter} of {@code body} by score. */
  private List<Entry> findMatches(JsonNode query, JsonNode body, @Nullable JsonNode minScore) {
    JsonNode response =
        searcher.apply(
            Json.createObject()
                .put("size", listings.size())
                .put("_source", false)
                .setAll(
                    Map.of(
                        "query",
                        query,
                        "post_filter",
                        body.has("post_filter")
                            ? body.get("post_filter")
                            : Json.createObject().set("match_all", Json.createObject()))));
    return response
        .at("/hits/hits")
        .valueStream()
        .map(hit -> new Entry(hit.get("_id").asText(), hit.get("_score").floatValue(), false))
        .filter(entry -> minScore == null || entry.score() >= minScore.floatValue())
        .toList();
  }

  /** {@code sort} is null, or sorts by price, or by score and then by ID. */
  private List<Entry> sortEntries(List<Entry> entries, @Nullable JsonNode sort) {
    Comparator<Entry> order = Comparator.comparing(Entry::score).reversed();
    if (sort != null && sort.get(0).asText().equals("price")) {
      order = Comparator.comparingInt(entry -> getListing(entry).source().get("price").asInt());
    }
    if (sort != null && sort.size() > 1) {
      order = order.thenComparing(Entry::id);
    }
    return entries.stream()
        .sorted(order.thenComparingInt(entry -> getListing(entry).tieRank()))
        .toList();
  }

  private List<Entry> rescoreEntries(List<Entry> matches, JsonNode body) {
    JsonNode stages = body.path("rescore");
    int candidateCount =
        stages.valueStream().mapToInt(stage -> stage.get("window_size").asInt()).max().orElse(0);
    List<Map<String, Float>> stageScores = new ArrayList<>();
    for (JsonNode stage : stages) {
      stageScores.add(
          findMatches(stage.at("/query/rescore_query"), Json.createObject(), null).stream()
              .collect(Collectors.toMap(Entry::id, Entry::score)));
    }
    List<Entry> rescored = new ArrayList<>();
    for (List<Entry> shardMatches :
        matches.stream()
            .collect(Collectors.groupingBy(entry -> getListing(entry).shard()))
            .values()) {
      List<Entry> entries = new ArrayList<>(shardMatches);
      List<Entry> candidates = entries.subList(0, Math.min(candidateCount, entries.size()));
      for (int i = 0; i < stages.size(); i++) {
        JsonNode stage = stages.get(i);
        for (int rank = 0; rank < entries.size(); rank++) {
          Entry entry = entries.get(rank);
          float score = entry.score() * stage.at("/query/query_weight").floatValue();
          Float second = stageScores.get(i).get(entry.id());
          if (second != null && rank < stage.get("window_size").asInt()) {
            boolean isSum = stage.at("/query/score_mode").asText().equals("total");
            score = isSum ? score + second : score * second;
          }
          entries.set(rank, new Entry(entry.id(), score, false));
        }
        List<Entry> sorted = sortEntries(candidates, null);
        for (int rank = 0; rank < sorted.size(); rank++) {
          candidates.set(rank, sorted.get(rank));
        }
      }
      rescored.addAll(entries);
    }
    return rescored;
  }

  /** Supports rank fusion with the constant 60, and the mean of min-max normalized scores. */
  private List<Entry> fuseRankings(JsonNode body) {
    JsonNode hybrid = body.at("/query/hybrid");
    boolean fusesRanks = body.has("search_pipeline");
    Map<String, Double> sums = new TreeMap<>();
    for (JsonNode query : hybrid.get("queries")) {
      List<Entry> ranking =
          sortEntries(rescoreEntries(findMatches(query, body, null), body), null).stream()
              .limit(hybrid.get("pagination_depth").asInt())
              .toList();
      for (int i = 0; i < ranking.size(); i++) {
        double min = ranking.getLast().score();
        double range = ranking.getFirst().score() - min;
        double offset = ranking.get(i).score() - min;
        float normalized =
            fusesRanks
                ? (float) (1.0 / (61 + i))
                : range == 0 ? 1 : offset == 0 ? 0.001f : (float) (offset / range);
        sums.merge(ranking.get(i).id(), (double) normalized, Double::sum);
      }
    }
    int divisor = fusesRanks ? 1 : hybrid.get("queries").size();
    return sortEntries(
        sums.entrySet().stream()
            .map(sum -> new Entry(sum.getKey(), (float) (sum.getValue() / divisor), false))
            .toList(),
        null);
  }
}
