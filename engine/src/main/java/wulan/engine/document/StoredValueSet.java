package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DistinctCounter;
import wulan.runtime.Json;

/**
 * The scalars, arrays and objects of a stored source, as 64-bit hashes that ignore whitespace,
 * escapes and the order of members. A value matches with the same JSON type, keys and enclosing
 * arrays, which any mapping treats alike. One that the mapping does not index also matches in
 * another notation of its path and its numbers.
 */
final class StoredValueSet {
  private final IndexSchema schema;
  private final byte[] storedSource;

  /** Ascending. */
  private final long[] exactHashes;

  /** Ascending. Computed on first use, because that analyzes the stored texts. */
  private long @Nullable [] unindexedHashes;

  StoredValueSet(IndexSchema schema, byte[] storedSource) {
    this.schema = schema;
    this.storedSource = storedSource;
    LongStream.Builder hashes = LongStream.builder();
    SourceJson.readSource(
        Json.MAPPER,
        storedSource,
        parser -> hashTree(parser, false, hash -> hashes.add(hashExactPath(parser, hash))));
    exactHashes = hashes.build().sorted().toArray();
  }

  /**
   * Returns whether the stored source has the value at which {@code parser} is, or which it has
   * just read.
   *
   * @param containerOffset where that value starts in {@code source}; negative for a scalar
   */
  boolean containsValue(JsonParser parser, byte[] source, long containerOffset) throws IOException {
    return containsExactValue(parser, source, containerOffset)
        || hashLeaves(parser, source, containerOffset)
            .allMatch(hash -> Arrays.binarySearch(getUnindexedHashes(), hash) >= 0);
  }

  /** As {@link #containsValue}, but only in the same notation. */
  boolean containsExactValue(JsonParser parser, byte[] source, long containerOffset)
      throws IOException {
    long valueHash =
        readValue(parser, source, containerOffset, value -> hashTree(value, false, _ -> {}));
    return Arrays.binarySearch(exactHashes, hashExactPath(parser, valueHash)) >= 0;
  }

  private long[] getUnindexedHashes() {
    if (unindexedHashes == null) {
      LongStream.Builder hashes = LongStream.builder();
      SourceIndexer.walkStoredSource(
          schema,
          storedSource,
          IndexingCost.createUpperBound(Long.MAX_VALUE, 0),
          (_, parser, containerOffset) -> {
            hashLeaves(parser, storedSource, containerOffset).forEach(hashes::add);
            return true;
          });
      unindexedHashes = hashes.build().sorted().toArray();
    }
    return unindexedHashes;
  }

  /** Applies {@code reader} to a value without advancing {@code parser}. */
  private static <T> T readValue(
      JsonParser parser, byte[] source, long containerOffset, IOFunction<JsonParser, T> reader)
      throws IOException {
    if (containerOffset < 0) {
      return reader.apply(parser);
    }
    int start = Math.toIntExact(containerOffset);
    try (JsonParser value = Json.MAPPER.createParser(source, start, source.length - start)) {
      value.nextToken();
      return reader.apply(value);
    }
  }

  /**
   * Hashes each scalar, array and empty object that a value has outside arrays, with its dotted
   * path.
   */
  private static LongStream hashLeaves(JsonParser parser, byte[] source, long containerOffset)
      throws IOException {
    String path = getDottedPath(parser);
    return readValue(
        parser,
        source,
        containerOffset,
        value -> {
          LongStream.Builder hashes = LongStream.builder();
          addLeafHashes(value, path, hashes);
          return hashes.build();
        });
  }

  private static void addLeafHashes(JsonParser parser, String path, LongConsumer consumer)
      throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      consumer.accept(combineHashes(hashTree(parser, true, _ -> {}), hashText(path)));
      return;
    }
    String name = parser.nextFieldName();
    if (name == null) {
      consumer.accept(hashText(path));
    }
    for (; name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      addLeafHashes(parser, path + "." + name, consumer);
    }
  }

  /**
   * Reads the current value, and passes its hash and those of its descendants to {@code consumer}.
   */
  private static long hashTree(JsonParser parser, boolean normalizesNumbers, LongConsumer consumer)
      throws IOException {
    JsonToken token = parser.currentToken();
    long hash = token.id();
    if (token == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        hash = combineHashes(hash, hashTree(parser, normalizesNumbers, consumer));
      }
    } else if (token == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        hash += combineHashes(hashText(name), hashTree(parser, normalizesNumbers, consumer));
      }
    } else if (normalizesNumbers && token.isNumeric()) {
      hash = hashText(normalizeNumber(parser.getText()));
    } else {
      hash = combineHashes(hash, hashText(parser.getText()));
    }
    consumer.accept(hash);
    return hash;
  }

  private static String normalizeNumber(String literal) {
    try {
      return new BigDecimal(literal).stripTrailingZeros().toString();
    } catch (NumberFormatException | ArithmeticException _) {
      return literal; // The exponent exceeds 32 bits.
    }
  }

  private static long hashExactPath(JsonParser parser, long valueHash) {
    long hash = valueHash;
    for (JsonStreamContext context = getEnclosingContext(parser);
        !context.inRoot();
        context = context.getParent()) {
      hash = combineHashes(hash, context.inArray() ? 1 : hashText(context.getCurrentName()));
    }
    return hash;
  }

  /** Returns the path of the current value, with a dot before each segment. */
  static String getDottedPath(JsonParser parser) {
    StringBuilder path = new StringBuilder();
    for (JsonStreamContext context = getEnclosingContext(parser);
        !context.inRoot();
        context = context.getParent()) {
      if (context.inObject()) {
        path.insert(0, "." + context.getCurrentName());
      }
    }
    return path.toString();
  }

  private static JsonStreamContext getEnclosingContext(JsonParser parser) {
    return parser.isExpectedStartArrayToken() || parser.isExpectedStartObjectToken()
        ? parser.getParsingContext().getParent()
        : parser.getParsingContext();
  }

  private static long hashText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return StringHelper.murmurhash3_x64_128(bytes, 0, bytes.length, 0)[0];
  }

  private static long combineHashes(long first, long second) {
    return DistinctCounter.hashLong(DistinctCounter.hashLong(first) + second);
  }
}
