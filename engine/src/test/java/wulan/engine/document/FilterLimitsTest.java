package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.listIndexedTerms;
import static wulan.engine.document.TestSchemas.validateWrite;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.apache.lucene.analysis.icu.ICUTransformFilter;
import org.apache.lucene.analysis.pattern.SimplePatternSplitTokenizer;
import org.apache.lucene.analysis.pattern.SimplePatternTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.engine.analysis.ExpansionLimits;
import wulan.runtime.OptionLimits;
import wulan.state.index.IndexMetadata;

/** The work and the memory of every token filter are bounded, and stored texts stay indexable. */
class FilterLimitsTest {
  private static final String MAPPING = "{'properties':{'title':{'type':'text','analyzer':'a'}}}";
  private static final List<String> SYLLABLES =
      List.of(
          "A", "e", " ", "\u0301", "\u0316", "\u00ad", "ﬁ", "ﷺ", "ｶ", "ﾞ", "ж", "東", "𝐀", "한",
          "\u1161");

  private final SchemaValidator validator = new SchemaValidator(SCHEMAS, _ -> Query.MATCH_ALL);

  @Test
  void reportsTheGrowthOfFoldingWhileItRuns() {
    Analyzer analyzer = getAnalyzer(createFilterIndex("keyword", "icu_folding", ""));
    List<Long> additions = new ArrayList<>();

    ExpansionLimits.observeGrowth(additions::add, () -> analyzer.normalize("", "ﷺ".repeat(10_000)));

    assertThat(additions).hasSizeGreaterThan(10).allMatch(count -> count < 20_000);
  }

  @Test
  void refusesATransformWhosePartsMultiplyAToken() {
    IndexMetadata index =
        createFilterIndex("keyword", "icu_transform", "id':'" + "Any-Hex;".repeat(12));

    assertRefusal(() -> validateWrite(index, null, "{'title':'a'}"), "limit of steps");
  }

  @Test
  void refusesARunOfMarksForATransformUnlessItIsStored() {
    IndexMetadata index = createFilterIndex("keyword", "icu_transform", "id':'Any-Latin");
    String source = "{'title':'a" + "\u0301\u0316".repeat(600) + "'}";

    assertRefusal(() -> validateWrite(index, null, source), "combining marks");
    assertThat(listIndexedTerms(index, source)).hasSize(1);
  }

  /** Sorting the whole run, which is quadratic, would put all marks of one class first. */
  @ParameterizedTest
  @ValueSource(strings = {"filter", "char_filter"})
  void sortsALongRunOfMarksInPieces(String kind) throws IOException {
    IndexMetadata index =
        createIndex(
            MAPPING,
            "{'analysis.analyzer.a.tokenizer':'keyword','analysis.analyzer.a.%s':'icu_normalizer'}"
                .formatted(kind));

    String term =
        listTokens(getAnalyzer(index).tokenStream("", "x" + "\u0301\u0316".repeat(2000)))
            .getFirst();

    assertThat(term.indexOf('\u0301')).isLessThan(512);
  }

  @Test
  void givesTheTokensAndOffsetsOfLucenesIcuComponents() throws IOException {
    Random random = new Random(1);
    Analyzer folding = getAnalyzer(createFilterIndex("keyword", "icu_folding", ""));
    Analyzer normalizing =
        getAnalyzer(
            createIndex(
                MAPPING,
                "{'analysis.analyzer.a.tokenizer':'whitespace','analysis.analyzer.a.char_filter':'icu_normalizer'}"));
    for (int round = 0; round < 50; round++) {
      String text =
          random
              .ints(random.nextInt(2000), 0, SYLLABLES.size())
              .mapToObj(SYLLABLES::get)
              .collect(Collectors.joining());
      Tokenizer words = new WhitespaceTokenizer();
      words.setReader(
          new ICUNormalizer2CharFilter(
              new StringReader(text), Normalizer2.getNFKCCasefoldInstance()));
      assertThat(listTokens(normalizing.tokenStream("", text))).isEqualTo(listTokens(words));
      assertThat(listTokens(folding.tokenStream("", text)))
          .isEqualTo(listTokens(new ICUFoldingFilter(createKeyword(text))));
      String id =
          List.of("Any-Latin", "NFD; [:Mn:] Remove; NFC", "Halfwidth-Fullwidth", "Cyrillic-Latin")
              .get(round % 4);
      Analyzer transform = getAnalyzer(createFilterIndex("keyword", "icu_transform", "id':'" + id));
      assertThat(listTokens(transform.tokenStream("", text)))
          .isEqualTo(
              listTokens(
                  new ICUTransformFilter(createKeyword(text), Transliterator.getInstance(id))));
    }
  }

