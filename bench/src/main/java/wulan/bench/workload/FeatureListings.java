package wulan.bench.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Generates the listings of the feature timings, which have every kind of field and the
 * cardinalities of a real site: 192 subcategories, 528 districts, one seller for 10 listings, and
 * 30,000 words and 300,000 model codes with Zipf frequencies. Thread-safe.
 */
public final class FeatureListings {
  private static final Instant FIRST_POSTING_TIME = Instant.parse("2025-01-01T00:00:00Z");
  private static final long POSTING_PERIOD_SECONDS = Duration.ofDays(180).toSeconds();
  private static final List<String> TAGS =
      List.of("negotiable cod free_shipping warranty urgent trade_in credit bundle".split(" "));
  private static final List<String> ATTRIBUTES =
      List.of("brand color size material year capacity origin grade".split(" "));
  private static final Zipf SUBCATEGORY_RANKS = new Zipf(12, 0.8);
  private static final Zipf DISTRICT_RANKS = new Zipf(24, 0.6);
  private static final Zipf MODEL_RANKS = new Zipf(300_000, 0.8);
  private static final Zipf ATTRIBUTE_VALUE_RANKS = new Zipf(200, 1);

  private final int listingCount;
  private final Zipf sellerRanks;

  public FeatureListings(int listingCount) {
    this.listingCount = listingCount;
    sellerRanks = new Zipf(Math.max(10, listingCount / 10), 0.6);
  }

  public static String formatId(int number) {
    return "L" + number;
  }

  /** Returns the source of listing {@code number}, which depends on nothing else. */
  public ObjectNode createSource(int number) {
    SplittableRandom random = new SplittableRandom(number).split();
    Catalog.Category category = Catalog.sampleCategory(random);
    Catalog.City city = Catalog.sampleCity(random);
    int district = DISTRICT_RANKS.sampleRank(random);
    ObjectNode source = JsonNodeFactory.instance.objectNode();
    source.put("listing_id", formatId(number));
    source.put(
        "title",
        String.join(
            " ",
            category.sampleNoun(random),
            Vocabulary.generateKeywords(random.nextInt(3, 9), random),
            createCode("x", MODEL_RANKS.sampleRank(random))));
    source.put("description", createDescription(random));
    source.put("category", category.name());
    source.put("subcategory", category.name() + "-" + SUBCATEGORY_RANKS.sampleRank(random));
    source.put("city", city.name());
    source.put("district", city.name() + "-" + district);
    source.put("province", city.province());
    source
        .putObject("location")
        .put("lat", sampleCoordinate(city.latitude() + (district % 5 - 2) * 0.06, random))
        .put("lon", sampleCoordinate(city.longitude() + (district / 5 - 2) * 0.06, random));
    double price = (double) category.medianPrice() * Math.exp(random.nextGaussian());
    source.put("price", Math.max(1, Math.round(price / 1000)) * 1000);
    source.put("rating", random.nextInt(30, 51) / 10.0);
    source.put("sold_count", (int) Math.exp(random.nextDouble(9)));
    if (random.nextInt(10) == 0) {
      source.put("paid_boost", random.nextInt(11, 40) / 10.0);
    }
    int seller = sellerRanks.sampleRank(random);
    source.putObject("seller").put("id", createCode("s", seller)).put("verified", seller % 3 == 0);
    source.put("condition", random.nextInt(3) == 0 ? "new" : "used");
    source.put("status", random.nextInt(10) == 0 ? "sold" : "active");
    source.put("posted_at", samplePostingTime(number, random).toString());
    source.put("ip", "10.%d.%d.%d".formatted(district, random.nextInt(256), random.nextInt(256)));
    ArrayNode tags = source.putArray("tags");
    for (int i = random.nextInt(4); i < TAGS.size(); i += random.nextInt(1, 9)) {
      tags.add(TAGS.get(i));
    }
    ArrayNode attributes = source.putArray("attributes");
    for (int i = random.nextInt(10); i < ATTRIBUTES.size(); i += random.nextInt(1, 8)) {
      String name = ATTRIBUTES.get(i);
      attributes
          .addObject()
          .put("name", name)
          .put("value", name + "-" + ATTRIBUTE_VALUE_RANKS.sampleRank(random));
    }
    return source;
  }

  /** Listings are numbered in the order of creation, and a third of them are bumped later. */
  private Instant samplePostingTime(int number, SplittableRandom random) {
    long seconds = POSTING_PERIOD_SECONDS * (number % listingCount) / listingCount;
    return FIRST_POSTING_TIME.plusSeconds(
        random.nextInt(3) == 0 ? random.nextLong(seconds, POSTING_PERIOD_SECONDS) : seconds);
  }

  private static String createDescription(SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    for (int remaining = random.nextInt(1, 7); remaining > 0; remaining--) {
      String sentence = Vocabulary.generateText(random.nextInt(5, 16), random);
      text.append(sentence.substring(0, 1).toUpperCase(Locale.ROOT))
          .append(sentence, 1, sentence.length())
          .append(remaining > 1 ? ". " : ".");
    }
    return text.toString();
  }

  /** Returns a distinct code for each rank, in an order that is unrelated to the rank. */
  private static String createCode(String prefix, int rank) {
    return prefix + Integer.toUnsignedString((rank + 1) * 0x9E3779B1, Character.MAX_RADIX);
  }

  private static double sampleCoordinate(double center, SplittableRandom random) {
    return (double) Math.round((center + 0.03 * random.nextGaussian()) * 1e5) / 1e5;
  }
}
