package wulan.bench.vector;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The queries, listings and filters of the benchmark. The first rows of the embeddings are queries,
 * and listing {@code id} has the row {@code QUERY_COUNT + id}. Immutable.
 */
public final class VectorCatalog {
  /** What a search restricts. A price is independent of the embedding, and a category is not. */
  public enum FilterKind {
    NONE("none", 0),
    PRICE_10("price, 10%", 100),
    PRICE_1("price, 1%", 10),
    PRICE_01("price, 0.1%", 1),
    NEAR_CATEGORY("nearest category", 0),
    FAR_CATEGORY("farthest category", 0);

    public final String label;

    /** How many of the {@link #BAND_COUNT} price bands match. */
    final int bandCount;

    FilterKind(String label, int bandCount) {
      this.label = label;
      this.bandCount = bandCount;
    }
  }

  static final int QUERY_COUNT = 500;
  private static final int CATEGORY_COUNT = 10;

  /** An edit keeps a price within its band, so it changes the matches of no filter. */
  private static final int BAND_COUNT = 1000;

  static final int BAND_WIDTH = 1000;

  private final Embeddings embeddings;
  private final List<float[]> queries;

  /** A listing has the category of the nearest of these. */
  private final List<float[]> categoryVectors;

  private final int[] categories;
  private final int[] bands;
  private final int[] nearCategories = new int[QUERY_COUNT];
  private final int[] farCategories = new int[QUERY_COUNT];

  /** Uses at most {@code maxListingCount} listings. */
  public VectorCatalog(Embeddings embeddings, int maxListingCount) {
    int listingCount = Math.min(maxListingCount, embeddings.getRowCount() - QUERY_COUNT);
    if (listingCount < BAND_COUNT) {
      throw new IllegalArgumentException(
          "the benchmark needs %d queries and at least %d listings, but had %d listings"
              .formatted(QUERY_COUNT, BAND_COUNT, Math.max(0, listingCount)));
    }
    this.embeddings = embeddings;
    queries = IntStream.range(0, QUERY_COUNT).mapToObj(embeddings::readVector).toList();
    categoryVectors = IntStream.range(0, CATEGORY_COUNT).mapToObj(this::readListing).toList();
    categories =
        IntStream.range(0, listingCount)
            .parallel()
            .map(id -> rankCategories(readListing(id)).getLast())
            .toArray();
    bands = new SplittableRandom(1).ints(listingCount, 0, BAND_COUNT).toArray();
    for (int query = 0; query < QUERY_COUNT; query++) {
      nearCategories[query] = rankCategories(queries.get(query)).getLast();
      farCategories[query] = rankCategories(queries.get(query)).getFirst();
    }
  }

  /** Returns the categories from the farthest to the nearest. */
  private List<Integer> rankCategories(float[] vector) {
    double[] products =
        categoryVectors.stream()
            .mapToDouble(category -> Embeddings.computeProduct(vector, category))
            .toArray();
    return IntStream.range(0, CATEGORY_COUNT)
        .boxed()
        .sorted(Comparator.comparingDouble(category -> products[category]))
        .toList();
  }

  public int getListingCount() {
    return bands.length;
  }

  int getDimension() {
    return embeddings.getDimension();
  }

  float[] getQuery(int query) {
    return queries.get(query);
  }

  float[] readListing(int id) {
    return embeddings.readVector(QUERY_COUNT + id);
  }

  int getMinPrice(int id) {
    return bands[id] * BAND_WIDTH;
  }

  boolean matchesFilter(FilterKind kind, int query, int id) {
    return switch (kind) {
      case NONE -> true;
      case NEAR_CATEGORY -> categories[id] == nearCategories[query];
      case FAR_CATEGORY -> categories[id] == farCategories[query];
      case PRICE_10, PRICE_1, PRICE_01 -> bands[id] >= query && bands[id] < query + kind.bandCount;
    };
  }

  StringBuilder appendSource(int id, StringBuilder json) {
    json.append("{\"category\":\"c").append(categories[id]);
    json.append("\",\"price\":").append(getMinPrice(id)).append(",\"embedding\":");
    embeddings.appendVector(QUERY_COUNT + id, json);
    return json.append('}');
  }

  String formatSearch(FilterKind kind, int query, int hitCount, int efSearch) {
    StringBuilder json = new StringBuilder("{\"_source\":false,\"size\":").append(hitCount);
    json.append(",\"query\":{\"knn\":{\"embedding\":{\"k\":").append(hitCount);
    json.append(",\"method_parameters\":{\"ef_search\":").append(efSearch).append('}');
    json.append(
        switch (kind) {
          case NONE -> "";
          case NEAR_CATEGORY -> formatCategoryFilter(nearCategories[query]);
          case FAR_CATEGORY -> formatCategoryFilter(farCategories[query]);
          case PRICE_10, PRICE_1, PRICE_01 ->
              ",\"filter\":{\"range\":{\"price\":{\"gte\":%d,\"lt\":%d}}}"
                  .formatted(query * BAND_WIDTH, (query + kind.bandCount) * BAND_WIDTH);
        });
    embeddings.appendVector(query, json.append(",\"vector\":"));
    return json.append("}}}}").toString();
  }

  private static String formatCategoryFilter(int category) {
    return ",\"filter\":{\"term\":{\"category\":\"c" + category + "\"}}";
  }
}
