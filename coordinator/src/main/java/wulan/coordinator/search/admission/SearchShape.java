package wulan.coordinator.search.admission;

import java.util.List;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.query.Query;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;

/**
 * Hashes the structure of a search without its values. Searches of one shape cost about the same.
 */
public final class SearchShape {
  private SearchShape() {}

  public static int computeHash(SearchBody body) {
    int pageMagnitude = Integer.numberOfLeadingZeros(body.hits().getLimit()) / 2;
    int hash = 31 * hashQuery(body.query()) + hashAggregations(body.aggregations());
    for (SortKey key : body.hits().sort()) {
      hash = 31 * hash + (key instanceof SortKey.Field field ? field.field().hashCode() : 1);
    }
    return 31 * hash + pageMagnitude;
  }

  private static int hashQuery(Query query) {
    return hashClass(query)
        + 31
            * switch (query) {
              case Query.Bool bool ->
                  31 * (31 * hashQueries(bool.must()) + hashQueries(bool.filter()))
                      + hashQueries(bool.should());
              case Query.FunctionScore functionScore -> hashQuery(functionScore.query());
              case Query.ConstantScore(Query filter) -> hashQuery(filter);
              case Query.Boosted(Query inner, _) -> hashQuery(inner);
              case Query.Named(Query inner, _) -> hashQuery(inner);
              case Query.Wildcard wildcard -> wildcard.field().hashCode();
              case Query.Regexp regexp -> regexp.field().hashCode();
              case Query.Match match ->
                  match.type().name().hashCode() + (match.options().fuzziness() == null ? 0 : 31);
              default -> 0;
            };
  }

  private static int hashQueries(List<Query> queries) {
    int hash = 0;
    for (Query query : queries) {
      hash += hashQuery(query);
    }
    return hash;
  }

  private static int hashAggregations(List<Aggregation> aggregations) {
    int hash = 0;
    for (Aggregation aggregation : aggregations) {
      AggregationType type = aggregation.type();
      hash +=
          (type instanceof AggregationType.Terms terms
                  ? terms.source().field().hashCode()
                  : hashClass(type))
              + 31 * hashAggregations(aggregation.children());
    }
    return hash;
  }

  /** Unlike the identity of the class, its name is the same in every run of the simulator. */
  private static int hashClass(Object value) {
    return value.getClass().getName().hashCode();
  }
}
