package wulan.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.dsl.json.JsonOptions;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.runtime.LosslessUtf8;
import wulan.runtime.WulanException;

/**
 * The request for the term vectors of one document.
 *
 * @param get names the index and the routing also for an artificial document
 * @param artificialSource the option {@code doc}, or null to read the document
 * @param fields patterns; empty for those with a {@code term_vector}
 */
record TermVectorSpec(
    GetSpec get,
    byte @Nullable [] artificialSource,
    List<String> fields,
    Map<String, String> analyzerNames,
    boolean showsPositions,
    boolean showsOffsets,
    boolean showsTermStatistics,
    boolean showsFieldStatistics,
    @Nullable TermFilter filter) {
  /** Keeps the {@code maxTermCount} terms with the best tf-idf among those within the bounds. */
  record TermFilter(
      int maxTermCount,
      int minFrequency,
      int maxFrequency,
      int minDocCount,
      int maxDocCount,
      int minLength,
      int maxLength) {
    boolean acceptsTerm(String term, int frequency, long docCount) {
      return frequency >= minFrequency
          && frequency <= maxFrequency
          && docCount >= minDocCount
          && docCount <= maxDocCount
          && term.length() >= minLength
          && (maxLength == 0 || term.length() <= maxLength);
    }
  }

  /** Returns the URL's parameters as the options that a body can override. */
  static ObjectNode convertParameters(RestRequest request) {
    ObjectNode options = Json.createObject().put("_index", request.getString("index"));
    for (String name : List.of("routing", "version", "version_type")) {
      options.put(name, request.getString(name));
    }
    for (String name :
        List.of("positions", "offsets", "payloads", "term_statistics", "field_statistics")) {
      options.put(name, request.getBoolean(name, !name.equals("term_statistics")));
    }
    request.getList("fields").forEach(options.putArray("fields")::add);
    return options;
  }

  static TermVectorSpec parseSpec(ObjectNode defaults, JsonNode json) {
    JsonOptions options =
        new JsonOptions(
            "termvectors",
            json instanceof ObjectNode object
                ? Json.createObject().<ObjectNode>setAll(defaults).setAll(object)
                : json,
            "parse_exception");
    String index = options.findString("_index");
    String id = options.findString("_id");
    JsonNode doc = options.findNode("doc");
    if (index == null || (id == null) == (doc == null)) {
      throw WulanException.createValidationError(
          index == null ? "index is missing" : "either id or doc must be given");
    } else if (doc != null && !doc.isObject()) {
      throw options.createFailure("[doc] must be an object");
    }
    GetHandler.checkVersionType(options.getString("version_type", "internal"));
    String version = options.findString("version");
    options.findBoolean("payloads"); // No analyzer emits a payload.
    List<String> fields = options.getPatterns("fields");
    JsonOptions analyzers = options.getObject("per_field_analyzer");
    Map<String, String> analyzerNames = new LinkedHashMap<>();
    analyzers.listKeys().forEach(field -> analyzerNames.put(field, analyzers.getString(field)));
    TermVectorSpec spec =
        new TermVectorSpec(
            GetSpec.createSpec(
                    index,
                    id == null ? "" : LosslessUtf8.checkEncodable("_id", id),
                    options.findString("routing"),
                    null,
                    List.of(),
                    version == null
                        ? WriteSpec.UNSET_VERSION
                        : WriteSpec.parseLong("version", version))
                .withMapping(),
            doc == null ? null : Json.toBytes(doc),
            !fields.isEmpty()
                ? fields
                : doc != null ? List.of("*") : List.copyOf(analyzerNames.keySet()),
            analyzerNames,
            options.getBoolean("positions", true),
            options.getBoolean("offsets", true),
            options.getBoolean("term_statistics", false),
            options.getBoolean("field_statistics", true),
            options.findNode("filter") == null ? null : parseFilter(options.getObject("filter")));
    options.checkFullyRead();
    return spec;
  }

  private static TermFilter parseFilter(JsonOptions options) {
    TermFilter filter =
        new TermFilter(
            options.getInt("max_num_terms", 25, 1),
            options.getInt("min_term_freq", 0, 0),
            options.getInt("max_term_freq", Integer.MAX_VALUE, 0),
            options.getInt("min_doc_freq", 0, 0),
            options.getInt("max_doc_freq", Integer.MAX_VALUE, 0),
            options.getInt("min_word_length", 0, 0),
            options.getInt("max_word_length", 0, 0));
    options.checkFullyRead();
    return filter;
  }
}
