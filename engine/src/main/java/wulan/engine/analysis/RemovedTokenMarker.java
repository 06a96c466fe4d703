package wulan.engine.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * Applies a filter that only removes tokens, but keeps each removed token as a placeholder with its
 * position and position length.
 */
final class RemovedTokenMarker extends TokenFilter {
  static final String TYPE = "<REMOVED>";

  /** The term of a placeholder, which no synonym rule has. */
  private static final char PLACEHOLDER = '\uFFFF';

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final TypeAttribute type = addAttribute(TypeAttribute.class);
  private final TokenStream removingFilter;
  private boolean hasPendingToken;

  RemovedTokenMarker(TokenStream input, UnaryOperator<TokenStream> filterFactory) {
    super(input);
    removingFilter =
        filterFactory.apply(
            new TokenStream(input) {
              /** Passes only the current token, whose attributes are shared. */
              @Override
              public boolean incrementToken() {
                boolean hasToken = hasPendingToken;
                hasPendingToken = false;
                return hasToken;
              }
            });
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    hasPendingToken = true;
    if (!removingFilter.incrementToken()) {
      term.setEmpty().append(PLACEHOLDER);
      type.setType(TYPE);
    }
    return true;
  }
}
