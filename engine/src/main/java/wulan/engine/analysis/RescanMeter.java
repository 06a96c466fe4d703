package wulan.engine.analysis;

import java.io.IOException;
import java.io.Reader;
import java.util.function.Consumer;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.classic.ClassicTokenizer;
import org.apache.lucene.analysis.email.UAX29URLEmailTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;

/**
 * Charges the steps of a generated scanner in advance. After each punctuation mark, it can read to
 * the next whitespace in search of a longer token, and then start again.
 */
final class RescanMeter extends CharFilter {
  private static final int CHARACTERS_PER_STEP = 4;

  private final FilterSteps steps = new FilterSteps("tokenizer");
  private final int maxLookahead;
  private int characterCount;
  private int runLength;

  private RescanMeter(Reader input, int maxLookahead) {
    super(input);
    this.maxLookahead = maxLookahead;
  }

  /** Returns what gives {@code tokenizer} its input, with a meter if its lookahead is long. */
  static Consumer<Reader> createSource(Tokenizer tokenizer) {
    int maxLookahead =
        switch (tokenizer) {
          case ClassicTokenizer _ -> Integer.MAX_VALUE;
          case StandardTokenizer standard -> standard.getMaxTokenLength();
          case UAX29URLEmailTokenizer addresses -> addresses.getMaxTokenLength();
          default -> 0;
        };
    return maxLookahead <= Tokenizers.DEFAULT_MAX_TOKEN_LENGTH
        ? tokenizer::setReader
        : reader -> tokenizer.setReader(new RescanMeter(reader, maxLookahead));
  }

  @Override
  protected int correct(int offset) {
    return offset;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = input.read(buffer, offset, length);
    long rescannedCount = 0;
    for (int index = offset; index < offset + count; index++) {
      char character = buffer[index];
      runLength = Character.isWhitespace(character) ? 0 : runLength + 1;
      if (character < 0x80
          ? !Character.isLetterOrDigit(character)
          : Character.getType(character) == Character.CONNECTOR_PUNCTUATION) {
        rescannedCount += Math.min(runLength, maxLookahead);
      }
    }
    characterCount += Math.max(0, count);
    steps.addInput(0, characterCount);
    steps.chargeSteps(rescannedCount / CHARACTERS_PER_STEP);
    return count;
  }
}
