package wulan.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.query.QueryFields;
import wulan.engineapi.search.FilterPaths;
import wulan.runtime.WulanException;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.FieldInputs;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;

/** The fields that the {@code source._source} of a live reindex leaves out of its copy. */
final class DroppedFields {
  private DroppedFields() {}

  /** Throws a 400 if an alias of {@code source} would select other documents without them. */
  static void checkAliases(
      IndexMetadata source, SourceFilter sourceFilter, Function<JsonNode, Query> filterParser) {
    for (Alias alias : source.aliases().values()) {
      JsonNode filter = alias.filter();
      if (filter == null || sourceFilter.equals(SourceFilter.ALL)) {
        continue;
      }
      String path = findDroppedPath(source.mapping(), sourceFilter, filterParser.apply(filter));
      if (path != null) {
        throw WulanException.createIllegalArgument(
            "the filter of alias [%s] can read values of [%s], which [source._source] omits; change or remove that alias first"
                .formatted(alias.name(), path));
      }
    }
  }

  private static @Nullable String findDroppedPath(
      Mapping mapping, SourceFilter sourceFilter, Query filter) {
    for (String path : FilterPaths.listReadPaths(filter, mapping)) {
      for (String inputPath : FieldInputs.listInputPaths(mapping, path)) {
        if (!keepsValues(mapping, sourceFilter, inputPath)) {
          return inputPath;
        }
      }
    }
    // A write during the job can add a field that a wildcard matches.
    for (String pattern : QueryFields.collectFields(filter).patterns()) {
      int wildcardIndex = pattern.indexOf('*');
      if (wildcardIndex >= 0) {
        String parentPath =
            pattern.substring(0, Math.max(0, pattern.lastIndexOf('.', wildcardIndex)));
        if (parentPath.isEmpty()
            || !FieldInputs.listInputPaths(mapping, parentPath).stream()
                .allMatch(inputPath -> keepsValues(mapping, sourceFilter, inputPath))) {
          return pattern;
        }
      }
    }
    return null;
  }

  private static boolean keepsValues(Mapping mapping, SourceFilter sourceFilter, String path) {
    FieldMapping field = mapping.getField(path);
    if (field == null && (path.equals("_id") || path.equals("_routing"))) {
      return true;
    }
    return (field != null && field.type().isOrdered() && field.findVariant() == null)
        ? sourceFilter.maySelectValue(List.of(path.split("\\.", -1)), (byte) '"')
        : sourceFilter.selectsSubtree(path);
  }
}
