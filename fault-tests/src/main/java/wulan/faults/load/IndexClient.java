package wulan.faults.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Facets;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.Outcome;
import wulan.faults.history.Event.PageStatus;
import wulan.faults.history.Event.Refresh;
import wulan.faults.history.Event.Search;
import wulan.faults.history.Event.SearchKind;
import wulan.faults.history.Event.ShardCounts;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Event.WriteKind;
import wulan.faults.history.Key;
import wulan.faults.history.Revision;
import wulan.faults.load.HttpSession.Response;

/** Sends document requests for the workload's index and records them. Confined to one thread. */
final class IndexClient {
  /**
   * A write that has not been sent yet.
   *
   * @param expected the revision that a compare-and-set names
   */
  record Edit(Key key, long writeId, WriteKind kind, @Nullable Revision expected) {}

  private static final String AGGREGATIONS =
      """
      {"keys": {"terms": {"field": "key", "size": 100}}, "write_ids": {"sum": {"field": "write_id"}}}""";
  private static final String TIMEOUT_PARAMETER = "timeout=30s";
  private static final int SCAN_PAGE_SIZE = 1000;
  private static final int SCROLL_PAGE_SIZE = 6;

  private final HttpSession session;
  private final String indexPath;
  private final int shardCount;
  private final boolean liveReindex;
  private final Sources sources;

  /** Every second search allows partial results, and the others use the default. */
  private long searchCount;

  IndexClient(HttpSession session, WorkloadOptions options) {
    this.session = session;
    this.indexPath = "/" + options.indexName;
    this.shardCount = options.shardCount;
    this.liveReindex = options.liveReindex;
    this.sources = new Sources(options);
  }

  /** Sends one write; {@code refresh} is the value of that parameter. */
  Write sendWrite(Edit edit, String refresh) {
    String endpoint =
        switch (edit.kind) {
          case CREATE -> "/_create/";
          case UPDATE, NO_OP_UPDATE -> "/_update/";
          default -> "/_doc/";
        };
    StringBuilder path =
        new StringBuilder(
            indexPath + endpoint + edit.key + "?" + TIMEOUT_PARAMETER + "&refresh=" + refresh);
    createConditions(edit)
        .forEach((name, value) -> path.append('&').append(name).append('=').append(value));
    Response response =
        session.sendRequest(
            edit.kind.isDelete() ? "DELETE" : "POST", path.toString(), createBody(edit));
    return recordWrite(edit, response.call(), response.json(), refresh);
  }

  List<Write> sendBulk(List<Edit> edits, String refresh) {
    StringBuilder body = new StringBuilder();
    for (Edit edit : edits) {
      body.append("{\"")
          .append(getBulkAction(edit))
          .append("\":{\"_id\":\"")
          .append(edit.key)
          .append('"');
      createConditions(edit)
          .forEach(
              (name, value) ->
                  body.append(",\"").append(name).append("\":\"").append(value).append('"'));
      body.append("}}\n").append(createBody(edit));
    }
    Response response =
        session.sendRequest(
            "POST",
            indexPath + "/_bulk?" + TIMEOUT_PARAMETER + "&refresh=" + refresh,
            body.toString());
    List<Write> writes = new ArrayList<>();
    for (Edit edit : edits) {
      JsonNode item = response.json().path("items").path(writes.size()).path(getBulkAction(edit));
      Call call =
          response.isOk()
              ? response
                  .call()
                  .withStatus(
                      item.path("status").asInt(Call.MALFORMED), HttpSession.describeError(item))
              : response.call();
      writes.add(recordWrite(edit, call, item, refresh));
    }
    return writes;
  }

  Get sendGet(Key key) {
    Response response = session.sendGet(indexPath + "/_doc/" + key);
    return recordGet(key, response.call(), response.json());
  }

  List<Get> sendMultiGet(List<Key> keys) {
    Response response =
        session.sendRequest(
            "POST",
            indexPath + "/_mget",
            keys.stream()
                .map(key -> "\"" + key + "\"")
                .collect(Collectors.joining(",", "{\"ids\":[", "]}")));
    List<Get> gets = new ArrayList<>();
    for (Key key : keys) {
      JsonNode item = response.json().path("docs").path(gets.size());
      gets.add(
          recordGet(
              key,
              response.isOk()
                  ? response
                      .call()
                      .withStatus(
                          item.isObject() ? 200 : Call.MALFORMED, HttpSession.describeError(item))
                  : response.call(),
              item));
    }
    return gets;
  }

