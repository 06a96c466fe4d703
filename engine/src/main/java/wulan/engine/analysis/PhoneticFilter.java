package wulan.engine.analysis;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.codec.EncoderException;
import org.apache.commons.codec.StringEncoder;
import org.apache.commons.codec.language.Caverphone1;
import org.apache.commons.codec.language.Caverphone2;
import org.apache.commons.codec.language.ColognePhonetic;
import org.apache.commons.codec.language.DaitchMokotoffSoundex;
import org.apache.commons.codec.language.DoubleMetaphone;
import org.apache.commons.codec.language.Metaphone;
import org.apache.commons.codec.language.Nysiis;
import org.apache.commons.codec.language.RefinedSoundex;
import org.apache.commons.codec.language.Soundex;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/** Replaces each token by its phonetic codes, at its position. A token without a code stays. */
final class PhoneticFilter extends TokenFilter {
  /** A longer token is no word, and some encoders need more than linear time. */
  private static final int MAX_TERM_LENGTH = 255;

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final Function<String, List<String>> encoder;
  private final ToLongFunction<String> stepEstimator;
  private final FilterSteps steps = new FilterSteps("phonetic");
  private final boolean keepsOriginal;
  private final Deque<String> pendingTerms = new ArrayDeque<>();
  private @Nullable State token;

  private PhoneticFilter(
      TokenStream input,
      Function<String, List<String>> encoder,
      ToLongFunction<String> stepEstimator,
      boolean keepsOriginal) {
    super(input);
    this.stepEstimator = stepEstimator;
    this.encoder = encoder;
    this.keepsOriginal = keepsOriginal;
  }

  static UnaryOperator<TokenStream> createFilter(ComponentOptions options) {
    Function<String, List<String>> encoder = createEncoder(options);
    boolean keepsOriginal = !options.getBoolean("replace", true);
    ToLongFunction<String> stepEstimator =
        options.getString("encoder", "").toLowerCase(Locale.ROOT).startsWith("beider")
            ? BeiderMorseCodes::estimateSteps
            : _ -> 0;
    return input -> new PhoneticFilter(input, encoder, stepEstimator, keepsOriginal);
  }

  private static Function<String, List<String>> createEncoder(ComponentOptions options) {
    String name =
        options.getChoice(
            "encoder",
            "metaphone",
            "double_metaphone",
            "doublemetaphone",
            "soundex",
            "refined_soundex",
            "refinedsoundex",
            "caverphone1",
            "caverphone2",
            "caverphone",
            "cologne",
            "nysiis",
            "daitch_mokotoff",
            "beider_morse",
            "beidermorse");
    return switch (name.replace("_", "")) {
      case "doublemetaphone" -> {
        DoubleMetaphone metaphone = new DoubleMetaphone();
        int maxCodeLength = options.getInt("max_code_len", 4);
        if (maxCodeLength < 1 || maxCodeLength > MAX_TERM_LENGTH) {
          throw options.createError(
              "option [max_code_len] must be between 1 and 255, but was [" + maxCodeLength + "]");
        }
        metaphone.setMaxCodeLen(maxCodeLength);
        yield word ->
            Stream.of(false, true)
                .flatMap(alternate -> Stream.ofNullable(metaphone.doubleMetaphone(word, alternate)))
                .toList();
      }
      case "daitchmokotoff" -> {
        DaitchMokotoffSoundex soundex = new DaitchMokotoffSoundex();
        yield word -> List.of(soundex.soundex(word).split("\\|"));
      }
      case "beidermorse" -> BeiderMorseCodes.createEncoder(options);
      case "soundex" -> wrapEncoder(new Soundex());
      case "refinedsoundex" -> wrapEncoder(new RefinedSoundex());
      case "caverphone1" -> wrapEncoder(new Caverphone1());
      case "caverphone2", "caverphone" -> wrapEncoder(new Caverphone2());
      case "cologne" -> wrapEncoder(new ColognePhonetic());
      case "nysiis" -> wrapEncoder(new Nysiis(false));
      default -> wrapEncoder(new Metaphone());
    };
  }

  private static Function<String, List<String>> wrapEncoder(StringEncoder encoder) {
    return word -> {
      try {
        return List.of(encoder.encode(word));
      } catch (EncoderException | IllegalArgumentException _) {
        return List.of(); // The word has a letter that the encoder does not map.
      }
    };
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (pendingTerms.isEmpty()) {
      if (!input.incrementToken()) {
        return false;
      }
      queueTerms(term.toString());
      token = pendingTerms.size() > 1 ? captureState() : null;
    } else {
      restoreState(token);
      increment.setPositionIncrement(0);
    }
    term.setEmpty().append(pendingTerms.remove());
    return true;
  }

  private void queueTerms(String word) {
    if (!word.isEmpty() && word.length() <= MAX_TERM_LENGTH) {
      steps.chargeSteps(stepEstimator.applyAsLong(word));
      encoder.apply(word).stream()
          .filter(code -> !code.isEmpty())
          .distinct()
          .forEach(pendingTerms::add);
    }
    if (pendingTerms.isEmpty() || (keepsOriginal && !pendingTerms.contains(word))) {
      pendingTerms.add(word);
    }
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    pendingTerms.clear();
    steps.startText();
  }
}
