package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.document.JsonCursor;
import wulan.api.document.SourcePaths;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldNames;

/**
 * Prepares the merge of a partial document that spells a mapped field differently from the source,
 * as {@code {"seller.city": ...}} and {@code {"seller": {"city": ...}}} do. The new value moves to
 * the notation of the source, and any other value of the field leaves the source. Single use.
 */
final class NotationAligner {
  /** A source and a partial document that can be merged by their keys. */
  record Aligned(byte[] source, byte[] partial, boolean sourceChanged) {}

  /**
   * A member whose path is mapped.
   *
   * @param keys the keys that lead to it from the root
   * @param value an object of the mapping, or else the JSON text of a value
   */
  private record Member(String path, List<String> keys, ObjectNode parent, JsonNode value) {
    void removeMember() {
      parent.remove(keys.getLast());
    }
  }

  private final IndexSchema schema;
  private final NavigableMap<String, List<Member>> storedByPath = new TreeMap<>();

  /** The keys of the values that the partial document has, which the merge replaces. */
  private final Set<List<String>> replacedKeys = new HashSet<>();

  private NotationAligner(IndexSchema schema) {
    this.schema = schema;
  }

  /** Returns null if the notations agree. Throws a 400 if an update is ambiguous. */
  static @Nullable Aligned alignNotations(IndexSchema schema, byte[] source, byte[] partial) {
    return new NotationAligner(schema).alignDocuments(source, partial);
  }

  private @Nullable Aligned alignDocuments(byte[] source, byte[] partial) {
    List<Member> stored = new ArrayList<>();
    List<Member> updates = new ArrayList<>();
    ObjectNode sourceTree = readObject(source, 0, "", List.of(), stored);
    ObjectNode partialTree = readObject(partial, 0, "", List.of(), updates);
    stored.forEach(
        member -> storedByPath.computeIfAbsent(member.path(), _ -> new ArrayList<>()).add(member));
    updates.removeIf(update -> update.value().isObject());
    updates.forEach(update -> replacedKeys.add(update.keys()));
    boolean moved = false;
    for (Member update : updates) {
      checkEnclosingArrays(update, partialTree);
      moved |= moveToStoredNotation(update, partialTree);
    }
    boolean removed = false;
    for (Member update : updates) {
      removed |= removeSupersededValues(update.path());
    }
    return moved || removed
        ? new Aligned(Json.toBytes(sourceTree), Json.toBytes(partialTree), removed)
        : null;
  }

  /** Reads an object, descending only into the enabled objects of the mapping. */
  private ObjectNode readObject(
      byte[] json, int offset, String parentPath, List<String> parentKeys, List<Member> members) {
    ObjectNode object = Json.createObject();
    for (JsonCursor cursor = new JsonCursor(json, offset); cursor.advanceToken(); ) {
      String key = cursor.getKey();
      String path = FieldNames.joinPath(parentPath, FieldNames.stripTrailingDots(key));
      SchemaField field = schema.findField(path);
      List<String> keys = new ArrayList<>(parentKeys);
      keys.add(key);
      int start = cursor.getValueStart();
      JsonNode value =
          field != null && field.getType().isContainer() && field.enabled && cursor.isObjectValue()
              ? readObject(json, start, path, keys, members)
              : new POJONode(
                  new RawValue(new String(json, start, cursor.getValueEnd() - start, UTF_8)));
      object.set(key, value);
      if (field != null) {
        members.add(new Member(path, keys, object, value));
      }
    }
    return object;
  }

  /** Refuses an update of a field that the source has inside an array which is not replaced. */
  private void checkEnclosingArrays(Member update, ObjectNode partialTree) {
    String path = update.path();
    for (int end = path.indexOf('.'); end > 0; end = path.indexOf('.', end + 1)) {
      for (Member ancestor : storedByPath.getOrDefault(path.substring(0, end), List.of())) {
        if (!ancestor.value().isObject()
            && !isReplaced(ancestor)
            && !hasMember(partialTree, ancestor.keys())
            && hasValueInArray(ancestor, path)) {
          throw WulanException.createIllegalArgument(
              "cannot update field ["
                  + path
                  + "], because the document has it inside the array ["
                  + ancestor.path()
                  + "]; send the whole array");
        }
      }
    }
  }

  private static boolean hasValueInArray(Member ancestor, String path) {
    JsonNode value = Json.parseJson(Json.toBytes(ancestor.value()));
    return value.isArray()
        && !SourcePaths.findValues(value, path.substring(ancestor.path().length() + 1)).isEmpty();
  }

  private boolean moveToStoredNotation(Member update, ObjectNode partialTree) {
    List<Member> candidates = storedByPath.getOrDefault(update.path(), List.of());
    if (candidates.stream().anyMatch(stored -> stored.keys().equals(update.keys()))) {
      return false;
    }
    for (Member stored : candidates) {
      if (!isReplaced(stored) && !hasMember(partialTree, stored.keys())) {
        removeWithEmptyParents(partialTree, update.keys());
        replacedKeys.remove(update.keys());
        ObjectNode parent = partialTree;
        for (String key : stored.keys().subList(0, stored.keys().size() - 1)) {
          parent = parent.withObjectProperty(key);
        }
        parent.set(stored.keys().getLast(), update.value());
        replacedKeys.add(stored.keys());
        return true;
      }
    }
    return false;
  }

  /** Removes the values at and below {@code path} that the merge would keep. */
  private boolean removeSupersededValues(String path) {
    List<Member> superseded = new ArrayList<>(storedByPath.getOrDefault(path, List.of()));
    storedByPath.subMap(path + ".", path + "/").values().forEach(superseded::addAll);
    superseded.removeIf(stored -> stored.value().isObject() || isReplaced(stored));
    superseded.forEach(Member::removeMember);
    return !superseded.isEmpty();
  }

  private boolean isReplaced(Member stored) {
    for (int length = 1; length <= stored.keys().size(); length++) {
      if (replacedKeys.contains(stored.keys().subList(0, length))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasMember(JsonNode root, List<String> keys) {
    JsonNode node = root;
    for (String key : keys) {
      node = node.path(key);
    }
    return !node.isMissingNode();
  }

  private static void removeWithEmptyParents(ObjectNode object, List<String> keys) {
    if (keys.size() > 1 && object.get(keys.getFirst()) instanceof ObjectNode child) {
      removeWithEmptyParents(child, keys.subList(1, keys.size()));
      if (!child.isEmpty()) {
        return;
      }
    }
    object.remove(keys.getFirst());
  }
}
