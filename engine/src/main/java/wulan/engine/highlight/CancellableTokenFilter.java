package wulan.engine.highlight;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import wulan.engine.index.Cancellation;

/** Lets the search's timeout and the heap guard stop a highlighter that consumes the tokens. */
final class CancellableTokenFilter extends TokenFilter {
  static final int STEPS_PER_TOKEN = 4;

  private final Cancellation cancellation = Cancellation.getCurrent();

  CancellableTokenFilter(TokenStream input) {
    super(input);
  }

  @Override
  public boolean incrementToken() throws IOException {
    cancellation.countSteps(STEPS_PER_TOKEN);
    return input.incrementToken();
  }
}
