package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.createIndex;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.engine.analysis.TermSource;

/** The terms that indexing takes from an analyzer equal those of Lucene's token stream. */
class TermSourceTest {
  /** Words, separators, and the characters that have word break rules of their own. */
  private static final List<String> FRAGMENTS =
      List.of(
          " ",
          " ",
          " ",
          " ",
          " ",
          "  ",
          "\n",
          "\r\n",
          "\t",
          "\013",
          "\u00a0",
          "\u3000",
          "the",
          "The",
          "dan",
          "a",
          "I",
          "Z",
          "x9",
          "42",
          "0",
          "Running",
          "pengiriman",
          "SEPATU",
          "l'eau",
          "it's",
          ".",
          ",",
          ":",
          ";",
          "'",
          "\"",
          "_",
          "-",
          "@",
          "[",
          "`",
          "{",
          "/",
          "?",
          "&",
          "<b>",
          "&amp;",
          "é",
          "İ",
          "ß",
          "Æ",
          "\u0301",
          "\u200d",
          "\u00ad",
          "\ufe0f",
          "\u20e3",
          "#",
          "👍",
          "🏽",
          "🇮",
          "🇩",
          "\ud83d",
          "\udc4d",
          "日本",
          "カナ",
          "ไทย",
          "\u0e31",
          "של",
          "كتاب",
          "한",
          "Книги",
          "b".repeat(31),
          "c".repeat(300));

  private static final String COMPONENTS =
      """
      'analysis.char_filter.and.type': 'mapping', 'analysis.char_filter.and.mappings': ['& => dan'],
      'analysis.filter.prefixes.type': 'edge_ngram', 'analysis.filter.prefixes.min_gram': 2,
      'analysis.filter.prefixes.max_gram': 15,
      'analysis.filter.both.type': 'asciifolding', 'analysis.filter.both.preserve_original': true,
      'analysis.filter.medium.type': 'length', 'analysis.filter.medium.min': 3, 'analysis.filter.medium.max': 6""";

  /** Each value is the tokenizer, followed by the token filters. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "standard",
        "standard lowercase",
        "standard both lowercase",
        "standard lowercase asciifolding stop stemmer",
        "standard lowercase asciifolding prefixes",
        "standard lowercase stop prefixes",
        "standard prefixes stop medium",
        "standard prefixes ngram",
        "standard keyword_repeat kstem medium",
        "standard lowercase unique",
        "standard lowercase shingle",
        "whitespace lowercase elision apostrophe reverse truncate stop",
        "letter uppercase both ngram",
        "lowercase stop snowball",
        "keyword lowercase"
      })
  void customAnalyzerGivesTheSameTerms(String chain) throws IOException {
    String[] components = chain.split(" ", -1);
    String filters =
        Stream.of(components)
            .skip(1)
            .map(name -> "'" + name + "'")
            .collect(Collectors.joining(","));
    for (String charFilters : List.of("", "'html_strip','and'")) {
      checkTerms(
          createAnalyzers(
                  "'analysis.analyzer.a.tokenizer':'%s','analysis.analyzer.a.filter':[%s],'analysis.analyzer.a.char_filter':[%s]"
                      .formatted(components[0], filters, charFilters))
              .getAnalyzer("a"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "standard",
        "simple",
        "stop",
        "whitespace",
        "arabic",
        "dutch",
        "english",
        "french",
        "german",
        "hindi",
        "indonesian",
        "italian",
        "portuguese",
        "russian",
        "spanish",
        "turkish"
      })
  void builtInAnalyzerGivesTheSameTerms(String name) throws IOException {
    checkTerms(SCHEMAS.getAnalyzers(null).getAnalyzer(name));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'lowercase'", "'both','lowercase'", "'asciifolding'", "'lowercase','trim'"})
  void normalizerGivesTheSameTerm(String filters) {
    NamedAnalyzer normalizer =
        createAnalyzers("'analysis.normalizer.n.filter':[" + filters + "]").getNormalizer("n");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      String text = createText(random, 4);
      assertThat(normalizer.normalizeText(text))
          .as(() -> escapeText(text))
          .isEqualTo(normalizer.analyzer().normalize("", text));
    }
  }

  private static IndexAnalyzers createAnalyzers(String settings) {
    return SCHEMAS.getAnalyzers(createIndex("{}", "{" + COMPONENTS + "," + settings + "}"));
  }

  private static void checkTerms(NamedAnalyzer analyzer) throws IOException {
    TermSource reference = TermSource.wrapAnalyzer(analyzer.analyzer());
    SplittableRandom random = new SplittableRandom(1);
    for (int round = Integer.getInteger("wulan.textCount", 1500); round > 0; round--) {
      String text = createText(random, 14);
      assertThat(listTerms(analyzer.terms(), text))
          .as(() -> escapeText(text))
          .isEqualTo(listTerms(reference, text));
    }
  }

  /** A test report cannot show an unpaired surrogate. */
  private static String escapeText(String text) {
    return text.chars()
        .mapToObj(c -> c >= ' ' && c < 127 ? Character.toString(c) : "\\u%04x".formatted(c))
        .collect(Collectors.joining());
  }

  private static String createText(SplittableRandom random, int maxFragmentCount) {
    return random
        .ints(random.nextInt(maxFragmentCount + 1), 0, FRAGMENTS.size())
        .mapToObj(index -> FRAGMENTS.get(index) + (random.nextInt(3) == 0 ? " " : ""))
        .collect(Collectors.joining());
  }

  private static List<String> listTerms(TermSource source, String text) throws IOException {
    List<String> terms = new ArrayList<>();
    int finalIncrement =
        source.emitTerms(text, (term, increment) -> terms.add(term + "+" + increment));
    terms.add("+" + finalIncrement);
    return terms;
  }
}
