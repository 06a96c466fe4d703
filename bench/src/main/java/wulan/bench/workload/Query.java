package wulan.bench.workload;

import java.util.List;
import java.util.stream.Stream;
import wulan.bench.http.HttpCall;

/** A search for one page of active listings over a whole index. */
public record Query(OperationKind kind, int index, List<Filter> filters, Sort sort, int from) {
  public static final int PAGE_SIZE = 20;

  private static final int RESCORE_WINDOW_SIZE = 500;

  /** Returns whether the page has only the best hit of each seller. */
  public boolean isCollapsed() {
    return kind == OperationKind.COLLAPSE;
  }

  public boolean hasFacets() {
    return kind == OperationKind.FACETS;
  }

  public Query withFilter(Filter filter) {
    return new Query(
        kind, index, Stream.concat(filters.stream(), Stream.of(filter)).toList(), sort, from);
  }

  /** Returns false only if the listing must not match. */
  public boolean mayMatch(Listing listing) {
    for (Filter filter : filters) {
      if (!filter.mayMatch(listing)) {
        return false;
      }
    }
    return true;
  }

  /** Returns true only if the listing must match. */
  public boolean mustMatch(Listing listing) {
    return filters.stream().allMatch(filter -> filter.mustMatch(listing));
  }

  /** The search allows partial results, because the generator checks and counts them. */
  public HttpCall createCall(Dataset dataset, boolean hasExactTotal) {
    String parameters =
        dataset.listingBytes() == 0 || dataset.fetchesDetails()
            ? ""
            : "&_source_excludes=" + ListingDetails.FIELD;
    return HttpCall.createCall(
        "POST",
        "/"
            + dataset.getIndexName(index)
            + "/_search?allow_partial_search_results=true"
            + parameters,
        formatJson(hasExactTotal));
  }

  public String formatJson(boolean hasExactTotal) {
    StringBuilder json = new StringBuilder(512).append("{\"query\":");
    if (kind != OperationKind.RESCORE && sort instanceof Sort.FreshRelevance freshRelevance) {
      appendBoolQuery(json.append("{\"function_score\":{\"query\":"));
      freshRelevance.decay().appendJson(json.append(','));
      json.append("}}");
    } else {
      appendBoolQuery(json);
    }
    json.append(",\"size\":").append(PAGE_SIZE);
    if (from > 0) {
      json.append(",\"from\":").append(from);
    }
    sort.appendJson(json);
    if (isCollapsed()) {
      json.append(",\"collapse\":{\"field\":\"seller\"}");
    } else if (kind == OperationKind.RESCORE) {
      appendRescore(json);
    }
    if (hasFacets()) {
      String separator = ",\"aggs\":{";
      for (Facet facet : Facet.values()) {
        facet.appendJson(json.append(separator));
        separator = ",";
      }
      json.append('}');
    }
    return json.append(hasExactTotal ? ",\"track_total_hits\":true}" : "}").toString();
  }

  /**
   * Multiplies the score by the sort's decay, or else adds the score of the keywords as a phrase.
   */
  private void appendRescore(StringBuilder json) {
    json.append(",\"rescore\":{\"window_size\":").append(RESCORE_WINDOW_SIZE);
    json.append(",\"query\":{\"rescore_query\":");
    if (sort instanceof Sort.FreshRelevance freshRelevance) {
      freshRelevance.decay().appendJson(json.append("{\"function_score\":{"));
      json.append("}},\"score_mode\":\"multiply\"}}");
      return;
    }
    json.append("{\"match_phrase\":{\"title\":\"");
    for (Filter filter : filters) {
      if (filter instanceof Filter.Keywords keywords) {
        json.append(String.join(" ", keywords.words()));
      }
    }
    json.append("\"}}}}");
  }

  private void appendBoolQuery(StringBuilder json) {
    json.append("{\"bool\":{");
    for (Filter filter : filters) {
      if (filter.isScored()) {
        filter.appendJson(json.append("\"must\":["));
        json.append("],");
      }
    }
    String separator = "\"filter\":[";
    for (Filter filter : filters) {
      if (!filter.isScored()) {
        filter.appendJson(json.append(separator));
        separator = ",";
      }
    }
    json.append("]}}");
  }
}
