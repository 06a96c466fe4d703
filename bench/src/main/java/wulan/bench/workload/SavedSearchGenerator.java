package wulan.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import wulan.bench.workload.Catalog.Category;
import wulan.bench.workload.Catalog.City;
import wulan.bench.workload.Filter.KeywordField;

/** Derives each saved search from {@code (seed, id)}. All of its filters are required. */
public record SavedSearchGenerator(long seed) {
  /** The {@code mappings} of an index of saved searches. */
  public static final String MAPPINGS =
      Listing.MAPPINGS.replaceFirst("}}$", ",\"query\":{\"type\":\"percolator\"}}}");

  public List<Filter> generateFilters(int id) {
    SplittableRandom random = new SplittableRandom(ListingGenerator.mixHash(seed, id));
    Category category = Catalog.sampleCategory(random);
    City city = Catalog.sampleCity(random);
    List<Filter> filters = new ArrayList<>(4);
    int keywordKind = random.nextInt(10);
    boolean hasWord = keywordKind > 1;
    if (keywordKind > 0) {
      String noun = category.sampleNoun(random);
      filters.add(
          new Filter.Keywords(
              hasWord ? List.of(noun, Vocabulary.generateKeywords(1, random)) : List.of(noun),
              true));
    }
    if (!hasWord || random.nextBoolean()) {
      filters.add(new Filter.Term(KeywordField.CATEGORY, category.name()));
    }
    int areaKind = random.nextInt(hasWord ? 5 : 4);
    if (areaKind < 2) {
      filters.add(new Filter.Term(KeywordField.CITY, city.name()));
    } else if (areaKind < 4) {
      filters.add(
          new Filter.GeoRadius(
              ListingGenerator.scatterCoordinate(city.latitude(), random),
              ListingGenerator.scatterCoordinate(city.longitude(), random),
              5 * random.nextInt(1, 6)));
    }
    if (!hasWord || random.nextBoolean()) {
      long minimum = random.nextLong(category.medianPrice() / 4, 2 * category.medianPrice());
      filters.add(new Filter.PriceRange(minimum, 2 * minimum));
    }
    return filters;
  }

  /** Appends the bulk action and the source of the saved search {@code id}. */
  public void appendIndexAction(int id, StringBuilder json) {
    json.append("{\"index\":{\"_id\":\"").append(id).append("\"}}\n");
    json.append("{\"id\":").append(id).append(",\"query\":{\"bool\":{\"filter\":[");
    for (Filter filter : generateFilters(id)) {
      filter.appendJson(json);
      json.append(',');
    }
    json.setLength(json.length() - 1);
    json.append("]}}}\n");
  }
}
