package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.document.TestSchemas.createIndex;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.document.AnalyzeRequest;
import wulan.api.query.Query;
import wulan.runtime.WulanException;

class AnalysisTest {
  private static final String MAPPING =
      "{'properties':{'title':{'type':'text','analyzer':'listing'}}}";
  private static final String SETTINGS =
      """
      {'analysis.char_filter.ampersand.type': 'mapping', 'analysis.char_filter.ampersand.mappings': ['& => dan'],
       'analysis.filter.synonyms.type': 'synonym_graph', 'analysis.filter.synonyms.synonyms': ['HP, ponsel'],
       'analysis.filter.stop_id.type': 'stop', 'analysis.filter.stop_id.stopwords': '_indonesian_',
       'analysis.filter.brands.type': 'keyword_marker', 'analysis.filter.brands.keywords': ['merries'],
       'analysis.filter.stem.type': 'stemmer', 'analysis.filter.stem.language': 'indonesian',
       'analysis.analyzer.listing.char_filter': ['html_strip', 'ampersand'], 'analysis.analyzer.listing.tokenizer': 'standard',
       'analysis.analyzer.listing.filter': ['lowercase', 'asciifolding', 'synonyms', 'stop_id', 'brands', 'stem']}""";

  private final IndexSchemas schemas = new IndexSchemas();

  @Test
  void appliesEveryStageOfACustomAnalyzer() {
    AnalyzeRequest request =
        new AnalyzeRequest(
            List.of("<b>Dijual</b> hp & Café", "Merries"),
            null,
            null,
            "title",
            null,
            List.of(),
            List.of(),
            false,
            List.of());
    JsonNode tokens =
        new SchemaTextAnalyzer(schemas)
            .analyzeText(createIndex(MAPPING, SETTINGS), request)
            .path("tokens");
    assertThat(
            tokens
                .valueStream()
                .map(token -> token.path("token").asText() + "@" + token.path("position")))
        .containsExactly("jual@0", "ponsel@1", "hp@1", "cafe@3", "merries@104");
  }

  @Test
  void sharesAnalyzersBetweenIndicesWithEqualSettings() {
    IndexSchema first = schemas.getSchema(createIndex(MAPPING, SETTINGS));
    assertThat(schemas.getSchema(createIndex("{}", SETTINGS)).getAnalyzer("listing"))
        .isSameAs(first.getAnalyzer("listing"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'properties':{'a':{'type':'text','analyzer':'absent'}}} | {} | failed to find analyzer [absent]
      {'properties':{'a':{'type':'long','null_value':'x'}}}    | {} | [null_value] on field [a]
      {} | {'analysis.filter.f.type':'stop','analysis.filter.f.stopwords_path':'x'}    | unsupported options [stopwords_path]
      {} | {'analysis.filter.f.type':'ngram','analysis.filter.f.max_gram':'9'}         | [index.max_ngram_diff]
      {} | {'analysis.filter.f.type':'edge_ngram','analysis.filter.f.min_gram':'0'}    | failed to build [f]
      {} | {'analysis.normalizer.n.filter':['stop']}                                   | may not use filter [stop]
      {} | {'sort.field':'absent'}                                                     | unknown index sort field:[absent]
      """)
  void refusesAnIndexThatCouldNotBeOpened(String mapping, String settings, String expectedMessage) {
    assertThatThrownBy(
            () ->
                new SchemaValidator(schemas, _ -> Query.MATCH_ALL)
                    .validateIndex(createIndex(mapping, settings)))
        .isInstanceOf(WulanException.class)
        .hasMessageContaining(expectedMessage);
  }
}
