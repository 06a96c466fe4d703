package wulan.api.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.OptionLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;

/**
 * Selects the parts of {@code _source} to return. A pattern may contain {@code *}, and selects a
 * path with everything below it. Values are copied as they were written.
 *
 * @param includes empty to include everything
 */
public record SourceFilter(boolean enabled, List<String> includes, List<String> excludes) {
  public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
  public static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());

  /** Each pattern is compared with each key of each returned source. */
  private static final int MAX_PATTERN_COUNT = 4096;

  private static final int MAX_WILDCARD_COUNT = 256;

  /** Parses a body's {@code _source}: a boolean, a pattern, an array, or includes and excludes. */
  public static SourceFilter parseFilter(JsonNode json) {
    return parseMappingFilter(json).checkPatternCount();
  }

  /** Returns this filter of a request, or throws a 400. */
  public SourceFilter checkPatternCount() {
    int patternCount = includes.size() + excludes.size();
    if (patternCount > MAX_WILDCARD_COUNT && !OptionLimits.isAccepted()) {
      long wildcardCount =
          Stream.concat(includes.stream(), excludes.stream()).filter(Wildcards::isPattern).count();
      if (patternCount > MAX_PATTERN_COUNT || wildcardCount > MAX_WILDCARD_COUNT) {
        throw WulanException.createIllegalArgument(
            "[_source] can have at most %d patterns, and %d with a wildcard, but had %d and %d"
                .formatted(MAX_PATTERN_COUNT, MAX_WILDCARD_COUNT, patternCount, wildcardCount));
      }
    }
    for (List<String> patterns : List.of(includes, excludes)) {
      for (String pattern : patterns) {
        if (Wildcards.isPattern(pattern)) {
          OptionLimits.checkLength("_source", pattern.length());
        }
      }
    }
    return this;
  }

  /** Returns the filter that a mapping puts on every returned source; {@code json} null is none. */
  public static SourceFilter parseMappingFilter(@Nullable JsonNode json) {
    if (json == null) {
      return ALL;
    }
    if (json.isBoolean()) {
      return json.booleanValue() ? ALL : NONE;
    }
    if (!json.isObject()) {
      return new SourceFilter(true, parsePatterns(json), List.of());
    }
    List<String> includes = List.of();
    List<String> excludes = List.of();
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      switch (entry.getKey()) {
        case "includes", "include" -> includes = parsePatterns(entry.getValue());
        case "excludes", "exclude" -> excludes = parsePatterns(entry.getValue());
        default ->
            throw WulanException.createParsingError(
                "Unknown key [" + entry.getKey() + "] in [_source]");
      }
    }
    return new SourceFilter(true, includes, excludes);
  }

  /** Returns the selected parts of a stored source. The caller checks {@link #enabled} first. */
  public byte[] filterSource(byte[] source) {
    if (includes.isEmpty() && excludes.isEmpty()) {
      return source;
    }
    JsonBuffer output = new JsonBuffer(Math.min(source.length, 512));
    new Copy(source, new StringBuilder(), output)
        .copyMembers(
            0,
            true,
            includes.isEmpty() ? null : compilePatterns(includes),
            compilePatterns(excludes));
    return output.toByteArray();
  }

  /**
   * Returns false if no part of a value can be in the result.
   *
   * @param keys the keys of the objects that lead to the value
   * @param firstByte the value's first byte
   */
  public boolean maySelectValue(List<String> keys, byte firstByte) {
    String path = "";
    boolean included = includes.isEmpty();
    for (String key : keys) {
      path = joinPath(path, key);
      included = included || selectsPath(includes, path);
      if (selectsPath(excludes, path)) {
        return false;
      }
    }
    return enabled && (included || (firstByte != '"' && maySelectBelow(includes, path)));
  }

  /** Returns true only if the result has every value at {@code path} and below it. */
  public boolean selectsSubtree(String path) {
    return enabled
        && (includes.isEmpty() || selectsPath(includes, path))
        && !selectsPath(excludes, path)
        && !maySelectBelow(excludes, path);
  }

  private static String joinPath(String parentPath, String key) {
    return parentPath.isEmpty() ? key : parentPath + "." + key;
  }

  private static boolean selectsPath(List<String> patterns, String path) {
    return compilePatterns(patterns).selectsPath(path);
  }

  private static boolean maySelectBelow(List<String> patterns, String path) {
    return new PathPatterns(patterns).maySelectBelow(path);
  }

  /** A run of wildcards would take a step for each, in each key. */
  private static PathPatterns compilePatterns(List<String> patterns) {
    for (String pattern : patterns) {
      if (pattern.contains("**")) {
        return new PathPatterns(
            patterns.stream().map(text -> text.replaceAll("\\*+", "*")).toList());
      }
    }
    return new PathPatterns(patterns);
  }

  /** One pass over {@code source}, whose current member has {@code path}. */
  private record Copy(byte[] source, StringBuilder path, JsonBuffer output) {
    /**
     * Copies the selected members of an object or array; returns whether there was any.
     *
     * @param includes null if the parent is included
     */
    boolean copyMembers(
        int offset, boolean object, @Nullable PathPatterns includes, PathPatterns excludes) {
      output.appendJson(object ? '{' : '[');
      int emptyLength = output.getLength();
      int parentLength = path.length();
      for (JsonCursor cursor = new JsonCursor(source, offset); cursor.advanceToken(); ) {
        path.setLength(parentLength);
        if (object) {
          path.append(parentLength == 0 ? "" : ".").append(cursor.getKey());
        }
        // An element of an array has the path of the array, which no pattern has selected.
        boolean included = includes == null || (object && includes.selectsPath(path));
        boolean container = cursor.isObjectValue() || cursor.isArrayValue();
        if ((object && excludes.selectsPath(path))
            || !(included || (container && requireNonNull(includes).maySelectBelow(path)))) {
          continue;
        }
        int memberOffset = output.getLength();
        output.startMember();
        if (included && !(container && excludes.maySelectBelow(path))) {
          output.appendJson(source, cursor.getMemberStart(), cursor.getValueEnd());
          continue;
        }
        output.appendJson(source, cursor.getMemberStart(), cursor.getValueStart());
        boolean hasMembers =
            copyMembers(
                cursor.getValueStart(),
                cursor.isObjectValue(),
                included ? null : requireNonNull(includes).enterPath(path),
                excludes.enterPath(path));
        if (!hasMembers && !(included && object)) {
          output.truncateBuffer(memberOffset);
        }
      }
      boolean hasMembers = output.getLength() > emptyLength;
      output.appendJson(object ? '}' : ']');
      return hasMembers;
    }
  }

  private static List<String> parsePatterns(JsonNode json) {
    List<JsonNode> patterns = json.isArray() ? json.valueStream().toList() : List.of(json);
    if (!patterns.stream().allMatch(JsonNode::isTextual)) {
      throw WulanException.createParsingError(
          "[_source] must be a boolean, a string, an array of strings or an object, but was ["
              + json
              + "]");
    }
    return patterns.stream().map(JsonNode::asText).toList();
  }
}
