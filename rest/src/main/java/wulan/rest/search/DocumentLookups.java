package wulan.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourcePaths;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.ReadOutcome;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.query.JsonOptions;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/**
 * Fills in the documents that {@code terms} and {@code more_like_this} queries refer to, before a
 * search is parsed.
 */
record DocumentLookups(DocumentCoordinator coordinator) {
  /** Bounds the memory and the time that parsing takes on the data loop. */
  private static final int MAX_VALUE_COUNT = 1 << 18;

  /** {@code filler} copies from the source into the body, and returns how many values it copied. */
  private record Lookup(DocumentRead read, ToLongFunction<JsonNode> filler) {}

  /** The body of one search, its lookups, and their failure. */
  static final class Search {
    private final JsonNode body;
    private final @Nullable String defaultIndex;
    private final List<Lookup> lookups = new ArrayList<>(0);
    private @Nullable WulanException failure;
    private boolean filled;

    /** {@code defaultIndex} is the index of a {@code like} item without {@code _index}. */
    Search(JsonNode body, @Nullable String defaultIndex) {
      this.body = body;
      this.defaultIndex = defaultIndex;
    }

    /** Returns the body, or throws the failure of a lookup. */
    JsonNode getBody() {
      if (failure != null) {
        throw failure;
      }
      return body;
    }

    /** Returns whether a lookup has failed, or has copied values into the body. */
    boolean hasLookupOutcome() {
      return filled || failure != null;
    }
  }

  /** As {@link #prepareSearches}, for a request that fails if a lookup of {@code body} fails. */
  RestHandler.Action prepareSearch(
      RestRequest request, JsonNode body, Supplier<RestHandler.Action> preparer) {
    Search search = new Search(body, request.getString("index"));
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
    List<Lookup> lookups = new ArrayList<>(0);
    for (Search search : searches) {
      extractLookups(search.body, search);
      lookups.addAll(search.lookups);
    }
    RestHandler.Action action = preparer.get();
    if (lookups.isEmpty()) {
      return action;
    }
    if (lookups.size() > Limit.CLAUSE_COUNT.getCount()) {
      throw WulanException.createIllegalArgument(
          "a request can have at most "
              + Limit.CLAUSE_COUNT.getCount()
              + " document lookups, but had "
              + lookups.size());
    }
    lookups.forEach(
        lookup -> request.getAuthorizer().authorizeRequest(Access.READ, lookup.read().index()));
    return callback ->
        coordinator.readDocuments(
            lookups.stream().map(Lookup::read).toList(),
            callback.onResult(
                outcomes -> {
                  RestHandler.Action resolvedAction;
                  try {
                    fillValues(searches, outcomes.iterator());
                    resolvedAction = preparer.get();
                  } catch (RuntimeException exception) {
                    callback.onFailure(WulanException.convertException(exception));
                    return;
                  }
                  resolvedAction.executeAction(callback);
                }));
  }

  private static void extractLookups(JsonNode node, Search search) {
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
        try {
          search.lookups.add(extractLikedDocument(item, search.defaultIndex));
        } catch (WulanException failure) {
          search.failure = failure;
        }
      }
    }
    for (JsonNode child : node) {
      if (child.isContainerNode()) {
        extractLookups(child, search);
      }
    }
  }

  private static Lookup extractLikedDocument(ObjectNode item, @Nullable String defaultIndex) {
    JsonOptions options = new JsonOptions("like", item);
    String index =
        defaultIndex == null
            ? options.getString("_index")
            : options.getString("_index", defaultIndex);
    DocumentRead read =
        new DocumentRead(index, options.getString("_id"), options.findString("routing"), true);
    item.remove("routing");
    ObjectNode document = item.objectNode();
    item.putPOJO("doc", document);
    return new Lookup(read, source -> document.<JsonNode>setAll((ObjectNode) source).size());
  }

  /** A missing document leaves no values; a failed read fails its search. */
  private static void fillValues(List<Search> searches, Iterator<ReadOutcome> outcomes) {
    long valueCount = 0;
    for (Search search : searches) {
      for (Lookup lookup : search.lookups) {
        ReadOutcome outcome = outcomes.next();
        if (search.failure == null && outcome.failure() != null) {
          search.failure = outcome.failure().toException();
        }
        if (search.failure != null || outcome.document() == null) {
          continue;
        }
        search.filled = true;
        valueCount +=
            lookup
                .filler()
                .applyAsLong(Json.parseJson(requireNonNull(outcome.document().source())));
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
