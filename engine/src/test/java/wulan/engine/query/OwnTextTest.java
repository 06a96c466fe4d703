package wulan.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.dsl.query.QueryParser;
import wulan.engine.analysis.TokenGraph;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.rest.admin.SettingsJson;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;

/** A text finds the document that has it, and its words stay required, in any chain of filters. */
class OwnTextTest {
  private static final int CHAIN_COUNT = Integer.getInteger("wulan.chains", 120);
  private static final String DEFINITION =
      """
      {'settings': {'number_of_shards': 1, 'analysis': {
         'filter': {
           'typing_stop': {'type': 'stop', 'remove_trailing': false},
           'long': {'type': 'length', 'min': 3},
           'parts': {'type': 'word_delimiter_graph', 'catenate_all': true},
           'stacked_parts': {'type': 'word_delimiter', 'preserve_original': true},
           'unique_stem': {'type': 'unique', 'only_on_same_position': true},
           'compounds': {'type': 'dictionary_decompounder', 'word_list': ['phone', 'shirt']},
           'bigrams': {'type': 'shingle', 'output_unigrams': false, 'output_unigrams_if_no_shingles': true},
           'grams': {'type': 'common_grams', 'common_words': ['of', 'red']},
           'prefixes': {'type': 'edge_ngram', 'min_gram': 2, 'max_gram': 4},
           'branches': {'type': 'multiplexer', 'filters': ['porter_stem', 'stop, reverse']},
           'graph': {'type': 'synonym_graph', 'lenient': true, 'synonyms': [%1$s]},
           'flat': {'type': 'synonym', 'lenient': true, 'synonyms': [%1$s]},
           'second': {'type': 'synonym_graph', 'lenient': true, 'synonyms': ['phone, telephone', 'red, dark pink']},
           'forked': {'type': 'multiplexer', 'filters': ['graph']},
           'wide': {'type': 'synonym_graph', 'synonyms': ['cell phone, mobile hand set']},
           'mapped': {'type': 'synonym_graph', 'synonyms': ['tv => television', 'in => in, inch']}},
         'analyzer': {'indexing': {'tokenizer': 'whitespace', 'filter': [%2$s]},
                      'searching': {'tokenizer': 'whitespace', 'filter': [%3$s]}}}},
       'mappings': {'properties': {'id': {'type': 'keyword'},
         'title': {'type': '%4$s', 'analyzer': 'indexing', 'search_analyzer': '%5$s'}}}}
      """;
  private static final String RULES =
      "'inch, in', 'information technology, it', 'tshirt, t-shirt, tee', 'hp, cell phone',"
          + " 'sofa, couch', 'usb c, type c, usbc', 'lamp, source of light'";
  private static final List<String> SYNONYM_FILTERS = List.of("graph", "graph", "flat", "second");
  private static final List<String> OTHER_FILTERS =
      splitWords(
          "stop stop stop typing_stop long parts stacked_parts word_delimiter word_delimiter_graph"
              + " flatten_graph unique unique_stem compounds shingle bigrams grams prefixes branches"
              + " porter_stem keyword_repeat lowercase phonetic");
  private static final List<String> WORDS =
      List.of(
          ("inch,in,it,information technology,tshirt,t-shirt,hp,cell phone,phone,sofa,usb c,usbc,lamp,"
                  + "source of light,of,the,for,red,cases,wi-fi,x")
              .split(","));
  private static final List<String> QUERIES =
      List.of(
          "{'match_phrase': {'title': '%s'}}",
          "{'match_phrase': {'title': {'query': '%s', 'slop': 1}}}",
          "{'match_phrase_prefix': {'title': {'query': '%s', 'max_expansions': 100}}}",
          "{'match': {'title': '%s'}}",
          "{'match': {'title': {'query': '%s', 'operator': 'and'}}}",
          "{'match': {'title': {'query': '%s', 'minimum_should_match': '100%%'}}}",
          "{'match_bool_prefix': {'title': {'query': '%s', 'operator': 'and'}}}",
          "{'query_string': {'query': 'id:none OR title:(%s)', 'default_operator': 'and'}}",
          "{'query_string': {'query': '%s', 'default_field': 'title', 'minimum_should_match': '100%%'}}");

  @TempDir Path directory;
  private int analysisVersion =
      Integer.getInteger("wulan.analysisVersion", IndexMetadata.LATEST_ANALYSIS_VERSION);

  @Test
  void findsItsOwnTextInRandomChains() throws IOException {
    List<String> misses = new ArrayList<>();
    int searchCount = 0;
    for (int seed = 0; seed < CHAIN_COUNT; seed++) {
      Random random = new Random(seed);
      List<String> filters = createRandomChain(random);
      List<String> indexFilters = new ArrayList<>(filters);
      if (random.nextInt(3) > 0) {
        indexFilters.removeAll(SYNONYM_FILTERS);
      }
      ObjectNode definition = createDefinition(indexFilters, filters, "text");
      List<String> titles =
          selectSearchableTitles(
              definition,
              Stream.generate(() -> String.join(" ", pickElements(random, WORDS, 4)))
                  .limit(12)
                  .distinct()
                  .toList());
      try (LocalIndices indices = createIndices("chain" + seed, definition, titles)) {
        for (String title : titles) {
          for (String query : QUERIES) {
            searchCount++;
            JsonNode response = runSearch(indices, query.formatted(title));
            if (!listIds(response).contains(title) && !exceedsClauseLimit(response)) {
              misses.add(indexFilters + " " + filters + " " + query.formatted(title));
            }
          }
        }
      }
    }
    assertThat(misses).isEmpty();
    assertThat(searchCount).isGreaterThan(CHAIN_COUNT * QUERIES.size() * 6);
  }

