package wulan.engine.analysis;

import java.io.IOException;
import java.util.regex.Matcher;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;
import wulan.runtime.regex.BoundedPattern;
import wulan.runtime.regex.StepBudget;

/** The tokenizer {@code pattern}. It gives the tokens of Lucene's, with a bounded matcher. */
final class BoundedPatternTokenizer extends Tokenizer {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
  private final BoundedPattern pattern;
  private final int group;
  private String text = "";
  private @Nullable MatchRanges tokens;

  /** With a negative {@code group}, the matches separate the tokens. */
  BoundedPatternTokenizer(BoundedPattern pattern, int group) {
    if (group > pattern.getGroupCount()) {
      throw new IllegalArgumentException(
          "[group] is " + group + ", but the pattern has " + pattern.getGroupCount() + " groups");
    }
    this.pattern = pattern;
    this.group = group;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    text = input.readAllAsString();
    tokens = pattern.applyMatcher(text, StepBudget.createForText(), this::collectTokens);
  }

  @Override
  public boolean incrementToken() {
    if (tokens == null || !tokens.hasRange()) {
      return false;
    }
    clearAttributes();
    term.append(text, tokens.getStart(), tokens.getEnd());
    offsets.setOffset(correctOffset(tokens.getStart()), correctOffset(tokens.getEnd()));
    tokens.advanceRange();
    return true;
  }

  @Override
  public void end() throws IOException {
    super.end();
    offsets.setOffset(correctOffset(text.length()), correctOffset(text.length()));
  }

  @Override
  public void close() throws IOException {
    super.close();
    text = "";
    tokens = null;
  }

  private MatchRanges collectTokens(Matcher matcher) {
    MatchRanges.Builder ranges = new MatchRanges.Builder();
    int previousEnd = 0;
    while (matcher.find()) {
      if (group < 0) {
        ranges.addRange(/* start= */ previousEnd, /* end= */ matcher.start());
      } else {
        ranges.addRange(matcher.start(group), matcher.end(group));
      }
      previousEnd = matcher.end();
    }
    if (group < 0) {
      ranges.addRange(previousEnd, text.length());
    }
    return ranges.buildRanges();
  }
}
