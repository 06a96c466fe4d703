package wulan.dsl.query;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import wulan.api.query.Query;
import wulan.api.query.Query.RankFeature;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.WulanException;

/** Parses the {@code rank_feature} query. */
final class RankFeatureParser {
  private RankFeatureParser() {}

  static Query parseRankFeature(JsonOptions options) {
    String field = options.getString("field");
    List<RankFeature.Function> functions =
        Stream.of(RankFeature.Function.values())
            .filter(function -> options.findNode(getName(function)) != null)
            .toList();
    if (functions.size() > 1) {
      throw WulanException.createParsingError(
          "Can only specify one of [log], [saturation], [sigmoid] and [linear]");
    } else if (functions.isEmpty()) {
      return new RankFeature(field, RankFeature.Function.SATURATION, 0, 1);
    }
    RankFeature.Function function = functions.getFirst();
    JsonOptions body = new JsonOptions(getName(function), options.getNode(getName(function)));
    float parameter =
        switch (function) {
          case SATURATION -> body.findNode("pivot") == null ? 0 : readPositive(body, "pivot");
          case SIGMOID -> readPositive(body, "pivot");
          case LOG -> readPositive(body, "scaling_factor");
          case LINEAR -> 0;
        };
    if (function == RankFeature.Function.LOG && parameter < 1) {
      throw WulanException.createIllegalArgument(
          "[scaling_factor] must be at least 1, but was [" + parameter + "]");
    }
    float exponent = function == RankFeature.Function.SIGMOID ? readPositive(body, "exponent") : 1;
    body.checkFullyRead();
    return new RankFeature(field, function, parameter, exponent);
  }

  private static String getName(RankFeature.Function function) {
    return function.name().toLowerCase(Locale.ROOT);
  }

  private static float readPositive(JsonOptions options, String name) {
    String text = options.getString(name);
    float value = (float) options.getDouble(name, 0);
    if (!(value > 0 && Float.isFinite(value))) {
      throw WulanException.createIllegalArgument(
          "[" + name + "] must be a positive number, but was [" + text + "]");
    }
    return value;
  }
}