  /** The analyzer without the synonyms decides which documents have the text's words. */
  @Test
  void neitherLosesNorIgnoresAWordThroughSearchSynonyms() throws IOException {
    List<String> errors = new ArrayList<>();
    for (int seed = 0; seed < CHAIN_COUNT; seed++) {
      Random random = new Random(seed);
      List<String> filters = createRandomChain(random);
      List<String> indexFilters = new ArrayList<>(filters);
      indexFilters.removeAll(SYNONYM_FILTERS);
      ObjectNode definition = createDefinition(indexFilters, filters, "text");
      for (int round = 0; round < 3; round++) {
        List<String> words = new ArrayList<>(pickElements(random, WORDS, 4));
        String text = String.join(" ", words);
        String longer = "qqq " + text + " vvv";
        String omittedWord = words.set(random.nextInt(words.size()), "zzz");
        String different = String.join(" ", words);
        List<String> titles = selectSearchableTitles(definition, List.of(longer, different));
        try (LocalIndices indices = createIndices(seed + "-" + round, definition, titles)) {
          // The type synonym puts the further words of a synonym beside the text's next words.
          boolean hasSynonymOfWord =
              filters.contains("flat")
                  || listIds(runSearch(indices, QUERIES.get(3).formatted(omittedWord)))
                      .contains(different);
          for (String template :
              List.of(
                  "{'match_phrase': {'title': {'query': '%s', 'analyzer': '%s'}}}",
                  "{'match': {'title': {'query': '%s', 'analyzer': '%s', 'operator': 'and'}}}")) {
            JsonNode plain = runSearch(indices, template.formatted(text, "indexing"));
            String query = template.formatted(text, "searching");
            JsonNode response = runSearch(indices, query);
            if (listIds(plain).contains(longer)
                && !listIds(response).contains(longer)
                && !exceedsClauseLimit(response)) {
              errors.add(filters + " " + query + " misses " + longer);
            }
            if (!hasSynonymOfWord
                && !listIds(plain).isEmpty()
                && !listIds(plain).contains(different)
                && listIds(response).contains(different)) {
              errors.add(filters + " " + query + " finds " + different);
            }
          }
        }
      }
    }
    assertThat(errors).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      stop                      | graph stop                  | and    | inch nails                   | 2 inch nails                 | copper nails
      stop                      | flat stop                   | and    | inch nails                   | 2 inch nails                 | copper nails
      stop                      | graph stop                  | phrase | information technology books | information technology books | cooking books
      stop long                 | graph stop long             | and    | inch nails                   | 2 inch nails                 | copper nails
      stop                      | graph stop                  | and    | in nails                     | copper nails                 | 2 inch screws
      stop                      | mapped stop                 | and    | in nails                     | nails in box                 | 2 inch screws
      flat stop word_delimiter  | flat stop word_delimiter    | phrase | stand for monitor            | stand for monitor            | stand monitor
      graph stop flatten_graph  | graph stop flatten_graph    | phrase | stand of the year            | stand of the year            | stand year
      word_delimiter_graph      | graph word_delimiter_graph  | and    | red tshirt                   | tshirt in red                | red hat
      lowercase                 | graph second                | and    | black hp case                | black case for hp            | black case
      stop unique_stem          | stop graph unique_stem      | phrase | cover for sofa               | cover for couch              | cover sofa
      compounds                 | flat compounds              | and    | case hp                      | hp case                      | case
      shingle                   | graph shingle               | and    | big sofa bed                 | bed and big sofa             | big bed
      keyword_repeat word_delimiter bigrams flat | keyword_repeat word_delimiter bigrams flat | phrase | usb c | usb c                   | red
      graph                     | graph                       | phrase | usb c charger                | new usb c charger            | usb c wall charger
      prefixes long             | graph prefixes long         | and    | wooden chair                 | wooden chair                 | steel chair
      lowercase                 | forked                      | and    | big hp case                  | big hp case                  | big case
      lowercase                 | forked                      | phrase | big hp case                  | big hp case                  | big case
      graph flatten_graph       | lowercase                   | phrase | big lamp shade               | big lamp shade               | big shade
      lowercase                 | mapped                      | and    | big tv                       | big television               | big tv
      stop word_delimiter_graph | graph stop word_delimiter_graph | and    | it                           | information technology       | information
      stop unique               | graph stop unique           | and    | it                           | information technology       | technology
      long word_delimiter       | graph long word_delimiter   | and    | hp                           | cell phone                   | phone
      stop                      | flat stop                   | and    | it                           | information technology       | information
      stop                      | flat stop                   | and    | it                           | information technology       | technology
      stop                      | forked stop                 | and    | it                           | information technology       | information
      stop                      | graph stop flatten_graph    | and    | lamp                         | source of light              | source
      unique typing_stop        | unique flat graph typing_stop | and  | in                           | in                           | nails
      porter_stem               | graph                       | and    | sofa covers                  |                              | sofa covers
      """)
  void findsOnlyTheExpectedTitle(
      String indexFilters,
      String searchFilters,
      String queryType,
      String text,
      String expectedTitle,
      String otherTitle)
      throws IOException {
    List<String> expectedTitles = Stream.ofNullable(expectedTitle).toList();
    try (LocalIndices indices =
        createIndices(
            "index",
            createDefinition(splitWords(indexFilters), splitWords(searchFilters), "text"),
            Stream.concat(expectedTitles.stream(), Stream.of(otherTitle)).toList())) {
      String query = QUERIES.get(queryType.equals("phrase") ? 0 : 4).formatted(text);
      JsonNode response = runSearch(indices, query);

      assertThat(listIds(response)).as("%s", response).isEqualTo(expectedTitles);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "wide flatten_graph, wide flatten_graph",
    "wide flatten_graph, lowercase",
    "wide, wide",
    "porter_stem wide flatten_graph, porter_stem wide"
  })
  void findsAPhraseThatStartsInsideAnIndexedSynonym(String indexFilters, String searchFilters)
      throws IOException {
    ObjectNode definition =
        createDefinition(splitWords(indexFilters), splitWords(searchFilters), "text");
    List<String> titles =
        List.of(
            "cell phone case",
            "phone case",
            "phone and case",
            "cell phone and case",
            "phone set case");
    try (LocalIndices indices = createIndices("index", definition, titles)) {
      for (String query :
          List.of(QUERIES.get(0).formatted("phone case"), QUERIES.get(2).formatted("phone ca"))) {
        assertThat(listIds(runSearch(indices, query)))
            .containsExactlyInAnyOrder("cell phone case", "phone case");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "graph flatten_graph",
        "graph",
        "wide flatten_graph",
        "graph stop flatten_graph",
        "graph porter_stem flatten_graph",
        "flat"
      })
  void findsEveryPhraseOfATextWithIndexedSynonyms(String filters) throws IOException {
    ObjectNode definition = createDefinition(splitWords(filters), splitWords(filters), "text");
    Random random = new Random(1);
    List<String> phrases =
        List.of(
            "usb c",
            "type c",
            "cell phone",
            "mobile hand set",
            "source of light",
            "information technology",
            "hp",
            "lamp",
            "red",
            "cases");
    List<String> titles =
        Stream.generate(() -> String.join(" ", pickElements(random, phrases, 3)))
            .distinct()
            .limit(60)
            .toList();
    List<String> misses = new ArrayList<>();
    try (LocalIndices indices = createIndices("index", definition, titles)) {
      for (String title : titles) {
        List<String> words = splitWords(title);
        for (int start = 0; start < words.size(); start++) {
          for (int end = start + 2; end <= words.size(); end++) {
            String text = String.join(" ", words.subList(start, end));
            String query =
                "{'bool': {'must': [%s, {'term': {'id': '%s'}}]}}"
                    .formatted(QUERIES.get(0).formatted(text), title);
            if (listIds(runSearch(indices, query)).isEmpty()) {
              misses.add(text + " misses " + title);
            }
          }
        }
      }
    }
    assertThat(misses).isEmpty();
  }

  @Test
  void findsItsOwnTextInTheShinglesOfAField() throws IOException {
    String title = "big hp case for usb c";
    ObjectNode definition =
        createDefinition(List.of("stop"), List.of("graph", "stop"), "search_as_you_type");
    try (LocalIndices indices = createIndices("index", definition, List.of(title, "big case"))) {
      for (String field : List.of("title._2gram", "title._3gram")) {
        for (String query : List.of(QUERIES.get(0), QUERIES.get(4))) {
          assertThat(listIds(runSearch(indices, query.replace("title", field).formatted(title))))
              .containsExactly(title);
        }
      }
    }
  }

  @Test
  void keepsNoStateOfATrailingStopFilterBetweenTexts() throws IOException {
    ObjectNode definition =
        createDefinition(List.of("lowercase"), List.of("graph", "typing_stop"), "text");
    try (LocalIndices indices = createIndices("index", definition, List.of("desk", "the chair"))) {
      String query = QUERIES.get(3);

      assertThat(listIds(runSearch(indices, query.formatted("the desk")))).containsExactly("desk");
      assertThat(listIds(runSearch(indices, query.formatted("desk")))).containsExactly("desk");
      assertThat(listIds(runSearch(indices, query.formatted("bed the"))))
          .containsExactly("the chair");
      assertThat(listIds(runSearch(indices, query.formatted("bed the ")))).isEmpty();
    }
  }

  @Test
  void requiresEachWordOfASynonymBeforeATrailingStopWord() throws IOException {
    ObjectNode definition = createDefinition(List.of("stop"), List.of("flat", "stop"), "text");
    definition
        .withObject("/settings/analysis/filter/flat")
        .putArray("synonyms")
        .add("nyc, new york city, new york");
    try (LocalIndices indices =
        createIndices("trailing", definition, List.of("new bike", "new york bike"))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(4).formatted("bike nyc for"))))
          .doesNotContain("new bike");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "stop, flat stop, bike nyc for",
    "stop, flat stop, nyc for bike",
    "stop, flat stop, for nyc of the bike",
    "stop, stop flat, bike nyc for",
    "stop porter_stem, flat stop porter_stem, bikes nyc for",
    "long, flat long, bike nyc x",
    "lowercase, flat, nyc bike",
    "flat stop, flat stop, bike nyc for",
    "flat, flat, nyc bike"
  })
  void requiresEachWordOfAFlatSynonymAndOfTheText(
      String indexFilters, String searchFilters, String text) throws IOException {
    ObjectNode definition =
        createDefinition(splitWords(indexFilters), splitWords(searchFilters), "text");
    definition
        .withObject("/settings/analysis/filter/flat")
        .putArray("synonyms")
        .add("nyc, new york city, new york");
    List<String> titles =
        List.of("new bike", "york bike", "new york city", "nyc", "new york bike", "bike nyc");
    try (LocalIndices indices = createIndices("flat", definition, titles)) {
      for (String query : QUERIES.subList(4, QUERIES.size())) {
        assertThat(listIds(runSearch(indices, query.formatted(text))))
            .as(query)
            .containsExactlyInAnyOrder("new york bike", "bike nyc");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"hp", "cheap hp", "cell phone", "mobile hand set", "mobile hand set cheap"})
  void findsEachAlternativeOfAFlatSearchSynonym(String text) throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("flat"), "text");
    List<String> titles = List.of("hp", "ponsel", "cell phone", "mobile hand set");
    setFlatRules(definition, String.join(",", titles));
    try (LocalIndices indices = createIndices("flat", definition, titles)) {
      for (String query :
          List.of(
              QUERIES.get(3),
              "{'match_bool_prefix': {'title': '%s'}}",
              "{'query_string': {'query': '%s', 'default_field': 'title'}}",
              "{'multi_match': {'query': '%s', 'type': 'cross_fields', 'fields': ['title']}}")) {
        assertThat(listIds(runSearch(indices, query.formatted(text))))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(titles);
      }
    }
  }

  @Test
  void findsATitleWithOneWordOfAFlatSearchSynonym() throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("flat"), "text");
    setFlatRules(definition, "sepeda gunung, mountain bike", "tv, television set");
    try (LocalIndices indices = createIndices("word", definition, List.of("sepeda lipat"))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(3).formatted("sepeda gunung tv"))))
          .containsExactly("sepeda lipat");
    }
  }

  @Test
  void countsEachWordOfATextWithAFlatSynonymOnce() throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("flat"), "text");
    setFlatRules(definition, "hp, ponsel, telepon genggam");
    try (LocalIndices indices = createIndices("long", definition, List.of("ponsel"))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(3).formatted("murah ".repeat(900) + "hp"))))
          .containsExactly("ponsel");
    }
  }

  @Test
  void requiresNoSynonymOfAStopWordInAQueryString() throws IOException {
    ObjectNode definition = createDefinition(List.of("last"), List.of("flat", "last"), "text");
    setFlatRules(definition, "it, information technology, ict");
    definition.withObject("/settings/analysis/filter/last").put("type", "stop");
    String query = "{'query_string': {'query': 'it AND jobs', 'default_field': 'title'}}";
    try (LocalIndices indices = createIndices("stop", definition, List.of("it jobs"))) {
      assertThat(listIds(runSearch(indices, query))).containsExactly("it jobs");
    }
  }

  @Test
  @ExpectedToFail("each synonym of one word is a clause beside its wrong path")
  void countsEachFlatSynonymOnce() throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("flat"), "text");
    setFlatRules(
        definition,
        IntStream.range(0, 18)
            .mapToObj(number -> ", word" + number)
            .collect(Collectors.joining("", "hp, telepon genggam", "")));
    String clauses = String.join(",", Collections.nCopies(30, QUERIES.get(3).formatted("hp")));
    try (LocalIndices indices = createIndices("many", definition, List.of("hp"))) {
      assertThat(listIds(runSearch(indices, "{'bool': {'should': [" + clauses + "]}}")))
          .containsExactly("hp");
    }
  }

  @Test
  void keepsTheGraphIfALaterFilterChangesAnotherWord() throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("flat", "last"), "text");
    setFlatRules(definition, "hp, telepon genggam");
    definition.withObject("/settings/analysis/filter/last").put("type", "word_delimiter");
    List<String> titles = List.of("telepon genggam a 52", "telepon a 52");
    try (LocalIndices indices = createIndices("other", definition, titles)) {
      assertThat(listIds(runSearch(indices, QUERIES.get(0).formatted("hp a52"))))
          .containsExactly("telepon genggam a 52");
    }
  }

  @Test
  @ExpectedToFail("the second graph filter gets stacked tokens, and moves the original word")
  void findsAPhraseThatTwoFlatFiltersHaveIndexed() throws IOException {
    List<String> filters = List.of("flat", "last");
    ObjectNode definition = createDefinition(filters, filters, "text");
    setFlatRules(definition, "hp, telepon genggam");
    definition
        .withObject("/settings/analysis/filter/last")
        .put("type", "synonym")
        .putArray("synonyms")
        .add("telepon, pesawat telepon");
    try (LocalIndices indices =
        createIndices("indexed", definition, List.of("jual telepon genggam bekas"))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(0).formatted("jual telepon")))).hasSize(1);
    }
  }

  @Test
  void findsTheSynonymsOfTwoFlatFiltersThatShareAWord() throws IOException {
    try (LocalIndices indices = createIndicesWithTwoFlatFilters("telepon genggam")) {
      for (String query : List.of(QUERIES.get(0), QUERIES.get(3), QUERIES.get(4))) {
        assertThat(listIds(runSearch(indices, query.formatted("hp")))).as(query).hasSize(1);
      }
    }
  }

  @Test
  @ExpectedToFail("the tokens of two synonym filters have a path with only the first word")
  void requiresEachWordOfTheSynonymsOfTwoFlatFilters() throws IOException {
    try (LocalIndices indices = createIndicesWithTwoFlatFilters("telepon")) {
      assertThat(listIds(runSearch(indices, QUERIES.get(4).formatted("hp")))).isEmpty();
    }
  }

  private LocalIndices createIndicesWithTwoFlatFilters(String title) throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("first", "flat"), "text");
    setFlatRules(definition, "telepon genggam, hp");
    definition
        .withObject("/settings/analysis/filter/first")
        .put("type", "synonym")
        .putArray("synonyms")
        .add("hp, ponsel");
    return createIndices("two", definition, List.of(title));
  }

  @Test
  void keepsEarlierInnerHitsIfAKnnFilterExceedsTheClauseLimit() {
    ObjectNode definition = createDefinition(List.of(), List.of("graph"), "text");
    ObjectNode properties = definition.withObject("/mappings/properties");
    properties.putObject("vector").put("type", "knn_vector").put("dimension", 2);
    properties.putObject("offers").put("type", "nested");
    String search =
        """
        {'bool': {'must': [
          {'nested': {'path': 'offers', 'query': {'match_all': {}}, 'inner_hits': {}}},
          {'knn': {'vector': {'vector': [1, 1], 'k': 1,
            'filter': {'bool': {'must': [%s, {'term': {'id': 'a'}}]}}}}}]}}"""
            .formatted(QUERIES.get(1).formatted("hp ".repeat(10)));
    QueryCompiler compiler =
        new QueryCompiler(null, createSchema(definition), 0)
            .setKnnScope(new KnnScope(null, 0, true));

    assertThat(
            compiler
                .collectFetchClauses(QueryParser.parseQuery(parseJson(search)), null)
                .innerHitsQueries())
        .hasSize(1);
  }

  @Test
  void requiresEachWordOfAFlatSearchSynonymInAPhrase() throws IOException {
    List<String> titles = List.of("cell case", "cell phone", "cell phone case", "hp case");
    try (LocalIndices indices =
        createIndices("flat", createDefinition(List.of(), List.of("flat"), "text"), titles)) {
      assertThat(listIds(runSearch(indices, QUERIES.get(0).formatted("hp case"))))
          .containsExactlyInAnyOrder("cell phone case", "hp case");
    }
  }

  @Test
  void requiresEachWordOfAPhraseWithAFlatIndexSynonym() throws IOException {
    ObjectNode definition = createDefinition(List.of("flat"), List.of("flat"), "text");
    definition
        .withObject("/settings/analysis/filter/flat")
        .putArray("synonyms")
        .add("nyc, new york city, new york");
    List<String> titles = List.of("nyc bike", "new york bike", "new york city", "nyc apartment");
    try (LocalIndices indices = createIndices("flat", definition, titles)) {
      for (String query : QUERIES.subList(0, 3)) {
        assertThat(listIds(runSearch(indices, query.formatted("nyc bike"))))
            .as(query)
            .containsExactlyInAnyOrder("nyc bike", "new york bike");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void requiresAdjacentWordsOfAPhraseWithAFlatIndexSynonym(int version) throws IOException {
    analysisVersion = version;
    ObjectNode definition = createDefinition(List.of("flat"), List.of("flat"), "text");
    definition
        .withObject("/settings/analysis/filter/flat")
        .putArray("synonyms")
        .add("nyc, new york city, new york");
    List<String> titles =
        List.of("nyc bike", "new york city bike", "nyc apartment with a red bike");
    try (LocalIndices indices = createIndices("flat", definition, titles)) {
      assertThat(listIds(runSearch(indices, QUERIES.get(0).formatted("nyc bike"))))
          .containsExactlyInAnyOrder("nyc bike", "new york city bike");
    }
  }

  /** Without a search synonym, the index alone has to supply the alternatives. */
  @ParameterizedTest
  @ValueSource(strings = {"flat", "lowercase"})
  void findsNoPhraseAcrossAWordBesideAFlatIndexSynonym(String searchFilter) throws IOException {
    ObjectNode definition = createDefinition(List.of("flat"), List.of(searchFilter), "text");
    List<String> titles =
        List.of("hp case", "cell phone case", "hp red case", "cell phone red case");
    try (LocalIndices indices = createIndices("flat", definition, titles)) {
      for (String text : List.of("hp case", "cell phone case", "phone case")) {
        for (String query : List.of(QUERIES.get(0), QUERIES.get(2))) {
          assertThat(listIds(runSearch(indices, query.formatted(text))))
              .as(query.formatted(text))
              .containsExactlyInAnyOrder("hp case", "cell phone case");
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Such an index has every term and position of [cell phone case] for [hp red case].",
      withExceptions = AssertionError.class)
  void findsNoPhraseAcrossAWordInAnIndexOfAnalysisVersion4() throws IOException {
    analysisVersion = 4;

    findsNoPhraseAcrossAWordBesideAFlatIndexSynonym("flat");
  }

  @ParameterizedTest
  @ValueSource(strings = {"graph flatten_graph", "flat"})
  void findsAPhraseThatStartsInsideAnyOfManyIndexedSynonyms(String filters) throws IOException {
    ObjectNode definition = createDefinition(splitWords(filters), splitWords(filters), "text");
    ArrayNode rules =
        definition
            .withObject("/settings/analysis/filter/" + splitWords(filters).getFirst())
            .putArray("synonyms");
    for (int number = 0; number < 1500; number++) {
      rules.add("model%1$d pro, model%1$d professional edition%1$d series".formatted(number));
    }
    List<String> titles =
        List.of(
            "pro max",
            "model7 pro max",
            "model1400 pro max",
            "pro edition7 series max",
            "model7 pro red max");
    try (LocalIndices indices = createIndices("many", definition, titles)) {
      for (String query : List.of(QUERIES.get(0), QUERIES.get(2))) {
        assertThat(listIds(runSearch(indices, query.formatted("pro max"))))
            .containsExactlyInAnyOrderElementsOf(titles.subList(0, 3));
      }
    }
  }

  @Test
  void keepsTheWordsOfASloppyPhraseCloseIfItsPathsExceedTheClauseLimit() throws IOException {
    ObjectNode definition = createDefinition(List.of(), List.of("flat"), "text");
    definition
        .withObject("/settings/analysis/filter/flat")
        .putArray("synonyms")
        .add("hp, cell phone")
        .add("a, b, c, d, e");
    List<String> titles =
        List.of(
            "cell phone case b c d x e a", "hp case a a a a a", "cell phone a a a a a x x case");
    try (LocalIndices indices = createIndices("sloppy", definition, titles)) {
      assertThat(listIds(runSearch(indices, QUERIES.get(1).formatted("hp case a a a a a"))))
          .containsExactlyInAnyOrderElementsOf(titles.subList(0, 2));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "branches, graph flat branches, sofa phone lamp",
    "long keyword_repeat, graph flat long keyword_repeat, in usb c"
  })
  void answersAPhraseWhoseSynonymGraphExceedsTheClauseLimit(
      String indexFilters, String searchFilters, String text) throws IOException {
    ObjectNode definition =
        createDefinition(splitWords(indexFilters), splitWords(searchFilters), "text");
    try (LocalIndices indices = createIndices("paths", definition, List.of(text, "red"))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(1).formatted(text)))).containsExactly(text);
    }
  }

  @ParameterizedTest
  @CsvSource({"lowercase, 4", "lowercase, 5", "flat, 4", "flat, 5"})
  void answersAPhraseOfManyWordsWithEnclosedSynonyms(String indexFilter, int version)
      throws IOException {
    analysisVersion = version;
    String text = "ny ac ny ac ny ac ny";
    List<String> titles =
        List.of(text, "ny ac ny ac red red red red red red red red ny ac ny", "ny ac ny");
    try (LocalIndices indices =
        createIndices("enclosed", createEnclosedDefinition(indexFilter), titles)) {
      for (String query : QUERIES.subList(0, 3)) {
        JsonNode response = runSearch(indices, query.formatted(text));
        assertThat(listIds(response)).as("%s: %s", query, response).containsExactly(text);
      }
    }
  }

  /** Each phrase has 1,024 paths, which is within the clause limit of one compilation. */
  @ParameterizedTest
  @CsvSource({"1, 900", "20, 1"})
  void limitsTheExpandedTermsOfAllPhrasesOfASearch(int queryCount, int wordCount) {
    ObjectNode definition = createDefinition(List.of(), List.of("graph"), "text");
    QueryCompiler compiler = QueryCompiler.createForSavedQuery(createSchema(definition), 0);
    String phrase = QUERIES.get(1).formatted("hp ".repeat(10) + "x ".repeat(wordCount));
    var query = QueryParser.parseQuery(parseJson(phrase));
    long[] termCount = {0};

    for (int i = 0; i < queryCount; i++) {
      compiler
          .compileQuery(query)
          .visit(
              new QueryVisitor() {
                @Override
                public void consumeTerms(Query leaf, Term... terms) {
                  termCount[0] += terms.length;
                }
              });
    }

    assertThat(termCount[0]).isBetween(1L, 30_000L);
  }

  @Test
  void answersALongSloppyPhraseWithManySynonyms() throws IOException {
    String text = "hp ".repeat(10) + "x ".repeat(200) + "case";
    ObjectNode definition = createDefinition(List.of(), List.of("graph"), "text");
    try (LocalIndices indices = createIndices("long", definition, List.of(text, "hp x case"))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(1).formatted(text)))).containsExactly(text);
    }
  }

  @Test
  void answersPhrasesThatExceedTheClauseLimitOnlyTogether() throws IOException {
    String text = "ny ac ny ac ny";
    String phrase = QUERIES.get(1).formatted(text);
    String query = "{'dis_max': {'queries': [%s, %s]}}".formatted(phrase, phrase.replace("1", "2"));
    try (LocalIndices indices =
        createIndices("together", createEnclosedDefinition("lowercase"), List.of(text, "ny ac"))) {
      assertThat(listIds(runSearch(indices, query))).containsExactly(text);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unified", "plain"})
  void highlightsAPhraseWhosePathsExceedTheClauseLimit(String highlighter) throws IOException {
    String words = "ny air conditioner york ac ny ac new york city bike";
    try (LocalIndices indices =
        createIndices(
            "highlight",
            createEnclosedDefinition("lowercase"),
            List.of("ac x x x " + words + " x x x ac"))) {
      for (String query : QUERIES.subList(0, 3)) {
        JsonNode response =
            indices.runSearch(
                parseJson(
                    "{'query': %s, 'highlight': {'type': '%s', 'number_of_fragments': 0, 'fields': {'title': {}}}}"
                        .formatted(
                            query.formatted(
                                "ny ac ny ac ny ac ny "
                                    + (query.contains("prefix") ? "bi" : "bike")),
                            highlighter)),
                false);
        assertThat(response.at("/hits/hits/0/highlight/title/0").asText())
            .as("%s: %s", query, response)
            .isEqualTo("ac x x x " + words.replaceAll("\\w+", "<em>$0</em>") + " x x x ac");
      }
    }
  }

  @Test
  void findsItsOwnTextWithASlopIfIndexedSynonymsRepeatATerm() throws IOException {
    List<String> filters = List.of("flat", "keyword_repeat", "porter_stem", "remove_duplicates");
    ObjectNode definition = createDefinition(filters, filters.subList(1, filters.size()), "text");
    setFlatRules(definition, "s0, case case, red case", "s1, cars cars, york cell york");
    String text = "s1 the red case s0 s1 the";
    try (LocalIndices indices = createIndices("repeated", definition, List.of(text))) {
      String query = "{'match_phrase': {'title': {'query': '%s', 'slop': 2}}}".formatted(text);

      assertThat(listIds(runSearch(indices, query))).containsExactly(text);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"hp nyc for nyc hp", "nyc cheap york nyc cheap"})
  void findsItsOwnTextWithASlopIfOneAlternativeRepeatsATerm(String text) throws IOException {
    assertFindsText("flat stop", "flat stop", QUERIES.get(1).formatted(text), text);
  }

  @Test
  void takesTheLastWordOfTheTextAsThePrefixIfASynonymExtendsPastIt() throws IOException {
    analysisVersion = 4;
    String filters = "flat stop flatten_graph";

    assertFindsText(filters, filters, QUERIES.get(2).formatted("it york chea"), "it york cheap");
  }

  @Test
  @ExpectedToFail(
      value =
          "The index lacks the gap of a stop word before a synonym, which the phrase only starts.",
      withExceptions = AssertionError.class)
  void findsAPhraseThatEndsInsideASynonymAfterAStopWord() throws IOException {
    assertFindsText(
        "stop flat", "stop flat", QUERIES.get(0).formatted("red for cell"), "red for cell phone");
  }

  @Test
  @ExpectedToFail(
      value = "Without its last word, the synonym has another one, which moves the prefix.",
      withExceptions = AssertionError.class)
  void findsAPrefixInsideASynonymThatEnclosesAnother() throws IOException {
    assertFindsText(
        "flat", "lowercase", QUERIES.get(2).formatted("hp new york cit"), "hp new york city");
  }

  private void assertFindsText(
      String indexFilters, String searchFilters, String query, String title) throws IOException {
    ObjectNode definition =
        createDefinition(splitWords(indexFilters), splitWords(searchFilters), "text");
    setFlatRules(
        definition, "nyc, new york city, york", "hp, cell phone", "it, information technology");
    try (LocalIndices indices = createIndices("text", definition, List.of(title))) {
      assertThat(listIds(runSearch(indices, query))).containsExactly(title);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, flat, ny ny sofa", "5, mapped, big ny city"})
  void findsAPhraseThatAnotherAlternativeEnclosesAtSharedPositions(
      int version, String indexFilter, String text) throws IOException {
    analysisVersion = version;
    ObjectNode definition = createDefinition(List.of(indexFilter), List.of("flat"), "text");
    setFlatRules(definition, "ny, new york, big apple city");
    definition.withObject("/settings/analysis/filter/mapped").putArray("synonyms").add("ny, apple");
    String title = "the " + text;
    try (LocalIndices indices = createIndices("shared", definition, List.of(title))) {
      for (String query : List.of(QUERIES.get(0), QUERIES.get(2))) {
        assertThat(listIds(runSearch(indices, query.formatted(text)))).containsExactly(title);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The filter gives each term of an indexed synonym a position of its own.",
      withExceptions = AssertionError.class)
  void findsAPhraseThatEndsWithASynonymBeforeAShingleFilter() throws IOException {
    assertFindsPhrase("shingle", "cheap cover", "cheap cover couch");
  }

  @Test
  @ExpectedToFail(
      value = "The filter removes the repeated terms of a synonym with their positions.",
      withExceptions = AssertionError.class)
  void findsAPhraseWithARepeatedSynonymBeforeAUniqueFilter() throws IOException {
    assertFindsPhrase("unique", "red phone", "hp red phone");
  }

  private void assertFindsPhrase(String filter, String text, String title) throws IOException {
    analysisVersion = 4; // A later index cannot have this chain.
    ObjectNode definition =
        createDefinition(List.of("flat", filter), List.of("flat", filter), "text");
    setFlatRules(definition, "hp, cell phone", "phone case, cover");
    try (LocalIndices indices = createIndices("renumbered", definition, List.of(title))) {
      assertThat(listIds(runSearch(indices, QUERIES.get(0).formatted(text))))
          .containsExactly(title);
    }
  }

  @Test
  void highlightsASloppyPhraseOfOverlappingSynonymsWithTermVectors() throws IOException {
    analysisVersion = 4;

    assertThat(
            highlightSloppyPhrase(List.of("flat", "long"), "s0 s1", "s0, ccc aaa", "s1, dd dd ccc"))
        .isEqualTo("<em>s0 s1</em>");
  }

  @Test
  void highlightsASloppyPhraseOfIndexedSynonymsWithTermVectors() throws IOException {
    assertThat(highlightSloppyPhrase(List.of("flat"), "case case", "s0, red bike, case"))
        .isEqualTo("<em>case</em> <em>case</em>");
  }

  private String highlightSloppyPhrase(List<String> filters, String text, String... rules)
      throws IOException {
    ObjectNode definition = createDefinition(filters, filters, "text");
    setFlatRules(definition, rules);
    definition
        .withObject("/mappings/properties/title")
        .put("term_vector", "with_positions_offsets");
    try (LocalIndices indices = createIndices("vectors", definition, List.of(text))) {
      String search =
          "{'query': {'match_phrase': {'title': {'query': '%s', 'slop': 2}}}, 'highlight': {'type': 'fvh', 'fields': {'title': {}}}}";
      return indices
          .runSearch(parseJson(search.formatted(text)), false)
          .at("/hits/hits/0/highlight/title/0")
          .asText();
    }
  }

  private static void setFlatRules(ObjectNode definition, String... rules) {
    ArrayNode synonyms =
        definition.withObject("/settings/analysis/filter/flat").putArray("synonyms");
    Stream.of(rules).forEach(synonyms::add);
  }

  private static ObjectNode createEnclosedDefinition(String indexFilter) {
    ObjectNode definition = createDefinition(List.of(indexFilter), List.of("flat"), "text");
    setFlatRules(
        definition, "ny, new york, york, new york city", "ac, air conditioner, split ac unit");
    return definition;
  }

  private static List<String> createRandomChain(Random random) {
    List<String> filters = new ArrayList<>(pickElements(random, OTHER_FILTERS, 3));
    filters.addAll(pickElements(random, SYNONYM_FILTERS, 2));
    Collections.shuffle(filters, random);
    return filters;
  }

  /** Omits the titles that a write refuses, and those that leave no term. */
  private static List<String> selectSearchableTitles(ObjectNode definition, List<String> titles) {
    IndexSchema schema = createSchema(definition);
    return titles.stream().filter(title -> isSearchable(schema, title)).toList();
  }

  private static IndexSchema createSchema(ObjectNode definition) {
    return new IndexSchemas()
        .getSchema(
            new IndexMetadata(
                new IndexUuid(1),
                "listings",
                1,
                0,
                SettingsJson.parseSettings(definition.get("settings"), "index."),
                Mapping.EMPTY.mergePatch(definition.get("mappings")),
                new TreeMap<>()));
  }

  private static boolean isSearchable(IndexSchema schema, String title) {
    try {
      schema.checkNewSource("1", Json.toBytes(Json.createObject().put("title", title)));
    } catch (WulanException _) {
      return false;
    }
    var analyzer = schema.getAnalyzer("indexing");
    return !TokenGraph.analyzeText(analyzer, analyzer, "title", title)
        .getTermsByPosition()
        .isEmpty();
  }

  private static ObjectNode createDefinition(
      List<String> indexFilters, List<String> searchFilters, String fieldType) {
    return (ObjectNode)
        parseJson(
            DEFINITION.formatted(
                RULES,
                quoteNames(indexFilters),
                quoteNames(searchFilters),
                fieldType,
                indexFilters.equals(searchFilters) ? "indexing" : "searching"));
  }

  private LocalIndices createIndices(String name, ObjectNode definition, List<String> titles)
      throws IOException {
    List<ObjectNode> documents =
        titles.stream()
            .map(text -> Json.createObject().put("id", text).put("title", text))
            .toList();
    return new LocalIndices(
        directory.resolve(name),
        List.of(new Scenario.Index("listings", definition, documents)),
        analysisVersion);
  }

  private static JsonNode runSearch(LocalIndices indices, String query) throws IOException {
    return indices.runSearch(parseJson("{'size': 20, 'query': " + query + "}"), false);
  }

  private static List<String> listIds(JsonNode response) {
    return response.findValuesAsText("_id");
  }

  private static boolean exceedsClauseLimit(JsonNode response) {
    return response.at("/error/reason").asText().contains("maxClauseCount");
  }

  private static List<String> pickElements(Random random, List<String> elements, int maxCount) {
    return random
        .ints(1 + random.nextInt(maxCount), 0, elements.size())
        .mapToObj(elements::get)
        .toList();
  }

  private static JsonNode parseJson(String text) {
    return Json.parseJson(text.replace('\'', '"'));
  }

  private static List<String> splitWords(String text) {
    return List.of(text.split(" "));
  }

  private static String quoteNames(List<String> names) {
    return names.stream().map(name -> "'" + name + "'").collect(Collectors.joining(","));
  }
}
