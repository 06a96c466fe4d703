package wulan.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Function;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.query.QueryFields;
import wulan.runtime.WulanException;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.FieldMapping;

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
      QueryFields filterFields = QueryFields.collectFields(filterParser.apply(filter));
      for (FieldMapping field : source.mapping().fields().values()) {
        String sourcePath = field.multiField() ? field.getParentPath() : field.path();
        if (!field.type().isContainer()
            && filterFields.mayReadField(field.path(), field.getTypeName())
            && !sourceFilter.maySelectValue(List.of(sourcePath.split("\\.", -1)), (byte) '"')) {
          throw WulanException.createIllegalArgument(
              "the filter of alias [%s] reads the field [%s], which [source._source] omits; change or remove that alias first"
                  .formatted(alias.name(), field.path()));
        }
      }
    }
  }
}
