package wulan.engine.analysis;

import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;

/** Character filters, a tokenizer and token filters, applied in that order. */
final class ChainAnalyzer extends Analyzer {
  /**
   * A character filter or a token filter.
   *
   * @param normalizing whether it also applies to normalizers and to wildcard and prefix terms
   */
  record Stage<T>(String name, String type, UnaryOperator<T> wrapper, boolean normalizing) {}

  private final List<Stage<Reader>> charFilters;
  private final String tokenizerName;
  private final Supplier<Tokenizer> tokenizerFactory;
  private final List<Stage<TokenStream>> tokenFilters;

  ChainAnalyzer(
      List<Stage<Reader>> charFilters,
      String tokenizerName,
      Supplier<Tokenizer> tokenizerFactory,
      List<Stage<TokenStream>> tokenFilters) {
    this.charFilters = List.copyOf(charFilters);
    this.tokenizerName = tokenizerName;
    this.tokenizerFactory = tokenizerFactory;
    this.tokenFilters = List.copyOf(tokenFilters);
  }

  List<Stage<Reader>> getCharFilters() {
    return charFilters;
  }

  String getTokenizerName() {
    return tokenizerName;
  }

  List<Stage<TokenStream>> getTokenFilters() {
    return tokenFilters;
  }

  ChainAnalyzer withTokenFilters(List<Stage<TokenStream>> newTokenFilters) {
    return new ChainAnalyzer(charFilters, tokenizerName, tokenizerFactory, newTokenFilters);
  }

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    Tokenizer tokenizer = tokenizerFactory.get();
    return new TokenStreamComponents(tokenizer, applyStages(tokenFilters, tokenizer, false));
  }

  @Override
  protected TokenStream normalize(String fieldName, TokenStream input) {
    return applyStages(tokenFilters, input, true);
  }

  @Override
  protected Reader initReader(String fieldName, Reader reader) {
    return applyStages(charFilters, reader, false);
  }

  @Override
  protected Reader initReaderForNormalization(String fieldName, Reader reader) {
    return applyStages(charFilters, reader, true);
  }

  private static <T> T applyStages(List<Stage<T>> stages, T input, boolean onlyNormalizing) {
    T output = input;
    for (Stage<T> stage : stages) {
      if (stage.normalizing() || !onlyNormalizing) {
        output = stage.wrapper().apply(output);
      }
    }
    return output;
  }
}
