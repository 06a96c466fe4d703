package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import wulan.api.query.Query;
import wulan.dsl.json.JsonOptions;

/** Parses the {@code percolate} query. */
final class PercolateParser {
  /** Each candidate is run on all documents. */
  private static final int MAX_DOCUMENT_COUNT = 1000;

  private PercolateParser() {}

  static Query parsePercolate(JsonOptions options) {
    String field = options.getString("field");
    JsonNode document = options.findNode("document");
    JsonNode array = options.findNode("documents");
    if ((document == null) == (array == null)) {
      throw options.createFailure(
          "needs either [document] or [documents], or in a search [index] and [id]");
    }
    List<JsonNode> documents =
        document != null ? List.of(document) : JsonOptions.toList(array, element -> element);
    if (documents.isEmpty() || documents.size() > MAX_DOCUMENT_COUNT) {
      throw options.createFailure(
          "needs 1 to " + MAX_DOCUMENT_COUNT + " documents, but had " + documents.size());
    } else if (!documents.stream().allMatch(JsonNode::isObject)) {
      throw options.createFailure("needs an object for each document");
    }
    return new Query.Percolate(field, options.getString("name", field), documents);
  }
}
