package wulan.engine.analysis;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.ReplaceableString;
import com.ibm.icu.text.RuleBasedTransliterator;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;

/**
 * The filter {@code icu_transform}. It gives the tokens of Lucene's, and counts the steps and the
 * growth inside a transform, each part of which can multiply a token's length.
 */
final class IcuTransformFilter extends TokenFilter {
  private static final int STEPS_PER_READ = 2;
  private static final int STEPS_PER_REPLACEMENT = 16;
  private static final int MOVED_CHARACTERS_PER_STEP = 32;

  /** Most transforms normalize their input. */
  private static final IcuNormalization NORMALIZATION =
      new IcuNormalization(Normalizer2.getNFKDInstance());

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offset = addAttribute(OffsetAttribute.class);
  private final FilterSteps steps = new FilterSteps("icu_transform");
  private final Transliterator transform;

  @SuppressWarnings("deprecation") // Only rules list all the characters that they can change.
  IcuTransformFilter(TokenStream input, String id, int direction) {
    super(input);
    transform = Transliterator.getInstance(id, direction);
    if (transform instanceof RuleBasedTransliterator && transform.getFilter() == null) {
      UnicodeSet changedCharacters = transform.getSourceSet();
      transform.setFilter(changedCharacters.isEmpty() ? null : changedCharacters);
    }
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    } else if (NORMALIZATION.hasLongRun(term) && !StepBudget.isInStoredScope()) {
      throw WulanException.createIllegalArgument(
          "the token filter [icu_transform] does not take a run of hundreds of combining marks");
    }
    steps.addInput(offset.startOffset(), offset.endOffset());
    MeteredText text = new MeteredText(term.toString());
    transform.filteredTransliterate(text, new Transliterator.Position(0, text.length(), 0), false);
    term.setEmpty().append(text.toString());
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    steps.startText();
  }

  private final class MeteredText extends ReplaceableString {
    private final ExpansionLimits.Growth growth = new ExpansionLimits.Growth();
    private final int originalLength;

    MeteredText(String text) {
      super(text);
      originalLength = text.length();
    }

    @Override
    public char charAt(int index) {
      steps.chargeSteps(STEPS_PER_READ);
      return super.charAt(index);
    }

    @Override
    public int char32At(int index) {
      steps.chargeSteps(STEPS_PER_READ);
      return super.char32At(index);
    }

    @Override
    public void replace(int start, int limit, String text) {
      countReplacement(start, limit, text.length());
      super.replace(start, limit, text);
    }

    /** {@link #copy} calls this method too. */
    @Override
    public void replace(int start, int limit, char[] characters, int offset, int length) {
      countReplacement(start, limit, length);
      super.replace(start, limit, characters, offset, length);
    }

    private void countReplacement(int start, int limit, int newLength) {
      steps.chargeSteps(
          STEPS_PER_REPLACEMENT + newLength + (length() - limit) / MOVED_CHARACTERS_PER_STEP);
      growth.recordTotal((long) length() + newLength - (limit - start) - originalLength);
    }
  }
}
