package wulan.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** A saved search matches a document exactly if the same search finds it. */
class PercolatorTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void agreesWithRandomSearches(long seed) {
    RandomRequests requests = new RandomRequests(seed);
    String listings = "listings-" + seed;
    String alerts = "alerts-" + seed;
    List<ObjectNode> documents = IntStream.range(0, 40).mapToObj(requests::createDocument).toList();
    sendJson("PUT", "/" + listings, RandomRequests.createIndexDefinition(1));
    for (int slot = 0; slot < documents.size(); slot++) {
      sendJson(
          "PUT", "/" + listings + "/_doc/" + slot + "?refresh", documents.get(slot).toString());
    }
    sendJson("PUT", "/" + alerts, RandomRequests.createIndexDefinition(2));
    sendOk("PUT", "/" + alerts + "/_mapping", "{'properties':{'query':{'type':'percolator'}}}");
    Set<String> expectedPairs = new TreeSet<>();
    for (int id = 0; id < 500; id++) {
      ObjectNode body = Json.createObject().set("query", requests.createQuerySearch().get("query"));
      TestCluster.Response search =
          cluster.sendRequest("POST", "/" + listings + "/_search?size=100", body.toString());
      // A min_score compares scores, which depend on the statistics of the index.
      if (search.status() == 200 && !body.toString().matches(".*(min_score|\"ids\"|more_like).*")) {
        sendJson("PUT", "/" + alerts + "/_doc/" + id, body.toString());
        for (JsonNode hit : search.parseJson().at("/hits/hits")) {
          expectedPairs.add(id + " matches " + hit.get("_id").asText());
        }
      }
      if (id == 300) {
        sendOk("POST", "/" + alerts + "/_flush", "");
      }
    }
    sendOk("POST", "/" + alerts + "/_refresh", "");

    Set<String> singlePairs = new TreeSet<>();
    for (int slot = 0; slot < documents.size(); slot++) {
      singlePairs.addAll(findPairs(alerts, documents.subList(slot, slot + 1), slot));
    }

