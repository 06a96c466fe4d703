package wulan.bench.feature;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wulan.bench.workload.FeatureListings;

/**
 * The values of one round of a feature, which come from a random listing, so that its requests have
 * matches and words are as frequent in queries as in documents. {@code features.txt} lists them.
 */
final class Placeholders {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{([^}:]+):?([^}]*)}");

  private final FeatureListings listings;
  private final FeatureIndex index;
  private final long seed;
  private final JsonNode listing;

  Placeholders(FeatureIndex index, long seed) {
    this.index = index;
    this.seed = seed;
    listings = index.getListings();
    listing = listings.createSource(new SplittableRandom(seed).nextInt(index.getListingCount()));
  }

  /**
   * Replaces the placeholders of {@code template}; {@code responses} are those of earlier steps.
   */
  String expandTemplate(String template, List<JsonNode> responses) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(computeValue(match.group(1), match.group(2), responses)));
  }

  private String computeValue(String name, String argument, List<JsonNode> responses) {
    if (name.startsWith("/")) {
      JsonNode value = listing.requiredAt(name);
      return argument.isEmpty() ? formatValue(value) : addOffset(value, argument);
    }
    return switch (name) {
      case "index" -> index.getName();
      case "unique" -> Long.toUnsignedString(seed, Character.MAX_RADIX);
      case "source" -> listing.toString();
      case "word" -> getWord(argument);
      case "prefix" -> getWord(argument).substring(0, 3);
      case "typo" -> getWord(argument).substring(0, 2) + "x" + getWord(argument).substring(3);
      case "sentence" -> String.join(" ", splitWords("description").subList(0, 3));
      case "random" ->
          Integer.toString(new SplittableRandom(seed).nextInt(Integer.parseInt(argument)));
      case "response" -> formatValue(responses.getLast().requiredAt(argument));
      case "ids" -> joinSamples(argument, ",", Placeholders::quoteId);
      case "sellers" ->
          joinSamples(
              argument, ",", number -> listings.createSource(number).at("/seller/id").toString());
      case "bulk_index" -> joinSamples(argument, "\n", index::formatIndexAction);
      case "bulk_update" ->
          joinSamples(
              argument,
              "\n",
              number ->
                  "{\"update\":{\"_id\":%s}}\n{\"doc\":{\"price\":%d}}"
                      .formatted(quoteId(number), seed >>> 32));
      default -> throw new IllegalArgumentException("unknown placeholder [" + name + "]");
    };
  }

  private String joinSamples(String count, String separator, IntFunction<String> formatter) {
    int first = new SplittableRandom(~seed).nextInt(index.getListingCount());
    int sampleCount = Math.min(Integer.parseInt(count), index.getListingCount());
    int stride = index.getListingCount() / sampleCount;
    return IntStream.range(0, sampleCount)
        .mapToObj(i -> formatter.apply((first + i * stride) % index.getListingCount()))
        .collect(Collectors.joining(separator));
  }

  private String getWord(String wordIndex) {
    return splitWords("title").get(Integer.parseInt(wordIndex));
  }

  private List<String> splitWords(String field) {
    return List.of(listing.path(field).asText().split(" ", -1));
  }

  /** Adds days to a date, and else adds to a number or, after {@code *}, multiplies it. */
  private static String addOffset(JsonNode value, String offset) {
    if (value.isTextual()) {
      return Instant.parse(value.asText())
          .plus(Integer.parseInt(offset), ChronoUnit.DAYS)
          .toString();
    }
    return offset.startsWith("*")
        ? Long.toString(Math.round(value.asDouble() * Double.parseDouble(offset.substring(1))))
        : Double.toString(value.asDouble() + Double.parseDouble(offset));
  }

  private static String formatValue(JsonNode value) {
    return value.isValueNode() ? value.asText() : value.toString();
  }

  private static String quoteId(int number) {
    return '"' + FeatureListings.formatId(number) + '"';
  }
}
