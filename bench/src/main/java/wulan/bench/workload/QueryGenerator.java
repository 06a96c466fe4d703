package wulan.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import wulan.bench.workload.Catalog.Category;
import wulan.bench.workload.Catalog.City;
import wulan.bench.workload.Filter.GeoRadius;
import wulan.bench.workload.Filter.KeywordField;
import wulan.bench.workload.Filter.Keywords;
import wulan.bench.workload.Filter.PriceRange;
import wulan.bench.workload.Filter.Term;

/** Samples buyers' queries. Immutable. */
public final class QueryGenerator {
  private static final Zipf QUERY_RANKS = new Zipf(100_000, 0.9);

  private final ListingGenerator listings;
  private final boolean hasUniqueQueries;
  private final int freshPercent;

  /** Creates a generator whose mix has no freshness decay. */
  public QueryGenerator(ListingGenerator listings, boolean hasUniqueQueries) {
    this(listings, hasUniqueQueries, 0);
  }

  /**
   * @param hasUniqueQueries whether to draw new parameters and random price bounds for every query,
   *     instead of repeating 100,000 queries of each kind with Zipf frequencies
   * @param freshPercent the percentage of keyword searches that have a freshness decay
   */
  public QueryGenerator(ListingGenerator listings, boolean hasUniqueQueries, int freshPercent) {
    this.listings = listings;
    this.hasUniqueQueries = hasUniqueQueries;
    this.freshPercent = freshPercent;
  }

  public Query sampleQuery(int index, SplittableRandom random) {
    OperationKind kind =
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3 -> OperationKind.BROWSE_BY_DATE;
          case 4, 5 -> OperationKind.BROWSE_BY_PRICE;
          case 6, 7 -> OperationKind.FACETS;
          case 8, 9 -> OperationKind.GEO_RADIUS;
          case 10 -> OperationKind.LATER_PAGE;
          case 11 -> OperationKind.SELLER_PAGE;
          default -> sampleKeywordsKind(random);
        };
    return sampleQuery(index, kind, random);
  }

  public Query sampleQuery(int index, OperationKind kind, SplittableRandom random) {
    if (hasUniqueQueries) {
      return generateQuery(index, kind, random);
    }
    long kindSeed = ListingGenerator.mixHash(listings.getDataset().seed(), -1L - kind.ordinal());
    long querySeed = ListingGenerator.mixHash(kindSeed, QUERY_RANKS.sampleRank(random));
    return generateQuery(index, kind, new SplittableRandom(querySeed));
  }

  /** Draws no random number if {@code freshPercent} is 0, since that would change later queries. */
  private OperationKind sampleKeywordsKind(SplittableRandom random) {
    return freshPercent > 0 && random.nextInt(100) < freshPercent
        ? OperationKind.FRESH_KEYWORDS
        : OperationKind.KEYWORDS;
  }

  private Query generateQuery(int index, OperationKind kind, SplittableRandom random) {
    Category category = Catalog.sampleCategory(random);
    City city = Catalog.sampleCity(random);
    Term categoryFilter = new Term(KeywordField.CATEGORY, category.name());
    List<Filter> filters = new ArrayList<>(6);
    filters.add(new Term(KeywordField.STATUS, Listing.ACTIVE));
    Sort sort = new Sort.Newest();
    switch (kind) {
      case KEYWORDS, FRESH_KEYWORDS -> {
        if (random.nextBoolean()) {
          filters.add(categoryFilter);
        }
        addOptionalFilters(filters, category, city, random);
        Keywords keywords = generateKeywords(category, random);
        filters.add(keywords);
        sort =
            kind == OperationKind.KEYWORDS
                ? new Sort.Relevance()
                : new Sort.FreshRelevance(
                    new FreshnessDecay(System.currentTimeMillis()), keywords.computeMaxScore());
      }
      case BROWSE_BY_DATE, BROWSE_BY_PRICE, LATER_PAGE -> {
        filters.add(categoryFilter);
        addOptionalFilters(filters, category, city, random);
        sort = kind == OperationKind.BROWSE_BY_PRICE ? new Sort.Cheapest() : sort;
      }
      case FACETS -> {
        boolean hasKeywords = random.nextBoolean();
        filters.add(hasKeywords ? generateKeywords(category, random) : categoryFilter);
        sort = hasKeywords ? new Sort.Relevance() : sort;
      }
      case GEO_RADIUS -> {
        GeoRadius area =
            new GeoRadius(
                ListingGenerator.scatterCoordinate(city.latitude(), random),
                ListingGenerator.scatterCoordinate(city.longitude(), random),
                5 * random.nextInt(1, 6));
        filters.add(categoryFilter);
        filters.add(area);
        sort = random.nextBoolean() ? new Sort.Nearest(area) : sort;
      }
      case SELLER_PAGE -> filters.add(new Term(KeywordField.SELLER, listings.sampleSeller(random)));
      default -> throw new IllegalArgumentException("kind must be a search, but was " + kind);
    }
    if (hasUniqueQueries) {
      long median = category.medianPrice();
      filters.add(
          new PriceRange(random.nextLong(median / 2), random.nextLong(2 * median, 10 * median)));
    }
    int from = kind == OperationKind.LATER_PAGE ? Query.PAGE_SIZE * random.nextInt(1, 5) : 0;
    return new Query(kind, index, filters, sort, from);
  }

  private void addOptionalFilters(
      List<Filter> filters, Category category, City city, SplittableRandom random) {
    switch (random.nextInt(4)) {
      case 0 -> filters.add(new Term(KeywordField.CITY, city.name()));
      case 1 -> filters.add(new Term(KeywordField.PROVINCE, city.province()));
      default -> {}
    }
    if (random.nextInt(5) == 0) {
      filters.add(new Term(KeywordField.CONDITION, random.nextBoolean() ? "baru" : "bekas"));
    }
    if (!hasUniqueQueries && random.nextInt(3) == 0) {
      long step = category.medianPrice() / 4;
      filters.add(new PriceRange(step * random.nextInt(4), step * random.nextInt(4, 17)));
    }
  }

  private static Keywords generateKeywords(Category category, SplittableRandom random) {
    String noun = category.sampleNoun(random);
    String word = Vocabulary.generateKeywords(1, random);
    return switch (random.nextInt(5)) {
      case 0 -> new Keywords(List.of(noun), false);
      case 1 -> new Keywords(List.of(word), false);
      case 2 -> new Keywords(List.of(noun, word), true);
      case 3 -> new Keywords(List.of(noun, word), false);
      default -> new Keywords(List.of(noun, word, Vocabulary.generateKeywords(1, random)), false);
    };
  }
}