  /**
   * Searches for all documents of {@code group}, in one of the forms that the engine executes
   * differently.
   */
  void sendSearch(int group, RandomGenerator random) {
    String filter = sources.chooseGroupFilter(group, random);
    boolean hasScoringClause = !random.nextBoolean();
    SearchKind kind = random.nextBoolean() ? SearchKind.SCORED : SearchKind.SORTED;
    sendSearch(kind, group, filter, hasScoringClause, !random.nextBoolean());
  }

  /** Sends one scored and one sorted search. */
  void sendSearchesOfBothKinds(int group, RandomGenerator random) {
    for (SearchKind kind : List.of(SearchKind.SCORED, SearchKind.SORTED)) {
      sendSearch(kind, group, sources.chooseGroupFilter(group, random), true, true);
    }
  }

  private void sendSearch(
      SearchKind kind,
      int group,
      String filter,
      boolean hasScoringClause,
      boolean hasAggregations) {
    boolean allowsPartialResults = searchCount++ % 2 == 0;
    Response response =
        session.sendRequest(
            "POST",
            indexPath
                + "/_search"
                + (allowsPartialResults ? "?allow_partial_search_results=true" : ""),
            """
        {"size": 100, "version": true, "seq_no_primary_term": true,
         "query": {"bool": {"filter": %s%s}}%s%s}"""
                .formatted(
                    filter,
                    hasScoringClause ? ", \"must\": {\"match\": {\"title\": \"motor\"}}" : "",
                    kind == SearchKind.SCORED ? "" : ", \"sort\": [{\"write_id\": \"desc\"}]",
                    hasAggregations ? ", \"aggs\": " + AGGREGATIONS : ""));
    recordSearch(kind, group, response.call(), List.of(response), !allowsPartialResults);
  }

  /**
   * Scrolls through {@code group}, and records all pages as the answer to the first request. A
   * scroll with a failed page is not recorded, because a fault may end it.
   */
  void sendScroll(int group) {
    Response first =
        session.sendRequest(
            "POST",
            indexPath + "/_search?scroll=10s",
            """
        {"size": %d, "version": true, "seq_no_primary_term": true, "query": %s}"""
                .formatted(SCROLL_PAGE_SIZE, Sources.createGroupFilter(group)));
    List<Response> pages = new ArrayList<>();
    Response page = first;
    while (page.isOk()) {
      String body = "{\"scroll_id\": " + page.json().path("_scroll_id") + "}";
      pages.add(page);
      if (page.json().at("/hits/hits").isEmpty()) {
        recordSearch(SearchKind.SCROLL, group, first.call(), pages, true);
        session.sendRequest("DELETE", "/_search/scroll", body);
        return;
      }
      page = session.sendRequest("POST", "/_search/scroll?scroll=10s", body);
    }
  }

  /**
   * Opens a point in time, pages through {@code group} with {@code pageClient}, and records all
   * pages as the answer to the opening request.
   */
  void searchPointInTime(int group, IndexClient pageClient) {
    Response creation =
        session.sendRequest("POST", indexPath + "/_search/point_in_time?keep_alive=10s", "");
    if (!creation.isOk()) {
      recordContextDefect(group, creation);
      return;
    }
    JsonNode id = creation.json().path("pit_id");
    List<Response> pages = new ArrayList<>();
    String searchAfter = "";
    while (true) {
      Response page =
          pageClient.session.sendRequest(
              "POST",
              "/_search",
              """
          {"size": %d, "version": true, "seq_no_primary_term": true, "query": %s,
           "pit": {"id": %s}, "sort": [{"write_id": "desc"}]%s}"""
                  .formatted(SCROLL_PAGE_SIZE, Sources.createGroupFilter(group), id, searchAfter));
      if (!page.isOk()) {
        recordContextDefect(group, page);
        return;
      }
      pages.add(page);
      JsonNode hits = page.json().at("/hits/hits");
      if (hits.isEmpty()) {
        recordSearch(SearchKind.POINT_IN_TIME, group, creation.call(), pages, true);
        session.sendRequest("DELETE", "/_search/point_in_time", "{\"pit_id\": [" + id + "]}");
        return;
      }
      searchAfter = ", \"search_after\": " + hits.get(hits.size() - 1).path("sort");
    }
  }

