package wulan.engine.analysis;

import com.ibm.icu.text.Normalizer2;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Applies an ICU normalizer in linear time. ICU sorts a run of combining marks by insertion, and
 * Lucene's character filter shifts its whole buffer for each change, so both get short pieces.
 */
record IcuNormalization(Normalizer2 normalizer) {
  /** A piece ends at a normalization boundary, unless this many characters have none. */
  private static final int MAX_PIECE_LENGTH = 512;

  /** Returns whether {@code text} has a run of combining marks that is longer than a piece. */
  boolean hasLongRun(CharSequence text) {
    for (int start = 0; text.length() - start > MAX_PIECE_LENGTH; ) {
      start = findPieceEnd(text, start);
      if (!normalizer.hasBoundaryBefore(Character.codePointAt(text, start))) {
        return true;
      }
    }
    return false;
  }

  TokenStream createTokenFilter(TokenStream source) {
    return new TokenFilter(source) {
      private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

      @Override
      public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
          return false;
        } else if (normalizer.spanQuickCheckYes(term) < term.length()) {
          String text = term.toString();
          ExpansionLimits.Growth growth = new ExpansionLimits.Growth();
          term.setEmpty();
          for (int start = 0, end; start < text.length(); start = end) {
            end = findPieceEnd(text, start);
            term.append(normalizer.normalize(text.substring(start, end)));
            growth.recordTotal(term.length() - end);
          }
        }
        return true;
      }
    };
  }

  Reader createCharFilter(Reader source) {
    return new BaseCharFilter(source) {
      private final StringBuilder pendingInput = new StringBuilder();
      private final char[] pieceBuffer = new char[MAX_PIECE_LENGTH];
      private final StringBuilder output = new StringBuilder();
      private int outputIndex;
      private int inputOffset;
      private int outputOffset;

      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        while (outputIndex == output.length()) {
          // The end of a piece depends on the code point that follows it.
          for (int count = 0; count >= 0 && pendingInput.length() < MAX_PIECE_LENGTH + 2; ) {
            count = input.read(pieceBuffer);
            pendingInput.append(pieceBuffer, 0, Math.max(0, count));
          }
          if (pendingInput.isEmpty()) {
            return -1;
          }
          int end = findPieceEnd(pendingInput, 0);
          normalizePiece(pendingInput.substring(0, end));
          pendingInput.delete(0, end);
        }
        int count = Math.min(length, output.length() - outputIndex);
        output.getChars(outputIndex, outputIndex + count, buffer, offset);
        outputIndex += count;
        return count;
      }

      private void normalizePiece(String piece) throws IOException {
        try (var filter = new ICUNormalizer2CharFilter(new StringReader(piece), normalizer)) {
          output.setLength(0);
          for (int count = 0; count >= 0; count = filter.read(pieceBuffer)) {
            output.append(pieceBuffer, 0, count);
          }
          for (int index = 0; index <= output.length(); index++) {
            int shift = inputOffset + filter.correctOffset(index) - (outputOffset + index);
            if (shift != getLastCumulativeDiff()) {
              addOffCorrectMap(outputOffset + index, shift);
            }
          }
        }
        outputIndex = 0;
        inputOffset += piece.length();
        outputOffset += output.length();
      }
    };
  }

  private int findPieceEnd(CharSequence text, int start) {
    int limit = start + MAX_PIECE_LENGTH;
    if (limit >= text.length()) {
      return text.length();
    }
    for (int end = limit; end > start; end--) {
      if (!splitsCodePoint(text, end)
          && normalizer.hasBoundaryBefore(Character.codePointAt(text, end))) {
        return end;
      }
    }
    return splitsCodePoint(text, limit) ? limit - 1 : limit;
  }

  private static boolean splitsCodePoint(CharSequence text, int index) {
    return Character.isSurrogatePair(text.charAt(index - 1), text.charAt(index));
  }
}
