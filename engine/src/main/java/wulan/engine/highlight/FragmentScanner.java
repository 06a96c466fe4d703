package wulan.engine.highlight;

import java.text.BreakIterator;
import java.text.StringCharacterIterator;
import java.util.Locale;
import org.apache.lucene.search.uhighlight.Passage;
import wulan.api.query.Highlight;
import wulan.runtime.LocaleTags;

/**
 * Chooses the fragment around each match of one field's content, as OpenSearch does: whole
 * sentences up to {@code fragment_size}, or the words around the match in a sentence that is
 * longer. A fragment never spans two values. Not thread-safe.
 */
final class FragmentScanner {
  private final Highlight.Field options;
  private final boolean usesWholeValues;
  private final BreakIterator sentences;
  private final BreakIterator words;
  private String content = "";

  // All offsets are relative to the content.
  private int currentValueStart;
  private int valueEnd;
  private int sentencesStart;
  private int sentencesEnd;
  private int fragmentEnd;

  FragmentScanner(Highlight.Field options, boolean usesWholeValues) {
    this.options = options;
    this.usesWholeValues = usesWholeValues;
    Locale locale = LocaleTags.parseLanguage(options.boundaryLocale());
    sentences = BreakIterator.getSentenceInstance(locale);
    words = BreakIterator.getWordInstance(locale);
  }

  void setContent(String newContent) {
    content = newContent;
    valueEnd = -1;
  }

  /** Returns the fragment of a match that starts after the previous fragment. */
  Passage createPassage(int matchStart) {
    int valueStart =
        matchStart >= currentValueStart && matchStart < valueEnd
            ? currentValueStart
            : content.lastIndexOf(FieldHighlighting.VALUE_SEPARATOR, matchStart) + 1;
    if (matchStart > valueEnd) {
      currentValueStart = valueStart;
      valueEnd = content.indexOf(FieldHighlighting.VALUE_SEPARATOR, valueStart);
      valueEnd = valueEnd < 0 ? content.length() : valueEnd;
      sentencesEnd = -1;
      sentences.setText(new StringCharacterIterator(content, valueStart, valueEnd, valueStart));
      words.setText(new StringCharacterIterator(content, valueStart, valueEnd, valueStart));
    }
    Passage passage = new Passage();
    if (usesWholeValues || matchStart >= valueEnd || matchStart < valueStart) {
      passage.setStartOffset(valueStart);
      fragmentEnd = Math.max(valueStart, valueEnd);
    } else if (options.boundaryScanner() == Highlight.BoundaryScanner.WORD) {
      passage.setStartOffset(words.preceding(matchStart + 1));
      fragmentEnd = words.following(matchStart);
    } else {
      passage.setStartOffset(selectFragment(matchStart + 1));
    }
    passage.setEndOffset(fragmentEnd);
    return passage;
  }

  /** Sets {@link #fragmentEnd} and returns the start. */
  private int selectFragment(int offset) {
    int maxLength = options.fragmentSize();
    int start = fragmentEnd;
    if (offset <= sentencesStart || offset >= sentencesEnd) {
      selectSentences(offset, maxLength);
      start = sentencesStart;
    }
    fragmentEnd = sentencesEnd;
    if (maxLength > 0 && fragmentEnd - start > maxLength) {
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

  private void selectSentences(int offset, int maxLength) {
    sentencesStart = sentences.preceding(offset);
    sentencesEnd = sentences.following(offset - 1);
    while (sentencesEnd - sentencesStart < maxLength && sentencesEnd < valueEnd) {
      int nextEnd = sentences.following(sentencesEnd);
      if (nextEnd - sentencesStart > maxLength) {
        break;
      }
      sentencesEnd = nextEnd;
    }
  }
}
