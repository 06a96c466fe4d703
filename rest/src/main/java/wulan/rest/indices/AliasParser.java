package wulan.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.query.QueryFields;
import wulan.api.script.Script;
import wulan.dsl.json.JsonFields;
import wulan.dsl.query.QueryParser;
import wulan.runtime.Json;
import wulan.runtime.LosslessUtf8;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;
import wulan.state.admin.AliasAction;
import wulan.state.index.Alias;
import wulan.state.index.IndexNames;

/** Parses alias definitions and actions. */
final class AliasParser {
  private static final List<String> DEFINITION_KEYS =
      List.of(
          "filter", "routing", "index_routing", "search_routing", "is_write_index", "is_hidden");
  private static final List<String> TARGET_KEYS = List.of("index", "indices", "alias", "aliases");

  private AliasParser() {}

  /** Parses a definition that can also have {@code otherKeys}. */
  static Alias parseAlias(String name, JsonNode json, List<String> otherKeys) {
    IndexNames.validateAliasName(name);
    ObjectNode fields = JsonFields.requireObject(json, name);
    JsonFields.checkKeys(
        fields,
        "alias [" + name + "]",
        Stream.concat(DEFINITION_KEYS.stream(), otherKeys.stream()).toList());
    // Responses and nodes of format version 4 drop the literals of numbers, and every node must
    // compile the filter that the alias shows.
    JsonNode filter =
        Json.parseJson(Json.toBytes(JsonFields.requireObject(fields.path("filter"), "filter")));
    if (!filter.isEmpty()) {
      checkFilter(QueryParser.parseQuery(filter));
    }
    return new Alias(
        name,
        filter.isEmpty() ? null : filter,
        findRouting(fields, "index_routing"),
        findRouting(fields, "search_routing"),
        JsonFields.findBoolean(fields, "is_write_index"),
        JsonFields.findBoolean(fields, "is_hidden"));
  }

  /** A script or a saved search that fails would fail every search and job of the alias. */
  private static void checkFilter(Query filter) {
    QueryFields.checkWildcardCount(filter);
    if (RecordTrees.containsRecord(filter, Script.class::isInstance)) {
      throw WulanException.createIllegalArgument("a script is not supported in an alias filter");
    } else if (RecordTrees.containsRecord(filter, Query.Percolate.class::isInstance)) {
      throw WulanException.createIllegalArgument("[percolate] is not supported in an alias filter");
    } else if (Query.Knn.occursIn(filter)) {
      throw WulanException.createIllegalArgument("[knn] is not supported in an alias filter");
    }
  }

  static List<AliasAction> parseAction(String type, JsonNode json) {
    ObjectNode fields = JsonFields.requireObject(json, type);
    List<String> indices = parseNames(fields, "index", "indices");
    switch (type) {
      case "add" -> {
        return parseNames(fields, "alias", "aliases").stream()
            .<AliasAction>map(
                name -> new AliasAction.Add(indices, parseAlias(name, fields, TARGET_KEYS)))
            .toList();
      }
      case "remove" -> {
        JsonFields.checkKeys(
            fields, type, List.of("index", "indices", "alias", "aliases", "must_exist"));
        return List.of(
            new AliasAction.Remove(
                indices,
                parseNames(fields, "alias", "aliases"),
                JsonFields.findBoolean(fields, "must_exist")));
      }
      case "remove_index" -> {
        JsonFields.checkKeys(fields, type, List.of("index", "indices"));
        // OpenSearch finds no index for such a list, so no client relies on its deletion.
        if (indices.size() > Math.max(1, fields.elements().next().size())) {
          throw WulanException.createIllegalArgument(
              "[remove_index] does not support a comma-separated list, but was %s; send an array as [indices]"
                  .formatted(indices));
        }
        return List.of(new AliasAction.RemoveIndex(indices));
      }
      default ->
          throw WulanException.createParsingError(
              "alias action must be add, remove or remove_index, but was [" + type + "]");
    }
  }

  /** No name contains a comma, so each string is a list. */
  private static List<String> parseNames(ObjectNode fields, String singular, String plural) {
    if (fields.has(singular) == fields.has(plural)) {
      throw WulanException.createIllegalArgument(
          "exactly one of [" + singular + "] and [" + plural + "] is required");
    }
    String key = fields.has(singular) ? singular : plural;
    List<String> names =
        JsonFields.parseStrings(fields.path(key), key).stream()
            .flatMap(list -> Stream.of(list.split(",", -1)))
            .map(String::strip)
            .toList();
    if (names.isEmpty() || names.contains("")) {
      throw WulanException.createIllegalArgument("[" + key + "] can't be empty");
    }
    return WildcardLimits.checkList(key, names);
  }

  private static @Nullable String findRouting(ObjectNode fields, String key) {
    String routing = JsonFields.findString(fields, fields.hasNonNull(key) ? key : "routing");
    return routing == null || routing.isEmpty()
        ? null
        : LosslessUtf8.checkEncodable("routing", routing);
  }
}
