package wulan.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
  /** The percentage of the searches of {@link Profile#SITE} that each of its own kinds has. */
  public static final Map<OperationKind, Integer> SITE_PERCENTAGES =
      Collections.unmodifiableMap(
          new EnumMap<>(
              Map.of(
                  OperationKind.AUTOCOMPLETE, 15,
                  OperationKind.FUZZY, 4,
                  OperationKind.COLLAPSE, 5,
                  OperationKind.RESCORE, 4,
                  OperationKind.DEEP_PAGE, 2)));

  /** The last page within the default {@code index.max_result_window}, counted from 0. */
  private static final int LAST_PAGE = 10_000 / Query.PAGE_SIZE - 1;

  private static final int FIRST_DEEP_PAGE = 10;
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

  /** Samples the mix of {@link Profile#SITE}, of which 70% is that of the other profiles. */
  public Query sampleSiteQuery(int index, SplittableRandom random) {
    int percentile = random.nextInt(100);
    for (Map.Entry<OperationKind, Integer> share : SITE_PERCENTAGES.entrySet()) {
      percentile -= share.getValue();
      if (percentile < 0) {
        return sampleQuery(index, share.getKey(), random);
      }
    }
    return sampleQuery(index, random);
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
      case KEYWORDS, FRESH_KEYWORDS, RESCORE -> {
        if (random.nextBoolean()) {
          filters.add(categoryFilter);
        }
        addOptionalFilters(filters, category, city, random);
        Keywords keywords = generateKeywords(category, random);
        filters.add(keywords);
        sort =
            kind == OperationKind.KEYWORDS
                    || (kind == OperationKind.RESCORE && random.nextBoolean())
                ? new Sort.Relevance()
                : new Sort.FreshRelevance(
                    new FreshnessDecay(System.currentTimeMillis()), keywords.computeMaxScore());
      }
      case BROWSE_BY_DATE, BROWSE_BY_PRICE, LATER_PAGE -> {
        filters.add(categoryFilter);
        addOptionalFilters(filters, category, city, random);
        sort = kind == OperationKind.BROWSE_BY_PRICE ? new Sort.Cheapest() : sort;
      }
      case AUTOCOMPLETE, FUZZY -> {
        if (random.nextBoolean()) {
          filters.add(categoryFilter);
        }
        List<String> words = generateKeywords(category, random).words();
        words = words.subList(0, Math.min(2, words.size()));
        filters.add(
            kind == OperationKind.FUZZY ? addTypo(words, random) : truncateWords(words, random));
        sort = new Sort.Relevance();
      }
      case DEEP_PAGE -> filters.add(categoryFilter);
      case FACETS, COLLAPSE -> {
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
    int page =
        switch (kind) {
          case LATER_PAGE -> random.nextInt(1, 5);
          case DEEP_PAGE ->
              (int) Math.exp(random.nextDouble(Math.log(FIRST_DEEP_PAGE), Math.log(LAST_PAGE + 1)));
          default -> 0;
        };
    return new Query(kind, index, filters, sort, Query.PAGE_SIZE * page);
  }

  /** Returns {@code words} as they are after at least two characters of the last one. */
  private static Filter truncateWords(List<String> words, SplittableRandom random) {
    String lastWord = words.getLast();
    return new Filter.TitlePrefix(
        words.subList(0, words.size() - 1),
        lastWord.substring(0, random.nextInt(2, lastWord.length() + 1)));
  }

  /** Deletes, inserts, replaces or transposes one character of the last word. */
  private static Filter addTypo(List<String> words, SplittableRandom random) {
    StringBuilder word = new StringBuilder(words.getLast());
    int position = random.nextInt(1, word.length());
    char original = word.charAt(position);
    char letter = (char) random.nextInt('a', 'z' + 1);
    switch (random.nextInt(4)) {
      case 0 -> word.deleteCharAt(position);
      case 1 -> word.insert(position, letter);
      case 2 -> word.setCharAt(position, letter);
      default -> word.deleteCharAt(position).insert(position - 1, original);
    }
    List<String> typedWords = new ArrayList<>(words);
    typedWords.set(words.size() - 1, word.toString());
    return new Filter.FuzzyTitle(typedWords);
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
