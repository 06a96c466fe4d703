package wulan.engine.analysis;

import java.io.IOException;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;

/**
 * Bounds the length of a token filter's input, the tokens that it emits and their growth. Every
 * filter has this guard, unless its type is declared to need none.
 */
final class FilterGuard extends TokenFilter {
  /** A filter can list all parts of a token before it emits the first. */
  private static final int MAX_INPUT_LENGTH = 1 << 16;

  /** The decompounder lists up to 255 subwords for each character. */
  private static final int MAX_COMPOUND_LENGTH = 1024;

  private static final int STEPS_PER_TOKEN = 4;
  private static final int EMITTED_CHARACTERS_PER_STEP = 8;

  /** Most filters copy the whole input token for each token that they emit. */
  private static final int COPIED_CHARACTERS_PER_STEP = 32;

  /** Stemmers and normalizations shift the rest of a token for each character that they change. */
  private static final int SQUARED_LENGTH_PER_STEP = 128;

  /** The types, beside the removing ones, that change each token in linear time. */
  private static final Set<String> LINEAR_TYPES =
      Set.of(
          "lowercase",
          "uppercase",
          "asciifolding",
          "trim",
          "truncate",
          "reverse",
          "elision",
          "apostrophe",
          "keyword_marker",
          "stemmer_override",
          "icu_normalizer",
          "icu_folding");

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final InputMeter meter;
  private ExpansionLimits.@Nullable Growth growth;

  private FilterGuard(TokenStream filter, InputMeter meter) {
    super(filter);
    this.meter = meter;
  }

  /** Returns {@code filter}, of the stage type {@code type}, within the limits. */
  static UnaryOperator<TokenStream> guardFilter(
      String name, String type, UnaryOperator<TokenStream> filter) {
    if (LINEAR_TYPES.contains(type) || ChainAnalyzer.REMOVING_TYPES.contains(type)) {
      return filter;
    }
    int maxInputLength =
        switch (type) {
          case "dictionary_decompounder" -> MAX_COMPOUND_LENGTH;
          case "edge_ngram", "pattern_replace", "pattern_keyword_marker" -> Integer.MAX_VALUE;
          default -> MAX_INPUT_LENGTH;
        };
    return input -> {
      InputMeter meter = new InputMeter(input, name, maxInputLength);
      TokenStream output = filter.apply(meter);
      return WordTermSource.mapsEachToken(type) ? output : new FilterGuard(output, meter);
    };
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    meter.steps.chargeSteps(
        STEPS_PER_TOKEN
            + term.length() / EMITTED_CHARACTERS_PER_STEP
            + meter.latestLength / COPIED_CHARACTERS_PER_STEP);
    int addedLength = term.length() - meter.longestLength;
    if (addedLength >= ExpansionLimits.REPORT_STEP_LENGTH) {
      if (growth == null) {
        growth = new ExpansionLimits.Growth();
      }
      growth.recordTotal(addedLength);
    }
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    growth = null;
  }

  /** Measures the tokens that the guarded filter reads. */
  private static final class InputMeter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offset = addAttribute(OffsetAttribute.class);
    private final String filterName;
    private final int maxLength;
    private final FilterSteps steps;
    private int latestLength;
    private int longestLength;

    InputMeter(TokenStream input, String filterName, int maxLength) {
      super(input);
      this.filterName = filterName;
      this.maxLength = maxLength;
      steps = new FilterSteps(filterName);
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      latestLength = term.length();
      if (latestLength > maxLength && !StepBudget.isInStoredScope()) {
        throw WulanException.createIllegalArgument(
            "the token filter [%s] takes tokens of at most %d characters, but one had %d"
                .formatted(filterName, maxLength, latestLength));
      }
      longestLength = Math.max(longestLength, latestLength);
      steps.addInput(offset.startOffset(), offset.endOffset());
      if (maxLength != Integer.MAX_VALUE) {
        steps.chargeSteps((long) latestLength * latestLength / SQUARED_LENGTH_PER_STEP);
      }
      return true;
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      steps.startText();
      latestLength = 0;
      longestLength = 0;
    }
  }
}
