package wulan.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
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

  /**
   * Returns the action that {@code preparer} makes from {@code bodies}. If they have lookups, it is
   * called twice: at once with empty arrays, to validate the request, and after the reads.
   */
  RestHandler.Action prepareSearch(
      RestRequest request, List<? extends JsonNode> bodies, Supplier<RestHandler.Action> preparer) {
    List<Lookup> lookups = new ArrayList<>(0);
    for (JsonNode body : bodies) {
      // In a multi-search, a header line can name another index than the URL.
      extractLookups(body, bodies.size() == 1 ? request.getString("index") : null, lookups);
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
                    fillValues(lookups, outcomes);
                    resolvedAction = preparer.get();
                  } catch (RuntimeException exception) {
                    callback.onFailure(WulanException.convertException(exception));
                    return;
                  }
                  resolvedAction.executeAction(callback);
                }));
  }

  private static void extractLookups(
      JsonNode node, @Nullable String defaultIndex, List<Lookup> lookups) {
    if (node.get("terms") instanceof ObjectNode terms) {
      for (Map.Entry<String, JsonNode> entry : terms.properties()) {
        if (entry.getValue().has("index") && entry.getValue().has("path")) {
          JsonOptions options =
              new JsonOptions("terms_lookup", entry.getValue(), "x_content_parse_exception");
          String path = options.getString("path");
          ArrayNode values = terms.arrayNode();
          options.getChoice("store", "false");
          lookups.add(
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
        lookups.add(extractLikedDocument(item, defaultIndex));
      }
    }
    for (JsonNode child : node) {
      if (child.isContainerNode()) {
        extractLookups(child, defaultIndex, lookups);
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
    ObjectNode document = item.putObject("doc");
    return new Lookup(read, source -> document.<JsonNode>setAll((ObjectNode) source).size());
  }

  /** A missing document leaves no values; a failed read fails the search. */
  private static void fillValues(List<Lookup> lookups, List<ReadOutcome> outcomes) {
    long valueCount = 0;
    for (int i = 0; i < lookups.size(); i++) {
      ReadOutcome outcome = outcomes.get(i);
      if (outcome.failure() != null) {
        throw outcome.failure().toException();
      }
      if (outcome.document() != null) {
        valueCount +=
            lookups
                .get(i)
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
