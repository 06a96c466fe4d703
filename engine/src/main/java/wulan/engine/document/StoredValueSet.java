package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.StringHelper;
import wulan.runtime.Json;

/**
 * The scalars, arrays and objects of a stored source, each with its dotted path. It depends on no
 * mapping, so it holds whatever a later mapping can come to refuse. It keeps 64-bit hashes.
 */
final class StoredValueSet {
  private final LongHashSet hashes = new LongHashSet();

  StoredValueSet(byte[] source) {
    SourceJson.readSource(Json.MAPPER, source, parser -> addChildren(parser, source));
  }

  /**
   * Returns whether the stored source has the value at which {@code parser} is, or which it has
   * just read.
   *
   * @param containerOffset where that value starts in {@code source}; negative for a scalar
   */
  boolean containsValue(JsonParser parser, byte[] source, long containerOffset) throws IOException {
    if (containerOffset < 0) {
      return hashes.contains(hashScalar(parser));
    }
    int start = Math.toIntExact(containerOffset);
    try (JsonParser value = Json.MAPPER.createParser(source, start, source.length - start)) {
      value.nextToken();
      int length = Math.toIntExact(value.skipChildren().currentLocation().getByteOffset());
      return hashes.contains(hashValue(parser, source, start, length));
    }
  }

  private void addChildren(JsonParser parser, byte[] source) throws IOException {
    for (JsonToken token = parser.nextToken(); !token.isStructEnd(); token = parser.nextToken()) {
      if (token.isScalarValue()) {
        hashes.add(hashScalar(parser));
      } else if (token.isStructStart()) {
        int start = Math.toIntExact(parser.currentTokenLocation().getByteOffset());
        addChildren(parser, source);
        int end = Math.toIntExact(parser.currentLocation().getByteOffset());
        hashes.add(hashValue(parser, source, start, end - start));
      }
    }
  }

  private static long hashScalar(JsonParser parser) throws IOException {
    byte[] text = parser.getText().getBytes(UTF_8);
    return hashValue(parser, text, 0, text.length);
  }

  /** Hashes the path as one dotted name, so that its notation does not matter. */
  private static long hashValue(JsonParser parser, byte[] bytes, int offset, int length) {
    StringBuilder path = new StringBuilder();
    for (JsonStreamContext context = parser.getParsingContext();
        context != null;
        context = context.getParent()) {
      if (context.getCurrentName() != null) {
        path.insert(0, "." + context.getCurrentName());
      }
    }
    byte[] pathBytes = path.toString().getBytes(UTF_8);
    return StringHelper.murmurhash3_x64_128(bytes, offset, length, 0)[0]
        ^ StringHelper.murmurhash3_x64_128(pathBytes, 0, pathBytes.length, 1)[0];
  }
}
