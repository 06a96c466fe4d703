package wulan.rest.search;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.query.Query;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;

/**
 * Detects searches whose response can show terms of documents that an alias's filter excludes: as
 * buckets without documents, or as the expansions and frequencies in an explanation. It inspects
 * the parsed search, because a {@code wrapper} query encodes its part of the JSON.
 */
final class TermDisclosure {
  private TermDisclosure() {}

  static boolean revealsUnmatchedDocuments(SearchBody body) {
    return requestsExplanation(body.hits())
        || requestsExplanation(body.query())
        || requestsExplanation(body.postFilter())
        || (body.rescore() != null
            && body.rescore().stages().stream()
                .anyMatch(stage -> requestsExplanation(stage.query())))
        || (body.collapse() != null
            && body.collapse().innerHits().values().stream()
                .anyMatch(TermDisclosure::requestsExplanation))
        || body.aggregations().stream().anyMatch(TermDisclosure::revealsTerms);
  }

  private static boolean revealsTerms(Aggregation aggregation) {
    return (aggregation.type() instanceof AggregationType.Terms terms && terms.minDocCount() == 0)
        || (aggregation.type() instanceof AggregationType.TopHits hits
            && requestsExplanation(hits.request()))
        || aggregation.children().stream().anyMatch(TermDisclosure::revealsTerms);
  }

  private static boolean requestsExplanation(HitsRequest hits) {
    return hits.fetch().explain();
  }

  /** The switch has no default, so that a new compound query cannot be omitted. */
  private static boolean requestsExplanation(@Nullable Query query) {
    return switch (query) {
      case null -> false;
      case Query.Nested nested ->
          (nested.innerHits() != null && requestsExplanation(nested.innerHits().request()))
              || requestsExplanation(nested.query());
      case Query.Boosted boosted -> requestsExplanation(boosted.query());
      case Query.Named named -> requestsExplanation(named.query());
      case Query.ConstantScore constant -> requestsExplanation(constant.filter());
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.filter(), bool.should(), bool.mustNot())
              .flatMap(List::stream)
              .anyMatch(TermDisclosure::requestsExplanation);
      case Query.DisMax disMax ->
          disMax.queries().stream().anyMatch(TermDisclosure::requestsExplanation);
      case Query.Boosting boosting ->
          requestsExplanation(boosting.positive()) || requestsExplanation(boosting.negative());
      case Query.FunctionScore score ->
          requestsExplanation(score.query())
              || score.functions().stream()
                  .anyMatch(function -> requestsExplanation(function.filter()));
      case Query.MatchAll _,
          Query.MatchNone _,
          Query.Slice _,
          Query.Term _,
          Query.Terms _,
          Query.Range _,
          Query.Exists _,
          Query.Ids _,
          Query.Prefix _,
          Query.Wildcard _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.Match _,
          Query.MultiMatch _,
          Query.QueryString _,
          Query.SimpleQueryString _,
          Query.GeoDistance _,
          Query.GeoPolygon _,
          Query.GeoBoundingBox _,
          Query.DistanceFeature _,
          Query.MoreLikeThis _ ->
          false;
    };
  }
}
