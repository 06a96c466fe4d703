package wulan.runtime;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates parsers whose outcome does not depend on earlier parses.
 *
 * <p>A Jackson factory keeps the member names of all its parsers in a symbol table. By default, a
 * parser fails if too many of them collide, and only their number is bounded. Here a collision is
 * no error, and a delegate is replaced together with its table after {@link #MAX_SYMBOL_BYTES} of
 * new names, or {@link #MAX_COLLISION_COUNT} collisions. The parser of a long input has a table of
 * its own, which is emptied at that many collisions. Thread-safe.
 */
final class BoundedJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  static final int MAX_SYMBOL_BYTES = 512 << 10;

  static final int MAX_COLLISION_COUNT = 128;

  /** An input of at most this length has too few names for their collisions to be slow. */
  private static final int MAX_SHARED_INPUT_BYTES = 16 << 10;

  private interface ParserCreator {
    JsonParser createParser(JsonFactory factory) throws IOException;
  }

  /** The slots and the string of a name, without its characters. */
  private static final int BYTES_PER_SYMBOL = 64;

  /** The limits of one delegate. Jackson validates the length of each name that its table lacks. */
  private final class Constraints extends StreamReadConstraints {
    private static final long serialVersionUID = 1;

    private final AtomicLong symbolBytes = new AtomicLong();

    /** The only parser of the factory, or null if the factory is shared. */
    private transient @Nullable JsonParser soleParser;

    Constraints() {
      super(
          DEFAULT_MAX_DEPTH,
          DEFAULT_MAX_DOC_LEN,
          limitsLengths ? DEFAULT_MAX_NUM_LEN : Integer.MAX_VALUE,
          limitsLengths ? DEFAULT_MAX_STRING_LEN : Integer.MAX_VALUE,
          limitsLengths ? DEFAULT_MAX_NAME_LEN : Integer.MAX_VALUE,
          DEFAULT_MAX_TOKEN_COUNT);
    }

    @Override
    public void validateNestingDepth(int depth) throws StreamConstraintsException {
      int limit = maxDepth.getAsInt();
      if (depth > limit) {
        throw new StreamConstraintsException(
            "Document nesting depth (%d) exceeds the maximum allowed (%d, from %s)"
                .formatted(depth, limit, Limit.JSON_DEPTH));
      }
    }

    @Override
    public void validateNameLength(int length) throws StreamConstraintsException {
      super.validateNameLength(length);
      if (soleParser != null) {
        if (SymbolTables.countCollisions(soleParser) >= MAX_COLLISION_COUNT) {
          SymbolTables.resetTable(soleParser);
        }
        return;
      }
      long addedBytes = (long) BYTES_PER_SYMBOL + length;
      long previousBytes = symbolBytes.getAndAdd(addedBytes);
      if (previousBytes <= MAX_SYMBOL_BYTES && previousBytes + addedBytes > MAX_SYMBOL_BYTES) {
        delegate = createDelegate();
      }
    }
  }

  private final transient IntSupplier maxDepth;
  private final boolean limitsLengths;
  private volatile JsonFactory delegate;

  /** With {@code limitsLengths}, Jackson's default limits apply to names, strings and numbers. */
  BoundedJsonFactory(IntSupplier maxDepth, boolean limitsLengths) {
    super(createBuilder());
    this.maxDepth = maxDepth;
    this.limitsLengths = limitsLengths;
    delegate = createDelegate();
  }

  @Override
  public JsonParser createParser(byte[] bytes) throws IOException {
    return createParser(bytes, 0, bytes.length);
  }

  @Override
  public JsonParser createParser(byte[] bytes, int offset, int length) throws IOException {
    if (length <= MAX_SHARED_INPUT_BYTES) {
      JsonParser parser = delegate.createParser(bytes, offset, length);
      if (SymbolTables.countCollisions(parser) < MAX_COLLISION_COUNT) {
        return attachCodec(parser);
      }
      parser.close();
      delegate = createDelegate();
    }
    return createIsolatedParser(factory -> factory.createParser(bytes, offset, length));
  }

  @Override
  public JsonParser createParser(String text) throws IOException {
    return attachCodec(delegate.createParser(text));
  }

  @Override
  public JsonParser createParser(InputStream input) throws IOException {
    return createIsolatedParser(factory -> factory.createParser(input));
  }

  private JsonParser createIsolatedParser(ParserCreator creator) throws IOException {
    Constraints constraints = new Constraints();
    JsonParser parser =
        creator.createParser(createBuilder().streamReadConstraints(constraints).build());
    constraints.soleParser = parser;
    return attachCodec(parser);
  }

  private JsonParser attachCodec(JsonParser parser) {
    parser.setCodec(getCodec());
    return parser;
  }

  private JsonFactory createDelegate() {
    return createBuilder().streamReadConstraints(new Constraints()).build();
  }

  private static JsonFactoryBuilder createBuilder() {
    return new JsonFactoryBuilder()
        .disable(Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        // Interning keeps the last few hundred names in another static table.
        .disable(Feature.INTERN_FIELD_NAMES)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
        .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS);
  }
}
