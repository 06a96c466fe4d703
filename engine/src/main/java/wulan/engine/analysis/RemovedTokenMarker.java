package wulan.engine.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Applies a filter that only removes tokens, but keeps each removed token as a placeholder with its
 * position and position length. The filter is reset for each token, and its decision can depend
 * only on that token and on whether it ends the text.
 */
final class RemovedTokenMarker extends TokenFilter {
  private static final String WORD_TYPE = "<REMOVED>";
  private static final String SYNONYM_TYPE = "<REMOVED_SYNONYM>";

  /** The term of a placeholder, which no synonym rule has. */
  private static final char PLACEHOLDER = '\uFFFF';

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final TypeAttribute type = addAttribute(TypeAttribute.class);
  private final OffsetAttribute offset = addAttribute(OffsetAttribute.class);
  private final TokenStream removingFilter;
  private boolean hasPendingToken;
  private @Nullable State nextToken;

  /** The attributes after the last token, once the input has ended. */
  private @Nullable State endState;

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

              /** Reports the end of the text, which is unknown while a further token follows. */
              @Override
              public void end() {
                if (endState == null) {
                  offset.setOffset(Integer.MAX_VALUE, Integer.MAX_VALUE);
                } else {
                  restoreState(endState);
                }
              }
            });
  }

  static boolean isPlaceholder(String tokenType) {
    return tokenType.equals(WORD_TYPE) || tokenType.equals(SYNONYM_TYPE);
  }

  /** Returns whether a synonym filter added the token, or the one that it is a placeholder for. */
  static boolean isSynonym(String tokenType) {
    return tokenType.equals(SynonymGraphFilter.TYPE_SYNONYM) || tokenType.equals(SYNONYM_TYPE);
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (nextToken == null && endState == null) {
      readNextToken();
    }
    State token = nextToken;
    if (token == null) {
      return false;
    }
    restoreState(token);
    readNextToken();
    restoreState(token);
    hasPendingToken = true;
    removingFilter.reset();
    if (!removingFilter.incrementToken()) {
      restoreState(token);
      term.setEmpty().append(PLACEHOLDER);
      type.setType(isSynonym(type.type()) ? SYNONYM_TYPE : WORD_TYPE);
    }
    return true;
  }

  private void readNextToken() throws IOException {
    nextToken = input.incrementToken() ? captureState() : null;
    if (nextToken == null) {
      input.end();
      endState = captureState();
    }
  }

  @Override
  public void end() throws IOException {
    if (endState == null) {
      super.end();
    } else {
      restoreState(endState);
    }
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    nextToken = null;
    endState = null;
  }
}
