package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;

/**
 * The scalars, arrays and objects of a stored source, as 64-bit hashes that ignore whitespace,
 * escapes and the order of members. A value matches with the same JSON type, keys and enclosing
 * arrays, which any mapping treats alike. One that the mapping does not index also matches in
 * another notation of its path.
 */
final class StoredValueSet {
  private final IndexSchema schema;
  private final byte[] storedSource;
  private final LongHashSet exactHashes = new LongHashSet();

  /** Computed on first use, because that analyzes the stored texts. */
  private @Nullable LongHashSet unindexedHashes;

  StoredValueSet(IndexSchema schema, byte[] storedSource) {
    this.schema = schema;
    this.storedSource = storedSource;
    SourceJson.readSource(
        Json.MAPPER,
        storedSource,
        parser -> hashTree(parser, hash -> exactHashes.add(hashExactPath(parser, hash))));
  }

  /**
   * Returns whether the stored source has the value at which {@code parser} is, or which it has
   * just read.
   *
   * @param containerOffset where that value starts in {@code source}; negative for a scalar
   */
  boolean containsValue(JsonParser parser, byte[] source, long containerOffset) throws IOException {
    long valueHash = hashValue(parser, source, containerOffset);
    return exactHashes.contains(hashExactPath(parser, valueHash))
        || getUnindexedHashes().contains(hashDottedPath(parser, valueHash));
  }

  private LongHashSet getUnindexedHashes() {
    if (unindexedHashes == null) {
      LongHashSet hashes = new LongHashSet();
      SourceIndexer.walkStoredSource(
          schema,
          storedSource,
          IndexingCost.createUpperBound(Long.MAX_VALUE, 0),
          (_, parser, containerOffset) -> {
            hashes.add(hashDottedPath(parser, hashValue(parser, storedSource, containerOffset)));
            return true;
          });
      unindexedHashes = hashes;
    }
    return unindexedHashes;
  }

  private static long hashValue(JsonParser parser, byte[] source, long containerOffset)
      throws IOException {
    if (containerOffset < 0) {
      return hashTree(parser, _ -> {});
    }
    int start = Math.toIntExact(containerOffset);
    try (JsonParser value = Json.MAPPER.createParser(source, start, source.length - start)) {
      value.nextToken();
      return hashTree(value, _ -> {});
    }
  }

  /** Reads the current value, and passes its hash and those of its descendants to {@code consumer}. */
  private static long hashTree(JsonParser parser, LongConsumer consumer) throws IOException {
    JsonToken token = parser.currentToken();
    long hash = token.id();
    if (token == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        hash = combineHashes(hash, hashTree(parser, consumer));
      }
    } else if (token == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        hash += combineHashes(hashText(name), hashTree(parser, consumer));
      }
    } else {
      hash = combineHashes(hash, hashText(parser.getText()));
    }
    consumer.accept(hash);
    return hash;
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

  private static long hashDottedPath(JsonParser parser, long valueHash) {
    StringBuilder path = new StringBuilder();
    for (JsonStreamContext context = getEnclosingContext(parser);
        !context.inRoot();
        context = context.getParent()) {
      if (context.inObject()) {
        path.insert(0, "." + context.getCurrentName());
      }
    }
    return combineHashes(valueHash, hashText(path.toString()));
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
    return BitMixer.mix64(BitMixer.mix64(first) + second);
  }
}
