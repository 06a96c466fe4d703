package wulan.bench.workload;

/** One revision of a listing. Its strings contain no character that JSON must escape. */
public record Listing(
    int id,
    int revision,
    String title,
    String description,
    String category,
    String condition,
    String city,
    String province,
    double latitude,
    double longitude,
    String seller,
    long price,
    String status,
    long bumpedAtMillis) {
  public static final String ACTIVE = "active";
  public static final String SOLD = "sold";

  /** The {@code mappings} of an index of listings. */
  public static final String MAPPINGS =
      """
      {"properties":{"id":{"type":"long"},"revision":{"type":"integer"},"title":{"type":"text"},
      "description":{"type":"text"},"category":{"type":"keyword"},"condition":{"type":"keyword"},
      "city":{"type":"keyword"},"province":{"type":"keyword"},"location":{"type":"geo_point"},
      "seller":{"type":"keyword"},"price":{"type":"long"},"status":{"type":"keyword"},
      "bumped_at":{"type":"date"}}}""";

  public int getBumpSecond() {
    return (int) (bumpedAtMillis / 1000);
  }

  /** Appends the document source. */
  public StringBuilder appendJson(StringBuilder json) {
    json.append("{\"id\":").append(id).append(",\"revision\":").append(revision);
    json.append(",\"title\":\"").append(title).append("\",\"description\":\"").append(description);
    json.append("\",\"category\":\"").append(category);
    json.append("\",\"condition\":\"").append(condition);
    json.append("\",\"city\":\"").append(city).append("\",\"province\":\"").append(province);
    json.append("\",\"location\":{\"lat\":").append(latitude).append(",\"lon\":").append(longitude);
    json.append("},\"seller\":\"").append(seller).append("\",\"price\":").append(price);
    json.append(",\"status\":\"").append(status).append("\",\"bumped_at\":").append(bumpedAtMillis);
    return json.append('}');
  }
}
