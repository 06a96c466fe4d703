package wulan.engine.highlight;

import java.text.BreakIterator;
import java.text.CharacterIterator;
import java.util.Locale;

/**
 * Chooses the fragment around a match: whole sentences up to a length, or the words around the
 * match in a sentence that is longer. It supports only the calls of Lucene's {@code
 * FieldHighlighter}: {@link #preceding} at ascending offsets, each followed by {@link #following}.
 */
final class BoundedSentenceIterator extends BreakIterator {
  private final BreakIterator sentences;
  private final BreakIterator words;
  private final int maxLength;
  private int sentencesStart;
  private int sentencesEnd;
  private int fragmentEnd;

  BoundedSentenceIterator(Locale locale, int maxLength) {
    sentences = getSentenceInstance(locale);
    words = getWordInstance(locale);
    this.maxLength = maxLength;
  }

  @Override
  public void setText(CharacterIterator text) {
    sentences.setText(text);
    words.setText((CharacterIterator) text.clone());
    sentencesStart = 0;
    sentencesEnd = 0;
    fragmentEnd = 0;
  }

  @Override
  public CharacterIterator getText() {
    return sentences.getText();
  }

  @Override
  public int preceding(int offset) {
    int start;
    if (offset > sentencesStart && offset < sentencesEnd) {
      start = fragmentEnd;
    } else {
      selectSentences(offset);
      start = sentencesStart;
    }
    fragmentEnd = sentencesEnd;
    if (fragmentEnd - start > maxLength) {
      if (offset - maxLength > start) {
        start = Math.max(start, words.preceding(offset - maxLength));
      }
      int remainingLength = Math.max(0, maxLength - (offset - start));
      if (remainingLength < sentencesEnd - offset) {
        fragmentEnd = Math.min(sentencesEnd, words.following(offset + remainingLength));
      }
    }
    return start;
  }

  @Override
  public int following(int offset) {
    return fragmentEnd;
  }

  @Override
  public int first() {
    return sentences.first();
  }

  @Override
  public int last() {
    return sentences.last();
  }

  @Override
  public int current() {
    return fragmentEnd;
  }

  @Override
  public int next() {
    throw new UnsupportedOperationException("next");
  }

  @Override
  public int next(int count) {
    throw new UnsupportedOperationException("next");
  }

  @Override
  public int previous() {
    throw new UnsupportedOperationException("previous");
  }

  private void selectSentences(int offset) {
    sentencesStart = sentences.preceding(offset);
    sentencesEnd = sentences.following(offset - 1);
    while (sentencesEnd - sentencesStart < maxLength) {
      int nextEnd = sentences.following(sentencesEnd);
      if (nextEnd == DONE || nextEnd - sentencesStart > maxLength) {
        break;
      }
      sentencesEnd = nextEnd;
    }
  }
}
