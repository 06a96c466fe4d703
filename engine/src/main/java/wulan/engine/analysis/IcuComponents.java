package wulan.engine.analysis;

import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import java.io.Reader;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.jspecify.annotations.Nullable;

/** Lucene's ICU filters under the names of OpenSearch's ICU plugin. */
final class IcuComponents {
  private IcuComponents() {}

  /** Returns null for any other {@code type}. */
  static @Nullable UnaryOperator<TokenStream> findFilter(String type, ComponentOptions options) {
    return switch (type) {
      case "icu_normalizer" ->
          new IcuNormalization(createNormalizer(options, Normalizer2.Mode.COMPOSE))
              ::createTokenFilter;
      case "icu_folding" ->
          new IcuNormalization(restrictCharacters(ICUFoldingFilter.NORMALIZER, options))
              ::createTokenFilter;
      case "icu_transform" -> {
        String id = options.getString("id", "Null");
        int direction =
            options.getChoice("dir", "forward", "reverse").equals("forward")
                ? Transliterator.FORWARD
                : Transliterator.REVERSE;
        // The filter changes its transliterator, so each stream has its own.
        yield input -> new IcuTransformFilter(input, id, direction);
      }
      default -> null;
    };
  }

  static UnaryOperator<Reader> createCharFilter(ComponentOptions options) {
    Normalizer2 normalizer =
        createNormalizer(
            options,
            options.getChoice("mode", "compose", "decompose").equals("compose")
                ? Normalizer2.Mode.COMPOSE
                : Normalizer2.Mode.DECOMPOSE);
    return reader ->
        ExpansionLimits.limitOutput(reader, new IcuNormalization(normalizer)::createCharFilter);
  }

  private static Normalizer2 createNormalizer(ComponentOptions options, Normalizer2.Mode mode) {
    String name = options.getChoice("name", "nfkc_cf", "nfkc", "nfc");
    return restrictCharacters(Normalizer2.getInstance(null, name, mode), options);
  }

  private static Normalizer2 restrictCharacters(Normalizer2 normalizer, ComponentOptions options) {
    String pattern = options.getString("unicode_set_filter", "");
    return pattern.isEmpty()
        ? normalizer
        : new FilteredNormalizer2(normalizer, new UnicodeSet(pattern).freeze());
  }
}
