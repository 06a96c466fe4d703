package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.HitsRequest;
import wulan.api.search.Rescore;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;

/** Parses the {@code rescore} of a search. */
final class RescoreParser {
  private RescoreParser() {}

  /** See {@link Rescore#ranksAllMatches}. */
  static @Nullable Rescore parseRescore(
      @Nullable JsonNode json, HitsRequest hits, boolean ranksAllMatches) {
    List<Rescore.Stage> stages = JsonOptions.toList(json, RescoreParser::parseStage);
    if (stages.isEmpty()) {
      return null;
    } else if (!hits.sort().isEmpty()) {
      throw SearchBodyParser.createShardsFailure(
          "Cannot use [sort] option in conjunction with [rescore].");
    } else if (ranksAllMatches && stages.stream().anyMatch(stage -> stage.queryWeight() < 0)) {
      throw SearchBodyParser.createShardsFailure(
          "[query_weight] cannot be negative with [collapse], [hybrid], [promote] or [cursor]");
    }
    return new Rescore(
        stages,
        stages.stream()
            .mapToInt(Rescore.Stage::windowSize)
            .reduce(ranksAllMatches ? 1 : hits.getLimit(), Math::max),
        ranksAllMatches);
  }

  private static Rescore.Stage parseStage(JsonNode json) {
    JsonOptions options = new JsonOptions("rescore", json);
    JsonOptions query = options.getObject("query");
    Rescore.Stage stage =
        new Rescore.Stage(
            options.getInt("window_size", 10, 0),
            QueryParser.parseQuery(query.getNode("rescore_query")),
            (float) query.getDouble("query_weight", 1),
            (float) query.getDouble("rescore_query_weight", 1),
            query.getEnum("score_mode", Rescore.Mode.TOTAL));
    query.checkFullyRead();
    options.checkFullyRead();
    return stage;
  }
}
