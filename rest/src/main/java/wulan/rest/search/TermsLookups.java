package wulan.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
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
 * Replaces each lookup of a {@code terms} query by the values of a document, before a search is
 * parsed.
 */
record TermsLookups(DocumentCoordinator coordinator) {
  /** Bounds the memory and the time that parsing takes on the data loop. */
  private static final int MAX_VALUE_COUNT = 1 << 18;

  /** {@code values} is the array that has replaced the lookup in the body. */
  private record Lookup(DocumentRead read, String path, ArrayNode values) {}

  /**
   * Returns the action that {@code preparer} makes from {@code bodies}. If they have lookups, it is
   * called twice: at once with empty arrays, to validate the request, and after the reads.
   */
  RestHandler.Action prepareSearch(
      RestRequest request, List<? extends JsonNode> bodies, Supplier<RestHandler.Action> preparer) {
    List<Lookup> lookups = new ArrayList<>(0);
    for (JsonNode body : bodies) {
      extractLookups(body, lookups);
    }
    RestHandler.Action action = preparer.get();
    if (lookups.isEmpty()) {
      return action;
    }
    if (lookups.size() > Limit.CLAUSE_COUNT.getCount()) {
      throw WulanException.createIllegalArgument(
          "a request can have at most "
              + Limit.CLAUSE_COUNT.getCount()
              + " terms lookups, but had "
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

  private static void extractLookups(JsonNode node, List<Lookup> lookups) {
    if (node.get("terms") instanceof ObjectNode terms) {
      for (Map.Entry<String, JsonNode> entry : terms.properties()) {
        if (entry.getValue().has("index") && entry.getValue().has("path")) {
          JsonOptions options =
              new JsonOptions("terms_lookup", entry.getValue(), "x_content_parse_exception");
          lookups.add(
              new Lookup(
                  new DocumentRead(
                      options.getString("index"),
                      options.getString("id"),
                      options.findString("routing"),
                      true),
                  options.getString("path"),
                  terms.arrayNode()));
          options.checkFullyRead();
          entry.setValue(lookups.getLast().values());
        }
      }
    }
    for (JsonNode child : node) {
      if (child.isContainerNode()) {
        extractLookups(child, lookups);
      }
    }
  }

  /** A missing document leaves no values; a failed read fails the search. */
  private static void fillValues(List<Lookup> lookups, List<ReadOutcome> outcomes) {
    int valueCount = 0;
    for (int i = 0; i < lookups.size(); i++) {
      ReadOutcome outcome = outcomes.get(i);
      if (outcome.failure() != null) {
        throw outcome.failure().toException();
      }
      if (outcome.document() != null) {
        Lookup lookup = lookups.get(i);
        SourcePaths.findValues(
                Json.parseJson(requireNonNull(outcome.document().source())), lookup.path())
            .stream()
            .filter(value -> !value.isNull())
            .forEach(lookup.values()::add);
        valueCount += lookup.values().size();
        if (valueCount > MAX_VALUE_COUNT) {
          throw WulanException.createIllegalArgument(
              "the terms lookups of a request can return at most " + MAX_VALUE_COUNT + " values");
        }
      }
    }
  }
}
