package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.document.JsonBuffer;
import wulan.api.document.JsonCursor;
import wulan.runtime.Json;

/**
 * Applies a partial update by copying byte ranges, so that numbers keep their spelling. Single use.
 */
final class SourceMerger {
  /** The byte offsets of one member of the partial document. */
  private record Member(int start, int valueStart, int end) {}

  private final byte[] source;
  private final byte[] partial;
  private final JsonBuffer output;
  private boolean changed;

  private SourceMerger(byte[] source, byte[] partial) {
    this.source = source;
    this.partial = partial;
    output = new JsonBuffer(source.length + partial.length);
  }

  /**
   * Returns null if nothing changes. {@code source} is valid; a malformed {@code partial} is a 400.
   */
  static byte @Nullable [] mergeSource(byte[] source, byte[] partial) {
    SourceJson.readSource(Json.MAPPER, partial, JsonParser::skipChildren);
    SourceMerger merger = new SourceMerger(source, partial);
    merger.mergeObjects(0, 0);
    return merger.changed ? merger.output.toByteArray() : null;
  }

  private void mergeObjects(int sourceOffset, int partialOffset) {
    Map<String, Member> updates = new LinkedHashMap<>();
    for (JsonCursor cursor = new JsonCursor(partial, partialOffset); cursor.advanceToken(); ) {
      updates.put(
          cursor.getKey(),
          new Member(cursor.getMemberStart(), cursor.getValueStart(), cursor.getValueEnd()));
    }
    output.appendJson('{');
    for (JsonCursor cursor = new JsonCursor(source, sourceOffset); cursor.advanceToken(); ) {
      Member update = updates.isEmpty() ? null : updates.remove(cursor.getKey());
      output.startMember();
      if (update == null) {
        output.appendJson(source, cursor.getMemberStart(), cursor.getValueEnd());
      } else if (cursor.isObjectValue() && partial[update.valueStart()] == '{') {
        output.appendJson(source, cursor.getMemberStart(), cursor.getValueStart());
        mergeObjects(cursor.getValueStart(), update.valueStart());
      } else {
        changed = changed || !isEqualValue(cursor.getValueStart(), cursor.getValueEnd(), update);
        output.appendJson(partial, update.start(), update.end());
      }
    }
    for (Member addition : updates.values()) {
      changed = true;
      output.startMember();
      output.appendJson(partial, addition.start(), addition.end());
    }
    output.appendJson('}');
  }

  private boolean isEqualValue(int start, int end, Member update) {
    if (Arrays.equals(source, start, end, partial, update.valueStart(), update.end())) {
      return true;
    }
    if (hasOneSpelling(source, start, end)
        && hasOneSpelling(partial, update.valueStart(), update.end())) {
      return false;
    }
    return Json.parseJson(source, start, end - start)
        .equals(Json.parseJson(partial, update.valueStart(), update.end() - update.valueStart()));
  }

  /** Returns true for a literal, an integer, or a string without escapes. */
  private static boolean hasOneSpelling(byte[] json, int start, int end) {
    byte first = json[start];
    boolean number = first == '-' || (first >= '0' && first <= '9');
    for (int i = start + 1; i < end; i++) {
      if (number ? json[i] < '0' || json[i] > '9' : json[i] == '\\') {
        return false;
      }
    }
    return first != '{' && first != '[';
  }
}
