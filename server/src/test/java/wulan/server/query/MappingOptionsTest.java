package wulan.server.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Source filters and type variants, where the recorded requests have no expected response. */
class MappingOptionsTest {
  private static final String LISTING =
      "{'title': 'red bike', 'body': 'red frame', 'note': 'red bell', 'phone': '0812', 'offers': [{'price': 5, 'cost': 3}]}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void showsNoExcludedValueInAnyResponse() {
    createFilteredIndex("hidden");
    JsonNode shownSource = parseJson("{'title': 'red bike', 'offers': [{'price': 5}]}");
    JsonNode response =
        sendOk(
            "POST",
            "/hidden/_search",
            """
            {'query': {'bool': {'must': {'multi_match': {'query': 'red'}},
                       'filter': {'nested': {'path': 'offers', 'query': {'match_all': {}}, 'inner_hits': {}}}}},
             'fields': ['title', 'phone'], 'stored_fields': ['note', '_source'], 'highlight': {'fields': {'*': {}}},
             'aggs': {'top': {'top_hits': {}}}}""");
    JsonNode hit = response.at("/hits/hits/0");

    assertThat(hit.get("_source")).isEqualTo(shownSource);
    assertThat(hit.get("fields"))
        .isEqualTo(parseJson("{'title': ['red bike'], 'note': ['red bell']}"));
    assertThat(hit.get("highlight").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder("title", "note");
    assertThat(hit.at("/inner_hits/offers/hits/hits/0/_source"))
        .isEqualTo(parseJson("{'price': 5}"));
    assertThat(response.at("/aggregations/top/hits/hits/0/_source")).isEqualTo(shownSource);
    assertThat(sendOk("GET", "/hidden/_doc/1", "").get("_source")).isEqualTo(shownSource);
    assertThat(sendOk("GET", "/hidden/_doc/1?realtime=false", "").get("_source"))
        .isEqualTo(shownSource);
    assertThat(sendOk("GET", "/hidden/_source/1?_source_includes=phone", "")).isEmpty();
    assertThat(sendOk("POST", "/hidden/_mget", "{'ids': ['1']}").at("/docs/0/_source"))
        .isEqualTo(shownSource);
    assertThat(
            sendOk("POST", "/hidden/_update/1?_source=true", "{'doc': {'phone': '0813'}}")
                .at("/get/_source"))
        .isEqualTo(shownSource);
  }

  @Test
  void keepsExcludedValuesAcrossUpdatesAndAReindex() {
    createFilteredIndex("kept");
    sendOk("POST", "/kept/_update/1", "{'doc': {'title': 'blue bike'}}");
    sendOk("POST", "/kept/_update_by_query", "{}");
    sendOk("POST", "/_reindex", "{'source': {'index': 'kept'}, 'dest': {'index': 'kept-copy'}}");

    assertThat(findIds("kept", "{'term': {'phone': '0812'}}")).containsExactly("1");
    assertThat(sendOk("GET", "/kept-copy/_source/1", ""))
        .isEqualTo(parseJson(LISTING.replace("red bike", "blue bike")));
  }

  @Test
  void groupsEveryDocumentUnderAConstantKeyword() {
    createIndex(
        "constant",
        "{'properties': {'market': {'type': 'constant_keyword', 'value': 'bali'}}}",
        "{}",
        "{'market': 'bali'}");

    assertThat(
            sendOk(
                    "POST",
                    "/constant/_search",
                    "{'aggs': {'markets': {'terms': {'field': 'market'}}}}")
                .at("/aggregations/markets/buckets"))
        .isEqualTo(parseJson("[{'key': 'bali', 'doc_count': 2}]"));
    assertRefused(
        "PUT",
        "/constant/_mapping",
        "{'properties': {'region': {'type': 'constant_keyword', 'value': 'java'}}}",
        "with which its index is created");
  }

