package wulan.engine.document;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import wulan.api.document.JsonCursor;
import wulan.engineapi.source.ValueSelector;

/**
 * Selects the large values that are at, inside or around some dotted paths, in whichever notation
 * the source spells them.
 */
public final class PathValues implements ValueSelector {
  private final Set<List<String>> paths = new HashSet<>();

  /** Every prefix of every path. */
  private final Set<List<String>> prefixes = new HashSet<>();

  public PathValues(Collection<String> dottedPaths) {
    for (String dottedPath : dottedPaths) {
      List<String> names = splitPath(dottedPath);
      paths.add(names);
      for (int length = 0; length <= names.size(); length++) {
        prefixes.add(names.subList(0, length));
      }
    }
  }

  /** Returns a selector of the values that the valid partial document can replace or extend. */
  static PathValues selectUpdatedValues(byte[] partial) {
    List<String> leafPaths = new ArrayList<>();
    addLeafPaths(partial, 0, "", leafPaths);
    return new PathValues(leafPaths);
  }

  @Override
  public boolean selectsValue(List<String> keys, byte firstByte) {
    List<String> names = splitPath(String.join(".", keys));
    for (int length = 0; length < names.size(); length++) {
      if (paths.contains(names.subList(0, length))) {
        return true;
      }
    }
    return prefixes.contains(names);
  }

  /** An empty object counts as a leaf. */
  private static void addLeafPaths(byte[] json, int offset, String prefix, List<String> output) {
    for (JsonCursor cursor = new JsonCursor(json, offset); cursor.advanceToken(); ) {
      String path = prefix + cursor.getKey();
      int previousCount = output.size();
      if (cursor.isObjectValue()) {
        addLeafPaths(json, cursor.getValueStart(), path + ".", output);
      }
      if (output.size() == previousCount) {
        output.add(path);
      }
    }
  }

  private static List<String> splitPath(String dottedPath) {
    return Arrays.stream(dottedPath.split("\\.")).filter(name -> !name.isEmpty()).toList();
  }
}
