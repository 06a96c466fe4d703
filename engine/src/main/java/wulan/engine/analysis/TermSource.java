package wulan.engine.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Produces what an index keeps of an analyzer's tokens: terms and positions. Thread-safe. */
@FunctionalInterface
public interface TermSource {
  /** Receives the tokens of a text in order. */
  @FunctionalInterface
  interface TermConsumer {
    /** {@code term} is valid only during the call, and must not be changed. */
    void acceptTerm(BytesRef term, int positionIncrement);
  }

  /** Passes on the tokens of {@code text}, and returns the position increment after the last. */
  int emitTerms(String text, TermConsumer consumer) throws IOException;

  /** Returns a source that runs {@code analyzer} on each text. */
  static TermSource wrapAnalyzer(Analyzer analyzer) {
    return (text, consumer) -> drainStream(analyzer.tokenStream("", text), consumer);
  }

  /** Like {@link #emitTerms}, for a stream that has not been reset. Closes {@code stream}. */
  static int drainStream(TokenStream stream, TermConsumer consumer) throws IOException {
    try (stream) {
      TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        consumer.acceptTerm(term.getBytesRef(), increment.getPositionIncrement());
      }
      stream.end();
      return increment.getPositionIncrement();
    }
  }
}
