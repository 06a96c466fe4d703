package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.state.index.IndexMetadata;

/** A new index has no index analyzer in which a phrase can miss a text because of its synonyms. */
class PhraseSupportTest {
  private static final String TITLE = "{'properties':{'title':{'type':'text','analyzer':'chain'}}}";

  private final SchemaValidator validator = new SchemaValidator(SCHEMAS, _ -> Query.MATCH_ALL);

  @ParameterizedTest
  @CsvSource({
    "flat shingle, flat, shingle",
    "graph flatten_graph pairs, graph, pairs",
    "words graph stop shingle, graph, shingle",
    "graph words shingle, graph, shingle",
    "words unique, words, unique",
    "graph lowercase unique, graph, unique"
  })
  void refusesAChainOnlyInANewIndex(String filters, String synonymFilter, String laterFilter) {
    IndexMetadata index = createIndex(TITLE, "chain", filters);

    assertRefusal(
        () -> validator.validateIndex(index),
        "analyzer [chain]",
        "filter [" + synonymFilter + "]",
        "filter [" + laterFilter + "]");
    validator.validateIndex(toVersion4(index));
    assertThat(toVersion4(index).hasOutdatedAnalysis()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"words shingle", "unique graph", "graph stacked", "empty unique", "stop shingle"})
  void acceptsAChainThatKeepsThePositionsOfAPhrase(String filters) {
    validator.validateIndex(createIndex(TITLE, "chain", filters));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          default | {}
          chain   | {'properties':{'a':{'type':'keyword','fields':{'b':{'type':'text','analyzer':'chain'}}}}}
          chain   | {'properties':{'a':{'type':'search_as_you_type','analyzer':'chain'}}}
          chain   | {'dynamic_templates':[{'all':{'mapping':{'type':'text','analyzer':'chain'}}}]}
          chain   | {'dynamic_templates':[{'all':{'mapping':{'type':'text','analyzer':'simple','fields':{'b':{'type':'text','analyzer':'chain'}}}}}]}
          """)
  void refusesEachUseThatIndexesPositions(String analyzer, String mapping) {
    assertRefusal(
        () -> validator.validateIndex(createIndex(mapping, analyzer, "graph unique")),
        "analyzer [" + analyzer + "]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'properties':{'a':{'type':'text','analyzer':'simple','search_analyzer':'chain'}}}",
        "{'properties':{'a':{'type':'text','analyzer':'chain','index_options':'freqs'}}}",
        "{'properties':{'a':{'type':'text','analyzer':'chain','index':false}}}",
        "{'dynamic_templates':[{'all':{'mapping':{'type':'text','analyzer':'chain','index_options':'docs'}}}]}",
        "{'dynamic_templates':[{'all':{'mapping':{'type':'text','analyzer':'{name}'}}}]}"
      })
  void acceptsEachOtherUse(String mapping) {
    validator.validateIndex(createIndex(mapping, "chain", "graph unique"));
  }

  private static IndexMetadata createIndex(String mapping, String analyzer, String filters) {
    return TestSchemas.createIndex(
        mapping,
        """
        {'analysis.filter.flat.type':'%3$s', 'analysis.filter.flat.synonyms':['hp, cell phone'],
         'analysis.filter.graph.type':'synonym_graph', 'analysis.filter.graph.synonyms':['hp, cell phone'],
         'analysis.filter.words.type':'synonym_graph', 'analysis.filter.words.synonyms':['sofa, couch'],
         'analysis.filter.empty.type':'synonym_graph', 'analysis.filter.empty.synonyms':['# no rule'],
         'analysis.filter.pairs.type':'shingle', 'analysis.filter.pairs.output_unigrams':false,
         'analysis.filter.stacked.type':'unique', 'analysis.filter.stacked.only_on_same_position':true,
         'analysis.analyzer.%1$s.tokenizer':'standard', 'analysis.analyzer.%1$s.filter':['%2$s']}"""
            .formatted(
                analyzer,
                filters.replace(" ", "','"),
                // Health lists every earlier index that defines the type synonym.
                filters.startsWith("flat") ? "synonym" : "synonym_graph"));
  }

  private static IndexMetadata toVersion4(IndexMetadata index) {
    return new IndexMetadata(
        index.uuid(), index.name(), 1, 0, index.settings(), index.mapping(), index.aliases(), 4);
  }
}
