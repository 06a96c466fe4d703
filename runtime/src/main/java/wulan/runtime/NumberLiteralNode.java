package wulan.runtime;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NumericNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A floating-point number of a request, with the text that the client sent. It is compared as a
 * double, and only {@link ExactJson} writes that text.
 */
public final class NumberLiteralNode extends DoubleNode {
  private static final long serialVersionUID = 1;

  /**
   * Creates the nodes of one tree. The tree keeps its factory, which must be closed after parsing.
   */
  static final class Factory extends JsonNodeFactory implements AutoCloseable {
    private static final long serialVersionUID = 1;

    private transient @Nullable JsonParser parser;

    Factory(JsonParser parser) {
      this.parser = parser;
    }

    @Override
    public NumericNode numberNode(double value) {
      try {
        return parser == null
            ? super.numberNode(value)
            : new NumberLiteralNode(value, parser.getText());
      } catch (IOException exception) {
        throw Json.toParseFailure(exception);
      }
    }

    @Override
    public NumericNode numberNode(int value) {
      try {
        return value == 0 && parser != null && NegativeZero.LITERAL.equals(parser.getText())
            ? new NegativeZero()
            : super.numberNode(value);
      } catch (IOException exception) {
        throw Json.toParseFailure(exception);
      }
    }

    @Override
    public void close() {
      parser = null;
    }
  }

  /** The one integer whose value does not determine its text. */
  static final class NegativeZero extends IntNode {
    static final String LITERAL = "-0";
    private static final long serialVersionUID = 1;

    private NegativeZero() {
      super(0);
    }
  }

  private final String literal;

  private NumberLiteralNode(double value, String literal) {
    super(value);
    this.literal = literal;
  }

  /** Reads the current or next value of {@code parser}, with the literals of its numbers. */
  public static @Nullable JsonNode readTree(ObjectReader reader, JsonParser parser)
      throws IOException {
    try (Factory factory = new Factory(parser)) {
      return reader.with(factory).readTree(parser);
    }
  }

  public String getLiteral() {
    return literal;
  }
}
