package wulan.bench.workload;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Base64;
import java.util.SplittableRandom;

/**
 * The member {@code details} that makes a listing large: 2 KB of indexed text, and unindexed prose,
 * photo metadata and Base64. It compresses to about half. Its last member is a checksum of the
 * listing's ID and of all other values, so that a reader can check it without generating it.
 */
public final class ListingDetails {
  public static final String FIELD = "details";

  static final String MAPPING =
      "\"details\":{\"dynamic\":false,\"properties\":{\"text\":{\"type\":\"text\"}}}";

  static final int MIN_LISTING_BYTES = 4000;

  /** The listing's other members and the indexed text. */
  private static final int FIXED_BYTES = 2600;

  private static final int INDEXED_WORD_COUNT = 290;
  private static final double BYTES_PER_WORD = 7;
  private static final int BYTES_PER_PHOTO = 140;

  private final StringBuilder json;
  private long checksum;

  private ListingDetails(StringBuilder json, int id) {
    this.json = json;
    checksum = id;
  }

  /** Appends the member for a listing of about {@code listingBytes}. */
  static void appendMember(StringBuilder json, int id, int listingBytes, SplittableRandom random) {
    ListingDetails details = new ListingDetails(json, id);
    int unindexedBytes = listingBytes - FIXED_BYTES;
    details.appendString(
        "\"details\":{\"text\":", Vocabulary.generateText(INDEXED_WORD_COUNT, random));
    details.appendString(
        ",\"inspection\":",
        Vocabulary.generateText((int) (0.45 * unindexedBytes / BYTES_PER_WORD), random));
    String separator = ",\"photos\":[";
    for (int count = unindexedBytes / 5 / BYTES_PER_PHOTO; count > 0; count--) {
      details.appendString(
          separator + "{\"url\":",
          "https://images.example.com/listings/" + Long.toHexString(random.nextLong()) + ".jpg");
      details.appendString(
          ",\"size\":", random.nextInt(640, 4000) + "x" + random.nextInt(480, 3000));
      details.appendString(",\"caption\":", Vocabulary.generateText(6, random));
      separator = "},";
    }
    byte[] attachment = new byte[(int) (0.35 * unindexedBytes * 3 / 4)];
    random.nextBytes(attachment);
    details.appendString("}],\"attachment\":", Base64.getEncoder().encodeToString(attachment));
    json.append(",\"checksum\":").append(details.checksum).append('}');
  }

  /**
   * Reads the object at the current token, and throws unless it is intact and of listing {@code
   * id}.
   */
  public static void verifyMember(JsonParser parser, int id) throws IOException {
    long checksum = id;
    for (JsonToken token = parser.nextToken();
        token != JsonToken.VALUE_NUMBER_INT;
        token = parser.nextToken()) {
      if (token == null) {
        throw new JsonParseException(parser, "the details of listing " + id + " have no checksum");
      } else if (token == JsonToken.VALUE_STRING) {
        checksum = ListingGenerator.mixHash(checksum, parser.getText().hashCode());
      }
    }
    if (parser.getLongValue() != checksum || parser.nextToken() != JsonToken.END_OBJECT) {
      throw new JsonParseException(parser, "the details of listing " + id + " fail their checksum");
    }
  }

  private void appendString(String prefix, String value) {
    json.append(prefix).append('"').append(value).append('"');
    checksum = ListingGenerator.mixHash(checksum, value.hashCode());
  }
}
