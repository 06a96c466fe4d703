package wulan.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.document.ByteSearch;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.api.document.SourcePaths;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.SearchedShard;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.LikedDocument;
import wulan.dsl.query.WrappedQueries;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Callback;
import wulan.runtime.ExactJson;
import wulan.runtime.Limit;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;

/**
 * Fills in the documents that {@code terms}, {@code more_like_this} and {@code percolate} queries
 * refer to, before a search is parsed.
 *
 * @param executor parses the documents, and calls back on the data loop
 */
record DocumentLookups(
    DocumentCoordinator coordinator,
    SearchCoordinator searchCoordinator,
    BlockingExecutor executor) {
  /** Bounds the memory and the time that parsing the filled searches takes. */
  private static final int MAX_VALUE_COUNT = 1 << 18;

  /** Below these keys, {@code wrapper} is a field name or the client's data instead of a query. */
  private static final Set<String> DATA_KEYS =
      Set.of("match", "match_phrase", "match_phrase_prefix", "match_bool_prefix", "doc", "meta");

  /**
   * @param filler copies from the source into the body, and returns how many values it copied
   * @param required whether a missing document fails the search
   * @param keepsSource whether the body then has the whole source
   */
  private record Lookup(
      DocumentRead read, ToLongFunction<JsonNode> filler, boolean required, boolean keepsSource) {
    Lookup(DocumentRead read, ToLongFunction<JsonNode> filler) {
      this(read, filler, false, false);
    }
  }

  /** An item of {@code more_like_this} with an {@code _id}. */
  private record LikedItem(String id, @Nullable String routing, LikedDocument document) {
    /** The source applies to the index {@code targetName}, or to all indices if that is null. */
    Lookup createLookup(String index, @Nullable String targetName) {
      return new Lookup(
          new DocumentRead(index, id, routing, true),
          source -> {
            if (targetName == null) {
              document.source().removeAll().setAll((ObjectNode) source);
            } else {
              document.sourcesByIndex().put(targetName, (ObjectNode) source);
            }
            return source.size();
          },
          false,
          true);
    }
  }

  /** The body of one search, its lookups, and their failure. */
  static final class Search {
    private final JsonNode body;
    private final RestRequest request;
    private final List<LikedItem> itemsWithoutIndex = new ArrayList<>(0);
    private final List<Lookup> lookups = new ArrayList<>(0);
    private @Nullable WulanException failure;

    /** {@code request} names the indices of the search. */
    Search(JsonNode body, RestRequest request) {
      this.body = body;
      this.request = request;
    }

    /** Returns the body, or throws the failure of a lookup. */
    JsonNode getBody() {
      if (failure != null) {
        throw failure;
      }
      return body;
    }

    private long countLookups() {
      return (long) lookups.size() + itemsWithoutIndex.size();
    }

    /** Returns whether a lookup is malformed or has failed. */
    boolean hasFailed() {
      return failure != null;
    }
  }

  /** As {@link #prepareSearches}, for a request that fails if a lookup of {@code body} fails. */
  RestHandler.Action prepareSearch(
      RestRequest request, JsonNode body, Supplier<RestHandler.Action> preparer) {
    Search search = new Search(body, request);
    return prepareSearches(
        request,
        List.of(search),
        () -> {
          if (search.failure != null) {
            throw search.failure;
          }
          return preparer.get();
        });
  }

  /**
   * Returns the action that {@code preparer} makes from {@code searches}. If they have lookups, it
   * is called twice: at once with empty arrays, to validate the request, and after the reads.
   */
  RestHandler.Action prepareSearches(
      RestRequest request, List<Search> searches, Supplier<RestHandler.Action> preparer) {
    boolean hasLookups = false;
    for (Search search : searches) {
      try {
        extractLookups(search.body, search, true);
      } catch (WulanException failure) {
        search.failure = failure;
      }
      hasLookups |= !search.lookups.isEmpty() || !search.itemsWithoutIndex.isEmpty();
    }
    RestHandler.Action action = preparer.get();
    if (!hasLookups) {
      return action;
    }

    checkLookupCount(searches.stream().mapToLong(Search::countLookups).sum());
    Map<Search, SearchScope> scopes = new LinkedHashMap<>();
    for (Search search : searches) {
      search.lookups.forEach(
          lookup -> request.getAuthorizer().authorizeRequest(Access.READ, lookup.read().index()));
      if (search.failure == null && !search.itemsWithoutIndex.isEmpty()) {
        SearchScope scope = SearchParameters.parseScope(search.request);
        request.getAuthorizer().authorizeRequest(Access.READ, scope.toIndexExpression());
        scopes.put(search, scope);
      }
    }
    return callback ->
        readDocuments(
            searches,
            scopes.entrySet().iterator(),
            callback.onResult(
                outcomes ->
                    executor.submitTask(
                        () -> {
                          fillValues(request, searches, outcomes.iterator());
                          return preparer.get();
                        },
                        callback.onResult(
                            resolvedAction -> resolvedAction.executeAction(callback)))));
  }

  /** Adds the lookups in the indices of {@code scopes}, and then reads all of {@code searches}. */
  private void readDocuments(
      List<Search> searches,
      Iterator<Map.Entry<Search, SearchScope>> scopes,
      Callback<List<ReadOutcome>> callback) {
    List<DocumentRead> reads =
        searches.stream().flatMap(search -> search.lookups.stream()).map(Lookup::read).toList();
    if (!scopes.hasNext()) {
      if (reads.isEmpty()) {
        callback.onSuccess(List.of());
      } else {
        coordinator.readDocuments(reads, callback);
      }
      return;
    }
    Map.Entry<Search, SearchScope> entry = scopes.next();
    searchCoordinator.resolveShards(
        entry.getValue(),
        Callback.createCallback(
            shards -> {
              try {
                addIndexLookups(entry.getKey(), entry.getValue(), shards, reads.size());
              } catch (WulanException failure) {
                callback.onFailure(failure);
                return;
              }
              readDocuments(searches, scopes, callback);
            },
            failure -> {
              entry.getKey().failure = failure;
              readDocuments(searches, scopes, callback);
            }));
  }

  private static void addIndexLookups(
      Search search, SearchScope scope, List<SearchedShard> shards, int otherLookupCount) {
    Map<String, IndexMetadata> indicesByName = new LinkedHashMap<>();
    shards.forEach(shard -> indicesByName.put(shard.index().name(), shard.index()));
    long lookupCount = otherLookupCount;
    for (IndexMetadata index : indicesByName.values()) {
      Set<String> names = listReadNames(index, scope);
      lookupCount += (long) names.size() * search.itemsWithoutIndex.size();
      checkLookupCount(lookupCount);
      for (LikedItem item : search.itemsWithoutIndex) {
        for (String name : item.routing() == null ? names : Set.of(index.name())) {
          search.lookups.add(
              item.createLookup(name, indicesByName.size() == 1 ? null : index.name()));
        }
      }
    }
  }

  /**
   * Returns the aliases with a routing by which {@code scope} selects {@code index}, or else its
   * name.
   */
  private static Set<String> listReadNames(IndexMetadata index, SearchScope scope) {
    Set<String> names = new TreeSet<>();
    for (Alias alias : index.aliases().values()) {
      if (selectsName(scope, alias.name())) {
        names.add(alias.indexRouting() == null ? index.name() : alias.name());
      }
    }
    return names.isEmpty() || selectsName(scope, index.name()) ? Set.of(index.name()) : names;
  }

  private static boolean selectsName(SearchScope scope, String name) {
    boolean selected = false;
    for (String pattern : scope.indices()) {
      boolean excludes = pattern.startsWith("-");
      if (Wildcards.matchesPattern(excludes ? pattern.substring(1) : pattern, name)) {
        selected = !excludes;
      }
    }
    return selected;
  }

  private static void checkLookupCount(long lookupCount) {
    if (lookupCount > Limit.CLAUSE_COUNT.getCount()) {
      throw WulanException.createIllegalArgument(
          "a request can have at most "
              + Limit.CLAUSE_COUNT.getCount()
              + " document lookups, but had "
              + lookupCount);
    }
  }

  private static void extractLookups(JsonNode node, Search search, boolean decodesWrappers) {
    if (!node.isContainerNode()) {
      return;
    }
    if (node.get("terms") instanceof ObjectNode terms) {
      for (Map.Entry<String, JsonNode> entry : terms.properties()) {
        if (entry.getValue().has("index") && entry.getValue().has("path")) {
          JsonOptions options =
              new JsonOptions("terms_lookup", entry.getValue(), "x_content_parse_exception");
          String path = options.getString("path");
          ArrayNode values = terms.arrayNode();
          options.getChoice("store", "false");
          search.lookups.add(
              new Lookup(
                  new DocumentRead(
                      options.getString("index"),
                      options.getString("id"),
                      options.findString("routing"),
                      true),
                  source ->
                      values
                          .addAll(
                              SourcePaths.findValues(source, path).stream()
                                  .filter(value -> !value.isNull())
                                  .toList())
                          .size()));
          options.checkFullyRead();
          entry.setValue(values);
        }
      }
    }
    for (JsonNode like :
        JsonOptions.toList(node.path("more_like_this").get("like"), element -> element)) {
      if (like instanceof ObjectNode item && item.has("_id") && !item.has("doc")) {
        extractLikedDocument(item, search);
      }
    }
    if (node.get("percolate") instanceof ObjectNode percolate
        && percolate.has("field")
        && percolate.has("id")) {
      extractPercolatedDocument(percolate, search);
    }
    if (node.isArray()) {
      for (JsonNode element : node) {
        extractLookups(element, search, decodesWrappers);
      }
    }
    for (Map.Entry<String, JsonNode> child : node.properties()) {
      // The documents of a percolate query are data, in which nothing is looked up.
      if (!(child.getKey().equals("percolate") && child.getValue().has("field"))) {
        extractLookups(
            child.getValue(), search, decodesWrappers && !DATA_KEYS.contains(child.getKey()));
      }
    }
    if (decodesWrappers
        && node.get("wrapper") instanceof ObjectNode wrapper
        && WrappedQueries.findQuery(wrapper) instanceof ObjectNode query) {
      long lookupCount = search.countLookups();
      extractLookups(query, search, true);
      if (search.countLookups() > lookupCount) {
        wrapper.putPOJO("query", query);
      }
    }
  }

  private static void extractPercolatedDocument(ObjectNode json, Search search) {
    JsonOptions options = new JsonOptions("percolate", json);
    if (json.has("document") || json.has("documents")) {
      throw options.createFailure("cannot have both [id] and a document");
    }
    DocumentRead read =
        new DocumentRead(
            options.getString("index"),
            options.getString("id"),
            options.findString("routing"),
            true);
    json.remove(List.of("index", "id", "routing"));
    ObjectNode document = json.putObject("document");
    search.lookups.add(
        new Lookup(read, source -> document.setAll((ObjectNode) source).size(), true, true));
  }

  private static void extractLikedDocument(ObjectNode json, Search search) {
    JsonOptions options = new JsonOptions("like", json);
    String index =
        search.body.has("pit") ? options.getString("_index") : options.findString("_index");
    LikedItem item =
        new LikedItem(
            options.getString("_id"),
            options.findString("routing"),
            new LikedDocument(json.objectNode(), new LinkedHashMap<>()));
    json.remove("routing");
    json.putPOJO("doc", item.document());
    if (index == null) {
      search.itemsWithoutIndex.add(item);
    } else {
      search.lookups.add(item.createLookup(index, null));
    }
  }

  /** A missing document leaves no values unless it is required; a failed read fails its search. */
  private static void fillValues(
      RestRequest request, List<Search> searches, Iterator<ReadOutcome> outcomes) {
    long valueCount = 0;
    long reusableBytes = 0;
    for (Search search : searches) {
      for (Lookup lookup : search.lookups) {
        ReadOutcome outcome = outcomes.next();
        if (search.failure == null && outcome.failure() != null) {
          search.failure = outcome.failure().toException();
        } else if (search.failure == null && lookup.required() && outcome.document() == null) {
          search.failure =
              new WulanException(
                  404,
                  "resource_not_found_exception",
                  "indexed document [%s/%s] couldn't be found"
                      .formatted(lookup.read().index(), lookup.read().id()));
        }
        if (search.failure != null || outcome.document() == null) {
          continue;
        }

        byte[] source =
            SourceFilter.parseMappingFilter(
                    requireNonNull(outcome.index()).mapping().findSourceFilter())
                .filterSource(requireNonNull(outcome.document().source()));
        // The reservation of a tree that was dropped serves the next one.
        long treeBytes = ByteSearch.estimateTreeBytes(source);
        request.reserveHeap(Math.max(0, treeBytes - reusableBytes));
        reusableBytes = Math.max(reusableBytes, treeBytes) - (lookup.keepsSource() ? treeBytes : 0);
        valueCount += lookup.filler().applyAsLong(ExactJson.parseTree(source));
        if (valueCount > MAX_VALUE_COUNT) {
          throw WulanException.createIllegalArgument(
              "the document lookups of a request can return at most "
                  + MAX_VALUE_COUNT
                  + " values");
        }
      }
    }
  }
}
