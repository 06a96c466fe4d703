package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.listIndexedTerms;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.dsl.query.QueryParser;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.Json;
import wulan.state.index.IndexMetadata;

/** A new index gets the rules of version 3, and an index of version 2 keeps its own. */
class AnalysisVersionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          keep           | keep_words | toyota, honda    | toyota honda | ``
          keep_types     | types      | <ALPHANUM>,<NUM> | toyota honda merri 5 | ``
          keyword_marker | keywords   | merries,pampers  | toyota honda merries 5 | toyota honda merri 5
          """)
  void splitsAWordList(
      String type, String option, String words, String expectedTerms, String earlierTerms) {
    IndexMetadata index =
        createIndex(
            "{'properties':{'title':{'type':'text','analyzer':'a'}}}",
            """
            {'analysis.filter.f.type':'%s', 'analysis.filter.f.%s':'%s',
             'analysis.analyzer.a.tokenizer':'standard', 'analysis.analyzer.a.filter':'f,porter_stem'}"""
                .formatted(type, option, words));
    assertTerms(index, "toyota honda merries 5", expectedTerms, earlierTerms);
  }

  /** A node of release 0.3.0 can have to open an index of version 3. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'analysis.analyzer.a.type':'czech'",
        "'analysis.analyzer.a.type':'icu_analyzer'",
        "'analysis.tokenizer.t.type':'thai'",
        "'analysis.filter.f.type':'phonetic'",
        "'analysis.filter.f.type':'stop','analysis.filter.f.stopwords':'_thai_'",
        "'analysis.filter.f.type':'stemmer','analysis.filter.f.language':'czech'",
        "'analysis.filter.f.type':'multiplexer','analysis.filter.f.filters':'lowercase'",
        "'analysis.filter.f.type':'word_delimiter','analysis.filter.f.type_table':'- => ALPHA'",
        "'analysis.filter.f.type':'synonym','analysis.filter.f.synonyms':'a,b','analysis.filter.f.format':'solr'",
        "'analysis.filter.f.type':'synonym','analysis.filter.f.synonyms':'a,b','analysis.filter.f.ignore_case':true",
        "'similarity.default.type':'boolean'"
      })
  void refusesALaterComponentInAnIndexOfVersion3(String settings) {
    assertNeedsVersion4(createIndex("{}", "{" + settings + "}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'_source':{'excludes':['a']}}",
        "{'properties':{'a':{'type':'flat_object'}}}",
        "{'properties':{'a':{'type':'knn_vector','dimension':2}}}",
        "{'properties':{'a':{'type':'nested','include_in_root':true}}}"
      })
  void refusesALaterMappingOptionInAnIndexOfVersion3(String mapping) {
    assertNeedsVersion4(createIndex(mapping, "{}"));
  }

  @Test
  void refusesARankFeatureInTheAliasFilterOfAnIndexOfVersion3() {
    IndexMetadata index = createIndex("{}", "{}");
    SchemaValidator validator =
        new SchemaValidator(
            SCHEMAS, _ -> new Query.RankFeature("clicks", Query.RankFeature.Function.LINEAR, 0, 1));

    assertThat(validator.findFilterProblem(index, Json.createObject())).isNull();
    assertThat(validator.findFilterProblem(toVersion3(index), Json.createObject()))
        .contains("analysis version 4");
  }

  private static IndexMetadata toVersion3(IndexMetadata index) {
    return new IndexMetadata(
        index.uuid(), index.name(), 1, 0, index.settings(), index.mapping(), index.aliases(), 3);
  }

  private static void assertNeedsVersion4(IndexMetadata index) {
    SchemaValidator validator = new SchemaValidator(SCHEMAS, _ -> Query.MATCH_ALL);

    validator.validateIndex(index);
    assertRefusal(() -> validator.validateIndex(toVersion3(index)), "needs analysis version 4");
  }

  @ParameterizedTest
  @CsvSource({"standard", "indonesian"})
  void indexesTheWordsBeforeATruncatedEmoji(String analyzer) {
    IndexMetadata index =
        createIndex("{'properties':{'title':{'type':'text','analyzer':'" + analyzer + "'}}}", "{}");
    assertTerms(index, "motor 😀 honda \\ud83d", "motor 😀 honda", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          YYYY-ww-e          | 2027-10-1                  | 2027-03-08T00:00:00Z | 2027-02-28T00:00:00Z
          date_optional_time | 2025-03-04T10:11:12+07:00Z | 2025-03-04T03:11:12Z | 2025-03-04T10:11:12Z
          """)
  void readsADate(String format, String text, Instant expected, Instant earlier) {
    IndexMetadata index =
        createIndex("{'properties':{'at':{'type':'date','format':'" + format + "'}}}", "{}");
    assertThat(SCHEMAS.getSchema(index).findField("at").toSortableLong(text))
        .isEqualTo(expected.toEpochMilli());
    assertThat(SCHEMAS.getSchema(toVersion2(index)).findField("at").toSortableLong(text))
        .isEqualTo(earlier.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({"default_search, default_search", "default_search_quoted, simple"})
  void prefersADefaultSearchAnalyzerToTheAnalyzerOfAField(String defaultName, String expectedName) {
    IndexMetadata index =
        createIndex(
            "{'properties':{'title':{'type':'text','analyzer':'simple'}}}",
            "{'analysis.analyzer." + defaultName + ".tokenizer':'whitespace'}");
    SchemaField field = SCHEMAS.getSchema(index).findField("title");
    assertThat(field.getSearchAnalyzer().name()).isEqualTo(expectedName);
    assertThat(field.getSearchQuoteAnalyzer().name()).isEqualTo(defaultName);
    SchemaField earlierField = SCHEMAS.getSchema(toVersion2(index)).findField("title");
    assertThat(earlierField.getSearchAnalyzer().name()).isEqualTo("simple");
    assertThat(earlierField.getSearchQuoteAnalyzer().name()).isEqualTo("simple");
  }

  /** A stored alias filter must not select other documents after an upgrade. */
  @ParameterizedTest
  @ValueSource(strings = {"{'query':'<none>','default_field':'tenant'}", "{'query':'<none>'}"})
  void readsAComparisonOnTheDefaultField(String options) {
    IndexMetadata index = createIndex("{'properties':{'tenant':{'type':'keyword'}}}", "{}");
    assertThat(formatQueryString(index, options)).contains("* TO none>}");
    assertThat(formatQueryString(toVersion2(index), options)).contains("tenant:<none>");
  }

  @Test
  void searchesAFieldOnceMoreForItsAlias() {
    IndexMetadata index =
        createIndex(
            "{'properties':{'title':{'type':'text'},'name':{'type':'alias','path':'title'}}}",
            "{}");
    String options = "{'query':'motor','fields':['title','name']}";
    assertThat(formatQueryString(index, options)).isEqualTo("(title:motor | title:motor)");
    assertThat(formatQueryString(toVersion2(index), options)).isEqualTo("title:motor");
  }

  private static String formatQueryString(IndexMetadata index, String options) {
    return new QueryCompiler(index, SCHEMAS.getSchema(index), 0)
        .compileQuery(
            QueryParser.parseQuery(TestSchemas.toJson("{'query_string':" + options + "}")))
        .toString();
  }

  private static void assertTerms(
      IndexMetadata index, String text, String expectedTerms, String earlierTerms) {
    String source = "{'title':'" + text + "'}";
    assertThat(String.join(" ", listIndexedTerms(index, source))).isEqualTo(expectedTerms);
    assertThat(String.join(" ", listIndexedTerms(toVersion2(index), source)))
        .isEqualTo(earlierTerms);
  }

  private static IndexMetadata toVersion2(IndexMetadata index) {
    return new IndexMetadata(
        index.uuid(), index.name(), 1, 0, index.settings(), index.mapping(), index.aliases(), 2);
  }
}
