package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.TestCluster;

/** Rules of values that are too large to record, or in which OpenSearch differs. */
class ValueRulesTest {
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
  void updatesLargeValuesThatALaterMappingRefuses() {
    sendJson("PUT", "/later", "{'mappings':{'dynamic':false}}");
    sendJson(
        "PUT",
        "/later/_doc/object",
        "{'specs':{" + joinItems(400, n -> "'key" + n + "':'value'") + "}}");
    sendJson(
        "PUT", "/later/_doc/array", "{'specs':[" + joinItems(400, n -> "{'key':" + n + "}") + "]}");
    sendJson("PUT", "/later/_doc/dotted", "{'offers.note':'" + "x".repeat(5000) + "'}");
    sendJson("PUT", "/later/_doc/text", "{'code':'" + "x".repeat(40_000) + "'}");
    sendJson(
        "PUT",
        "/later/_mapping",
        """
        {'properties':{'status':{'type':'keyword'}, 'specs':{'type':'text','index':false},
         'code':{'type':'text','analyzer':'keyword'},
         'offers':{'type':'nested','properties':{'note':{'type':'text','index':false}}}}}""");
    for (String id : new String[] {"object", "array", "dotted", "text"}) {
      sendJson("POST", "/later/_update/" + id + "?refresh=true", "{'doc':{'status':'sold'}}");
    }

    assertThat(
            sendJson("POST", "/later/_search?q=status:sold&_source=false", "{}")
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.get("_id").asText() + ":" + hit.path("_ignored").path(0).asText()))
        .containsExactlyInAnyOrder("object:specs", "array:specs", "dotted:", "text:code");
  }

  @Test
  void keepsTheFractionOfAnEpochNumber() {
    sendJson(
        "PUT",
        "/epoch",
        "{'mappings':{'properties':{'at':{'type':'date','format':'epoch_second'}}}}");
    sendJson("PUT", "/epoch/_doc/1?refresh=true", "{'at':1700000000.2}");

    assertThat(countMatches("epoch", "{'range':{'at':{'gte':1700000000.5}}}")).isZero();
    assertThat(countMatches("epoch", "{'range':{'at':{'gte':1700000000.1}}}")).isOne();
    assertThat(
            sendJson("POST", "/epoch/_search", "{'fields':['at']}")
                .at("/hits/hits/0/fields/at/0")
                .asText())
        .isEqualTo("1700000000.2");
  }

  @Test
  void matchesMoreAddressesAndDatesThanAQueryHasClauses() {
    sendJson(
        "PUT", "/many", "{'mappings':{'properties':{'ip':{'type':'ip'},'at':{'type':'date'}}}}");
    sendJson("PUT", "/many/_doc/1", "{'ip':'10.0.4.9','at':1700000002000}");
    sendJson("PUT", "/many/_doc/2?refresh=true", "{'ip':'10.0.200.9','at':1700000002001}");
    String addresses = joinItems(2000, n -> "'10.0." + n / 256 + "." + n % 256 + "'");
    String dates = joinItems(2000, n -> Long.toString(1_700_000_000_000L + 2L * n));

    for (int round = 0; round < 2; round++) {
      assertThat(countMatches("many", "{'terms':{'ip':[" + addresses + "]}}")).isOne();
      assertThat(countMatches("many", "{'terms':{'at':[" + dates + "]}}")).isOne();
      sendJson("POST", "/many/_flush", "{}");
    }
  }

  @Test
  void refusesAnOptionThatIsTooLongForItsLibrary() {
    sendJson("PUT", "/options/_doc/1?refresh=true", "{'at':'2027-01-01','title':'red bike'}");
    String format = "[".repeat(2000) + "yyyy";
    for (String body :
        List.of(
            "{'aggs':{'a':{'max':{'field':'at','format':'%s'}}}}".formatted(format),
            "{'query':{'range':{'at':{'gte':'2027','format':'%s'}}}}".formatted(format),
            "{'docvalue_fields':[{'field':'at','format':'%s'}]}".formatted(format),
            "{'highlight':{'boundary_scanner_locale':'id%s','fields':{'title':{}}}}"
                .formatted("-v1234".repeat(400)))) {
      cluster.sendExpecting(400, "POST", "/options/_search", body);
    }
    cluster.sendExpecting(
        400,
        "PUT",
        "/options/_mapping",
        "{'properties':{'sold':{'type':'date','format':'%s'}}}".formatted(format));
    assertThat(countMatches("options", "{'query_string':{'query':'bike" + " ".repeat(2000) + "'}}"))
        .isOne();
  }

  @Test
  void findsAPhraseWithManyCombinationsOfSynonyms() {
    sendJson(
        "PUT",
        "/phrases",
        """
        {'settings':{'analysis':{
           'analyzer':{'slang':{'tokenizer':'standard','filter':['slang','particles']}},
           'filter':{'particles':{'type':'stop','stopwords':['di']},
             'slang':{'type':'synonym_graph','synonyms':['kipas, ruang di genggam',
               'hp, ponsel, handphone, telepon seluler', 'murah, hemat, terjangkau, harga miring',
               'baru, anyar, gres, masih segel', 'bagus, mulus, oke, kondisi prima']}}}},
         'mappings':{'properties':{'title':{'type':'text','analyzer':'standard','search_analyzer':'slang'}}}}""");
    String title = "ruang kipas genggam hp murah baru bagus";
    sendJson("PUT", "/phrases/_doc/1", "{'title':'" + title + "'}");
    sendJson(
        "PUT",
        "/phrases/_doc/2?refresh=true",
        "{'title':'ruang kipas genggam hp baru murah bagus'}");

    assertThat(countMatches("phrases", "{'match_phrase':{'title':'" + title + "'}}")).isOne();
    assertThat(countMatches("phrases", "{'match_phrase_prefix':{'title':'" + title + "'}}"))
        .isOne();
  }

  @Test
  void doesNotCountTheBucketOfAFilterAsABucketOfTheSearch() {
    sendJson("PUT", "/buckets/_doc/1?refresh=true", "{'n':1}");
    String body =
        "{'size':0,'aggs':{'a':{'histogram':{'field':'n','interval':1,'extended_bounds':{'min':1,'max':10000}},'aggs':{"
            + joinItems(6, n -> "'f" + n + "':{'filter':{'term':{'n':" + n + "}}}")
            + "}}}}";
    assertThat(sendJson("POST", "/buckets/_search", body).at("/aggregations/a/buckets"))
        .hasSize(10_000);
  }

  @Test
  void resetsTheSettingOfAComponentWithNull() {
    sendJson(
        "PUT",
        "/_component_template/load",
        "{'template':{'settings':{'refresh_interval':'-1','max_result_window':7}}}");
    sendJson(
        "PUT",
        "/_index_template/layered",
        "{'index_patterns':['layered-*'],'composed_of':['load'],'template':{'settings':{'refresh_interval':null}}}");
    sendJson("PUT", "/layered-1", "{}");

    JsonNode settings = sendJson("GET", "/layered-1/_settings", "").at("/layered-1/settings/index");
    assertThat(settings.has("refresh_interval")).isFalse();
    assertThat(settings.path("max_result_window").asInt()).isEqualTo(7);
    assertThat(
            sendJson("GET", "/_index_template/layered", "").findPath("refresh_interval").isNull())
        .isTrue();
  }

  @Test
  void readsANumberInATextParameterAsItWasSent() {
    sendJson(
        "PUT",
        "/literals",
        "{'mappings':{'properties':{'code':{'type':'keyword'},'price':{'type':'double'},'stock':{'type':'long'}}}}");
    for (String number : List.of("15000000.5", "0.00012", "2.50", "3e2")) {
      sendJson(
          "PUT",
          "/literals/_doc/" + number + "?refresh=true",
          "{'code':%1$s,'price':%1$s}".formatted(number));
      for (String template :
          List.of(
              "{'query_string':{'query':%s,'fields':['code']}}",
              "{'query_string':{'query':%s,'fields':['price']}}",
              "{'simple_query_string':{'query':%s,'fields':['code']}}",
              "{'prefix':{'code':%s}}",
              "{'wildcard':{'code':%s}}",
              "{'regexp':{'code':{'value':%s}}}",
              "{'ids':{'values':[%s]}}")) {
        String query = template.formatted(number);
        assertThat(countMatches("literals", query)).as(query).isEqualTo(1);
      }
    }

    sendJson("PUT", "/literals/_doc/1?refresh=true", "{'code':15.0,'stock':15}");
    for (String query :
        List.of(
            "{'term':{'code':15.000}}",
            "{'match':{'code':15.000}}",
            "{'multi_match':{'query':15.000,'fields':['code']}}",
            "{'fuzzy':{'code':{'value':15.000,'fuzziness':0}}}",
            "{'query_string':{'query':15.000,'fields':['stock']}}")) {
      assertThat(countMatches("literals", query)).as(query).isEqualTo(1);
    }
  }

  private static int countMatches(String index, String query) {
    return sendJson("POST", "/" + index + "/_count", "{'query':" + query + "}")
        .get("count")
        .asInt();
  }

  private static String joinItems(int count, IntFunction<String> factory) {
    return IntStream.range(0, count).mapToObj(factory).collect(Collectors.joining(","));
  }

  private static JsonNode sendJson(String method, String path, String body) {
    return cluster.sendOk(method, path, body.replace('\'', '"'));
  }
}