    assertThat(expectedPairs).hasSizeGreaterThan(1000);
    assertThat(singlePairs).containsExactlyElementsOf(expectedPairs);
    assertThat(findPairs(alerts, documents, 0)).containsExactlyElementsOf(expectedPairs);
  }

  @Test
  void followsAChangedSearchAnalyzer() {
    createIndex("analyzer", "'title':{'type':'text'}", "{'match':{'title':'bikes'}}");
    assertThat(percolate("analyzer", "{'title':'bike'}")).isEmpty();

    putMapping(
        "analyzer", "'title':{'type':'text','analyzer':'default','search_analyzer':'english'}");

    assertThat(percolate("analyzer", "{'title':'bike'}")).containsExactly("0");
    assertThat(percolate("analyzer", "{'title':'bikes'}")).isEmpty();
  }

  @Test
  void followsChangedSynonyms() {
    String analysis =
        "'analysis':{'filter':{'same':{'type':'synonym_graph','synonyms':['hp, %s']}},"
            + "'analyzer':{'query':{'tokenizer':'standard','filter':['same']}}}";
    sendOk("PUT", "/synonyms", "{'settings':{" + analysis.formatted("phone") + "}}");
    putMapping(
        "synonyms",
        "'query':{'type':'percolator'},'title':{'type':'text','analyzer':'standard','search_analyzer':'query'}");
    sendOk("PUT", "/synonyms/_doc/0", "{'query':{'match':{'title':'hp'}}}");
    sendOk("POST", "/synonyms/_flush", "");

    sendOk("POST", "/synonyms/_close", "");
    sendOk("PUT", "/synonyms/_settings", "{" + analysis.formatted("ponsel") + "}");
    sendOk("POST", "/synonyms/_open", "");

    assertThat(percolate("synonyms", "{'title':'ponsel'}")).containsExactly("0");
    assertThat(percolate("synonyms", "{'title':'phone'}")).isEmpty();
  }

  @Test
  void followsNewFieldsAliasesAndDefaultFields() {
    createIndex(
        "fields",
        "'title':{'type':'text'},'body':{'type':'text'},'name':{'type':'alias','path':'title'}",
        "{'multi_match':{'query':'red','fields':['*']}}",
        "{'query_string':{'query':'red','default_field':'col*'}}",
        "{'exists':{'field':'col*'}}",
        "{'match':{'name':'blue'}}");
    sendOk("PUT", "/fields/_settings", "{'index.query.default_field':'title'}");
    sendOk("PUT", "/fields/_doc/4?refresh", "{'query':{'multi_match':{'query':'green'}}}");

    sendOk("PUT", "/fields/_settings", "{'index.query.default_field':'body'}");
    assertThat(percolate("fields", "{'body':'green'}")).containsExactly("4");
    putMapping("fields", "'color':{'type':'keyword'},'name':{'type':'alias','path':'body'}");

    assertThat(percolate("fields", "{'color':'red'}")).containsExactly("0", "1", "2");
    assertThat(percolate("fields", "{'body':'blue'}")).containsExactly("3");
    assertThat(percolate("fields", "{'title':'blue'}")).isEmpty();
  }

  @Test
  void searchesTheDynamicFieldsOfAListing() {
    createIndex(
        "unmapped",
        "'title':{'type':'text'}",
        "{'query_string':{'query':'bike AND NOT sold'}}",
        "{'query_string':{'query':'sold'}}",
        "{'match':{'title':'bike'}}");
    String soldListing = "{'title':'bike','status':'sold'}";

    assertThat(percolate("unmapped", soldListing)).containsExactly("1", "2");
    assertThat(percolate("unmapped", "{'title':'bike','status':'new'}")).containsExactly("0", "2");

    sendOk("PUT", "/unmapped/_mapping", "{'dynamic':false}");
    assertThat(percolate("unmapped", soldListing)).containsExactly("0", "2");
  }

  @Test
  void searchesADynamicFieldWhoseTypeDiffersBetweenTwoListings() {
    createIndex(
        "conflicting",
        "'title':{'type':'text'}",
        "{'query_string':{'query':'bike AND NOT large'}}",
        "{'query_string':{'query':'large'}}",
        "{'match':{'title':'bike'}}");
    ObjectNode numericListing = Json.createObject().put("size", 1);
    ObjectNode textListing = Json.createObject().put("size", "large").put("title", "bike");
    assertThat(percolate("conflicting", textListing.toString())).containsExactly("1", "2");

    assertThat(findPairs("conflicting", List.of(numericListing, textListing), 0))
        .containsExactlyInAnyOrder("1 matches 1", "2 matches 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"multi_match", "query_string", "simple_query_string"})
  void acceptsADynamicFieldThatCannotParseTheSavedText(String type) {
    createIndex(
        type,
        "'title':{'type':'text'}",
        "{'" + type + "':{'query':'bike','fields':['title','attr.*']}}",
        "{'match':{'title':'bike'}}");

    assertThat(percolate(type, "{'title':'bike','attr':{'year':2020}}")).containsExactly("0", "1");
  }

  @Test
  void searchesADynamicTextFieldBesideADynamicNumericField() {
    createIndex(
        "mixed",
        "'title':{'type':'text'}",
        "{'multi_match':{'query':'bike','fields':['title','attr.*']}}");

    assertThat(percolate("mixed", "{'attr':{'year':2020,'kind':'bike'}}")).containsExactly("0");
  }

  @Test
  void infersTheNumericTypeOfEachListingSeparately() {
    createIndex("numeric", "'title':{'type':'text'}", "{'multi_match':{'query':'27'}}");
    List<ObjectNode> listings =
        List.of(Json.createObject().put("wheel", 26), Json.createObject().put("wheel", 27.5));

    assertThat(findPairs("numeric", listings, 0)).isEmpty();
  }

  @Test
  void matchesEachListingOfARequestAsIfItWereAlone() {
    createIndex(
        "independent",
        "'title':{'type':'text','analyzer':'english'},'attr':{'type':'object'}",
        "{'query_string':{'query':'the AND bike','fields':['title','attr.*']}}",
        "{'query_string':{'query':'attr.\\\\*:[26 TO 27]'}}",
        "{'query_string':{'query':'bike AND NOT attr.\\\\*:lar*'}}",
        "{'multi_match':{'query':'large','fields':['attr.*'],'type':'cross_fields'}}",
        "{'multi_match':{'query':'lar','fields':['attr.*'],'type':'phrase_prefix'}}",
        "{'simple_query_string':{'query':'true','fields':['attr.*']}}",
        "{'exists':{'field':'attr'}}",
        "{'script':{'script':{'source':'doc.containsKey(params.name)','params':{'name':'attr.size'}}}}",
        "{'match':{'title':'bike'}}");
    List<ObjectNode> listings = new ArrayList<>();
    for (String size :
        List.of("26", "27.5", "'large'", "true", "'2020-01-01'", "{'frame':'large'}", "null")) {
      for (String title : List.of("bike", "desk")) {
        String json = "{'title':'%s','attr':{'size':%s}}".formatted(title, size);
        listings.add((ObjectNode) Json.parseJson(json.replace('\'', '"').getBytes(UTF_8)));
      }
    }
    for (int seed = 0; seed < 5; seed++) {
      Collections.shuffle(listings, new Random(seed));
      Set<String> singlePairs = new TreeSet<>();
      for (int slot = 0; slot < listings.size(); slot++) {
        singlePairs.addAll(findPairs("independent", listings.subList(slot, slot + 1), slot));
      }

      assertThat(singlePairs.stream().map(pair -> pair.charAt(0)).distinct()).hasSize(9);
      assertThat(findPairs("independent", listings, 0)).containsExactlyElementsOf(singlePairs);
    }
  }

  @Test
  void ignoresADynamicFieldOnlyInTheClausesThatAreInvalidOnIt() {
    createIndex(
        "clauses",
        "'title':{'type':'text','analyzer':'english'}",
        "{'query_string':{'query':'bike AND 2020','fields':['title','attr.*']}}",
        "{'query_string':{'query':'bike AND the','fields':['title','attr.*']}}",
        "{'query_string':{'query':'title:bike AND red','fields':['attr.*']}}",
        "{'query_string':{'query':'bike AND NOT 2020','fields':['title','attr.*']}}");

    assertThat(percolate("clauses", "{'title':'bike','attr':{'year':2020}}"))
        .containsExactly("0", "1");
  }

  @Test
  void highlightsTheDynamicFieldsOfEachListing() {
    createIndex(
        "highlighted",
        "'title':{'type':'text'}",
        "{'multi_match':{'query':'bike','fields':['title','attr.*']}}");

    JsonNode highlights =
        searchListings(
                "highlighted",
                "{'title':'bike','attr':{'kind':2020}},{'attr':{'year':2020,'kind':'red bike'}}",
                ",'highlight':{'fields':{'*':{}}}")
            .at("/hits/hits/0/highlight");

    assertThat(highlights.fieldNames()).toIterable().containsOnly("0_title", "1_attr.kind");
    assertThat(highlights.at("/1_attr.kind/0").asText()).isEqualTo("red <em>bike</em>");
  }

  @Test
  void scoresMappedFieldsWithTheStatisticsOfAllListings() {
    createIndex("scored", "'title':{'type':'text'}", "{'match':{'title':'bike'}}");
    String listings = "{'title':'bike'%s},{'title':'red desk'%s}";

    assertThat(
            searchListings("scored", listings.formatted(",'size':1", ",'size':'large'"), "")
                .at("/hits/hits"))
        .hasSize(1)
        .isEqualTo(searchListings("scored", listings.formatted("", ""), "").at("/hits/hits"));
  }

  /** The score shows that the saved search runs once, on an index of both listings. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'simple_query_string':{'query':'bike'}}",
        "{'multi_match':{'query':'bike','minimum_should_match':'75%'}}",
        "{'bool':{'must':{'match':{'title':'bike'}},'filter':{'script':{'script':{'source':'!doc.containsKey(params.name)','params':{'name':'sold'}}}}}}"
      })
  void searchesListingsWithDifferentFieldsOfOneTypeTogether(String query) {
    assertSearchedTogether(query);
  }

  @Test
  @ExpectedToFail(
      value =
          "The minimum of a query string can count fields, so each set of fields has its own search.",
      withExceptions = AssertionError.class)
  void searchesListingsTogetherWithTheMinimumOfAQueryString() {
    assertSearchedTogether("{'simple_query_string':{'query':'bike','minimum_should_match':1}}");
  }

  @Test
  void matchesAListingWhoseUnmappedFieldsMultiplyTheClausesBeyondTheLimit() {
    String words =
        IntStream.range(0, 20).mapToObj(number -> "word" + number).collect(Collectors.joining(" "));
    createIndex(
        "attributes",
        "'title':{'type':'text'}",
        "{'simple_query_string':{'query':'" + words + "'}}",
        "{'simple_query_string':{'query':'" + words + "','default_operator':'and'}}",
        "{'match':{'title':'bike'}}",
        "{'bool':{'filter':{'query_string':{'query':'" + words + "'}}}}",
        "{'bool':{'must_not':{'simple_query_string':{'query':'" + words + "'}}}}",
        "{'multi_match':{'query':'" + words + "','type':'most_fields','boost':2}}");
    String attributes =
        IntStream.range(0, 100).mapToObj("'a%d':'red'"::formatted).collect(Collectors.joining(","));

    assertThat(percolate("attributes", "{'title':'bike','note':'word7'," + attributes + "}"))
        .containsExactlyInAnyOrder("0", "2", "3", "5");
  }

  /** The score shows whether both listings have supplied the statistics of one search. */
  private void assertSearchedTogether(String query) {
    String index = "shared" + query.hashCode();
    createIndex(index, "'title':{'type':'text'}", query);
    String listings = "{'title':'bike','a':1},{'title':'red desk','%s':1}";

    assertThat(searchListings(index, listings.formatted("b"), "").at("/hits/hits"))
        .hasSize(1)
        .isEqualTo(searchListings(index, listings.formatted("a"), "").at("/hits/hits"));
  }

  @Test
  void matchesListingsWithSubsetsOfFieldsAsIfEachWereAlone() {
    createIndex(
        "subsets",
        "'title':{'type':'text','analyzer':'english'},'attr':{'type':'object'}",
        "{'query_string':{'query':'the AND bike'}}",
        "{'query_string':{'query':'the AND bike','fields':['title','attr.a*']}}",
        "{'query_string':{'query':'bike AND attr.b\\\\*:the'}}",
        "{'query_string':{'query':'bike AND NOT 1','fields':['title','attr.*']}}",
        "{'query_string':{'query':'red 1 -desk','fields':['attr.*']}}",
        "{'simple_query_string':{'query':'1','fields':['attr.*'],'minimum_should_match':'100%'}}",
        "{'multi_match':{'query':'red the','fields':['attr.*'],'type':'cross_fields','operator':'and'}}",
        "{'exists':{'field':'attr.a*'}}",
        "{'multi_match':{'query':'red the 1','fields':['attr.*'],'lenient':true,'minimum_should_match':1}}",
        "{'multi_match':{'query':'red the','fields':['attr.*'],'type':'cross_fields','minimum_should_match':2}}",
        "{'multi_match':{'query':'red','fields':['attr.*'],'type':'most_fields','minimum_should_match':2}}",
        "{'script':{'script':{'source':'!doc.containsKey(params.name)','params':{'name':'sold'}}}}",
        "{'script':{'script':{'source':'doc.containsKey(params.name)','params':{'name':'attr.b2'}}}}");
    Random random = new Random(1);
    List<String> values = List.of("1", "1", "2", "1.5", "'red'", "'the'", "null", "{'c':1}");
    List<ObjectNode> listings = new ArrayList<>();
    Set<String> singlePairs = new TreeSet<>();
    for (int slot = 0; slot < 120; slot++) {
      String attributes =
          List.of("a1", "a2", "b1", "b2").stream()
              .filter(_ -> random.nextBoolean())
              .map(name -> "'%s':%s".formatted(name, values.get(random.nextInt(values.size()))))
              .collect(Collectors.joining(","));
      String json = "{'title':'bike','attr':{%s}}".formatted(attributes);
      listings.add((ObjectNode) Json.parseJson(json.replace('\'', '"').getBytes(UTF_8)));
      singlePairs.addAll(findPairs("subsets", List.of(listings.getLast()), slot));
    }

    assertThat(findPairs("subsets", listings, 0)).containsExactlyElementsOf(singlePairs);
  }

  private static JsonNode searchListings(String index, String listings, String options) {
    return cluster.sendExpecting(
        200,
        "POST",
        "/" + index + "/_search",
        "{'query':{'percolate':{'field':'query','documents':[%s]}}%s}"
            .formatted(listings, options));
  }

  @Test
  void copiesASavedSearchWhoseFieldIsMappedLater() {
    createIndex(
        "original",
        "'title':{'type':'text'},'status':{'type':'keyword'}",
        "{'query_string':{'query':'title:bike AND NOT status:sold'}}",
        "{'term':{'status':'Sold'}}");
    createIndex("copy", "'title':{'type':'text'}");

    sendOk("POST", "/_reindex?refresh", "{'source':{'index':'original'},'dest':{'index':'copy'}}");

    assertThat(percolate("copy", "{'title':'bike'}")).containsExactly("0");
    assertThat(percolate("copy", "{'title':'bike','status':'sold'}")).isEmpty();
    putMapping("copy", "'status':{'type':'keyword'}");
    assertThat(percolate("copy", "{'title':'bike','status':'sold'}")).isEmpty();
    assertThat(percolate("copy", "{'status':'Sold'}")).containsExactly("1");
  }

  @Test
  void givesEachListingItsOwnLimitOfAnalysis() {
    sendOk(
        "PUT",
        "/names",
        "{'settings':{'number_of_shards':1,'analysis':{'filter':{'sounds':{'type':'phonetic','encoder':'beider_morse'}},"
            + "'analyzer':{'default':{'tokenizer':'whitespace','filter':'sounds'}}}}}");
    putMapping("names", "'query':{'type':'percolator'},'title':{'type':'text'}");
    sendOk("PUT", "/names/_doc/0?refresh", "{'query':{'match':{'title':'bike'}}}");

    assertThat(
            findPairs(
                "names",
                Collections.nCopies(
                    60, Json.createObject().put("title", "bike mountain ".repeat(100))),
                0))
        .hasSize(60);
  }

  @Test
  void evaluatesNowAtTheTimeOfThePercolation() {
    createIndex(
        "recent",
        "'posted':{'type':'date'}",
        "{'range':{'posted':{'gte':'2020-01-01','lte':'now'}}}",
        "{'range':{'posted':{'lt':'now-1d'}}}");

    assertThat(percolate("recent", "{'posted':'2021-01-01'}")).containsExactly("0", "1");
    assertThat(percolate("recent", "{'posted':'2999-01-01'}")).isEmpty();
  }

  @Test
  void matchesTwoRangesByDifferentValues() {
    createIndex(
        "sizes",
        "'size':{'type':'long'}",
        "{'bool':{'filter':[{'range':{'size':{'gte':9}}},{'range':{'size':{'lte':2}}}]}}",
        "{'range':{'size':{'gte':4,'lte':6}}}");

    assertThat(percolate("sizes", "{'size':[1,10]}")).containsExactly("0");
  }

  @Test
  void keepsALargeSavedSearchAcrossAnUpdate() {
    String codes =
        IntStream.range(0, 20_000)
            .mapToObj(code -> "'c" + code + "'")
            .collect(Collectors.joining(","));
    createIndex("large", "'code':{'type':'keyword'}", "{'terms':{'code':[" + codes + "]}}");
    sendOk("POST", "/large/_flush", "");
    sendOk("POST", "/large/_update/0?refresh", "{'doc':{'notified':1}}");

    assertThat(percolate("large", "{'code':'c19999'}")).containsExactly("0");
    assertThat(percolate("large", "{'code':'c20000'}")).isEmpty();
  }

  @Test
  void namesAFailingSavedSearchUntilItIsDeleted() {
    createIndex(
        "failing",
        "'code':{'type':'keyword'}",
        "{'term':{'code':'a'}}",
        "{'terms':{'code':['a','b','c']}}");
    sendOk("PUT", "/failing/_settings", "{'index.max_terms_count':2}");

    assertThat(
            cluster
                .sendExpecting(400, "POST", "/failing/_search", createSearch("{'code':'a'}"))
                .toString())
        .contains("the saved search [1] failed", "index.max_terms_count");
    sendOk("DELETE", "/failing/_doc/1?refresh", "");
    assertThat(percolate("failing", "{'code':'a'}")).containsExactly("0");
  }

  @Test
  void refusesSavedSearchesThatOneDocumentCannotDecide() {
    createIndex("refused", "'title':{'type':'text'},'group.query':{'type':'percolator'}");

    for (String source :
        List.of(
            "{'query':{'ids':{'values':['1']}}}",
            "{'query':{'query_string':{'query':'_index:refused'}}}",
            "{'query':{'more_like_this':{'like':'bike'}}}",
            "{'query':{'percolate':{'field':'query','document':{}}}}",
            "{'group':[{'query':{'match_all':{}}},{'query':{'match_all':{}}}]}")) {
      cluster.sendExpecting(400, "PUT", "/refused/_doc/1", source);
    }
    cluster.sendExpecting(
        400,
        "PUT",
        "/refused/_mapping",
        "{'properties':{'parts':{'type':'nested','properties':{'query':{'type':'percolator'}}}}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query_string':{'query':'title:bike AND NOT status:sold'}}",
        "{'query_string':{'query':'title:bike AND NOT _id:7'}}",
        "{'query_string':{'query':'_seq_no:[1 TO 5]'}}",
        "{'query_string':{'query':'_exists_:_routing'}}",
        "{'simple_query_string':{'query':'sold','fields':['status']}}",
        "{'bool':{'must_not':{'exists':{'field':'status'}}}}",
        "{'nested':{'path':'offers','ignore_unmapped':true,'query':{'match_all':{}}}}",
        "{'script':{'script':'doc[`_index`].value == `a`'}}",
        "{'script':{'script':'doc[`status`].size() == 0'}}"
      })
  void refusesEveryReferenceToAnUnmappedOrMetadataField(String query) {
    String index = "names" + Integer.toHexString(query.hashCode());
    createIndex(
        index,
        "'title':{'type':'text'}",
        "{'query_string':{'query':'title:(red bike) OR *:*','quote_field_suffix':'.exact'}}");
    String source = ("{'query':" + query + "}").replace('\'', '"').replace('`', '\'');

    TestCluster.Response response = cluster.sendRequest("PUT", "/" + index + "/_doc/1", source);

    assertThat(response.status()).isEqualTo(400);
    assertThat(response.body()).contains("No field mapping can be found");
  }

  @Test
  void keepsTheDigitsOfNumbers() {
    createIndex(
        "digits",
        "'size':{'type':'keyword'},'serial':{'type':'long'}",
        "{'term':{'size':'1.50'}}",
        "{'query_string':{'query':1.50,'default_field':'size'}}",
        "{'term':{'serial':9007199254740993}}",
        "{'term':{'size':'1.5'}}");
    String listing = "{'size':1.50,'serial':9007199254740993.0}";
    sendOk("PUT", "/digits/_doc/listing?refresh", listing);
    String search =
        "{'sort':'_id','query':{'percolate':{'field':'query','index':'digits','id':'listing'}}}";

    assertThat(percolate("digits", listing)).containsExactly("0", "1", "2");
    assertThat(sendOk("POST", "/digits/_search", search).findValuesAsText("_id"))
        .containsExactly("0", "1", "2");
    assertThat(
            sendOk("GET", "/digits/_termvectors/listing?fields=size", "")
                .at("/term_vectors/size/terms")
                .fieldNames())
        .toIterable()
        .containsExactly("1.50");
  }

  @Test
  void appliesTheCopyOfADynamicTemplate() {
    createIndex(
        "copied",
        "'all':{'type':'text'}",
        "{'match':{'all':'leather'}}",
        "{'bool':{'must_not':{'match':{'all':'leather'}}}}");
    sendOk(
        "PUT",
        "/copied/_mapping",
        "{'dynamic_templates':[{'t':{'path_match':'specs.*','mapping':{'type':'keyword','copy_to':'all'}}}]}");

    assertThat(percolate("copied", "{'specs':{'material':'leather'},'note':'new','price':1}"))
        .containsExactly("0");
  }

  @Test
  void replacesASavedSearchInAPartialUpdate() {
    createIndex(
        "edited",
        "'code':{'type':'keyword'},'price':{'type':'long'}",
        "{'bool':{'filter':{'range':{'price':{'lte':5}}},'must_not':{'term':{'code':'"
            + "x".repeat(20_000)
            + "'}}}}");
    sendOk("POST", "/edited/_flush", "");
    String query = "{'bool':{'filter':{'range':{'price':{'gte':9}}}}}";

    sendOk("POST", "/edited/_update/0?refresh", "{'doc':{'query':" + query + "}}");

    assertThat(sendOk("GET", "/edited/_source/0", "").get("query"))
        .hasToString(query.replace('\'', '"'));
    assertThat(percolate("edited", "{'price':10}")).containsExactly("0");
  }

  /** A saved search can have a script, which could fail every search of the alias. */
  @Test
  void refusesAnAliasFilterThatPercolates() {
    createIndex("aliased", "'price':{'type':'long'}");
    String alias = "{'filter':{'bool':{'filter':{'percolate':{'field':'query','document':{}}}}}}";

    assertThat(cluster.sendExpecting(400, "PUT", "/aliased/_alias/matching", alias).toString())
        .contains("[percolate] is not supported in an alias filter");
  }

  @Test
  void namesTheDeclaredTypeOfAFieldInAnError() {
    createIndex("typed", "'price':{'type':'scaled_float','scaling_factor':100}");
    String invalidQuery = "{'query':{'term':{'unmapped':1}}}";
    String prefixSearch = "{'query':{'prefix':{'price':'1'}}}";

    assertThat(cluster.sendExpecting(400, "PUT", "/typed/_doc/1", invalidQuery).toString())
        .contains("field [query] of type [percolator]");
    assertThat(cluster.sendExpecting(400, "POST", "/typed/_search", prefixSearch).toString())
        .contains("[price] which is of type [scaled_float]");
  }

  @Test
  void appliesABoostAndFindsEverySavedSearchWithExists() {
    createIndex("boosted", "'price':{'type':'long'}", "{'range':{'price':{'gte':1}}}");
    String search = "{'query':{'percolate':{'field':'query','boost':3,'document':{'price':2}}}}";

    assertThat(sendOk("POST", "/boosted/_search", search).at("/hits/max_score").asDouble())
        .isEqualTo(3);
    assertThat(
            sendOk("POST", "/boosted/_count", "{'query':{'exists':{'field':'query'}}}")
                .get("count")
                .asInt())
        .isEqualTo(1);
  }

  @Test
  void looksUpNothingInAPercolatedDocument() {
    createIndex("data", "'terms.a.path':{'type':'keyword'}", "{'term':{'terms.a.path':'p'}}");

    assertThat(percolate("data", "{'terms':{'a':{'index':'absent','id':'1','path':'p'}}}"))
        .containsExactly("0");
  }

  private static void createIndex(String index, String properties, String... queries) {
    sendOk("PUT", "/" + index, "");
    putMapping(index, "'query':{'type':'percolator'}," + properties);
    for (int id = 0; id < queries.length; id++) {
      sendOk("PUT", "/" + index + "/_doc/" + id + "?refresh", "{'query':" + queries[id] + "}");
    }
  }

  private static void putMapping(String index, String properties) {
    sendOk("PUT", "/" + index + "/_mapping", "{'properties':{" + properties + "}}");
  }

  private static String createSearch(String document) {
    return "{'sort':'_id','query':{'percolate':{'field':'query','document':" + document + "}}}";
  }

  private static List<String> percolate(String index, String document) {
    return sendOk("POST", "/" + index + "/_search", createSearch(document)).findValuesAsText("_id");
  }

  private static Set<String> findPairs(String index, List<ObjectNode> documents, int firstSlot) {
    ObjectNode body = Json.createObject().put("size", 1000).put("_source", false);
    body.withObject("/query/percolate")
        .put("field", "query")
        .putArray("documents")
        .addAll(new ArrayList<>(documents));
    Set<String> pairs = new TreeSet<>();
    JsonNode response = sendJson("POST", "/" + index + "/_search", body.toString());
    assertThat(response.at("/_shards/failed").asInt()).as("%s", response.get("_shards")).isZero();
    for (JsonNode hit : response.at("/hits/hits")) {
      for (JsonNode slot : hit.at("/fields/_percolator_document_slot")) {
        pairs.add(hit.get("_id").asText() + " matches " + (firstSlot + slot.asInt()));
      }
    }
    return pairs;
  }

  private static JsonNode sendOk(String method, String path, String body) {
    return sendJson(method, path, body.replace('\'', '"'));
  }

  private static JsonNode sendJson(String method, String path, String json) {
    TestCluster.Response response = cluster.sendRequest(method, path, json);
    assertThat(response.status()).as("%s: %s", json, response.body()).isBetween(200, 201);
    return response.parseJson();
  }
}
