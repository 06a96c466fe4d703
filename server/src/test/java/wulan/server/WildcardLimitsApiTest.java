package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.runtime.WildcardLimits.MAX_COUNT_PER_LIST;
import static wulan.runtime.WildcardLimits.MAX_COUNT_PER_REQUEST;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.OptionLimits;

/** Each case is {@code METHOD PATH [BODY]}, where {@code <item>} is a list and # its index. */
class WildcardLimitsApiTest {
  private static final Pattern REPETITION = Pattern.compile("<(.*?)>", Pattern.DOTALL);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.sendExpecting(
        200,
        "PUT",
        "/cars",
        "{'aliases':{'used':{}},'mappings':{'properties':{'title':{'type':'text'},'query':{'type':'percolator'}}}}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/1?refresh", "{'title':'red car'}");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /<a#*>/_search",
        "GET /_alias/<us*>",
        "GET /cars/_doc/1?filter_path=<a#*>",
        "POST /_msearch {'index':[<'a#*'>]}\n{}\n",
        "POST /_msearch {'index':[<'-a#'>],'ignore_unavailable':true}\n{}\n",
        "POST /_aliases {'actions':[{'remove':{'index':'cars','aliases':[<'a#*'>],'must_exist':false}}]}",
        "POST /cars/_field_caps {'fields':[<'a#*'>]}",
        "POST /cars/_termvectors/1 {'fields':[<'a#*'>]}",
        "POST /cars/_search {'query':{'multi_match':{'query':'a','fields':[<'a#*'>]}}}",
        "POST /cars/_search {'query':{'query_string':{'query':'a','fields':[<'a#*'>]}}}",
        "POST /cars/_search {'query':{'more_like_this':{'like':'a','fields':[<'a#*'>]}}}",
        "POST /cars/_search {'fields':[<'a#*'>]}",
        "POST /cars/_search {'stored_fields':[<'a#*'>]}",
        "POST /cars/_search {'highlight':{'fields':{<'a#*':{}>}}}",
        "POST /_reindex {'source':{'index':[<'c*'>]},'dest':{'index':'target'}}",
        "PUT /_index_template/wide {'index_patterns':[<'a#*'>]}",
        "PUT /wide {'settings':{'query.default_field':[<'a#*'>]}}",
        "PUT /cars/_settings {'query.default_field':[<'a#*'>]}",
        "PUT /cars/_doc/2 {'query':{'multi_match':{'query':'a','fields':[<'a#*'>]}}}"
      })
  void limitsTheWildcardsOfAList(String request) {
    assertLimit(request, MAX_COUNT_PER_LIST, MAX_COUNT_PER_LIST);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /_msearch <{'index':'TEN'}\n{}\n>",
        "POST /_aliases {'actions':[<{'remove':{'index':'cars','alias':'TEN','must_exist':false}}>]}",
        "PUT /cars/_alias/filtered {'filter':{'bool':{'should':[<{'multi_match':{'query':'a','fields':'TEN'}}>]}}}",
        "PUT /patterns {'mappings':{'dynamic_templates':[<{'t#':{'path_match':'TEN','mapping':{'type':'long'}}}>]}}",
        "PUT /cars/_doc/3 {'query':{'bool':{'should':[<{'multi_match':{'query':'a','fields':'TEN'}}>]}}}"
      })
  void limitsTheWildcardsOfAllListsOfARequest(String request) {
    assertLimit(
        request.replace("TEN", "z*".repeat(10)), MAX_COUNT_PER_REQUEST / 10, MAX_COUNT_PER_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /cars/_search?routing=<-#>",
        "POST /_msearch {'index':[<'used'>]}\n{}\n",
        "POST /cars/_field_caps {'fields':[<'a#'>]}"
      })
  void doesNotCountValuesOrPlainNames(String request) {
    assertThat(sendRequest(request, 2 * MAX_COUNT_PER_LIST).status()).isEqualTo(200);
  }

  @Test
  void acceptsOneWildcardInEachSearchOfTheLargestRequest() {
    JsonNode responses =
        sendRequest("POST /_msearch <{'index':'c*,absent#'}\n{}\n>", MAX_COUNT_PER_REQUEST)
            .parseJson()
            .path("responses");

    assertThat(responses)
        .hasSize(MAX_COUNT_PER_REQUEST)
        .allMatch(response -> response.path("status").asInt() == 404);
  }

  @Test
  void selectsAnAliasAgainAfterItsExclusion() {
    assertThat(
            cluster.sendOk("GET", "/used,z*,-used,used/_count", null).at("/_shards/total").asInt())
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PUT /dynamic {'mappings':{'dynamic_templates':TEMPLATES}}",
        "PUT /cars/_mapping {'dynamic_templates':TEMPLATES}",
        "PUT /_index_template/dynamic {'index_patterns':['other'],'template':{'mappings':{'dynamic_templates':TEMPLATES}}}"
      })
  void limitsTheNumberOfDynamicTemplates(String request) {
    String templatesRequest =
        request.replace("TEMPLATES", "[<{'t#':{'match':'a#','mapping':{'type':'long'}}}>]");

    TestCluster.Response refused = sendRequest(templatesRequest, MAX_COUNT_PER_LIST + 1);

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.body()).contains("at most " + MAX_COUNT_PER_LIST + " templates");
    assertThat(sendRequest(templatesRequest, MAX_COUNT_PER_LIST).status()).isEqualTo(200);
  }

  @Test
  void tooCostlyFilterPathFailsAReadButNoWrite() {
    String filter = "filter_path=<**.k#*>";
    String document = "{" + repeatItem("'a#':1", 100_000) + "}";
    cluster.sendExpecting(200, "PUT", "/keys", "{'mappings':{'dynamic':false}}");

    TestCluster.Response write =
        sendRequest(
            "POST /keys/_update/1?refresh&_source=true&%s {'doc_as_upsert':true,'doc':%s}"
                .formatted(filter, document),
            300);

    assertThat(write.status()).isEqualTo(201);
    assertThat(write.parseJson().at("/get/_source")).hasSize(100_000);
    for (String request : List.of("GET /keys/_doc/1?", "POST /keys/_search?", "POST /_search?")) {
      TestCluster.Response read = sendRequest(request + filter, 300);
      assertThat(read.status()).isEqualTo(400);
      assertThat(read.body()).contains("[filter_path] needs over");
    }
    cluster.sendExpecting(201, "PUT", "/keys/_doc/2?refresh", document);
    JsonNode page = sendRequest("POST /keys/_search?scroll=1m&size=1&" + filter, 300).parseJson();
    String scrollId = page.path("_scroll_id").asText();
    JsonNode nextPage =
        sendRequest("GET /_search/scroll?scroll_id=" + scrollId + "&" + filter, 300).parseJson();
    assertThat(nextPage.at("/hits/hits")).hasSize(1);
  }

  @Test
  void limitsTheLengthOfASourcePattern() {
    String path = "/cars/_doc/1?_source_excludes=*" + "a".repeat(OptionLimits.MAX_LENGTH - 1);

    cluster.sendExpecting(200, "GET", path, null);
    assertThat(cluster.sendRequest("GET", path + "a", null).body())
        .contains("[_source] can have at most " + OptionLimits.MAX_LENGTH + " characters");
  }

  private static void assertLimit(String request, int maxItemCount, int maxWildcardCount) {
    TestCluster.Response refused = sendRequest(request, maxItemCount + 1);
    TestCluster.Response accepted = sendRequest(request, maxItemCount);

    assertThat(accepted.status()).as(accepted.body()).isBetween(200, 201);
    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.body()).contains("at most " + maxWildcardCount + " wildcards");
  }

  private static TestCluster.Response sendRequest(String request, int itemCount) {
    String[] parts =
        REPETITION
            .matcher(request.replace('\'', '"'))
            .replaceAll(match -> Matcher.quoteReplacement(repeatItem(match.group(1), itemCount)))
            .split(" ", 3);
    return cluster.sendRequest(parts[0], parts[1], parts.length == 3 ? parts[2] : null);
  }

  private static String repeatItem(String item, int itemCount) {
    return IntStream.range(0, itemCount)
        .mapToObj(index -> item.replace("#", Integer.toString(index)))
        .collect(Collectors.joining(item.endsWith("\n") ? "" : ","));
  }
}