  /** A fault may end a point in time, but not with a 400 or a 500. */
  private void recordContextDefect(int group, Response failure) {
    if (failure.call().status() == 400 || failure.call().status() == 500) {
      recordSearch(SearchKind.POINT_IN_TIME, group, failure.call(), List.of(failure), true);
    }
  }

  private void recordSearch(
      SearchKind kind, int group, Call call, List<Response> pages, boolean requiresAllShards) {
    Response response = pages.getFirst();
    String sortValuePointer = kind.isSortedByWriteId() ? "/sort/0" : "/_score";
    session.recording.addEvent(
        new Search(
            call,
            group,
            parseShardCounts(response),
            response.json().path("timed_out").asBoolean(),
            response.json().at("/hits/total/value").asLong(),
            pages.stream().flatMap(page -> parseHits(page).stream()).toList(),
            pages.stream()
                .flatMap(page -> page.json().at("/hits/hits").valueStream())
                .map(hit -> hit.at(sortValuePointer))
                .map(value -> value.isNumber() ? value.asDouble() : Search.MISSING_SORT_VALUE)
                .toList(),
            parseFacets(response.json().path("aggregations")),
            kind,
            kind.isPaged() ? pages.stream().map(this::parsePageStatus).toList() : List.of(),
            requiresAllShards));
  }

  private PageStatus parsePageStatus(Response page) {
    return new PageStatus(parseShardCounts(page), page.json().path("timed_out").asBoolean());
  }

  private ShardCounts parseShardCounts(Response response) {
    JsonNode shards = response.json().at(response.isOk() ? "/_shards" : "/error/_shards");
    return new ShardCounts(
        shardCount,
        shards.path("total").asInt(),
        shards.path("successful").asInt(),
        shards.path("failed").asInt(),
        shards
            .path("failures")
            .valueStream()
            .filter(failure -> failure.has("reason"))
            .map(failure -> failure.path("shard").asInt())
            .collect(Collectors.toSet()));
  }

  /** Commits the stores, so that faults meet trimmed logs and file copies. Not recorded. */
  void sendFlush() {
    session.sendRequest("POST", indexPath + "/_flush", "");
  }

  Refresh sendRefresh() {
    Response response = session.sendRequest("POST", indexPath + "/_refresh", "");
    return session.recording.addEvent(
        new Refresh(response.call(), response.isOk() && hasNoShardFailure(response.json())));
  }

  /** Reads one copy without recording it. Returns null if a request fails. */
  @Nullable CopyScan scanCopy(int round, int shardNumber, String nodeName) {
    List<Document> documents = new ArrayList<>();
    while (true) {
      Response response =
          session.sendRequest(
              "POST",
              indexPath
                  + "/_search?preference=_shards:"
                  + shardNumber
                  + "%7C_only_nodes:"
                  + nodeName,
              """
          {"size": %d, "version": true, "seq_no_primary_term": true,
          "sort": ["key"], "search_after": ["%s"]}"""
                  .formatted(SCAN_PAGE_SIZE, documents.isEmpty() ? "" : documents.getLast().key()));
      if (!response.isOk() || !hasNoShardFailure(response.json())) {
        return null;
      }
      List<Document> page = parseHits(response);
      documents.addAll(page);
      if (page.size() < SCAN_PAGE_SIZE) {
        return new CopyScan(response.call(), round, false, shardNumber, nodeName, documents);
      }
    }
  }

  private static String getBulkAction(Edit edit) {
    return switch (edit.kind) {
      case CREATE -> "create";
      case UPDATE, NO_OP_UPDATE -> "update";
      default -> edit.kind.isDelete() ? "delete" : "index";
    };
  }

  private static Map<String, Object> createConditions(Edit edit) {
    return switch (edit.kind) {
      case COMPARE_AND_SET ->
          Map.of(
              "if_seq_no",
              requireNonNull(edit.expected).seqNo(),
              "if_primary_term",
              edit.expected.primaryTerm());
      case PUBLISH, REPUBLISH -> Map.of("version_type", "external", "version", 1);
      case SELL -> Map.of("version_type", "external", "version", 2);
      default -> Map.of();
    };
  }

