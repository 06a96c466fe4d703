package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BitSet;
import wulan.api.document.SourcePaths;
import wulan.engine.query.NestedDocuments;
import wulan.runtime.Json;
import wulan.state.mapping.Mapping;

/**
 * The part of a source that one nested document was indexed from.
 *
 * @param identity the hit's {@code _nested} field: a field name and an offset for each level
 * @param source the object, under its full path as the only key, so that full paths select from it
 */
record NestedObject(ObjectNode identity, ObjectNode source) {
  /** Finds the object of {@code doc}, a leaf-relative document of the nested field {@code path}. */
  static NestedObject findObject(
      Mapping mapping, String path, LeafReaderContext leaf, int doc, JsonNode rootSource)
      throws IOException {
    String parentPath = mapping.findNestedParent(path);
    BitSet siblings = requireNonNull(NestedDocuments.getLevelBits(path).getBitSet(leaf));
    BitSet parents = requireNonNull(NestedDocuments.getLevelBits(parentPath).getBitSet(leaf));
    int parentDoc = parents.nextSetBit(doc);
    int offset = 0;
    for (int sibling = NestedDocuments.findBlockStart(parents, parentDoc);
        sibling < doc;
        sibling++) {
      offset += siblings.get(sibling) ? 1 : 0;
    }
    ObjectNode identity = Json.createObject();
    ObjectNode level = identity;
    JsonNode parentSource = rootSource;
    if (parentPath != null) {
      NestedObject parent = findObject(mapping, parentPath, leaf, parentDoc, rootSource);
      parentSource = parent.source();
      identity = parent.identity();
      level = identity;
      while (!level.isEmpty()) {
        level = level.withObjectProperty("_nested");
      }
    }
    level
        .put("field", parentPath == null ? path : path.substring(parentPath.length() + 1))
        .put("offset", offset);
    JsonNode object =
        SourcePaths.findValues(parentSource, path).stream()
            .filter(JsonNode::isObject)
            .skip(offset)
            .findFirst()
            .orElseGet(Json::createObject);
    return new NestedObject(identity, Json.createObject().set(path, object));
  }
}
