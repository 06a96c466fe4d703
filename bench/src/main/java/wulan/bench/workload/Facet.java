package wulan.bench.workload;

/**
 * The aggregations of a facet query. No terms facet has more than 25 values, the default {@code
 * shard_size}, so OpenSearch's counts are exact too.
 */
public enum Facet {
  CATEGORY("category"),
  PROVINCE("province"),
  CONDITION("condition"),
  PRICE("price");

  /** The default {@code size} of a terms aggregation. */
  public static final int MAX_BUCKET_COUNT = 10;

  private final String field;

  Facet(String field) {
    this.field = field;
  }

  /** Returns the name of the field and of the aggregation. */
  public String getField() {
    return field;
  }

  public String getBucketKey(Listing listing) {
    return switch (this) {
      case CATEGORY -> listing.category();
      case PROVINCE -> listing.province();
      case CONDITION -> listing.condition();
      case PRICE ->
          listing.price() < 1_000_000 ? "low" : listing.price() < 20_000_000 ? "medium" : "high";
    };
  }

  void appendJson(StringBuilder json) {
    json.append('"').append(field).append("\":");
    if (this == PRICE) {
      json.append("{\"range\":{\"field\":\"price\",\"ranges\":[{\"key\":\"low\",\"to\":1000000},")
          .append("{\"key\":\"medium\",\"from\":1000000,\"to\":20000000},")
          .append("{\"key\":\"high\",\"from\":20000000}]}}");
    } else {
      json.append("{\"terms\":{\"field\":\"").append(field).append("\"}}");
    }
  }
}
