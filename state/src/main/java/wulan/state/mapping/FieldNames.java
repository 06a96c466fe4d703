package wulan.state.mapping;

import java.util.List;
import java.util.Set;
import wulan.runtime.WulanException;

/** Rules for field names and dotted paths. */
public final class FieldNames {
  /** Bounds the segments of a path, so that a mapping's JSON form stays within the JSON depth. */
  public static final int MAX_DEPTH = 40;

  private static final Set<String> METADATA_FIELDS =
      Set.of(
          "_id",
          "_index",
          "_source",
          "_routing",
          "_version",
          "_seq_no",
          "_primary_term",
          "_field_names",
          "_ignored",
          "_nested_path",
          "_data_stream_timestamp",
          "_doc_count");

  private FieldNames() {}

  public static boolean isMetadataField(String path) {
    return METADATA_FIELDS.contains(path);
  }

  public static String joinPath(String parentPath, String name) {
    return parentPath.isEmpty() ? name : parentPath + "." + name;
  }

  static void checkDepth(String path) {
    if (path.chars().filter(character -> character == '.').count() >= MAX_DEPTH) {
      throw WulanException.createIllegalArgument(
          "field [" + path + "] is nested deeper than " + MAX_DEPTH + " levels");
    }
  }

  /** Returns a key of a source without the trailing dots that {@link #splitName} drops. */
  public static String stripTrailingDots(String name) {
    int end = name.length();
    while (end > 0 && name.charAt(end - 1) == '.') {
      end--;
    }
    return name.substring(0, end);
  }

  /** Splits a dotted name. Trailing dots are dropped; any other blank segment is a 400. */
  public static List<String> splitName(String name) {
    List<String> segments = List.of(name.split("\\."));
    String problem = null;
    if (name.isEmpty()) {
      problem = "field name cannot be an empty string";
    } else if (segments.isEmpty()) {
      problem = "field name cannot contain only the character [.]";
    } else if (segments.size() > 1 && segments.stream().anyMatch(String::isBlank)) {
      problem =
          "object field starting or ending with a [.] makes object resolution ambiguous: ["
              + name
              + "]";
    } else if (name.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      problem = "field name cannot contain an unpaired surrogate";
    }
    if (problem != null) {
      throw MappingErrors.createParsingError(
          "failed to parse: " + problem, WulanException.createIllegalArgument(problem));
    }
    return segments;
  }
}
