package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import wulan.api.query.Query;
import wulan.dsl.json.JsonOptions;

/**
 * Parses {@code more_like_this}. In a search, each item with an {@code _id} has been given its
 * {@code doc} as a {@link LikedDocument}, which no request body can contain.
 */
final class MoreLikeThisParser {
  private MoreLikeThisParser() {}

  static Query parseMoreLikeThis(JsonOptions options) {
    Set<String> indexNames = new TreeSet<>();
    for (JsonNode like : JsonOptions.toList(options.getNode("like"), element -> element)) {
      if (like.get("doc") instanceof POJONode node
          && node.getPojo() instanceof LikedDocument liked) {
        indexNames.addAll(liked.sourcesByIndex().keySet());
      }
    }
    Query defaultQuery = parseQuery(options, LikedDocument::source);
    if (indexNames.isEmpty()) {
      return defaultQuery;
    }
    List<Query> clauses = new ArrayList<>();
    for (String name : indexNames) {
      Query query =
          parseQuery(options, liked -> liked.sourcesByIndex().getOrDefault(name, liked.source()));
      clauses.add(
          new Query.Bool(
              List.of(query),
              List.of(new Query.Term("_index", name, false)),
              List.of(),
              List.of(),
              null));
    }
    clauses.add(
        new Query.Bool(
            List.of(defaultQuery),
            List.of(),
            List.of(),
            List.of(new Query.Terms("_index", List.copyOf(indexNames))),
            null));
    return new Query.Bool(List.of(), List.of(), clauses, List.of(), null);
  }

  private static Query parseQuery(
      JsonOptions options, Function<LikedDocument, JsonNode> sourceSelector) {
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
      if (document instanceof POJONode node && node.getPojo() instanceof LikedDocument liked) {
        documents.add(storedDocumentCount++, sourceSelector.apply(liked));
      } else {
        documents.add(document);
      }
      ids.addAll(item.getStrings("_id"));
      item.findString("_index"); // Each searched index analyzes the document with its own mapping.
      item.checkFullyRead();
    }
    Query query =
        new Query.MoreLikeThis(
            options.getPatterns("fields"),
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
