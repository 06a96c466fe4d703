package wulan.bench.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.bench.workload.Listing;
import wulan.bench.workload.ListingDetails;

/** Streaming parsers for the responses that the generator checks. Field order does not matter. */
public final class ResponseParser {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  /**
   * The answer to a get.
   *
   * @param isAnswered false if the response is an error, and so neither found nor not found
   */
  public record GetAnswer(boolean isAnswered, @Nullable Listing listing) {}

  private ResponseParser() {}

  public static SearchAnswer parseSearch(byte[] body) throws IOException {
    SearchAnswer answer = new SearchAnswer();
    try (JsonParser parser = openObject(body)) {
      for (String field; (field = advanceToValue(parser)) != null; ) {
        switch (field) {
          case "timed_out" -> answer.isTimedOut = parser.getBooleanValue();
          case "_shards" -> readShards(parser, answer);
          case "hits" -> readHits(parser, answer);
          case "aggregations" -> {
            for (String name; (name = advanceToValue(parser)) != null; ) {
              answer.facets.put(name, readBuckets(parser));
            }
          }
          default -> parser.skipChildren();
        }
      }
    }
    return answer;
  }

  public static GetAnswer parseGet(byte[] body) throws IOException {
    try (JsonParser parser = openObject(body)) {
      return readGet(parser);
    }
  }

  public static List<GetAnswer> parseMultiGet(byte[] body) throws IOException {
    return parseArrayField(body, "docs", ResponseParser::readGet);
  }

  /** Returns the status of each item of a bulk response. */
  public static List<Integer> parseBulkStatuses(byte[] body) throws IOException {
    return parseArrayField(body, "items", ResponseParser::readBulkStatus);
  }

  private interface ObjectReader<T> {
    T readObject(JsonParser parser) throws IOException;
  }

  private static <T> List<T> parseArrayField(byte[] body, String name, ObjectReader<T> reader)
      throws IOException {
    List<T> elements = new ArrayList<>();
    try (JsonParser parser = openObject(body)) {
      for (String field; (field = advanceToValue(parser)) != null; ) {
        if (field.equals(name)) {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            elements.add(reader.readObject(parser));
          }
        } else {
          parser.skipChildren();
        }
      }
    }
    return elements;
  }

  private static JsonParser openObject(byte[] body) throws IOException {
    JsonParser parser = FACTORY.createParser(body);
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw new JsonParseException(parser, "the response body must be a JSON object");
    }
    return parser;
  }

  /** Moves to the value of the object's next field and returns its name, or null at the end. */
  private static @Nullable String advanceToValue(JsonParser parser) throws IOException {
    String field = parser.nextFieldName();
    if (field != null) {
      parser.nextToken();
    }
    return field;
  }

  private static int readBulkStatus(JsonParser parser) throws IOException {
    int status = 0;
    while (advanceToValue(parser) != null) {
      for (String field; (field = advanceToValue(parser)) != null; ) {
        if (field.equals("status")) {
          status = parser.getIntValue();
        } else {
          parser.skipChildren();
        }
      }
    }
    return status;
  }

  private static GetAnswer readGet(JsonParser parser) throws IOException {
    boolean isAnswered = false;
    Listing listing = null;
    for (String field; (field = advanceToValue(parser)) != null; ) {
      switch (field) {
        case "found" -> isAnswered = true;
        case "_source" -> listing = readListing(parser);
        default -> parser.skipChildren();
      }
    }
    return new GetAnswer(isAnswered, listing);
  }

  private static void readShards(JsonParser parser, SearchAnswer answer) throws IOException {
    for (String field; (field = advanceToValue(parser)) != null; ) {
      switch (field) {
        case "total" -> answer.totalShardCount = parser.getIntValue();
        case "successful" -> answer.successfulShardCount = parser.getIntValue();
        case "failed" -> answer.failedShardCount = parser.getIntValue();
        default -> parser.skipChildren();
      }
    }
  }

  private static void readHits(JsonParser parser, SearchAnswer answer) throws IOException {
    for (String field; (field = advanceToValue(parser)) != null; ) {
      switch (field) {
        case "total" -> {
          for (String name; (name = advanceToValue(parser)) != null; ) {
            if (name.equals("value")) {
              answer.totalHitCount = parser.getLongValue();
            } else {
              answer.isTotalExact = parser.getText().equals("eq");
            }
          }
        }
        case "hits" -> {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            answer.hits.add(readHit(parser));
          }
        }
        default -> parser.skipChildren();
      }
    }
  }

  private static SearchAnswer.Hit readHit(JsonParser parser) throws IOException {
    String id = "";
    Listing listing = null;
    double score = Double.NaN;
    double sortValue = Double.NaN;
    for (String field; (field = advanceToValue(parser)) != null; ) {
      switch (field) {
        case "_id" -> id = parser.getText();
        case "_score" -> score = parser.getValueAsDouble(Double.NaN);
        case "_source" -> listing = readListing(parser);
        case "sort" -> {
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            sortValue = parser.getDoubleValue();
          }
        }
        default -> parser.skipChildren();
      }
    }
    if (listing == null) {
      throw new JsonParseException(parser, "hit " + id + " has no _source");
    }
    return new SearchAnswer.Hit(id, listing, Double.isNaN(sortValue) ? score : sortValue);
  }

  private static Map<String, Long> readBuckets(JsonParser parser) throws IOException {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (String field; (field = advanceToValue(parser)) != null; ) {
      if (!field.equals("buckets")) {
        parser.skipChildren();
        continue;
      }
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        String key = "";
        long count = -1;
        for (String name; (name = advanceToValue(parser)) != null; ) {
          switch (name) {
            case "key" -> key = parser.getText();
            case "doc_count" -> count = parser.getLongValue();
            default -> parser.skipChildren();
          }
        }
        counts.put(key, count);
      }
    }
    return counts;
  }

  /** Reads a document source. A missing field keeps a value that no generated listing has. */
  private static Listing readListing(JsonParser parser) throws IOException {
    int id = -1;
    int revision = -1;
    String title = "";
    String description = "";
    String category = "";
    String condition = "";
    String city = "";
    String province = "";
    String seller = "";
    String status = "";
    double latitude = Double.NaN;
    double longitude = Double.NaN;
    long price = -1;
    long bumpedAtMillis = -1;
    for (String field; (field = advanceToValue(parser)) != null; ) {
      switch (field) {
        case "id" -> id = parser.getIntValue();
        case "revision" -> revision = parser.getIntValue();
        case "title" -> title = parser.getText();
        case "description" -> description = parser.getText();
        case "category" -> category = parser.getText();
        case "condition" -> condition = parser.getText();
        case "city" -> city = parser.getText();
        case "province" -> province = parser.getText();
        case "seller" -> seller = parser.getText();
        case "status" -> status = parser.getText();
        case "price" -> price = parser.getLongValue();
        case "bumped_at" -> bumpedAtMillis = parser.getLongValue();
        case ListingDetails.FIELD -> ListingDetails.verifyMember(parser, id);
        case "location" -> {
          for (String name; (name = advanceToValue(parser)) != null; ) {
            if (name.equals("lat")) {
              latitude = parser.getDoubleValue();
            } else {
              longitude = parser.getDoubleValue();
            }
          }
        }
        default ->
            throw new JsonParseException(parser, "_source has the unexpected field " + field);
      }
    }
    return new Listing(
        id,
        revision,
        title,
        description,
        category,
        condition,
        city,
        province,
        latitude,
        longitude,
        seller,
        price,
        status,
        bumpedAtMillis);
  }
}
