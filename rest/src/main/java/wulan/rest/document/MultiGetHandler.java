package wulan.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.coordinator.document.StoredFieldExtractor;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.LosslessUtf8;
import wulan.runtime.WulanException;

/** Serves {@code _mget}. */
record MultiGetHandler(DocumentReader reader, StoredFieldExtractor extractor)
    implements RestHandler {

  static final List<String> FAILURE_PATHS = List.of("docs.error.type", "docs.error.reason");

  /** The URL's parameters, which an element of {@code docs} can override. */
  private record Defaults(
      @Nullable String index,
      @Nullable String routing,
      @Nullable SourceFilter sourceFilter,
      List<String> storedFields) {}

  @Override
  public Action prepareAction(RestRequest request) {
    Defaults defaults =
        new Defaults(
            request.getString("index"),
            request.getString("routing"),
            SourceParameters.parseSourceFilter(request),
            request.getList("stored_fields"));
    List<GetSpec> gets = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : request.getJsonBody().properties()) {
      boolean ids = entry.getKey().equals("ids");
      if (!(ids || entry.getKey().equals("docs")) || !entry.getValue().isArray()) {
        throw WulanException.createParsingError(
            "unexpected key or value [" + entry.getKey() + "], expected an array [docs] or [ids]");
      }
      if (gets.size() + entry.getValue().size() > Limit.MULTI_GET_COUNT.getCount()) {
        throw WulanException.createIllegalArgument(
            "a multi-get can name at most "
                + Limit.MULTI_GET_COUNT.getCount()
                + " documents, the limit "
                + Limit.MULTI_GET_COUNT);
      }
      request.reserveParametersForItems(entry.getValue().size());
      for (JsonNode element : entry.getValue()) {
        gets.add(
            parseGet(
                ids ? Json.createObject().set("_id", element) : element, defaults, gets.size()));
        request.reserveIndexName(gets.getLast().read().index());
      }
    }
    if (gets.isEmpty()) {
      throw WulanException.createValidationError("no documents to get");
    }
    gets.stream()
        .map(get -> get.read().index())
        .distinct()
        .forEach(index -> request.getAuthorizer().authorizeRequest(Access.READ, index));
    return reader.prepareReads(
        request,
        gets,
        outcomes ->
            RestResponse.ofJson(
                    200,
                    generator -> {
                      generator.writeStartObject();
                      generator.writeArrayFieldStart("docs");
                      for (int i = 0; i < gets.size(); i++) {
                        if (request.isCancelled()) {
                          throw RestRequest.createCancellation();
                        }
                        gets.get(i).writeOutcome(generator, outcomes.get(i), extractor);
                      }
                      generator.writeEndArray();
                      generator.writeEndObject();
                    })
                .withFailurePaths(
                    IntStream.range(0, gets.size())
                            .anyMatch(i -> gets.get(i).findFailure(outcomes.get(i)) != null)
                        ? FAILURE_PATHS
                        : List.of()));
  }

  private static GetSpec parseGet(JsonNode element, Defaults defaults, int elementIndex) {
    if (!element.isObject()) {
      throw WulanException.createIllegalArgument("docs array element should include an object");
    }
    String index = defaults.index();
    String id = null;
    String routing = defaults.routing();
    SourceFilter sourceFilter = defaults.sourceFilter();
    List<String> storedFields = defaults.storedFields();
    long version = WriteSpec.UNSET_VERSION;
    for (Map.Entry<String, JsonNode> entry : element.properties()) {
      String name = entry.getKey();
      JsonNode value = entry.getValue();
      if (value.isNull()) {
        continue;
      }
      switch (name) {
        case "_index" -> index = getScalar(name, value);
        case "_id" -> id = getIdentifier(name, value);
        case "routing" -> routing = getIdentifier(name, value);
        case "_source" -> sourceFilter = SourceFilter.parseFilter(value);
        case "stored_fields" ->
            storedFields =
                (value.isArray() ? value.valueStream() : Stream.of(value))
                    .map(field -> getScalar(name, field))
                    .toList();
        case "version" -> version = WriteSpec.parseLong(name, getScalar(name, value));
        case "version_type" -> GetHandler.checkVersionType(getScalar(name, value));
        default ->
            throw new WulanException(
                400,
                "parse_exception",
                "failed to parse multi get request. unknown field [" + name + "]");
      }
    }
    if (index == null || id == null) {
      throw WulanException.createValidationError(
          (id == null ? "id" : "index") + " is missing for doc " + elementIndex);
    }
    return GetSpec.createSpec(index, id, routing, sourceFilter, storedFields, version);
  }

  /** A parsed decimal has lost its spelling, and {@code 1.10} is another ID than {@code 1.1}. */
  private static String getIdentifier(String name, JsonNode value) {
    if (value.isFloatingPointNumber()) {
      throw WulanException.createIllegalArgument(
          "[" + name + "] must be a string or an integer, but was the decimal [" + value + "]");
    }
    return LosslessUtf8.checkEncodable(name, getScalar(name, value));
  }

  private static String getScalar(String name, JsonNode value) {
    if (value.isContainerNode()) {
      throw WulanException.createParsingError(
          "[" + name + "] must be a single value, but was [" + value + "]");
    }
    return value.asText();
  }
}
