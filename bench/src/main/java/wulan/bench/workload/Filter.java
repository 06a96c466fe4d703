package wulan.bench.workload;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A query clause, both as JSON and as a predicate on the model. */
public sealed interface Filter {
  void appendJson(StringBuilder json);

  /** Returns false only if the listing must not match. */
  boolean mayMatch(Listing listing);

  /** Returns true only if the listing must match. */
  default boolean mustMatch(Listing listing) {
    return mayMatch(listing);
  }

  /** Returns whether the clause contributes to the score. */
  default boolean isScored() {
    return this instanceof Keywords || this instanceof TitlePrefix || this instanceof FuzzyTitle;
  }

  /** A field of type {@code keyword}. */
  record KeywordField(String name, Function<Listing, String> accessor) {
    public static final KeywordField STATUS = new KeywordField("status", Listing::status);
    public static final KeywordField CATEGORY = new KeywordField("category", Listing::category);
    public static final KeywordField CONDITION = new KeywordField("condition", Listing::condition);
    public static final KeywordField CITY = new KeywordField("city", Listing::city);
    public static final KeywordField PROVINCE = new KeywordField("province", Listing::province);
    public static final KeywordField SELLER = new KeywordField("seller", Listing::seller);
  }

  record Term(KeywordField field, String value) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"term\":{\"")
          .append(field.name())
          .append("\":\"")
          .append(value)
          .append("\"}}");
    }

    @Override
    public boolean mayMatch(Listing listing) {
      return field.accessor().apply(listing).equals(value);
    }
  }

  /** Both bounds are inclusive. */
  record PriceRange(long minimum, long maximum) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"range\":{\"price\":{\"gte\":").append(minimum);
      json.append(",\"lte\":").append(maximum).append("}}}");
    }

    @Override
    public boolean mayMatch(Listing listing) {
      return listing.price() >= minimum && listing.price() <= maximum;
    }
  }

  /** Matches the loaded listings of one generator. */
  record LoadedBy(Partition partition) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append(partition.formatLoadedFilter());
    }

    @Override
    public boolean mayMatch(Listing listing) {
      return listing.id() < partition.listingsPerIndex() && partition.findSlot(listing.id()) >= 0;
    }
  }

  record GeoRadius(double latitude, double longitude, int radiusKilometers) implements Filter {
    /** Covers the quantization of indexed points and the engine's approximate trigonometry. */
    public static final double TOLERANCE_METERS = 0.5;

    private static final double EARTH_RADIUS_METERS = 6_371_008.7714;

    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"geo_distance\":{\"distance\":\"").append(radiusKilometers).append("km\",");
      appendCenter(json).append("}}");
    }

    @Override
    public boolean mayMatch(Listing listing) {
      return computeDistanceMeters(listing) <= radiusKilometers * 1000 + TOLERANCE_METERS;
    }

    @Override
    public boolean mustMatch(Listing listing) {
      return computeDistanceMeters(listing) <= radiusKilometers * 1000 - TOLERANCE_METERS;
    }

    StringBuilder appendCenter(StringBuilder json) {
      json.append("\"location\":{\"lat\":").append(latitude);
      return json.append(",\"lon\":").append(longitude).append('}');
    }

    double computeDistanceMeters(Listing listing) {
      double latitudeSine = Math.sin(Math.toRadians(listing.latitude() - latitude) / 2);
      double longitudeSine = Math.sin(Math.toRadians(listing.longitude() - longitude) / 2);
      double cosines =
          Math.cos(Math.toRadians(latitude)) * Math.cos(Math.toRadians(listing.latitude()));
      double haversine = latitudeSine * latitudeSine + cosines * longitudeSine * longitudeSine;
      return 2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(haversine));
    }
  }

  /** A {@code match_bool_prefix} on the title that requires every word and the prefix. */
  record TitlePrefix(List<String> words, String prefix) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"match_bool_prefix\":{\"title\":{\"query\":\"");
      words.forEach(word -> json.append(word).append(' '));
      json.append(prefix).append("\",\"operator\":\"and\"}}}");
    }

    @Override
    public boolean mayMatch(Listing listing) {
      String paddedTitle = " " + listing.title() + " ";
      return paddedTitle.contains(" " + prefix)
          && words.stream().allMatch(word -> paddedTitle.contains(" " + word + " "));
    }
  }

  /** A fuzzy {@code match} on the title that requires every word. */
  final class FuzzyTitle implements Filter {
    private final List<FuzzyWord> words;

    public FuzzyTitle(List<String> words) {
      this.words = words.stream().map(FuzzyWord::new).toList();
    }

    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"match\":{\"title\":{\"query\":\"");
      json.append(words.stream().map(FuzzyWord::getText).collect(Collectors.joining(" ")));
      json.append("\",\"fuzziness\":\"AUTO\",\"operator\":\"and\"}}}");
    }

    @Override
    public boolean mayMatch(Listing listing) {
      return matchesTitle(listing, FuzzyWord::mayExpandTo);
    }

    @Override
    public boolean mustMatch(Listing listing) {
      return matchesTitle(listing, FuzzyWord::mustExpandTo);
    }

    private boolean matchesTitle(Listing listing, BiPredicate<FuzzyWord, String> expandsTo) {
      List<String> titleWords = List.of(listing.title().split(" "));
      return words.stream()
          .allMatch(word -> titleWords.stream().anyMatch(other -> expandsTo.test(word, other)));
    }
  }

  /** A scored {@code multi_match} on the title and the description. */
  record Keywords(List<String> words, boolean requiresAll) implements Filter {
    private static final int TITLE_BOOST = 3;

    /** BM25's {@code k1 + 1}, times the IDF of a word in one document of the largest shard. */
    private static final double MAX_WORD_SCORE = 2.2 * Math.log(Integer.MAX_VALUE);

    /** Returns an upper bound of the score that holds for any statistics of a shard. */
    double computeMaxScore() {
      return words.size() * TITLE_BOOST * MAX_WORD_SCORE;
    }

    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"multi_match\":{\"query\":\"").append(String.join(" ", words));
      json.append("\",\"fields\":[\"title^").append(TITLE_BOOST).append("\",\"description\"]");
      json.append(requiresAll ? ",\"operator\":\"and\"}}" : "}}");
    }

    @Override
    public boolean mayMatch(Listing listing) {
      return matchesText(listing.title()) || matchesText(listing.description());
    }

    private boolean matchesText(String text) {
      String paddedText = " " + text + " ";
      int matchCount = 0;
      for (String word : words) {
        matchCount += paddedText.contains(" " + word + " ") ? 1 : 0;
      }
      return matchCount >= (requiresAll ? words.size() : 1);
    }
  }
}
