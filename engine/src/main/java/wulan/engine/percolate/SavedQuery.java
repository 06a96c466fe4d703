package wulan.engine.percolate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query;
import wulan.dsl.query.QueryParser;
import wulan.engine.document.IndexSchema;
import wulan.runtime.ExactJson;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;
import wulan.state.index.IndexSettings;

/** The value of a {@code percolator} field, as JSON and parsed. */
public final class SavedQuery {
  private final byte[] json;
  private final Query query;

  SavedQuery(byte[] json) {
    this.json = json;
    query = QueryParser.parseAcceptedQuery(ExactJson.parseTree(json));
  }

  /** Throws a 400 unless {@code value} is a query whose result one document determines. */
  public static SavedQuery parseValue(JsonNode value) {
    if (!value.isObject()) {
      throw WulanException.createIllegalArgument("a [percolator] field needs one query object");
    }
    SavedQuery saved = new SavedQuery(ExactJson.encodeTree(value));
    RecordTrees.containsRecord(
        saved.query,
        part -> {
          String type =
              switch (part) {
                case Query.Percolate _ -> "percolate";
                case Query.MoreLikeThis _ -> "more_like_this";
                case Query.Knn _ -> "knn";
                case Query.Ids _ -> "ids";
                default -> null;
              };
          if (type != null) {
            throw WulanException.createIllegalArgument(
                "a saved search cannot have a [" + type + "] query");
          }
          return false;
        });
    return saved;
  }

  public int getByteCount() {
    return json.length;
  }

  byte[] getJson() {
    return json;
  }

  Query getQuery() {
    return query;
  }

  /**
   * Throws a 400 if one of {@code names}, which the compilation of the query has looked up, is an
   * unmapped or a metadata field. A percolated document has no true value in it.
   */
  void checkFields(Collection<String> names, IndexSchema schema) {
    for (String name : names) {
      if (!Wildcards.isPattern(name)
          && schema.findField(name) == null
          && !isImplied(name, schema)) {
        throw WulanException.createIllegalArgument(
            "No field mapping can be found for the field with name [" + name + "]");
      }
    }
  }

  /**
   * Returns whether the name is a default field, or a field with a suffix that it need not have.
   */
  private boolean isImplied(String name, IndexSchema schema) {
    boolean isDefaultField =
        IndexSettings.DEFAULT_FIELD.getValue(schema.getSettings()).stream()
            .anyMatch(entry -> entry.split("\\^", 2)[0].equals(name));
    return RecordTrees.containsRecord(
        query,
        part ->
            switch (part) {
              case Query.MultiMatch match -> isDefaultField && match.fields().isEmpty();
              case Query.QueryString text -> hasSuffix(name, text.quoteFieldSuffix());
              case Query.SimpleQueryString text -> hasSuffix(name, text.quoteFieldSuffix());
              default -> false;
            });
  }

  private static boolean hasSuffix(String name, @Nullable String suffix) {
    return suffix != null && !suffix.isEmpty() && name.endsWith(suffix);
  }

  /** Returns whether the compiled query depends on a setting that none of its fields selects. */
  boolean readsIndexSettings() {
    return RecordTrees.containsRecord(
        query,
        part ->
            switch (part) {
              case MatchOptions options -> options.analyzer() != null;
              case Query.MultiMatch match -> match.fields().isEmpty();
              case Query.QueryString queryString -> queryString.quoteAnalyzer() != null;
              default -> false;
            });
  }
}
