package wulan.state.mapping;

import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the paths in a document's source from which a field gets its values. */
public final class FieldInputs {
  private FieldInputs() {}

  /**
   * Follows field aliases, multi-fields and every revision of {@code copy_to} backwards from {@code
   * path}, which need not be mapped.
   */
  public static SortedSet<String> listInputPaths(Mapping mapping, String path) {
    SortedSet<String> paths = new TreeSet<>();
    addInputPaths(mapping, path, paths);
    paths.removeIf(input -> findOriginPath(mapping.getField(input)) != null);
    return paths;
  }

  private static void addInputPaths(Mapping mapping, String path, SortedSet<String> paths) {
    if (!paths.add(path)) {
      return;
    }
    String originPath = findOriginPath(mapping.getField(path));
    if (originPath != null) {
      addInputPaths(mapping, originPath, paths);
    }
    for (FieldMapping other : mapping.fields().values()) {
      if (other.revisions().stream().anyMatch(revision -> copiesTo(revision, path))) {
        addInputPaths(mapping, other.path(), paths);
      }
    }
  }

  private static boolean copiesTo(FieldMapping.Revision revision, String path) {
    var targets = revision.parameters().get("copy_to");
    return targets != null
        && targets.valueStream().anyMatch(target -> (target.asText() + ".").startsWith(path + "."));
  }

  private static @Nullable String findOriginPath(@Nullable FieldMapping field) {
    if (field == null) {
      return null;
    } else if (field.type() == FieldType.ALIAS) {
      return field.findString("path");
    }
    return field.multiField() ? field.getParentPath() : null;
  }
}
