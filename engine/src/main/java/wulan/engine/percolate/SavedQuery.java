package wulan.engine.percolate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query;
import wulan.dsl.query.QueryParser;
import wulan.engine.document.IndexSchema;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;

/** The value of a {@code percolator} field, as JSON and parsed. */
public final class SavedQuery {
  private final byte[] json;
  private final Query query;

  SavedQuery(byte[] json) {
    this.json = json;
    query = QueryParser.parseAcceptedQuery(Json.parseJson(json));
  }

  /** Throws a 400 unless {@code value} is a query whose result one document determines. */
  public static SavedQuery parseValue(JsonNode value) {
    if (!value.isObject()) {
      throw WulanException.createIllegalArgument("a [percolator] field needs one query object");
    }
    SavedQuery saved = new SavedQuery(Json.toBytes(value));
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

  /** Throws a 400 if a clause names an unmapped field, which no document could match. */
  void checkFields(IndexSchema schema) {
    RecordTrees.containsRecord(
        query,
        part -> {
          for (String name : listFieldNames(part)) {
            if (!Wildcards.isPattern(name) && schema.findField(name) == null) {
              throw WulanException.createIllegalArgument(
                  "No field mapping can be found for the field with name [" + name + "]");
            }
          }
          return false;
        });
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

  private static Collection<String> listFieldNames(Record part) {
    return switch (part) {
      case Query.Term term -> List.of(term.field());
      case Query.Terms terms -> List.of(terms.field());
      case Query.Range range -> List.of(range.field());
      case Query.Prefix prefix -> List.of(prefix.field());
      case Query.Wildcard wildcard -> List.of(wildcard.field());
      case Query.Regexp regexp -> List.of(regexp.field());
      case Query.Fuzzy fuzzy -> List.of(fuzzy.field());
      case Query.Match match -> List.of(match.field());
      case Query.MultiMatch match -> match.fields().keySet();
      default -> Set.of();
    };
  }
}
