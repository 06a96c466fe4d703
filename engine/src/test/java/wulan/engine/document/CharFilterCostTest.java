package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.validateWrite;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.state.index.IndexMetadata;

/** Characters that a character filter adds count before a single token has to hold them all. */
class CharFilterCostTest {
  private static final IndexMetadata INDEX =
      createIndex(
          """
          {'properties': {
            'status': {'type': 'keyword'}, 'normalized': {'type': 'keyword', 'normalizer': 'mapped'},
            'mapped': {'type': 'text', 'analyzer': 'mapped'}, 'replaced': {'type': 'text', 'analyzer': 'replaced'},
            'token': {'type': 'text', 'analyzer': 'token'},
            'words': {'type': 'text', 'analyzer': 'words'}}}""",
          """
          {'analysis.char_filter.mapped.type': 'mapping', 'analysis.char_filter.mapped.mappings': ['a=>%1$s'],
           'analysis.char_filter.replaced.type': 'pattern_replace', 'analysis.char_filter.replaced.pattern': 'a',
           'analysis.char_filter.replaced.replacement': '%1$s',
           'analysis.normalizer.mapped.char_filter': ['mapped'],
           'analysis.filter.token.type': 'pattern_replace', 'analysis.filter.token.pattern': 'a',
           'analysis.filter.token.replacement': '%1$s', 'analysis.analyzer.token.tokenizer': 'keyword',
           'analysis.analyzer.token.filter': ['token'],
           'analysis.analyzer.mapped.tokenizer': 'keyword', 'analysis.analyzer.mapped.char_filter': ['mapped'],
           'analysis.analyzer.replaced.tokenizer': 'keyword', 'analysis.analyzer.replaced.char_filter': ['replaced'],
           'analysis.analyzer.words.tokenizer': 'standard', 'analysis.analyzer.words.char_filter': ['mapped']}"""
              .formatted("b".repeat(100)));

  @ParameterizedTest
  @ValueSource(strings = {"normalized", "mapped", "replaced", "token"})
  void refusesAValueThatACharFilterMultiplies(String field) {
    assertRefusal(
        () -> validateWrite(INDEX, null, "{'" + field + "':'" + "a".repeat(200_000) + "'}"),
        "[document.max_indexing_memory]",
        "field is [" + field + "]");
    assertThat(
            validateWrite(INDEX, null, "{'" + field + "':'" + "a".repeat(300) + "'}")
                .mapping()
                .fields())
        .containsKey(field);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 100_000})
  void marksAStoredListingSold(int wordCount) {
    String words = "'words':'" + "a ".repeat(wordCount) + "'}";
    assertThat(
            validateWrite(
                    INDEX, "{'status':'active'," + words, "{'status':'sold','sold_at':1," + words)
                .mapping()
                .fields())
        .containsKey("sold_at");
  }
}