  private String createBody(Edit edit) {
    if (edit.kind.isDelete()) {
      return "";
    } else if (edit.kind == WriteKind.NO_OP_UPDATE) {
      return "{\"doc\": {\"key\": \"" + edit.key + "\"}}\n";
    } else if (edit.kind == WriteKind.UPDATE) {
      return "{\"doc\": {\"write_id\": " + edit.writeId + "}}\n";
    }
    return sources.createSource(edit.key, edit.writeId, edit.writeId) + "\n";
  }

  private Write recordWrite(Edit edit, Call call, JsonNode json, String refresh) {
    Outcome outcome =
        switch (json.path("result").asText()) {
          case "created", "not_found" -> Outcome.APPLIED_TO_ABSENT;
          case "updated", "deleted" -> Outcome.APPLIED_TO_EXISTING;
          case "noop" -> Outcome.UNCHANGED;
          default ->
              isTokenFromEarlierIndex(edit, call, json) ? Outcome.FAILED : classifyError(call);
        };
    boolean unchanged = outcome == Outcome.UNCHANGED;
    Revision revision = json.has("result") && !unchanged ? parseRevision(json) : null;
    long expectedVersion = edit.expected == null ? 0 : edit.expected.version();
    return session.recording.addEvent(
        new Write(
            call,
            edit.key,
            edit.writeId,
            edit.kind,
            unchanged ? parseRevision(json).version() : expectedVersion,
            edit.expected == null ? 0 : edit.expected.generation(),
            outcome,
            !refresh.equals("false") && hasNoShardFailure(json),
            revision));
  }

  /** Such a conflict says nothing about the document's version. */
  private boolean isTokenFromEarlierIndex(Edit edit, Call call, JsonNode json) {
    return liveReindex
        && call.isVersionConflict()
        && edit.expected != null
        && edit.expected.generation()
            < LiveReindexClient.parseGeneration(json.at("/error/index").asText());
  }

  /** Follows the section "Failed writes" of docs/reference/documents.md. */
  private static Outcome classifyError(Call call) {
    if (call.isVersionConflict()) {
      return Outcome.CONFLICT;
    } else if (call.error().startsWith("document_missing_exception")) {
      return Outcome.MISSING;
    }
    return call.status() == Call.NOT_SENT
            || call.status() / 100 == 4
            || call.error().startsWith("unavailable_shards_exception")
            || call.error().startsWith("cluster_block_exception")
        ? Outcome.FAILED
        : Outcome.UNKNOWN;
  }

  private Get recordGet(Key key, Call call, JsonNode json) {
    return session.recording.addEvent(
        new Get(
            call,
            key,
            json.has("found"),
            json.path("found").asBoolean() ? parseDocument(json) : null));
  }

  private static boolean hasNoShardFailure(JsonNode json) {
    return json.at("/_shards/failed").asInt() == 0;
  }

  private static @Nullable Facets parseFacets(JsonNode aggregations) {
    return aggregations.isMissingNode()
        ? null
        : new Facets(
            aggregations
                .at("/keys/buckets")
                .valueStream()
                .mapToLong(bucket -> bucket.path("doc_count").asLong())
                .sum(),
            aggregations.at("/write_ids/value").asLong());
  }

  private List<Document> parseHits(Response response) {
    return response.json().at("/hits/hits").valueStream().map(this::parseDocument).toList();
  }

  private Document parseDocument(JsonNode json) {
    Key key = Key.parseKey(json.path("_id").asText());
    long writeId = json.at("/_source/write_id").asLong();
    long baseWriteId = json.at("/_source/base_write_id").asLong();
    return new Document(
        key,
        parseRevision(json),
        writeId,
        baseWriteId,
        json.path("_source").toString().equals(sources.createSource(key, writeId, baseWriteId)));
  }

  private static Revision parseRevision(JsonNode json) {
    return new Revision(
        json.path("_version").asLong(),
        json.path("_seq_no").asLong(),
        json.path("_primary_term").asLong(),
        LiveReindexClient.parseGeneration(json.path("_index").asText()));
  }
}