  @Test
  void refusesALongCompoundUnlessItIsStored() {
    IndexMetadata index = createFilterIndex("keyword", "dictionary_decompounder", "word_list':'ab");
    String source = "{'title':'ab" + "c".repeat(2000) + "'}";

    assertRefusal(() -> validateWrite(index, null, source), "at most 1024 characters");
    assertThat(listIndexedTerms(index, source)).endsWith("ab");
    validateWrite(index, source, source.replace("}", ",'price':1}"));
  }

  @Test
  void refusesAChainThatMultipliesTokensAndEmitsNone() {
    IndexMetadata index =
        createIndex(
            MAPPING,
            "{'analysis.analyzer.a.tokenizer':'keyword','analysis.filter.c.type':'length','analysis.filter.c.min':9,"
                + "'analysis.analyzer.a.filter':'%sc'}"
                    .formatted("keyword_repeat,ngram,".repeat(22)));

    assertRefusal(() -> validateWrite(index, null, "{'title':'sepeda'}"), "limit of steps");
  }

  /** A text that is known to be indexable is analyzed outside of any scope. */
  @Test
  void indexesAStoredTextWhoseFiltersExceedTheStepsOfARequest() {
    IndexMetadata index =
        createIndex(
            MAPPING,
            "{'analysis.analyzer.a.tokenizer':'standard','analysis.filter.c.type':'length','analysis.filter.c.min':9,"
                + "'analysis.analyzer.a.filter':'%sc'}".formatted("ngram,".repeat(60)));
    String source = "{'title':'" + "sepeda ".repeat(2000) + "'}";

    assertRefusal(() -> validateWrite(index, null, source), "limit of steps");
    assertThat(listIndexedTerms(index, source)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"arabic_normalization", "brazilian_stem"})
  void refusesLongTokensOnWhichAFilterIsQuadratic(String type) {
    IndexMetadata index = createFilterIndex("keyword", type, "");
    String value = "'" + "a".repeat(32_000) + "'";

    validateWrite(index, null, "{'title':" + value + "}");
    assertRefusal(
        () -> validateWrite(index, null, "{'title':[" + (value + ",").repeat(10) + value + "]}"),
        "limit of steps");
    assertRefusal(
        () -> validateWrite(index, null, "{'title':'" + "\u0640".repeat(70_000) + "'}"),
        "at most 65536 characters");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "standard", "uax_url_email"})
  void refusesATextThatATokenizerWouldScanRepeatedly(String type) {
    IndexMetadata index =
        createIndex(
            MAPPING,
            "{'analysis.analyzer.a.tokenizer':'t','analysis.tokenizer.t.type':'%s'%s}"
                .formatted(
                    type,
                    type.equals("classic")
                        ? ""
                        : ",'analysis.tokenizer.t.max_token_length':100000"));

    validateWrite(index, null, "{'title':'" + "a-b_c ".repeat(20_000) + "'}");
    assertRefusal(
        () ->
            validateWrite(
                index, null, "{'title':'" + "a-".repeat(20_000) + "_".repeat(9000) + "'}"),
        "limit of steps");
  }

  @Test
  void limitsTheWordsOfBeiderMorse() {
    IndexMetadata index = createFilterIndex("whitespace", "phonetic", "encoder':'beider_morse");

    validateWrite(index, null, "{'title':'" + "santoso ".repeat(1000) + "'}");
    assertRefusal(
        () ->
            validateWrite(index, null, "{'title':'" + ("bcd".repeat(21) + " ").repeat(200) + "'}"),
        "limit of steps");
  }

  @Test
  void retainsNoBufferOfALongText() throws IOException {
    Analyzer analyzer = getAnalyzer(createFilterIndex("keyword", "lowercase", ""));
    TokenStream first = analyzer.tokenStream("", "short");
    listTokens(first);
    TokenStream second = analyzer.tokenStream("", "X".repeat(100_000));
    listTokens(second);

    try (TokenStream third = analyzer.tokenStream("", "short")) {
      assertThat(second).isSameAs(first);
      assertThat(third.getAttribute(CharTermAttribute.class).buffer().length).isLessThan(1000);
    }
  }

  @Test
  void refusesALargeSimplePatternUnlessItIsStored() {
    IndexMetadata index = createPatternIndex("simple_pattern", "(a{60}){60}|b");

    assertRefusal(() -> validator.findPreparation(index, true), "too complex");
    assertThat(listIndexedTerms(index, "{'title':'b'}")).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple_pattern", "simple_pattern_split"})
  void refusesATextOnWhichASimplePatternIsQuadraticUnlessItIsStored(String type) {
    IndexMetadata index = createPatternIndex(type, "a*b");
    String source = "{'title':'b" + "a".repeat(12_000) + "'}";

    assertRefusal(() -> validateWrite(index, null, source), "limit of steps");
    assertThat(listIndexedTerms(index, source)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a*b", "[ab]{2,3}", "a?", "[^a]+", "a(bc)*|c", "𝐀b", "[^𝐀]"})
  void givesTheTokensOfLucenesSimplePatternTokenizers(String pattern) throws IOException {
    Random random = new Random(1);
    List<String> letters = List.of("a", "a", "b", "c", " ", "𝐀");
    for (int round = 0; round < 400; round++) {
      String text =
          random
              .ints(random.nextInt(12), 0, letters.size())
              .mapToObj(letters::get)
              .collect(Collectors.joining());
      boolean splits = round % 2 == 0;
      Tokenizer expected =
          splits ? new SimplePatternSplitTokenizer(pattern) : new SimplePatternTokenizer(pattern);
      expected.setReader(new StringReader(text));
      Analyzer analyzer =
          getAnalyzer(
              createPatternIndex(splits ? "simple_pattern_split" : "simple_pattern", pattern));

      assertThat(listTokens(analyzer.tokenStream("", text)))
          .as("[%s], split: %s", text, splits)
          .isEqualTo(listTokens(expected));
    }
  }

  @Test
  void refusesALongOptionUnlessItIsStored() {
    IndexMetadata index =
        createFilterIndex("keyword", "icu_transform", "id':'" + "Null;".repeat(300));

    assertRefusal(() -> validator.findPreparation(index, true), "[id] can have at most 1024");
    assertThat(listIndexedTerms(index, "{'title':'b'}")).containsExactly("b");
  }

  @Test
  void refusesANoBreakSpaceInAnOverrideRuleUnlessItIsStored() {
    IndexMetadata index =
        createFilterIndex("keyword", "stemmer_override", "rules':'mice =>\u00a0mouse");

    assertRefusal(
        () -> validator.findPreparation(index, true), "[mice =>\u00a0mouse] has a no-break space");
    assertThat(listIndexedTerms(index, "{'title':'mice'}")).containsExactly("\u00a0mouse");
  }

  @Test
  void exemptsAnAcceptedComponentFromTheLimitsOfOptions() {
    IndexMetadata index =
        createFilterIndex("keyword", "stemmer_override", "rules':'mice =>\u00a0mouse");
    IndexMetadata plainIndex = createFilterIndex("keyword", "trim", "");

    validator.checkAnalysisChange(
        index, createFilterIndex("standard", "stemmer_override", "rules':'mice =>\u00a0mouse"));
    OptionLimits.parseAccepted(() -> Optional.ofNullable(validator.findPreparation(index, true)));
    assertRefusal(() -> validator.checkAnalysisChange(plainIndex, index), "no-break space");
    assertRefusal(() -> validator.findPreparation(index, true), "no-break space");
  }

  /** {@code option} is empty, or a key and a value without their outer quotes. */
  private static IndexMetadata createFilterIndex(String tokenizer, String type, String option) {
    return createIndex(
        MAPPING,
        "{'analysis.analyzer.a.tokenizer':'%s','analysis.analyzer.a.filter':'c','analysis.filter.c.type':'%s'%s}"
            .formatted(
                tokenizer, type, option.isEmpty() ? "" : ",'analysis.filter.c." + option + "'"));
  }

  private static IndexMetadata createPatternIndex(String type, String pattern) {
    return createIndex(
        MAPPING,
        "{'analysis.analyzer.a.tokenizer':'t','analysis.tokenizer.t.type':'%s','analysis.tokenizer.t.pattern':'%s'}"
            .formatted(type, pattern));
  }

  private static Analyzer getAnalyzer(IndexMetadata index) {
    return SCHEMAS.getSchema(index).getAnalyzer("a");
  }

  private static Tokenizer createKeyword(String text) {
    Tokenizer tokenizer = new KeywordTokenizer();
    tokenizer.setReader(new StringReader(text));
    return tokenizer;
  }

  private static List<String> listTokens(TokenStream stream) throws IOException {
    List<String> tokens = new ArrayList<>();
    try (stream) {
      CharTermAttribute term = stream.getAttribute(CharTermAttribute.class);
      OffsetAttribute offset = stream.getAttribute(OffsetAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        tokens.add(term + " " + offset.startOffset() + " " + offset.endOffset());
      }
      stream.end();
      tokens.add("end " + offset.endOffset());
    }
    return tokens;
  }
}
