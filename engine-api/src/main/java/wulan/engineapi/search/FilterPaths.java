package wulan.engineapi.search;

import java.util.SortedSet;
import java.util.TreeSet;
import wulan.api.query.Query;
import wulan.api.query.QueryFields;
import wulan.runtime.codec.RecordTrees;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;

/** Resolves the {@link QueryFields} of a filter against a mapping. */
public final class FilterPaths {
  private FilterPaths() {}

  /**
   * Returns the paths, mapped or not, that {@code filter} names, and those of the fields in {@code
   * mapping} that its patterns match or whose keys or subfields it names.
   */
  public static SortedSet<String> listReadPaths(Query filter, Mapping mapping) {
    QueryFields fields = QueryFields.collectFields(filter);
    SortedSet<String> paths = new TreeSet<>();
    RecordTrees.listComponents(filter, "path").forEach(path -> paths.add(path.toString()));
    for (String pattern : fields.patterns()) {
      String name = pattern.replaceFirst("\\.?\\*$", "");
      if (!name.isEmpty() && !name.contains("*")) {
        paths.add(name);
      }
    }
    for (FieldMapping field : mapping.fields().values()) {
      if (fields.mayReadField(field.path(), field.getTypeName())
          || (field.findVariant() != null
              && fields.patterns().stream().anyMatch(pattern -> mayMatchBelow(pattern, field)))) {
        paths.add(field.path());
      }
    }
    return paths;
  }

  private static boolean mayMatchBelow(String pattern, FieldMapping field) {
    String prefix = field.path() + ".";
    int wildcardIndex = pattern.indexOf('*');
    return pattern.startsWith(prefix)
        || (wildcardIndex >= 0 && prefix.startsWith(pattern.substring(0, wildcardIndex)));
  }
}
