package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.listIndexedTerms;
import static wulan.engine.document.TestSchemas.toBytes;
import static wulan.engine.document.TestSchemas.toJson;
import static wulan.engine.document.TestSchemas.validateWrite;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.AnalyzeRequest;
import wulan.api.query.Query;
import wulan.engine.store.MetaFields;
import wulan.engineapi.document.DocumentProcessor.StoredSource;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexMetadata;

/** Building and running an analyzer takes bounded work, and gives the same result on any node. */
class AnalysisLimitsTest {
  private static final String MAPPING = "{'properties':{'title':{'type':'text','analyzer':'a'}}}";
  private static final String BACKTRACKING_PATTERN = "([a-z]+[0-9]*){1,12}[0-9]";

  /** Exceeds the steps of a stored text on the letter x, mostly by the weight of its probes. */
  private static final String COSTLY_PATTERN = "x" + "(|)".repeat(16) + "(?=y{9000000})";

  private static final String LONG_WORD = "wk".repeat(40);

  private final SchemaValidator validator = new SchemaValidator(SCHEMAS, _ -> Query.MATCH_ALL);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "filter keyword_marker keywords_pattern",
        "filter pattern_replace pattern",
        "filter pattern_capture patterns",
        "char_filter pattern_replace pattern",
        "tokenizer pattern pattern"
      })
  void refusesADocumentOnWhichAPatternBacktracks(String component) {
    String[] words = component.split(" ");
    IndexMetadata index = createPatternIndex(words[0], words[1], words[2], BACKTRACKING_PATTERN);
    assertRefusal(() -> validateWrite(index, null, "{'title':'" + LONG_WORD + "'}"), "steps");
    validateWrite(index, null, "{'title':'sepeda'}");
  }

  @Test
  void refusesAFieldNameOnWhichADynamicTemplateBacktracks() {
    IndexMetadata index =
        createIndex(
            "{'dynamic_templates':[{'t':{'match_pattern':'regex','match':'%s','mapping':{}}}]}"
                .formatted(BACKTRACKING_PATTERN),
            "{}");
    assertRefusal(() -> validateWrite(index, null, "{'" + LONG_WORD + "':1}"), "steps");
  }

  @Test
  void indexesAStoredTextThatARequestCouldNotWrite() {
    IndexMetadata index = createPatternIndex("char_filter", "pattern_replace", "pattern", "a*b");
    String source = "{'title':'" + "a".repeat(8000) + " b sepeda'}";
    assertRefusal(() -> validateWrite(index, null, source), "steps");
    assertThat(listIndexedTerms(index, source)).endsWith("sepeda");
  }

  @ParameterizedTest
  @ValueSource(strings = {" *", "(?:di)?"})
  void acceptsALongTextForAPatternWithManyAlternatives(String prefix) {
    String pattern = prefix + joinWords(1000, 1000).replace(",", "|" + prefix);
    IndexMetadata index = createPatternIndex("char_filter", "pattern_replace", "pattern", pattern);
    String source = "{'title':'" + "-".repeat(20_000) + "sepeda w1999'}";
    assertThat(listIndexedTerms(validateWrite(index, null, source), source))
        .containsExactly("sepeda");
  }

  @Test
  void keepsALongTextOfAnEarlierReleaseForAQuadraticPattern() {
    IndexMetadata index = createVersion2Index(".*@");
    String source = "{'title':'" + "-".repeat(20_000) + "sepeda'}";
    assertThat(listIndexedTerms(index, source)).containsExactly("sepeda");
    assertThat(
            new SourceValidator(
                    SCHEMAS.getSchema(index),
                    "1",
                    toBytes(source),
                    () -> new StoredSource(toBytes(source), 1))
                .validateSource())
        .isNull();
  }

  @Test
  void chargesARequestOnlyForItsNewTexts() {
    IndexMetadata index = createPatternIndex("char_filter", "pattern_replace", "pattern", ".*@");
    String stored = "{'title':['" + "-".repeat(8000) + "']}";
    String updated = stored.replace("]", ",'" + "-".repeat(1000) + "sepeda']");
    assertThat(listIndexedTerms(validateWrite(index, stored, updated), updated))
        .containsExactly("sepeda");
    assertRefusal(() -> validateWrite(index, stored, stored.replace('-', '+')), "steps");
  }

  @Test
  void refusesToAddAStoredTextToAFieldWhoseAnalysisDoesNotComplete() {
    IndexMetadata original =
        addMapping(
            createVersion2Index(BACKTRACKING_PATTERN), "{'properties':{'note':{'type':'text'}}}");
    IndexMetadata index =
        addMapping(original, "{'properties':{'note':{'type':'text','copy_to':'title'}}}");
    String source = "{'note':'" + LONG_WORD + "'}";

    validateUnchangedSource(index, "{'note':'sepeda'}", original);
    assertRefusal(() -> validateUnchangedSource(index, source, original), "steps");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "filter pattern_replace pattern",
        "filter pattern_capture patterns",
        "char_filter pattern_replace pattern",
        "tokenizer pattern pattern"
      })
  void keepsAnEarlierTextThatExceedsTheStoredBudget(String component) {
    String[] words = component.split(" ");
    IndexMetadata index =
        toVersion2(createPatternIndex(words[0], words[1], words[2], COSTLY_PATTERN));
    String source = "{'title':'x'}";

    assertThat(listIndexedTerms(index, source)).containsExactly("x");
    validateUnchangedSource(index, source, index);
    assertRefusal(() -> validateWrite(index, source, "{'title':'xx'}"), "steps");
  }

  @Test
  void keepsAnEarlierTextOfALaterFieldThatExceedsTheStoredBudget() {
    String field = "{'properties':{'note':{'type':'text','analyzer':'a'%s}}}";
    IndexMetadata original = addMapping(createVersion2Index(COSTLY_PATTERN), field.formatted(""));
    IndexMetadata index = addMapping(original, field.formatted(",'search_analyzer':'standard'"));
    String source = "{'note':'x'}";

    assertThat(listIndexedTerms(index, source)).containsExactly("x");
    validateUnchangedSource(index, source, original);
  }

  @Test
  @ExpectedToFail(
      value = "No earlier primary ran a keywords_pattern, so a copy must limit its steps.",
      withExceptions = AssertionError.class)
  void keepsAnEarlierTextWhoseKeywordsPatternExceedsTheStoredBudget() {
    IndexMetadata index =
        toVersion2(
            createPatternIndex("filter", "keyword_marker", "keywords_pattern", COSTLY_PATTERN));

    assertThat(listIndexedTerms(index, "{'title':'x'}")).containsExactly("x");
  }

  @Test
  void marksOnlyTheFieldOfAnEarlierTextOnWhichAKeywordsPatternDoesNotComplete() {
    IndexMetadata index =
        toVersion2(
            createPatternIndex(
                "filter",
                "keyword_marker",
                "keywords_pattern",
                "x" + "(|)".repeat(60) + "(?=y{9000000})"));
    Document document = TestSchemas.parseRootDocument(index, "{'title':'x'}");
    assertThat(document.getValues("title")).isEmpty();
    assertThat(document.getValues(MetaFields.UNINDEXED_PATHS)).containsExactly("title");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      true  | 'properties':{'a.b':{'type':'text'}}
      true  | 'properties':{'a.b':{'type':'keyword','index':false},'c':{'type':'text','copy_to':'a.b'}}
      false | 'properties':{'a.b':{'type':'text','index':false}}
      false | 'properties':{'a.b':{'type':'keyword','index':false,'doc_values':false}}
      false | 'properties':{'a.b':{'type':'text'}},'enabled':false
      false | 'properties':{'a':{'enabled':false,'properties':{'b':{'type':'text'}}}}
      false | 'properties':{'a.b':{'type':'text'},'c':{'enabled':false,'properties':{'d':{'type':'text','copy_to':'a.b'}}}}
      """)
  void fetchesWithoutALimitOnlyWhatAPrimaryHasAnalyzed(boolean expectedUnlimited, String mapping) {
    IndexSchema schema =
        SCHEMAS.getSchema(
            toVersion2(
                createIndex(
                    "{" + mapping + "}",
                    "{'analysis.analyzer.default.type':'pattern','analysis.analyzer.default.pattern':'-'}")));

    assertThat(schema.getTextOrigin(schema.findField("a.b")))
        .isEqualTo(
            expectedUnlimited
                ? StepBudget.Origin.VALIDATED
                : StepBudget.Origin.STORED_WITHOUT_LIMIT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      title | 'ignore_above':200                   | STORED_WITHOUT_LIMIT
      note  | 'ignore_above':200                   | VALIDATED
      note  | 'ignore_above':10,'copy_to':'title'  | STORED_WITHOUT_LIMIT
      note  | 'ignore_above':300,'copy_to':'title' | VALIDATED
      """)
  void keepsTheLimitOfTextsThatARevertedMappingChangeExcluded(
      String path, String temporaryParameters, StepBudget.Origin expectedOrigin) {
    String template = "{'properties':{'title':{'type':'text'},'note':{'type':'keyword',%s}}}";
    String mapping = template.formatted("'ignore_above':200,'copy_to':'title'");
    IndexMetadata index =
        createIndex(
            mapping,
            "{'analysis.analyzer.default.type':'pattern','analysis.analyzer.default.pattern':'-'}");
    index = addMapping(addMapping(index, template.formatted(temporaryParameters)), mapping);
    IndexSchema schema = SCHEMAS.getSchema(toVersion2(index));

    assertThat(schema.getTextOrigin(schema.findField(path))).isEqualTo(expectedOrigin);
  }

  @Test
  void indexesADeepMatchOnASmallStack() {
    IndexMetadata index =
        createPatternIndex("char_filter", "pattern_replace", "pattern", "<([^>]|\\\\n)*>");
    String source = "{'title':'sepeda <" + "a".repeat(20_000) + "> lipat'}";
    List<String> terms =
        CompletableFuture.supplyAsync(
                () -> listIndexedTerms(validateWrite(index, null, source), source),
                Thread.ofPlatform().stackSize(512 << 10)::start)
            .join();
    assertThat(terms).containsExactly("sepeda", "lipat");
  }

  @Test
  void refusesALongSynonymRuleUnlessItIsStored() {
    IndexMetadata index = createSynonymIndex("'" + joinWords(0, 10_000) + "'", 1);
    assertRefusal(() -> validator.findPreparation(index, true), "100000000 pairs");
    assertThat(validator.findPreparation(index, false)).isNotNull();
    AnalyzeRequest request =
        new AnalyzeRequest(
            List.of("w1"),
            null,
            null,
            null,
            toJson("'standard'"),
            List.of(),
            List.of(toJson("{'type':'synonym','synonyms':'" + joinWords(0, 10_000) + "'}")),
            false,
            List.of());
    assertRefusal(() -> new SchemaTextAnalyzer(SCHEMAS).analyzeText(null, request), "pairs");
  }

  @Test
  void acceptsALargeListOfShortRulesInFewAnalyzers() {
    String rules =
        IntStream.range(0, 15_000)
            .mapToObj(rule -> "'" + joinWords(10 * rule, 10) + "'")
            .collect(Collectors.joining(","));
    assertThat(validator.findPreparation(createSynonymIndex(rules, 10), true)).isNotNull();
    assertRefusal(
        () -> validator.findPreparation(createSynonymIndex(rules, 100), true), "each use");
  }

  @Test
  void needsNoPreparationWhileItsResultIsReachable() {
    IndexMetadata index = createSynonymIndex("'" + joinWords(0, 3) + "'", 1);
    Object analyzers = validator.findPreparation(index, true).get();
    assertThat(validator.findPreparation(index, true)).isNull();
    assertThat(SCHEMAS.getSchema(index).getAnalyzers()).isSameAs(analyzers);
  }

  /** A request holds all its indices at once, and a retained schema would hold its analyzers. */
  @Test
  void retainsNoSchemaOfAValidatedIndex() {
    IndexMetadata index = createPatternIndex("filter", "pattern_replace", "pattern", "retained");
    validator.validateIndex(index);
    WeakReference<?> analyzers = new WeakReference<>(SCHEMAS.getAnalyzers(index));

    validator.validateIndex(createPatternIndex("filter", "pattern_replace", "pattern", "next"));
    try {
      for (int attempt = 0; attempt < 10 && !analyzers.refersTo(null); attempt++) {
        System.gc();
      }

      assertThat(analyzers.get()).isNull();
    } finally {
      Reference.reachabilityFence(index);
    }
  }

  private static IndexMetadata createPatternIndex(
      String kind, String type, String option, String pattern) {
    return createIndex(
        MAPPING,
        "{'analysis.%s.c.type':'%s','analysis.%s.c.%s':'%s','analysis.analyzer.a.%s':'c'%s}"
            .formatted(
                kind,
                type,
                kind,
                option,
                pattern,
                kind,
                kind.equals("tokenizer") ? "" : ",'analysis.analyzer.a.tokenizer':'standard'"));
  }

  private static IndexMetadata createVersion2Index(String pattern) {
    return toVersion2(createPatternIndex("char_filter", "pattern_replace", "pattern", pattern));
  }

  private static IndexMetadata addMapping(IndexMetadata index, String patch) {
    return index.withMapping(index.mapping().mergePatch(toJson(patch)));
  }

  /** Validates a write of {@code source}, which was stored with the mapping of {@code original}. */
  private static void validateUnchangedSource(
      IndexMetadata index, String source, IndexMetadata original) {
    StoredSource stored = new StoredSource(toBytes(source), original.mapping().version());
    assertThat(
            new SourceProcessor(SCHEMAS)
                .validateDocument(index, "1", toBytes(source), () -> stored))
        .isNull();
  }

  private static IndexMetadata toVersion2(IndexMetadata index) {
    return new IndexMetadata(
        index.uuid(), index.name(), 1, 0, index.settings(), index.mapping(), index.aliases(), 2);
  }

  private static IndexMetadata createSynonymIndex(String rules, int analyzerCount) {
    return createIndex(
        "{}",
        IntStream.range(0, analyzerCount)
            .mapToObj(
                index ->
                    "'analysis.analyzer.a%d.tokenizer':'standard','analysis.analyzer.a%d.filter':'lowercase,s',"
                        .formatted(index, index))
            .collect(
                Collectors.joining(
                    "",
                    "{",
                    "'analysis.filter.s.type':'synonym','analysis.filter.s.synonyms':["
                        + rules
                        + "]}")));
  }

  private static String joinWords(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(index -> "w" + index)
        .collect(Collectors.joining(","));
  }
}
