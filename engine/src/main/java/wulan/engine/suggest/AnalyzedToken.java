package wulan.engine.suggest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.runtime.WulanException;

/** One token of a suggester's text. */
record AnalyzedToken(
    String text, int startOffset, int endOffset, int positionIncrement, String type) {
  private static final int MAX_TOKEN_COUNT = 1024;

  static List<AnalyzedToken> analyzeText(NamedAnalyzer analyzer, String field, String text)
      throws IOException {
    List<AnalyzedToken> tokens = new ArrayList<>();
    try (TokenStream stream = analyzer.analyzer().tokenStream(field, text)) {
      CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
      OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      TypeAttribute type = stream.addAttribute(TypeAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        if (tokens.size() == MAX_TOKEN_COUNT) {
          throw WulanException.createIllegalArgument(
              "the text of a suggester can have at most " + MAX_TOKEN_COUNT + " tokens");
        }
        tokens.add(
            new AnalyzedToken(
                term.toString(),
                offsets.startOffset(),
                offsets.endOffset(),
                increment.getPositionIncrement(),
                type.type()));
      }
      stream.end();
    }
    return tokens;
  }
}
