package wulan.rest.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.util.ArrayList;
import java.util.List;
import wulan.api.query.Query;

/**
 * Parses {@code more_like_this}. In a search, each item with an {@code _id} has been given its
 * {@code doc} as a {@link POJONode}, which no request body can contain.
 */
final class MoreLikeThisParser {
  private MoreLikeThisParser() {}

  static Query parseMoreLikeThis(JsonOptions options) {
    List<String> texts = new ArrayList<>();
    List<JsonNode> documents = new ArrayList<>();
    List<String> ids = new ArrayList<>();
    int storedDocumentCount = 0;
    for (JsonNode like : JsonOptions.toList(options.getNode("like"), element -> element)) {
      if (like.isTextual()) {
        texts.add(like.asText());
        continue;
      }
      JsonOptions item = new JsonOptions("like", like);
      JsonNode document = item.getNode("doc");
      if (document instanceof POJONode stored) {
        documents.add(storedDocumentCount++, (JsonNode) stored.getPojo());
      } else {
        documents.add(document);
      }
      ids.addAll(item.getStrings("_id"));
      item.findString("_index"); // Each searched index analyzes the document with its own mapping.
      item.checkFullyRead();
    }
    Query query =
        new Query.MoreLikeThis(
            options.getStrings("fields"),
            texts,
            documents,
            new Query.TermSelection(
                options.getInt("max_query_terms", 25, 1),
                options.getInt("min_term_freq", 2, 0),
                options.getInt("min_doc_freq", 5, 0),
                options.getInt("max_doc_freq", Integer.MAX_VALUE, 0),
                options.getInt("min_word_length", 0, 0),
                options.getInt("max_word_length", 0, 0),
                options.getStrings("stop_words"),
                options.getFloat("boost_terms", 0, Float.MAX_VALUE)),
            options.findString("analyzer"),
            options.getString("minimum_should_match", "30%"),
            !options.getBoolean("fail_on_unsupported_field", true),
            storedDocumentCount);
    return options.getBoolean("include", false) || ids.isEmpty()
        ? query
        : new Query.Bool(List.of(query), List.of(), List.of(), List.of(new Query.Ids(ids)), null);
  }
}
