package wulan.rest.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.dsl.query.WrappedQueries;
import wulan.runtime.codec.FormatVersions;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;

/**
 * Refuses a new alias filter that release 0.2.0 cannot parse, until the upgrade is finalized. The
 * state holds a filter as JSON, so no codec detects its new options.
 */
final class AliasCompatibility {
  private static final int MIN_FORMAT_VERSION = 3;

  /** An option of a query or function; with a {@code value}, only that value of it. */
  private record Option(String typeName, String key, @Nullable String value) {
    boolean occursIn(JsonNode tree) {
      return tree.findValues(typeName).stream()
          .flatMap(query -> query.findValues(key).stream())
          .anyMatch(node -> value == null || value.equalsIgnoreCase(node.asText()));
    }

    String formatName() {
      return value == null ? key : key + ": " + value;
    }
  }

  /** The options that queries have gained in that version. */
  private static final List<Option> NEW_OPTIONS =
      List.of(
          new Option("regexp", "flags_value", null),
          new Option("more_like_this", "fail_on_unsupported_field", null),
          new Option("gauss", "multi_value_mode", "median"),
          new Option("exp", "multi_value_mode", "median"),
          new Option("linear", "multi_value_mode", "median"));

  private AliasCompatibility() {}

  /** Throws a 400 if {@code request} stores a filter that needs a later {@code formatVersion}. */
  static void checkRequest(MasterRequest request, int formatVersion) {
    if (formatVersion >= MIN_FORMAT_VERSION) {
      return;
    }
    for (Alias alias : listAliases(request)) {
      JsonNode filter = alias.filter();
      if (filter == null) {
        continue;
      }
      List<JsonNode> trees =
          Stream.concat(
                  Stream.of(filter),
                  filter.findValues("wrapper").stream()
                      .flatMap(wrapper -> Stream.ofNullable(WrappedQueries.findQuery(wrapper))))
              .toList();
      for (Option option : NEW_OPTIONS) {
        if (trees.stream().anyMatch(option::occursIn)) {
          throw FormatVersions.createNotFinalizedError(
              "[%s] in the filter of alias [%s]".formatted(option.formatName(), alias.name()),
              MIN_FORMAT_VERSION,
              formatVersion);
        }
      }
    }
  }

  private static List<Alias> listAliases(MasterRequest request) {
    return switch (request) {
      case CreateIndexRequest create -> create.aliases();
      case MetadataRequest.PutTemplate put -> put.template().aliases();
      case MetadataRequest.UpdateAliases update ->
          update.actions().stream()
              .flatMap(
                  action ->
                      action instanceof AliasAction.Add add
                          ? Stream.of(add.alias())
                          : Stream.empty())
              .toList();
      default -> List.of();
    };
  }
}