  @Test
  void keepsTheKeysOfAFlatObjectApart() {
    createIndex(
        "flat",
        "{'properties': {'a': {'type': 'flat_object'}, 'b': {'type': 'alias', 'path': 'a'}}}",
        "{'a': {'k': 'Red'}}",
        "{'a': {'K': 'red', 'k*': 'zinc', 'j': 'amber'}}",
        "{'a': {'k': {'x': 'red'}}}",
        "{'a': {}}");

    assertThat(findIds("flat", "{'term': {'a.k': {'value': 'RED', 'case_insensitive': true}}}"))
        .containsExactly("0");
    assertThat(findIds("flat", "{'range': {'a.k': {'gt': 'A'}}}")).containsExactly("0");
    assertThat(findIds("flat", "{'range': {'a.k': {'lt': 'z'}}}")).containsExactly("0");
    assertThat(findIds("flat", "{'wildcard': {'a.k*': '*'}}")).containsExactly("1");
    assertThat(findIds("flat", "{'exists': {'field': 'a.k'}}")).containsExactly("0", "2");
    assertThat(findIds("flat", "{'exists': {'field': 'a'}}")).containsExactly("0", "1", "2");
    assertThat(findIds("flat", "{'term': {'b.k.x': 'red'}}")).containsExactly("2");
    assertThat(
            findIds(
                "flat",
                "{'multi_match': {'query': 'red', 'type': 'cross_fields', 'fields': ['a.K', 'a.j']}}"))
        .containsExactly("1");
    assertThat(
            sendOk(
                    "POST",
                    "/flat/_search",
                    "{'query': {'term': {'a.j': 'amber'}}, 'fields': ['a.j'], 'highlight': {'fields': {'*': {}}}}")
                .at("/hits/hits/0/fields"))
        .isEqualTo(parseJson("{'a.j': ['amber']}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort': ['a.k']",
        "'sort': ['a']",
        "'aggs': {'x': {'terms': {'field': 'a.k'}}}",
        "'query': {'fuzzy': {'a.k': 'red'}}",
        "'query': {'match': {'t._index_prefix': 'r'}}"
      })
  void refusesWhatAVariantCannotAnswer(String option) {
    String index = "refusing-" + Integer.toHexString(option.hashCode());
    createIndex(
        index,
        "{'properties': {'a': {'type': 'flat_object'}, 't': {'type': 'search_as_you_type'}}}",
        "{'a': {'k': 'red'}, 't': 'red'}");
    assertRefused(
        "POST",
        "/" + index + "/_search",
        "{" + option + "}",
        option.contains("t._") ? "_index_prefix" : "[a");
  }

  @Test
  void refusesAnOversizedLeafWithoutWritingItsDocument() {
    createIndex("oversized", "{'properties': {'a': {'type': 'flat_object'}}}");
    assertRefused(
        "PUT",
        "/oversized/_doc/1",
        "{'a': {'k': 'red', 'l': '%s'}}".formatted("x".repeat(32_765)),
        "at most 32765 bytes");
    sendOk(
        "PUT", "/oversized/_doc/2", "{'a': {'k': 'red', 'l': '%s'}}".formatted("x".repeat(32_764)));
    assertThat(findIds("oversized", "{'term': {'a.k': 'red'}}")).containsExactly("2");
  }

  @Test
  void derivesTheShinglesOfDynamicFieldsAndMultiFields() {
    createIndex(
        "typing",
        """
        {'dynamic_templates': [{'names': {'match': 'name', 'mapping': {'type': 'search_as_you_type'}}}],
         'properties': {'title': {'type': 'text', 'fields': {'typed': {'type': 'search_as_you_type'}}}}}""",
        "{'name': 'red city bike', 'title': 'old steel frame'}",
        "{'name': 'city red bike', 'title': 'steel old frame'}");

    assertThat(findIds("typing", "{'match': {'name._2gram': 'red city'}}")).containsExactly("0");
    assertThat(findIds("typing", "{'match_bool_prefix': {'title.typed._3gram': 'steel old f'}}"))
        .containsExactly("1");
    assertThat(
            sendOk(
                    "POST",
                    "/typing/_search",
                    "{'query': {'match': {'title.typed._2gram': 'old steel'}}, 'highlight': {'fields': {'title.typed._2gram': {}}}}")
                .at("/hits/hits/0/highlight/title.typed._2gram/0")
                .asText())
        .isEqualTo("<em>old steel</em> frame");
  }

  @Test
  void derivesTheDefaultPivotFromLiveDocuments() {
    createIndex(
        "pivot",
        "{'properties': {'clicks': {'type': 'rank_feature'}}}",
        "{'clicks': 8}",
        "{'clicks': 8000}");
    sendOk("DELETE", "/pivot/_doc/1", "");
    assertThat(
            sendOk("POST", "/pivot/_search", "{'query': {'rank_feature': {'field': 'clicks'}}}")
                .at("/hits/hits/0/_score")
                .asDouble())
        .isEqualTo(0.5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "unified", "fvh"})
  void highlightsTheTextBesideAFeatureWithTheDefaultPivot(String highlighter) {
    String index = "highlighted-" + highlighter;
    createIndex(
        index,
        """
        {'properties': {'clicks': {'type': 'rank_feature'},
          'title': {'type': 'text', 'term_vector': 'with_positions_offsets'}}}""",
        "{'clicks': 8, 'title': 'red bike'}");
    String body =
        """
        {'query': {'bool': {'must': {'match': {'title': 'bike'}}, 'should': {'rank_feature': {'field': 'clicks'}}}},
         'highlight': {'type': '%s', 'fields': {'title': {}}}}""";

    assertThat(
            sendOk("POST", "/" + index + "/_search", body.formatted(highlighter))
                .at("/hits/hits/0/highlight/title/0")
                .asText())
        .isEqualTo("red <em>bike</em>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "unified", "fvh"})
  void highlightsAnEmptyPrefixBesideAnEmptyValue(String highlighter) {
    String index = "empty-prefix-" + highlighter;
    createIndex(
        index,
        """
        {'properties': {'title':
          {'type': 'text', 'analyzer': 'keyword', 'term_vector': 'with_positions_offsets'}}}""",
        "{'title': ['', 'bike']}");
    String body =
        "{'query': {'prefix': {'title': ''}}, 'highlight': {'type': '%s', 'fields': {'title': {}}}}";

    assertThat(
            sendOk("POST", "/" + index + "/_search", body.formatted(highlighter))
                .at("/hits/hits/0/highlight/title")
                .toString())
        .contains("\"<em>bike</em>\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'linear': {}", "'log': {'scaling_factor': 2}"})
  void ranksByAFeatureWhoseScoresExceedOne(String function) {
    String index = "unbounded-" + Integer.toHexString(function.hashCode());
    createIndex(index, "{'properties': {'clicks': {'type': 'rank_feature'}}}");
    StringBuilder items = new StringBuilder();
    for (int id = 0; id < 3000; id++) {
      items.append(
          "{'index': {'_id': '%d'}}\n{'clicks': %d}\n".formatted(id, id == 2000 ? 900 : 9));
    }
    sendOk("POST", "/" + index + "/_bulk", items.toString());

    assertThat(
            sendOk(
                    "POST",
                    "/" + index + "/_search",
                    "{'query': {'rank_feature': {'field': 'clicks', %s}}, 'size': 1}"
                        .formatted(function))
                .findValuesAsText("_id"))
        .containsExactly("2000");
  }

  @Test
  void looksUpNoExcludedValue() {
    createFilteredIndex("lookup");
    String query = "{'terms': {'%1$s': {'index': 'lookup', 'id': '1', 'path': '%1$s'}}}";

    assertThat(findIds("lookup", query.formatted("phone"))).isEmpty();
    sendOk("POST", "/lookup/_update/1", "{'doc': {'title': 'bike'}}");
    assertThat(findIds("lookup", query.formatted("title"))).containsExactly("1");
  }

  @Test
  void refusesAConstantKeywordInAnExistingIndexWithoutFields() {
    createIndex("unmapped", "{}", "{}");
    assertRefused(
        "PUT",
        "/unmapped/_mapping",
        "{'properties': {'region': {'type': 'constant_keyword', 'value': 'java'}}}",
        "with which its index is created");
  }

  /** The dotted keys of these leaves would take 30 GB. */
  @Test
  void refusesManyLeavesUnderALongKeyBeforeItBuildsTheirKeys() {
    createIndex("long-key", "{'properties': {'a': {'type': 'flat_object'}}}");
    String leaves =
        IntStream.range(0, 1_000_000).mapToObj("'%d':1"::formatted).collect(joining(","));
    assertRefused(
        "PUT",
        "/long-key/_doc/1",
        "{'a': {'%s': {%s}}}".formatted("k".repeat(30_000), leaves),
        "document.max_indexing_memory");
  }

  /** The dotted keys of these leaves would take 6 GB. */
  @Test
  void updatesADocumentWhoseStoredLeavesDoNotFitInTheHeap() {
    createIndex(
        "late-flat",
        "{'dynamic': false, 'properties': {'price': {'type': 'long'}}}",
        "{'price': 1, 'a': {'%s': [%s1]}}".formatted("k".repeat(30_000), "1,".repeat(200_000)));
    sendOk("PUT", "/late-flat/_mapping", "{'properties': {'a': {'type': 'flat_object'}}}");
    sendOk("POST", "/late-flat/_update/0", "{'doc': {'price': 2}}");

    assertThat(findIds("late-flat", "{'term': {'price': 2}}")).containsExactly("0");
    assertThat(findIds("late-flat", "{'term': {'_ignored': 'a'}}")).containsExactly("0");
  }

  @Test
  void mergesAPartialUpdateIntoAFlatObject() {
    createIndex(
        "flat-update",
        "{'properties': {'a': {'type': 'flat_object'}}}",
        "{'a': {'color': 'red', 'size': {'w': 1}, 'x.y': 'old'}}");
    sendOk(
        "POST",
        "/flat-update/_update/0",
        "{'doc': {'a': {'gears': 7, 'size': {'h': 2}, 'x.y': 'new'}}}");

    assertThat(sendOk("GET", "/flat-update/_source/0", ""))
        .isEqualTo(
            parseJson(
                "{'a': {'color': 'red', 'size': {'w': 1, 'h': 2}, 'x.y': 'new', 'gears': 7}}"));
    assertThat(findIds("flat-update", "{'term': {'a.size.w': 1}}")).containsExactly("0");
  }

  private static void createFilteredIndex(String name) {
    createIndex(
        name,
        """
        {'_source': {'includes': ['title', 'offers'], 'excludes': ['*.cost']},
         'properties': {'title': {'type': 'text'}, 'body': {'type': 'text'}, 'note': {'type': 'text', 'store': true},
                        'phone': {'type': 'keyword'}, 'offers': {'type': 'nested'}}}""");
    sendOk("PUT", "/" + name + "/_doc/1", LISTING);
  }

  private static void createIndex(String name, String mapping, String... sources) {
    sendOk(
        "PUT",
        "/" + name,
        "{'settings': {'number_of_shards': 1, 'number_of_replicas': 0}, 'mappings': %s}"
            .formatted(mapping));
    for (int id = 0; id < sources.length; id++) {
      sendOk("PUT", "/" + name + "/_doc/" + id, sources[id]);
    }
  }

  private static List<String> findIds(String index, String query) {
    return sendOk(
            "POST", "/" + index + "/_search", "{'query': %s, 'sort': ['_id']}".formatted(query))
        .findValuesAsText("_id");
  }

  private static void assertRefused(String method, String path, String body, String reason) {
    TestCluster.Response response = cluster.sendRequest(method, path, body.replace('\'', '"'));
    assertThat(response.status()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains(reason);
  }

  private static JsonNode sendOk(String method, String path, String body) {
    return cluster.sendOk(method, path, body.replace('\'', '"'));
  }

  private static JsonNode parseJson(String json) {
    return Json.parseJson(json.replace('\'', '"'));
  }
}
