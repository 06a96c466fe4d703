package wulan.server;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.IndexUuid;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** {@code _reindex} with {@code swap_alias}, through HTTP on three nodes. */
class LiveReindexTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  /** The procedure "Changing a mapping" of docs/reference/jobs.md. */
  @Test
  void changesTheMappingAndShardCountUnderEdits() {
    createIndices(
        "listings",
        2,
        "{'settings':{'number_of_shards':3},'mappings':{'properties':{'city':{'type':'keyword'}}}}");
    ListingFeed feed = new ListingFeed(2000);
    feed.loadListings(cluster, "listings");
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> edits =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; !stopped.get(); i++) {
                ListingFeed.sendBulk(cluster, i % 3, "listings", feed.drawEvents(5));
              }
            },
            task -> new Thread(task).start());

    JsonNode response = swapAlias(200, "listings", "");
    stopped.set(true);
    edits.join();
    ListingFeed.sendBulk(cluster, 0, "listings", feed.drawEvents(5));

    assertThat(response.path("alias_swapped").asBoolean()).isTrue();
    assertThat(cluster.sendOk("GET", "/_alias/listings", null).fieldNames())
        .toIterable()
        .containsExactly("listings-2");
    feed.checkListings(cluster, "listings");
    assertThat(countMatches("listings", "{'term':{'city':'Kota Bogor'}}"))
        .isEqualTo(feed.countLiveListings());
    cluster.sendExpecting(403, "PUT", "/listings-1/_doc/1", "{}");
    cluster.sendExpecting(200, "PUT", "/listings-1/_settings", "{'index.blocks.write':null}");
    cluster.sendExpecting(201, "PUT", "/listings-1/_doc/new", "{}");
    cluster.sendExpecting(200, "DELETE", "/listings-1", null);
  }

  @Test
  void keepsVersionsAndRefusesATokenOfTheSource() {
    createIndices("tokens", 1, "{}");
    cluster.sendExpecting(201, "PUT", "/tokens/_doc/deleted", "{}");
    cluster.sendExpecting(200, "DELETE", "/tokens/_doc/deleted", null);
    cluster.sendExpecting(201, "PUT", "/tokens/_doc/1?version=7&version_type=external", "{}");
    JsonNode written =
        cluster.sendExpecting(200, "POST", "/tokens/_update/1", "{'doc':{'views':1}}");

    swapAlias(200, "tokens", "");

    JsonNode copy = cluster.sendExpecting(200, "GET", "/tokens/_doc/1", null);
    assertThat(copy.path("_version").asInt()).isEqualTo(8);
    String condition = "/tokens/_doc/1?if_seq_no=" + copy.path("_seq_no") + "&if_primary_term=";
    cluster.sendExpecting(409, "PUT", condition + written.path("_primary_term"), "{}");
    cluster.sendExpecting(200, "PUT", condition + copy.path("_primary_term"), "{}");
    cluster.sendExpecting(200, "PUT", "/tokens/_doc/1?version=8&version_type=external", "{}");
    assertThat(
            cluster
                .sendExpecting(201, "PUT", "/tokens/_doc/deleted", "{}")
                .path("_version")
                .asInt())
        .isEqualTo(3);
  }

  @Test
  void abortsIfTheDestinationRejectsADocument() {
    createIndices("rejected", 1, "{'mappings':{'properties':{'price':{'type':'long'}}}}");
    cluster.sendExpecting(201, "PUT", "/rejected/_doc/1", "{'price':'negotiable'}");

    JsonNode response = swapAlias(400, "rejected", "");

    assertThat(response.at("/failures/0/id").asText()).isEqualTo("1");
    assertThat(response.path("alias_swapped").asBoolean(true)).isFalse();
    assertThat(cluster.sendExpecting(201, "PUT", "/rejected/_doc/2", "{}").path("_index").asText())
        .isEqualTo("rejected-1");
    assertThat(swapAlias(400, "rejected", "").toString()).contains("never been written to");
  }

  @Test
  void abortsIfTwoRoutingsOfAnIdMeetInOneShard() {
    createIndices("twins", 2, "{}");
    cluster.sendExpecting(201, "PUT", "/twins/_doc/1?routing=0", "{}");
    cluster.sendExpecting(201, "PUT", "/twins/_doc/1?routing=" + findOtherRouting(), "{}");

    assertThat(swapAlias(400, "twins", "").toString()).contains("two documents [1]");
  }

  @Test
  void followsDeletesAndNewRoutingsThatNoTombstoneRetentionCovers() throws Exception {
    createIndices("moves", 1, "{'settings':{'number_of_shards':2}}");
    cluster.sendExpecting(200, "PUT", "/moves-1/_settings", "{'gc_deletes':'0s'}");
    for (String id : List.of("moved", "deleted", "kept")) {
      cluster.sendExpecting(201, "PUT", "/moves/_doc/" + id + "?routing=0", "{}");
    }
    String task = startPausedSwap(cluster, "moves");

    cluster.sendExpecting(403, "PUT", "/moves-2/_doc/1", "{}");
    cluster.sendExpecting(200, "DELETE", "/moves/_doc/deleted?routing=0", null);
    cluster.sendExpecting(200, "PUT", "/moves/_doc/moved?routing=" + findOtherRouting(), "{}");
    cluster.sendExpecting(200, "POST", "/moves-1/_forcemerge?max_num_segments=1", null);
    cluster.sendExpecting(200, "POST", "/moves-2/_forcemerge?max_num_segments=1", null);
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    assertThat(cluster.sendOk("GET", "/moves/_search", null).findValuesAsText("_id"))
        .containsExactlyInAnyOrder("moved", "kept");
  }

  @Test
  void followsADeleteWithoutTheRoutingOfItsDocument() throws Exception {
    createIndices("unrouted", 1, "{'settings':{'number_of_shards':2}}");
    cluster.sendExpecting(201, "PUT", "/unrouted/_doc/0?routing=" + findOtherRouting(), "{}");
    cluster.sendExpecting(201, "PUT", "/unrouted/_doc/kept?routing=0", "{}");
    String task = startPausedSwap(cluster, "unrouted");

    cluster.sendExpecting(200, "DELETE", "/unrouted/_doc/0", null);
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    assertThat(cluster.sendOk("GET", "/unrouted/_search", null).findValuesAsText("_id"))
        .containsExactly("kept");
  }

  /**
   * The job has read the first shard to its end, so it copies the new version before the delete.
   */
  @Test
  void followsADocumentThatMovesToAnotherSourceShard() throws Exception {
    createIndices("relisted", 2, "{'settings':{'number_of_shards':1}}");
    String oldRouting = findRouting(0);
    String newRouting = findRouting(1);
    cluster.sendExpecting(201, "PUT", "/relisted/_doc/kept?routing=" + oldRouting, "{}");
    cluster.sendExpecting(201, "PUT", "/relisted/_doc/moved?routing=" + oldRouting, "{}");
    String task = startPausedSwap(cluster, "relisted");

    cluster.sendExpecting(200, "DELETE", "/relisted/_doc/moved?routing=" + oldRouting, null);
    cluster.sendExpecting(201, "PUT", "/relisted/_doc/moved?routing=" + newRouting, "{}");
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    assertThat(cluster.sendOk("GET", "/relisted/_doc/moved", null).path("_routing").asText())
        .isEqualTo(newRouting);
  }

  @Test
  void copiesADestinationInWhichADocumentHasChangedItsShard() throws Exception {
    createIndices("evicted", 1, "{'settings':{'number_of_shards':2}}");
    String event = "/evicted/_doc/%d?version_type=external&version=%d&routing=%s";
    for (int id = 0; id < 2; id++) {
      cluster.sendExpecting(201, "PUT", event.formatted(id, 1, findRouting(id)), "{}");
    }
    String task = startPausedSwap(cluster, "evicted");
    for (int id = 0; id < 2; id++) {
      cluster.sendExpecting(200, "PUT", event.formatted(id, 2, findRouting(1 - id)), "{}");
    }
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    cluster.sendExpecting(200, "PUT", "/evicted-3", "{'settings':{'number_of_shards':2}}");

    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'evicted'},'dest':{'index':'evicted-3'},'swap_alias':'evicted'}");

    assertThat(countMatches("evicted", "{'match_all':{}}")).isEqualTo(2);
    cluster.sendExpecting(409, "PUT", event.formatted(0, 1, findRouting(0)), "{}");
  }

  @Test
  void movesEveryAliasOfTheSource() {
    createIndices("cars", 1, "{}");
    cluster.sendExpecting(200, "PUT", "/boats", "{'aliases':{'vehicles':{}}}");
    cluster.sendExpecting(200, "PUT", "/cars-1/_alias/vehicles", "{'is_write_index':true}");
    cluster.sendExpecting(200, "PUT", "/cars-1/_alias/cheap", "{'filter':{'term':{'price':1}}}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/sold", "{'price':1}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/expensive", "{'price':2}");

    swapAlias(200, "cars", "");
    cluster.sendExpecting(200, "DELETE", "/cars/_doc/sold", null);
    cluster.sendExpecting(201, "PUT", "/vehicles/_doc/new", "{'price':1}");

    assertThat(cluster.sendOk("GET", "/cheap/_search", null).findValuesAsText("_id"))
        .containsExactly("new");
    assertThat(cluster.sendOk("GET", "/_alias/vehicles", null).fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder("boats", "cars-2");
  }

  @Test
  void refusesASwapThatWouldBreakTheFilterOfAnAlias() {
    createIndices("ships", 1, "{}");
    cluster.sendExpecting(
        200, "PUT", "/ships-1/_alias/visible", "{'filter':{'term':{'hidden':false}}}");
    cluster.sendExpecting(
        200, "PUT", "/ships-2/_mapping", "{'properties':{'hidden':{'type':'long'}}}");

    assertThat(swapAlias(400, "ships", "").toString()).contains("alias [visible]");
    cluster.sendExpecting(200, "GET", "/visible/_count", null);

    // A filter that is invalid in the source too does not prevent the swap.
    cluster.sendExpecting(
        200, "PUT", "/ships-1/_mapping", "{'properties':{'hidden':{'type':'long'}}}");
    swapAlias(200, "ships", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "text;{'term':{'seller.status':'SOLD'}};{};has the type [text]",
        "unmapped;{'query_string':{'query':'seller.status:SOLD'}};{'dynamic':false};is not mapped",
        "nested;{'exists':{'field':'seller'}};{'properties':{'seller':{'type':'nested','properties':{'status':{'type':'keyword'}}}}};nesting level",
        "normalized;{'multi_match':{'query':'SOLD'}};{'properties':{'seller.status':{'type':'keyword','normalizer':'lowercase'}}};other parameters",
        "unrelated;{'query_string':{'query':'+price:[1 TO 2] AND NOT price:3'}};{};"
      })
  void refusesASwapThatWouldChangeAFieldOfAFilter(
      String name, String filter, String mapping, String expectedReason) {
    String alias = "fields-" + name;
    createListingWithFilter(alias, filter, mapping);

    JsonNode response = swapAlias(expectedReason == null ? 200 : 400, alias, "");

    assertThat(response.toString())
        .contains(expectedReason == null ? "\"alias_swapped\":true" : expectedReason);
  }

  @Test
  void refusesASwapThatWouldDropAFieldOfAFilter() {
    createListingWithFilter("dropping", "{'term':{'seller.status':'SOLD'}}", "{}");
    String body =
        "{'source':{'index':'dropping','_source':['price']},'dest':{'index':'dropping-2'},'swap_alias':'dropping'}";

    assertThat(cluster.sendExpecting(400, "POST", "/_reindex", body).toString())
        .contains("[source._source] omits");
  }

  @Test
  void refusesASwapThatWouldDropAFieldOfAFilterThatIsAddedDuringTheJob() throws Exception {
    createIndices("late-filter", 1, "{}");
    for (String index : List.of("late-filter-1", "late-filter-2")) {
      cluster.sendExpecting(
          200, "PUT", "/" + index + "/_mapping", "{'properties':{'banned':{'type':'boolean'}}}");
    }
    for (int id = 0; id < 4; id++) {
      cluster.sendExpecting(201, "PUT", "/late-filter/_doc/" + id, "{'banned':true}");
    }
    String body =
        "{'source':{'index':'late-filter','size':1,'_source':['price']},'dest':{'index':'late-filter-2'},'swap_alias':'late-filter'}";
    String task =
        cluster
            .sendExpecting(
                200, "POST", "/_reindex?wait_for_completion=false&requests_per_second=0.001", body)
            .path("task")
            .asText();
    cluster.sendExpecting(
        200,
        "PUT",
        "/late-filter-1/_alias/unbanned",
        "{'filter':{'bool':{'must_not':{'term':{'banned':true}}}}}");

    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(
            cluster
                .sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
                .toString())
        .contains("[source._source] omits");
    assertThat(countMatches("unbanned", "{'match_all':{}}")).isZero();
  }

  /** Without {@code destinationFields}, both indices have the same mapping. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "400;copy-omitted;{'term':{'tag':'a'}};'title':{'type':'keyword','copy_to':'tag'},'tag':KEYWORD;;;'title'",
        "400;alias-omitted;{'term':{'tag':'a'}};'title':KEYWORD,'tag':{'type':'alias','path':'title'};;;'title'",
        "400;key-omitted;{'term':{'tag.color':'a'}};'tag':{'type':'flat_object'};;;'tag.color'",
        "400;unmapped-omitted;{'term':{'tag':'a'}};'title':KEYWORD;;;'tag'",
        "400;new-copy;{'term':{'tag':'a'}};'title':KEYWORD;'title':{'type':'keyword','copy_to':'tag'},'tag':KEYWORD;;",
        "400;new-alias;{'term':{'tag':'a'}};'title':KEYWORD;'title':KEYWORD,'tag':{'type':'alias','path':'title'};;",
        "400;new-constant;{'term':{'tag':'a'}};'title':KEYWORD;'tag':{'type':'constant_keyword','value':'a'};;",
        "400;new-null;{'term':{'tag':'a'}};'title':KEYWORD;'tag':{'type':'keyword','null_value':'a'};;",
        "400;not-indexed;{'exists':{'field':'tag'}};'tag':KEYWORD;'tag':{'type':'keyword','index':false,'doc_values':false};;",
        "400;malformed;{'range':{'size':{'gte':100}}};'size':{'type':'long'};'size':{'type':'byte','ignore_malformed':true};;",
        "400;late-subfield;{'term':{'tag.raw':'a'}};'tag':KEYWORD;'tag':{'type':'keyword','fields':{'raw':KEYWORD}};'tag':{'type':'keyword','fields':{'raw':KEYWORD}};",
        "400;revised;{'term':{'tag':'a'}};'tag':{'type':'keyword','ignore_above':2};'tag':{'type':'keyword','ignore_above':9};'tag':{'type':'keyword','ignore_above':9};",
        "400;index-name;{'term':{'_index':'a'}};'tag':KEYWORD;;;",
        "400;fuzzy;{'fuzzy':{'tag':'a'}};'tag':KEYWORD;;;",
        "200;wider;{'range':{'size':{'gte':100}}};'size':{'type':'short'};'size':{'type':'long','store':true};;",
        "200;equal-copy;{'term':{'tag':'a'}};'title':{'type':'text','copy_to':'tag'},'tag':KEYWORD;;;'body'",
        "200;other-parent;{'exists':{'field':'tag.raw'}};'tag':{'type':'text','fields':{'raw':KEYWORD}};'tag':{'type':'text','analyzer':'english','fields':{'raw':KEYWORD}};;'body'",
        "200;late-field;{'match':{'tag':'a'}};'title':KEYWORD;'tag':{'type':'text'};'tag':{'type':'text'};"
      })
  void swapsOnlyIfAFilterSelectsTheSameDocuments(
      int expectedStatus,
      String name,
      String filter,
      String sourceFields,
      String destinationFields,
      String updatedFields,
      String excludes) {
    UnaryOperator<String> formatMapping =
        fields -> "{'properties':{" + fields.replace("KEYWORD", "{'type':'keyword'}") + "}}";
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + name + "-1",
        "{'mappings':%1$s,'aliases':{'%2$s':{},'%2$s-view':{'filter':%3$s}}}"
            .formatted(formatMapping.apply(sourceFields), name, filter));
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + name + "-2",
        "{'mappings':%s}"
            .formatted(formatMapping.apply(requireNonNullElse(destinationFields, sourceFields))));
    if (updatedFields != null) {
      cluster.sendExpecting(
          200, "PUT", "/" + name + "-1/_mapping", formatMapping.apply(updatedFields));
    }
    String body =
        "{'source':{'index':'%1$s','_source':{'excludes':[%2$s]}},'dest':{'index':'%1$s-2'},'swap_alias':'%1$s'}"
            .formatted(name, requireNonNullElse(excludes, ""));

    assertThat(cluster.sendExpecting(expectedStatus, "POST", "/_reindex", body).toString())
        .contains(expectedStatus == 200 ? "\"alias_swapped\":true" : "remove that alias first");
  }

  @Test
  void refusesAnAliasRoutingWithAnUnpairedSurrogate() {
    String body = "{'aliases':{'seller':{'routing':'shop\\ud83d'}}}";

    assertThat(cluster.sendExpecting(400, "PUT", "/surrogate", body).toString())
        .contains("routing must not contain an unpaired surrogate");
  }

  private static void createListingWithFilter(
      String alias, String filter, String destinationMapping) {
    createIndices(alias, 1, "{'mappings':" + destinationMapping + "}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + alias + "-1/_mapping",
        "{'properties':{'seller.status':{'type':'keyword'}}}");
    cluster.sendExpecting(
        201, "PUT", "/" + alias + "/_doc/1", "{'seller':{'status':'SOLD'},'price':1}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/%1$s-1/_alias/%1$s-public".formatted(alias),
        "{'filter':{'bool':{'must_not':" + filter + "}}}");
  }

  @Test
  void takesTheDeleteOfAnotherRoutingAfterASwap() {
    createIndices("merged", 1, "{}");
    String event = "/%s/_doc/1?version_type=external&routing=%s&version=%d";
    cluster.sendExpecting(201, "PUT", event.formatted("merged", "a", 2), "{}");
    swapAlias(200, "merged", "");
    cluster.sendExpecting(201, "PUT", event.formatted("feed", "b", 6), "{}");
    cluster.sendExpecting(200, "DELETE", event.formatted("feed", "b", 10), null);

    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'feed'},'dest':{'index':'merged','deletes':'apply'}}");

    cluster.sendExpecting(409, "PUT", event.formatted("merged", "b", 6), "{}");
  }

  @Test
  void copiesNoExpiredTombstone() throws Exception {
    createIndices("expired", 1, "{}");
    cluster.sendExpecting(200, "PUT", "/expired-1/_settings", "{'gc_deletes':'0s'}");
    cluster.sendExpecting(404, "DELETE", "/expired/_doc/1?version=9&version_type=external", null);
    // The shard's clock has a resolution of one millisecond.
    Thread.sleep(2);
    cluster.sendExpecting(201, "PUT", "/expired/_doc/2", "{}");

    swapAlias(200, "expired", "");

    cluster.sendExpecting(201, "PUT", "/expired/_doc/1?version=1&version_type=external", "{}");
  }

  @Test
  void movesAWriteBlockWithTheAliasAndRefusesALateCancellation() throws Exception {
    createIndices("blocked", 1, "{}");
    new ListingFeed(10).loadListings(cluster, "blocked");
    String task = startPausedSwap(cluster, "blocked");
    cluster.sendOk("PUT", "/blocked/_block/write", null);
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();

    cluster.sendExpecting(403, "PUT", "/blocked/_doc/new", "{}");
    cluster.sendExpecting(404, "POST", "/_tasks/" + task + "/_cancel", null);

    cluster.sendExpecting(200, "PUT", "/blocked/_settings", "{'index.blocks.write':false}");
    assertThat(cluster.sendExpecting(201, "PUT", "/blocked/_doc/new", "{}").path("_index").asText())
        .isEqualTo("blocked-2");
  }

  @ParameterizedTest
  @CsvSource({"inherited,,all", "overridden,1,1"})
  void movesTheRequiredCopiesWithTheAlias(String alias, String ownValue, String expectedValue) {
    String setting = "{'index.write.wait_for_active_shards':'%s'}";
    createIndices(
        alias, 1, ownValue == null ? "{}" : "{'settings':" + setting.formatted(ownValue) + "}");
    cluster.sendExpecting(200, "PUT", "/" + alias + "/_settings", setting.formatted("all"));

    swapAlias(200, alias, "");

    assertThat(
            cluster
                .sendOk("GET", "/" + alias + "/_settings", null)
                .path(alias + "-2")
                .findValuesAsText("wait_for_active_shards"))
        .containsExactly(expectedValue);
  }

  @Test
  void refusesADestinationWithFewerCopiesThanTheSourceRequires() {
    createIndices("redundant", 1, "{'settings':{'number_of_replicas':0}}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/redundant/_settings",
        "{'number_of_replicas':1,'index.write.wait_for_active_shards':2}");

    assertThat(swapAlias(400, "redundant", "").toString()).contains("wait_for_active_shards");
  }

  @ParameterizedTest
  @CsvSource({"unassigned,3", "unreplicated,0"})
  void refusesADestinationThatCannotHoldAllCopiesOfTheSource(String alias, int replicaCount) {
    createIndices(alias, 1, "{'settings':{'number_of_replicas':%d}}".formatted(replicaCount));
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + alias + "/_settings",
        "{'number_of_replicas':1,'index.write.wait_for_active_shards':'all'}");

    assertThat(swapAlias(400, alias, "").toString()).contains("wait_for_active_shards");
    cluster.sendOk("DELETE", "/" + alias + "-2", null);
  }

  @Test
  void delaysTheSwapUntilTheDestinationHasTheRequiredCopies() throws Exception {
    createIndices("delayed", 1, "{'settings':{'number_of_replicas':1}}");
    new ListingFeed(10).loadListings(cluster, "delayed");
    cluster.sendExpecting(
        200,
        "PUT",
        "/delayed/_settings",
        "{'number_of_replicas':1,'index.write.wait_for_active_shards':'all'}");
    String task = startPausedSwap(cluster, "delayed");
    cluster.sendExpecting(200, "PUT", "/delayed-2/_settings", "{'number_of_replicas':3}");

    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    cluster.sendRequest("GET", "/_tasks/" + task + "?wait_for_completion=true&timeout=3s", null);
    JsonNode write = cluster.sendRequest("PUT", "/delayed/_doc/new?timeout=5s", "{}").parseJson();
    cluster.sendExpecting(200, "PUT", "/delayed-2/_settings", "{'number_of_replicas':1}");

    assertThat(write.path("_index").asText()).as("%s", write).isEqualTo("delayed-1");
    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    cluster.sendExpecting(200, "PUT", "/delayed/_doc/new", "{}");
  }

  @Test
  void leavesTheAliasAfterACancellation() throws Exception {
    createIndices("cancelled", 1, "{}");
    new ListingFeed(10).loadListings(cluster, "cancelled");
    String task = startPausedSwap(cluster, "cancelled");

    cluster.sendOk("POST", "/_tasks/" + task + "/_cancel", null);

    assertThat(waitForTask(task).path("alias_swapped").asBoolean(true)).isFalse();
    assertThat(
            cluster.sendExpecting(201, "PUT", "/cancelled/_doc/new", "{}").path("_index").asText())
        .isEqualTo("cancelled-1");
    cluster.sendExpecting(201, "PUT", "/cancelled-2/_doc/new", "{}");
  }

  @Test
  void refusesOnlyTheExplicitChangesThatTheSwapWouldUndo() throws Exception {
    createIndices("defined", 1, "{}");
    String mapping = "{'properties':{'seller':{'type':'keyword'}}}";
    String analysis = "{'index.analysis.analyzer.plain.tokenizer':'whitespace'}";
    cluster.sendExpecting(200, "PUT", "/defined/_mapping", mapping);
    new ListingFeed(10).loadListings(cluster, "defined");
    String task = startPausedSwap(cluster, "defined");
    String change = mapping.replace("seller", "district");

    assertThat(cluster.sendExpecting(409, "PUT", "/defined/_mapping", change).toString())
        .contains("live reindex");
    cluster.sendExpecting(409, "PUT", "/defined-1/_settings", analysis);
    cluster.sendExpecting(409, "PUT", "/defined/_settings", "{'index.query.default_field':'a'}");
    cluster.sendExpecting(200, "PUT", "/defined/_mapping", mapping);
    cluster.sendExpecting(200, "PUT", "/defined/_settings", "{'number_of_replicas':0}");
    cluster.sendExpecting(200, "PUT", "/defined-2/_mapping", change);
    cluster.sendExpecting(201, "PUT", "/defined/_doc/new", "{'mileage':5}");
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    assertThat(countMatches("defined", "{'term':{'mileage':5}}")).isOne();
    // A request that has resolved the alias before the swap names the old index.
    cluster.sendExpecting(409, "PUT", "/defined-1/_mapping", change);
    cluster.sendExpecting(200, "PUT", "/defined/_settings", analysis);
  }

  /** The edit of the first listing makes the job copy the second value first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "fraction | 1.5 | 2 | | | float",
        "digits | '5' | 6 | | | text",
        "day | '2027-01-10' | 1799597816000 | | | date",
        "flag | true | 'false' | | | boolean",
        "narrow | 1.5 | 2 | long:integer | long:integer | float",
        "code | '0812' | 812 | string:keyword | string:keyword | keyword",
        "year | '2024' | '2024-01-01' | string:keyword | string:keyword | keyword",
        "widened | 2 | 3 | | long:double | double",
        "halved | 1.5 | 2 | | double:half_float | half_float",
        "undated | '2027-01-10' | '2027-01-11' | | 'date_detection':false | text",
        "detected | '5' | '6' | | 'numeric_detection':true | long",
        "epoch | '2027-01-10' | '1799597816000' | | | date",
        "mixed | 'B12' | '0812' | 'numeric_detection':true | 'numeric_detection':true | text",
        "undetected | '0812' | '812' | 'numeric_detection':true | | text",
        "corrected | '0812' | '812' | string:long | string:keyword | keyword"
      })
  void keepsTheTypeOfADynamicFieldUnlessItsRulesChange(
      String alias,
      String first,
      String second,
      String sourceRule,
      String destinationRule,
      String expectedType) {
    createIndices(alias, 1, "{'mappings':" + formatDynamicRule(destinationRule) + "}");
    cluster.sendExpecting(200, "PUT", "/" + alias + "/_mapping", formatDynamicRule(sourceRule));
    cluster.sendExpecting(201, "PUT", "/" + alias + "/_doc/a", "{'size':{'v':" + first + "}}");
    cluster.sendExpecting(201, "PUT", "/" + alias + "/_doc/b", "{'size':{'v':" + second + "}}");
    cluster.sendExpecting(200, "POST", "/" + alias + "/_update/a", "{'doc':{'mileage':5}}");

    assertThat(swapAlias(200, alias, "").path("alias_swapped").asBoolean()).isTrue();

    JsonNode mapping = cluster.sendOk("GET", "/" + alias + "/_mapping", null).path(alias + "-2");
    assertThat(mapping.at("/mappings/properties/size/properties/v/type").asText())
        .isEqualTo(expectedType);
  }

  /** The deletion of the first listing makes the job copy a value of another kind first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "subfield | date | {'type':'text'} | 'on request' | '2024-03-01'",
        "no-subfield | date | {'type':'text'} | '2024-03-01' | 'on request'",
        "object-point | object | {'type':'geo_point'} | {'lat':-6,'lon':106} | '-6.2,106.8'",
        "string-point | string | {'type':'geo_point'} | '-6.2,106.8' | {'lat':-6,'lon':106}",
        "tolerant | long | {'type':'long','ignore_malformed':true} | 100 | {'amount':5}",
        "string-disabled | string | {'type':'object','enabled':false} | '0812' | {'phone':'0812'}",
        "disabled | object | {'enabled':false} | {'phone':'0812'} | '0812'"
      })
  void keepsTheWholeDefinitionOfADynamicField(
      String alias, String jsonType, String definition, String first, String second) {
    String rule =
        "{'dynamic_templates':[{'rule':{'match':'v','match_mapping_type':'%s','mapping':%s}}]}"
            .formatted(jsonType, definition);
    createIndices(alias, 1, "{'mappings':" + rule + "}");
    cluster.sendExpecting(200, "PUT", "/" + alias + "/_mapping", rule);
    cluster.sendExpecting(201, "PUT", "/" + alias + "/_doc/a", "{'v':" + first + "}");
    cluster.sendExpecting(201, "PUT", "/" + alias + "/_doc/b", "{'v':" + second + "}");
    cluster.sendExpecting(200, "DELETE", "/" + alias + "/_doc/a", null);
    JsonNode expected = cluster.sendOk("GET", "/" + alias + "/_mapping", null).findValue("v");

    assertThat(swapAlias(200, alias, "").path("alias_swapped").asBoolean()).isTrue();

    assertThat(cluster.sendOk("GET", "/" + alias + "/_mapping", null).findValue("v"))
        .isNotNull()
        .isEqualTo(expected);
  }

  @Test
  void keepsNoDateFormatThatTheCommonRulesCannotGive() {
    String rule = "{'dynamic_date_formats':['dd/MM/yyyy']}";
    createIndices("late-format", 1, "{'mappings':" + rule + "}");
    cluster.sendExpecting(
        200, "PUT", "/late-format/_mapping", "{'dynamic_date_formats':['MM/dd/yyyy']}");
    cluster.sendExpecting(201, "PUT", "/late-format/_doc/a", "{'v':'01/02/2024'}");
    cluster.sendExpecting(200, "PUT", "/late-format/_mapping", rule);

    swapAlias(200, "late-format", "");

    assertThat(cluster.sendOk("GET", "/late-format/_mapping", null).findValuesAsText("format"))
        .containsExactly("dd/MM/yyyy");
  }

  /** The primary parses the value by the type that it infers, before the master can replace it. */
  @Test
  @ExpectedToFail("a first copied value that does not fit its own inferred type is refused")
  void copiesAMixedArrayIntoADynamicTextField() {
    createIndices("mixed-array", 1, "{}");
    cluster.sendExpecting(201, "PUT", "/mixed-array/_doc/a", "{'v':'red'}");
    cluster.sendExpecting(201, "PUT", "/mixed-array/_doc/b", "{'v':[2024,'red']}");
    cluster.sendExpecting(200, "DELETE", "/mixed-array/_doc/a", null);

    assertThat(swapAlias(200, "mixed-array", "").path("alias_swapped").asBoolean()).isTrue();
  }

  /** The source gets the corrected rule too, but only after it has mapped the field. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "late-template | 2 | long:double | double",
        "late-detection | '2027-01-10' | 'date_detection':false | text"
      })
  void keepsNoTypeThatTheCommonRulesCannotGive(
      String alias, String value, String rule, String expectedType) {
    createIndices(alias, 1, "{'mappings':" + formatDynamicRule(rule) + "}");
    cluster.sendExpecting(201, "PUT", "/" + alias + "/_doc/a", "{'size':" + value + "}");
    cluster.sendExpecting(200, "PUT", "/" + alias + "/_mapping", formatDynamicRule(rule));

    swapAlias(200, alias, "");

    JsonNode mapping = cluster.sendOk("GET", "/" + alias + "/_mapping", null).path(alias + "-2");
    assertThat(mapping.at("/mappings/properties/size/type").asText()).isEqualTo(expectedType);
  }

  /** {@code rule} is null, a parameter of a mapping, or a template as JSON_TYPE:FIELD_TYPE. */
  private static String formatDynamicRule(String rule) {
    return rule == null || rule.startsWith("'")
        ? "{'_meta':{}" + (rule == null ? "" : "," + rule) + "}"
        : "{'dynamic_templates':[{'rule':{'match_mapping_type':'%s','mapping':{'type':'%s'}}}]}"
            .formatted((Object[]) rule.split(":", -1));
  }

  /** The edits keep, move, replace and add large values, which only one destination indexes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsTheEditsOfLargeListings(boolean indexed) throws Exception {
    String alias = "large-" + indexed;
    String property = indexed ? "'moved':{'type':'text'}" : "";
    createIndices(alias, 1, "{'mappings':{'dynamic':false,'properties':{" + property + "}}}");
    cluster.sendExpecting(200, "PUT", "/" + alias + "/_mapping", "{'dynamic':false}");
    String value = "sepeda ".repeat(40_000);
    String listing = "{'price':1,'%s':'%s'}";
    for (int id = 0; id < 4; id++) {
      cluster.sendExpecting(
          201, "PUT", "/" + alias + "/_doc/" + id, listing.formatted("details", value));
    }
    String task = startPausedSwap(cluster, alias);
    cluster.sendExpecting(200, "PUT", "/" + alias + "/_doc/0", listing.formatted("moved", value));
    cluster.sendExpecting(200, "POST", "/" + alias + "/_update/1", "{'doc':{'price':2}}");
    cluster.sendExpecting(
        200, "POST", "/" + alias + "/_update/2", "{'doc':{'details':'" + value + "motor'}}");
    for (int id = 4; id < 40; id++) {
      cluster.sendExpecting(
          201, "PUT", "/" + alias + "/_doc/" + id, listing.formatted("details", id + value));
    }
    JsonNode progress = cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/progress");

    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(progress.path("lag_millis").asLong()).isPositive();
    assertThat(waitForTask(task).path("alias_swapped").asBoolean()).isTrue();
    for (int id = 0; id < 40; id++) {
      assertThat(cluster.sendRequest("GET", "/" + alias + "-2/_source/" + id, null))
          .isEqualTo(cluster.sendRequest("GET", "/" + alias + "-1/_source/" + id, null));
    }
    assertThat(countMatches(alias, "{'match':{'moved':'sepeda'}}")).isEqualTo(indexed ? 1 : 0);
  }

  @Test
  void refusesInvalidRequests() {
    createIndices("invalid", 1, "{}");
    String body = "{'source':{'index':'%s'},'dest':{'index':'%s'},'swap_alias':'%s'}";

    assertThat(swapAlias(400, "invalid", ",'max_docs':5").toString()).contains("[max_docs]");
    assertThat(
            cluster
                .sendExpecting(
                    400, "POST", "/_reindex", body.formatted("invalid", "absent", "invalid"))
                .toString())
        .contains("create [absent] first");
    assertThat(
            cluster
                .sendExpecting(
                    400, "POST", "/_reindex", body.formatted("invalid", "invalid-2", "other"))
                .toString())
        .contains("[other] is an alias of []");
    cluster.sendExpecting(
        400, "POST", "/_reindex", body.formatted("invalid-2", "invalid-1", "invalid"));
  }

  /** Creates {@code alias-1} with the alias, and {@code alias-2}. */
  private static void createIndices(String alias, int shardCount, String destination) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + alias + "-1",
        "{'settings':{'number_of_shards':%d},'aliases':{'%s':{}}}".formatted(shardCount, alias));
    cluster.sendExpecting(200, "PUT", "/" + alias + "-2", destination);
  }

  private static JsonNode swapAlias(int expectedStatus, String alias, String options) {
    return cluster.sendExpecting(
        expectedStatus,
        "POST",
        "/_reindex",
        "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-2'},'swap_alias':'%1$s'%2$s}"
            .formatted(alias, options));
  }

  /** Returns the ID of a task whose throttle has stopped it after two documents. */
  static String startPausedSwap(TestCluster cluster, String alias) throws Exception {
    String body =
        "{'source':{'index':'%1$s','size':2},'dest':{'index':'%1$s-2'},'swap_alias':'%1$s'}"
            .formatted(alias);
    String task =
        cluster
            .sendExpecting(
                200, "POST", "/_reindex?wait_for_completion=false&requests_per_second=0.001", body)
            .path("task")
            .asText();
    TestCluster.waitUntil(
        () ->
            cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/status/created").asInt() == 2);
    return task;
  }

  private static JsonNode waitForTask(String id) {
    return cluster
        .sendOk("GET", "/_tasks/" + id + "?wait_for_completion&timeout=90s", null)
        .path("response");
  }

  /** Returns a routing that an index of two shards maps to another shard than the routing 0. */
  private static String findOtherRouting() {
    return findRouting(1 - computeShardOfTwo("0"));
  }

  static String findRouting(int shardNumber) {
    return IntStream.range(1, 100)
        .mapToObj(Integer::toString)
        .filter(routing -> computeShardOfTwo(routing) == shardNumber)
        .findFirst()
        .orElseThrow();
  }

  private static int computeShardOfTwo(String routing) {
    return DocumentRouting.computeShardNumber(
        new IndexMetadata(
            new IndexUuid(1), "index", 2, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>()),
        routing);
  }

  private static int countMatches(String index, String query) {
    return cluster
        .sendExpecting(200, "POST", "/" + index + "/_count", "{'query':" + query + "}")
        .path("count")
        .asInt();
  }
}
