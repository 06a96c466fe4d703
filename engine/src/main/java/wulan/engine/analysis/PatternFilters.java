package wulan.engine.analysis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.KeywordAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;
import wulan.runtime.regex.BoundedPattern;
import wulan.runtime.regex.StepBudget;

/**
 * The token filters that run a regular expression. They give the tokens of Lucene's, whose matchers
 * cannot be bounded. The tokens of one text share a {@link StepBudget}.
 */
final class PatternFilters {
  private PatternFilters() {}

  private abstract static class BudgetedFilter extends TokenFilter {
    final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    StepBudget budget = StepBudget.createForText();

    BudgetedFilter(TokenStream input) {
      super(input);
    }

    StepBudget createBudget() {
      return StepBudget.createForText();
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      budget = createBudget();
    }
  }

  /** The type {@code keyword_marker} with {@code keywords_pattern}. */
  static final class KeywordMarker extends BudgetedFilter {
    private final KeywordAttribute keyword = addAttribute(KeywordAttribute.class);
    private final BoundedPattern pattern;

    KeywordMarker(TokenStream input, BoundedPattern pattern) {
      super(input);
      this.pattern = pattern;
    }

    @Override
    StepBudget createBudget() {
      return StepBudget.createLimitedForText();
    }

    @Override
    public boolean incrementToken() throws IOException {
      boolean hasToken = input.incrementToken();
      if (hasToken && pattern.matchesText(term.toString(), budget)) {
        keyword.setKeyword(true);
      }
      return hasToken;
    }
  }

  /** The type {@code pattern_replace}. */
  static final class Replacer extends BudgetedFilter {
    private final PatternReplacement replacement;

    Replacer(TokenStream input, PatternReplacement replacement) {
      super(input);
      this.replacement = replacement;
    }

    @Override
    public boolean incrementToken() throws IOException {
      boolean hasToken = input.incrementToken();
      if (hasToken) {
        String replaced = replacement.replaceMatches(term.toString(), budget).text();
        term.setEmpty().append(replaced);
      }
      return hasToken;
    }
  }

  /** The type {@code pattern_capture}, which merges the groups of its patterns by their starts. */
  static final class Capturer extends BudgetedFilter {
    private final PositionIncrementAttribute increment =
        addAttribute(PositionIncrementAttribute.class);
    private final List<BoundedPattern> patterns;
    private final boolean preservesOriginal;
    private final List<MatchRanges> captures = new ArrayList<>();
    private String original = "";
    private @Nullable State originalState;

    Capturer(TokenStream input, List<BoundedPattern> patterns, boolean preservesOriginal) {
      super(input);
      this.patterns = patterns;
      this.preservesOriginal = preservesOriginal;
    }

    @Override
    public boolean incrementToken() throws IOException {
      MatchRanges next = findNextCapture();
      if (next != null) {
        restoreState(originalState);
        increment.setPositionIncrement(0);
      } else if (input.incrementToken()) {
        original = term.toString();
        originalState = captureState();
        captures.clear();
        for (BoundedPattern pattern : patterns) {
          captures.add(pattern.applyMatcher(original, budget, this::collectGroups));
        }
        next = preservesOriginal ? null : findNextCapture();
      } else {
        return false;
      }
      if (next != null) {
        term.setEmpty().append(original, next.getStart(), next.getEnd());
        next.advanceRange();
      }
      return true;
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      captures.clear();
    }

    private MatchRanges collectGroups(Matcher matcher) {
      MatchRanges.Builder groups = new MatchRanges.Builder();
      while (matcher.find()) {
        for (int group = 1; group <= matcher.groupCount(); group++) {
          if (!preservesOriginal || matcher.end(group) - matcher.start(group) < original.length()) {
            groups.addRange(matcher.start(group), matcher.end(group));
          }
        }
      }
      return groups.buildRanges();
    }

    private @Nullable MatchRanges findNextCapture() {
      MatchRanges first = null;
      for (MatchRanges ranges : captures) {
        if (ranges.hasRange() && (first == null || ranges.getStart() < first.getStart())) {
          first = ranges;
        }
      }
      return first;
    }
  }
}
