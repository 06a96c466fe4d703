package wulan.runtime;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NumericNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A floating-point number of a request, with the text that the client sent. It is compared and
 * serialized as a double.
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
    public void close() {
      parser = null;
    }
  }

  private final String literal;

  private NumberLiteralNode(double value, String literal) {
    super(value);
    this.literal = literal;
  }

  public String getLiteral() {
    return literal;
  }
}
