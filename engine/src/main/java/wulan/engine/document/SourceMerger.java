package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.api.document.JsonBuffer;
import wulan.api.document.JsonCursor;
import wulan.runtime.Json;
import wulan.state.mapping.FieldNames;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.TypeVariant;

/**
 * Applies a partial update by copying byte ranges, so that numbers keep their spelling. The mapping
 * decides what one field is, and which values are equal. Single use.
 */
final class SourceMerger {
  private static final Pattern INTEGER = Pattern.compile("-?\\d++");

  /** The byte offsets of one member of an object or an array. */
  private record Member(int start, int valueStart, int end) {}

  private final IndexSchema schema;
  private final byte[] source;
  private final byte[] partial;
  private final JsonBuffer output;
  private boolean changed;

  /** Two notations of one field differ in a key with a dot, at a level that the merge visits. */
  private boolean hasDottedKey;

  private SourceMerger(IndexSchema schema, byte[] source, byte[] partial) {
    this.schema = schema;
    this.source = source;
    this.partial = partial;
    output = new JsonBuffer(source.length + partial.length);
  }

  /**
   * Returns null if nothing changes. {@code source} is valid; a malformed {@code partial} is a 400.
   */
  static byte @Nullable [] mergeSource(IndexSchema schema, byte[] source, byte[] partial) {
    SourceJson.readSource(Json.MAPPER, partial, JsonParser::skipChildren);
    SourceMerger merger = new SourceMerger(schema, source, partial);
    merger.mergeObjects(schema.getRoot(), 0, 0);
    NotationAligner.Aligned aligned =
        merger.hasDottedKey ? NotationAligner.alignNotations(schema, source, partial) : null;
    if (aligned != null) {
      merger = new SourceMerger(schema, aligned.source(), aligned.partial());
      merger.changed = aligned.sourceChanged();
      merger.mergeObjects(schema.getRoot(), 0, 0);
    }
    return merger.changed ? merger.output.toByteArray() : null;
  }

  /** {@code object} is null if the objects are unmapped. */
  private void mergeObjects(@Nullable SchemaField object, int sourceOffset, int partialOffset) {
    Map<String, Member> updates = readMembers(partial, partialOffset);
    updates.keySet().forEach(this::recordKey);
    output.appendJson('{');
    for (JsonCursor cursor = new JsonCursor(source, sourceOffset); cursor.advanceToken(); ) {
      String key = cursor.getKey();
      recordKey(key);
      Member update = updates.remove(key);
      output.startMember();
      if (update == null) {
        output.appendJson(source, cursor.getMemberStart(), cursor.getValueEnd());
        continue;
      }
      SchemaField field = findChild(object, key);
      if (cursor.isObjectValue() && isMergeable(field, cursor.getValueStart(), update)) {
        output.appendJson(source, cursor.getMemberStart(), cursor.getValueStart());
        mergeObjects(field, cursor.getValueStart(), update.valueStart());
      } else {
        changed = changed || !isEqualValue(field, toMember(cursor), update);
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

  private void recordKey(String key) {
    hasDottedKey |= key.indexOf('.') >= 0;
  }

  /** The coordinates of a point and the keys of a {@code flat_object} count as the field itself. */
  private @Nullable SchemaField findChild(@Nullable SchemaField parent, String key) {
    if (parent == null || !parent.enabled) {
      return null;
    }
    return parent.getType().isContainer()
        ? schema.findField(FieldNames.joinPath(parent.getPath(), FieldNames.stripTrailingDots(key)))
        : parent;
  }

  /**
   * An object that is one value, such as a point, is replaced by one in another notation. A saved
   * search is always replaced.
   */
  private boolean isMergeable(@Nullable SchemaField field, int sourceOffset, Member update) {
    return partial[update.valueStart()] == '{'
        && (field == null || field.getMapping().findVariant() != TypeVariant.PERCOLATOR)
        && (field == null
            || field.getType().isContainer()
            || field.findKeyedField() != null
            || readMembers(source, sourceOffset)
                .keySet()
                .containsAll(readMembers(partial, update.valueStart()).keySet()));
  }

  /** Returns whether {@code update} gives every field the value that {@code stored} gives it. */
  private boolean isEqualValue(@Nullable SchemaField field, Member stored, Member update) {
    if (Arrays.equals(
        source, stored.valueStart(), stored.end(), partial, update.valueStart(), update.end())) {
      return true;
    }
    byte first = source[stored.valueStart()];
    if (first != '{' && first != '[' && first != '"') {
      return isOnlyNumeric(field)
          && isEqualNumber(getText(source, stored), getText(partial, update));
    }
    if (first != partial[update.valueStart()]) {
      return false;
    }
    if (first == '"') {
      return (hasEscape(source, stored) || hasEscape(partial, update))
          && parseValue(source, stored).equals(parseValue(partial, update));
    }
    JsonCursor storedCursor = new JsonCursor(source, stored.valueStart());
    if (first == '[') {
      JsonCursor updateCursor = new JsonCursor(partial, update.valueStart());
      while (storedCursor.advanceToken()) {
        if (!updateCursor.advanceToken()
            || !isEqualValue(field, toMember(storedCursor), toMember(updateCursor))) {
          return false;
        }
      }
      return !updateCursor.advanceToken();
    }
    Map<String, Member> members = readMembers(partial, update.valueStart());
    while (storedCursor.advanceToken()) {
      String key = storedCursor.getKey();
      Member member = members.remove(key);
      if (member == null || !isEqualValue(findChild(field, key), toMember(storedCursor), member)) {
        return false;
      }
    }
    return members.isEmpty();
  }

  /** Any other field, and the source of an unmapped one, keeps the spelling of a number. */
  private static boolean isOnlyNumeric(@Nullable SchemaField field) {
    return field != null
        && (field.getType().isNumeric() || field.getType() == FieldType.GEO_POINT)
        && field.multiFields.isEmpty()
        && field.copyToPaths.isEmpty();
  }

  /** An integer differs from a decimal, and {@code -0.0} from {@code 0.0}. */
  private static boolean isEqualNumber(String stored, String update) {
    try {
      return !INTEGER.matcher(stored).matches()
          && !INTEGER.matcher(update).matches()
          && stored.startsWith("-") == update.startsWith("-")
          && new BigDecimal(stored).compareTo(new BigDecimal(update)) == 0;
    } catch (NumberFormatException _) {
      return false; // One of the values is not a number.
    }
  }

  private static boolean hasEscape(byte[] json, Member member) {
    for (int i = member.valueStart(); i < member.end(); i++) {
      if (json[i] == '\\') {
        return true;
      }
    }
    return false;
  }

  private static JsonNode parseValue(byte[] json, Member member) {
    return Json.parseJson(json, member.valueStart(), member.end() - member.valueStart());
  }

  private static String getText(byte[] json, Member member) {
    return new String(json, member.valueStart(), member.end() - member.valueStart(), UTF_8);
  }

  private static Map<String, Member> readMembers(byte[] json, int offset) {
    Map<String, Member> members = new LinkedHashMap<>();
    for (JsonCursor cursor = new JsonCursor(json, offset); cursor.advanceToken(); ) {
      members.put(cursor.getKey(), toMember(cursor));
    }
    return members;
  }

  private static Member toMember(JsonCursor cursor) {
    return new Member(cursor.getMemberStart(), cursor.getValueStart(), cursor.getValueEnd());
  }
}
