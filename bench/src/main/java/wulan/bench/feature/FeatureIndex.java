package wulan.bench.feature;

import static wulan.bench.http.HttpCall.createCall;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wulan.bench.http.HttpClient;
import wulan.bench.workload.FeatureListings;

/**
 * The two indices of the feature timings: one that is only read, and one with the suffix {@code
 * -writes} that the write features change.
 */
public final class FeatureIndex {
  private static final int BULK_SIZE = 1000;
  private static final int CONCURRENT_BULK_COUNT = 4;

  private final String name;
  private final int listingCount;
  private final FeatureListings listings;

  public FeatureIndex(String name, int listingCount) {
    if (listingCount < 1) {
      throw new IllegalArgumentException("listingCount must be positive, but was " + listingCount);
    }
    this.name = name;
    this.listingCount = listingCount;
    listings = new FeatureListings(listingCount);
  }

  String getName() {
    return name;
  }

  int getListingCount() {
    return listingCount;
  }

  FeatureListings getListings() {
    return listings;
  }

  String formatIndexAction(int number) {
    return "{\"index\":{\"_id\":\"%s\"}}\n%s"
        .formatted(FeatureListings.formatId(number), listings.createSource(number));
  }

  /** Deletes and creates the index that is read, and loads all listings into it. */
  public void loadListings(HttpClient client) {
    recreateIndex(client, name);
    int stride = CONCURRENT_BULK_COUNT * BULK_SIZE;
    IntStream.range(0, CONCURRENT_BULK_COUNT)
        .parallel()
        .forEach(
            worker -> {
              for (int first = worker * BULK_SIZE; first < listingCount; first += stride) {
                sendBulk(client, first, Math.min(listingCount, first + BULK_SIZE));
              }
            });
    client.fetchJson(createCall("POST", "/" + name + "/_flush"));
    client.fetchJson(createCall("POST", "/" + name + "/_refresh"));
  }

  /** Deletes and creates the index of the write features, so that each cluster starts alike. */
  public void resetWrites(HttpClient client) {
    recreateIndex(client, name + "-writes");
  }

  private static void recreateIndex(HttpClient client, String indexName) {
    client.fetchJson(createCall("DELETE", "/" + indexName + "?ignore_unavailable=true"));
    client.fetchJson(createCall("PUT", "/" + indexName, Feature.readResource("index.json")));
  }

  private void sendBulk(HttpClient client, int first, int end) {
    String body =
        IntStream.range(first, end)
            .mapToObj(this::formatIndexAction)
            .collect(Collectors.joining("\n", "", "\n"));
    client.sendWithRetries(
        createCall("POST", "/" + name + "/_bulk?filter_path=errors", body),
        result -> result.isSuccess() && !result.parseJson().path("errors").asBoolean());
  }
}
