package wulan.engine.analysis;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;

/**
 * Replaces a high surrogate at the end of a text with U+FFFD, as a term's encoding does. Lucene's
 * scanners discard their buffer when a text ends with one, as a truncated emoji does.
 */
final class FinalSurrogateReader extends Reader {
  private final PushbackReader input;

  FinalSurrogateReader(Reader input) {
    this.input = new PushbackReader(input);
  }

  static Analyzer wrapAnalyzer(Analyzer analyzer) {
    return new AnalyzerWrapper(Analyzer.GLOBAL_REUSE_STRATEGY) {
      @Override
      protected Analyzer getWrappedAnalyzer(String fieldName) {
        return analyzer;
      }

      @Override
      protected Reader wrapReader(String fieldName, Reader reader) {
        return new FinalSurrogateReader(reader);
      }
    };
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = input.read(buffer, offset, length);
    if (count > 0 && Character.isHighSurrogate(buffer[offset + count - 1])) {
      int next = input.read();
      if (next < 0) {
        buffer[offset + count - 1] = '\ufffd';
      } else {
        input.unread(next);
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
