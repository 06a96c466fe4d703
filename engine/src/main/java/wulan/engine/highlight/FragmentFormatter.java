package wulan.engine.highlight;

import java.text.BreakIterator;
import java.util.List;
import org.apache.lucene.search.uhighlight.Passage;
import wulan.api.query.Highlight;
import wulan.runtime.LocaleTags;

/** Turns passages into tagged and, if requested, HTML-encoded fragments. */
final class FragmentFormatter {
  private final Highlight.Field options;

  FragmentFormatter(Highlight.Field options) {
    this.options = options;
  }

  List<String> formatPassages(List<Passage> passages, String content) {
    TagBudget.checkMatchCount(options, passages.stream().mapToLong(Passage::getNumMatches).sum());
    return passages.stream().map(passage -> formatPassage(passage, content)).toList();
  }

  /** Returns the fragment for a field without matches: about {@code no_match_size} characters. */
  List<String> formatLeadingText(String content) {
    int start = 0;
    while (start < content.length() && content.charAt(start) == FieldHighlighting.VALUE_SEPARATOR) {
      start++;
    }
    if (options.noMatchSize() == 0 || start == content.length()) {
      return List.of();
    }
    int end = content.indexOf(FieldHighlighting.VALUE_SEPARATOR, start);
    end = end < 0 ? content.length() : end;
    if (options.noMatchSize() < end - start) {
      BreakIterator words =
          BreakIterator.getWordInstance(LocaleTags.parseLanguage(options.boundaryLocale()));
      words.setText(content);
      end = words.following(start + options.noMatchSize());
    }
    return List.of(encodeText(content.substring(start, end)).trim());
  }

  private String formatPassage(Passage passage, String content) {
    StringBuilder fragment = new StringBuilder();
    int[] starts = passage.getMatchStarts();
    int[] ends = passage.getMatchEnds();
    int offset = passage.getStartOffset();
    for (int i = 0; i < passage.getNumMatches(); i++) {
      int start = Math.max(offset, starts[i]);
      int end = ends[i];
      while (i + 1 < passage.getNumMatches() && starts[i + 1] < end) {
        end = Math.max(end, ends[++i]);
      }
      end = Math.max(start, Math.min(end, passage.getEndOffset()));
      fragment.append(encodeText(content.substring(offset, start))).append(options.getPreTag());
      fragment.append(encodeText(content.substring(start, end))).append(options.getPostTag());
      offset = end;
    }
    fragment.append(
        encodeText(content.substring(offset, Math.max(offset, passage.getEndOffset()))));
    return fragment.toString().trim();
  }

  private String encodeText(String text) {
    return new FragmentEncoder(options).encodeText(text);
  }
}
