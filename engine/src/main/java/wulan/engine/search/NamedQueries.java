package wulan.engine.search;

import java.util.List;
import wulan.api.query.Query;
import wulan.api.query.ScoreFunction;

/** Tells, without compiling a query, whether its hits could report {@code matched_queries}. */
final class NamedQueries {
  private NamedQueries() {}

  static boolean mayContainName(Query query) {
    return switch (query) {
      case Query.Boosted boosted -> mayContainName(boosted.query());
      case Query.Bool bool ->
          mayContainName(bool.must())
              || mayContainName(bool.filter())
              || mayContainName(bool.should())
              || mayContainName(bool.mustNot());
      case Query.ConstantScore constant -> mayContainName(constant.filter());
      case Query.DisMax disMax -> mayContainName(disMax.queries());
      case Query.FunctionScore functionScore -> {
        for (ScoreFunction function : functionScore.functions()) {
          if (function.filter() != null && mayContainName(function.filter())) {
            yield true;
          }
        }
        yield mayContainName(functionScore.query());
      }
      case Query.MatchAll _,
          Query.Ids _,
          Query.Prefix _,
          Query.Wildcard _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.QueryString _,
          Query.SimpleQueryString _,
          Query.GeoBoundingBox _,
          Query.Term _,
          Query.Terms _,
          Query.Range _,
          Query.Exists _,
          Query.Match _,
          Query.MultiMatch _,
          Query.GeoDistance _ ->
          false;
      default -> true;
    };
  }

  private static boolean mayContainName(List<Query> queries) {
    for (Query query : queries) {
      if (mayContainName(query)) {
        return true;
      }
    }
    return false;
  }
}
