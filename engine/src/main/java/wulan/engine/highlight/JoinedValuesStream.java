package wulan.engine.highlight;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import wulan.runtime.memory.TaskMemory;

/**
 * The tokens of all values of a field, with the offsets that they have if one character separates
 * the values. A value without tokens counts too.
 */
final class JoinedValuesStream extends TokenStream {
  /** A token in the queue, and later in the term stack of the highlighter. */
  private static final int TOKEN_BYTES = 80;

  private record Token(String term, int increment, int startOffset, int endOffset) {}

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final OffsetAttribute offset = addAttribute(OffsetAttribute.class);
  private final Queue<Token> tokens = new ArrayDeque<>();

  /** The stream can be consumed once. */
  JoinedValuesStream(Analyzer analyzer, String field, List<String> values) throws IOException {
    int valueOffset = 0;
    int gap = 0;
    for (String value : values) {
      try (TokenStream stream = new CancellableTokenFilter(analyzer.tokenStream(field, value))) {
        CharTermAttribute valueTerm = stream.addAttribute(CharTermAttribute.class);
        PositionIncrementAttribute valueIncrement =
            stream.addAttribute(PositionIncrementAttribute.class);
        OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
        stream.reset();
        for (; stream.incrementToken(); gap = 0) {
          TaskMemory.reserveBytes(TOKEN_BYTES);
          tokens.add(
              new Token(
                  valueTerm.toString(),
                  gap + valueIncrement.getPositionIncrement(),
                  valueOffset + offsets.startOffset(),
                  valueOffset + offsets.endOffset()));
        }
        stream.end();
        gap += valueIncrement.getPositionIncrement() + analyzer.getPositionIncrementGap(field);
      }
      valueOffset += value.length() + 1;
    }
  }

  @Override
  public boolean incrementToken() {
    Token token = tokens.poll();
    if (token != null) {
      clearAttributes();
      term.append(token.term());
      increment.setPositionIncrement(token.increment());
      offset.setOffset(token.startOffset(), token.endOffset());
    }
    return token != null;
  }
}
