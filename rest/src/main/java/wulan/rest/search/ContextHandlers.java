package wulan.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.context.ContextId;
import wulan.coordinator.search.protocol.ContextMessages.ContextInfo;
import wulan.coordinator.search.protocol.ContextMessages.SelectContexts;
import wulan.dsl.json.JsonOptions;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler.Action;
import wulan.rest.http.RestHandler.ThreadSafeAction;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.Units;
import wulan.runtime.WulanException;

/** Continues and clears scrolls, and opens, lists and closes points in time. */
final class ContextHandlers {
  private static final Pattern DECIMAL_DURATION =
      Pattern.compile("(\\d{1,18}(?:\\.\\d)?)(ms|[smhd])");

  private final SearchCoordinator coordinator;

  ContextHandlers(SearchCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  ThreadSafeAction prepareContinueScroll(RestRequest request) {
    SearchResponseWriter writer = SearchResponseWriter.parseParameters(request);
    JsonOptions options =
        new JsonOptions("scroll", request.getJsonBody(), "illegal_argument_exception");
    String idText = options.getText("scroll_id", request.getString("scroll_id", ""));
    long keepAliveNanos =
        Units.parseNanos("scroll", options.getString("scroll", request.getString("scroll", "-1")));
    options.checkFullyRead();
    if (idText.isEmpty()) {
      throw WulanException.createValidationError("scrollId is missing");
    }
    ContextId id = parseAuthorizedId(request, idText);
    return callback ->
        coordinator.continueScroll(
            id,
            ContextId.parsePageNumber(idText),
            keepAliveNanos,
            request::isCancelled,
            writer.toCallback(callback, "_scroll_id"));
  }

  Action prepareClearScroll(RestRequest request) {
    List<ContextId> ids = parseIds(request, "scroll_id", request.getValues("scroll_id"));
    return callback ->
        coordinator.selectContexts(
            new SelectContexts(true, ids, true),
            callback.onResult(
                contexts ->
                    callback.onSuccess(
                        RestResponse.ofJson(
                            contexts.isEmpty() && ids != null ? 404 : 200,
                            Json.createObject()
                                .put("succeeded", true)
                                .put(
                                    "num_freed",
                                    contexts.stream().mapToInt(ContextInfo::shardCount).sum())))));
  }

  Action prepareOpenPointInTime(RestRequest request) {
    SearchScope scope = SearchParameters.parseScope(request);
    long keepAliveNanos = Units.parseNanos("keep_alive", request.getRequiredString("keep_alive"));
    request.getBoolean(
        "allow_partial_pit_creation", true); // Allows, but does not require, a missing shard.
    checkBodyRepeatsUrl(request, keepAliveNanos);
    return callback ->
        coordinator.openPointInTime(
            scope,
            keepAliveNanos,
            callback.onResult(
                context ->
                    callback.onSuccess(
                        RestResponse.ofJson(
                            200,
                            generator -> {
                              generator.writeStartObject();
                              generator.writeStringField("pit_id", context.id().formatId());
                              SearchResponseWriter.writeShards(
                                  generator, context.shardCount(), List.of());
                              generator.writeNumberField("creation_time", context.creationMillis());
                              generator.writeEndObject();
                            }))));
  }

  Action prepareListPointsInTime() {
    return selectPointsInTime(
        new SelectContexts(false, null, false),
        (context, json) ->
            json.put("creation_time", context.creationMillis())
                .put("keep_alive", Nanos.toMillis(context.keepAliveNanos())));
  }

  Action prepareCloseAllPointsInTime() {
    return selectPointsInTime(
        new SelectContexts(false, null, true), (_, json) -> json.put("successful", true));
  }

  Action prepareClosePointsInTime(RestRequest request) {
    List<ContextId> ids = parseIds(request, "pit_id", List.of());
    if (ids == null) {
      return prepareCloseAllPointsInTime();
    }
    // As in OpenSearch, closing a point in time that is already closed succeeds.
    ObjectNode response = Json.createObject();
    ArrayNode entries = response.putArray("pits");
    ids.forEach(id -> entries.addObject().put("successful", true).put("pit_id", id.formatId()));
    return callback ->
        coordinator.selectContexts(
            new SelectContexts(false, ids, true),
            callback.onResult(_ -> callback.onSuccess(RestResponse.ofJson(200, response))));
  }

  private Action selectPointsInTime(
      SelectContexts request, BiConsumer<ContextInfo, ObjectNode> addFields) {
    return callback ->
        coordinator.selectContexts(
            request,
            callback.onResult(
                contexts -> {
                  ObjectNode response = Json.createObject();
                  ArrayNode entries = response.putArray("pits");
                  contexts.forEach(
                      context ->
                          addFields.accept(
                              context, entries.addObject().put("pit_id", context.id().formatId())));
                  callback.onSuccess(RestResponse.ofJson(200, response));
                }));
  }

  /** Returns the IDs of the body's {@code key}, or else {@code urlIds}; null for {@code _all}. */
  private static @Nullable List<ContextId> parseIds(
      RestRequest request, String key, List<String> urlIds) {
    JsonOptions options =
        new JsonOptions("request", request.getJsonBody(), "illegal_argument_exception");
    List<String> texts = options.findNode(key) == null ? urlIds : options.getTexts(key);
    options.checkFullyRead();
    if (texts.isEmpty()) {
      throw WulanException.createValidationError("no [" + key + "] specified");
    } else if (texts.equals(List.of("_all"))) {
      request.getAuthorizer().authorizeRequest(Access.ADMIN, "*");
      return null;
    }
    return texts.stream().map(text -> parseAuthorizedId(request, text)).toList();
  }

  /** The high-level REST client sends the parameters of a point in time as its body too. */
  private static void checkBodyRepeatsUrl(RestRequest request, long keepAliveNanos) {
    request
        .getJsonBody()
        .forEachEntry(
            (key, value) -> {
              List<String> texts = JsonOptions.toList(value, JsonNode::asText);
              List<String> urlTexts = request.getList(key.equals("indices") ? "index" : key);
              if (!Set.copyOf(texts).equals(Set.copyOf(urlTexts))
                  && !(key.equals("keep_alive")
                      && isRoundedDuration(value.asText(), keepAliveNanos))) {
                throw WulanException.createIllegalArgument(
                    "the body of this request can only repeat its URL, but [%s] was %s in the body and %s in the URL"
                        .formatted(key, texts, urlTexts));
              }
            });
  }

  /** That client truncates a duration in a body to a tenth of its largest unit, as in 1.6m. */
  private static boolean isRoundedDuration(String text, long nanos) {
    Matcher duration = DECIMAL_DURATION.matcher(text);
    if (!duration.matches()) {
      return false;
    }
    double unitCount = (double) nanos / Units.parseNanos("keep_alive", "1" + duration.group(2));
    return Math.abs(unitCount - Double.parseDouble(duration.group(1))) <= 0.101;
  }

  private static ContextId parseAuthorizedId(RestRequest request, String text) {
    ContextId id = ContextId.parseId(text);
    request.getAuthorizer().authorizeRequest(Access.SEARCH, id.indexExpression());
    return id;
  }
}
