package wulan.engine.document;

import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import wulan.runtime.WulanException;

/**
 * Applies the checks that Lucene's indexing makes of terms and token streams. Violations are a 400.
 */
final class TokenChecker {
  private TokenChecker() {}

  static void checkTermLength(SchemaField field, BytesRef term) {
    if (term.length > IndexWriter.MAX_TERM_LENGTH) {
      throw WulanException.createIllegalArgument(
          "Document contains at least one immense term in field=\""
              + field.getPath()
              + "\": a term can have at most "
              + IndexWriter.MAX_TERM_LENGTH
              + " bytes of UTF-8, but had "
              + term.length);
    }
  }

  /** Analyzes {@code text}, passes on each transient term, and returns the number of positions. */
  static long checkTokens(SchemaField field, String text, Consumer<BytesRef> termConsumer) {
    try (TokenStream tokens =
        field.getIndexAnalyzer().analyzer().tokenStream(field.getPath(), text)) {
      TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
      OffsetAttribute offsets = tokens.addAttribute(OffsetAttribute.class);
      PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
      long positionCount = 0;
      int lastStartOffset = 0;
      tokens.reset();
      while (tokens.incrementToken()) {
        positionCount += increment.getPositionIncrement();
        if (positionCount == 0 || offsets.startOffset() < lastStartOffset) {
          throw WulanException.createIllegalArgument(
              "the first position increment must be > 0 and offsets must not go backwards, but startOffset="
                  + offsets.startOffset()
                  + ", lastStartOffset="
                  + lastStartOffset
                  + ", position="
                  + (positionCount - 1));
        }
        lastStartOffset = offsets.startOffset();
        BytesRef bytes = term.getBytesRef();
        checkTermLength(field, bytes);
        termConsumer.accept(bytes);
      }
      tokens.end();
      // The next value of the field starts at the final offset.
      if (offsets.endOffset() < lastStartOffset) {
        throw WulanException.createIllegalArgument(
            "the final offset " + offsets.endOffset() + " precedes startOffset=" + lastStartOffset);
      }
      return positionCount + increment.getPositionIncrement();
    } catch (IOException
        | IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException exception) {
      throw WulanException.createIllegalArgument(
          "analyzer [" + field.getIndexAnalyzer().name() + "] failed: " + exception);
    }
  }
}
