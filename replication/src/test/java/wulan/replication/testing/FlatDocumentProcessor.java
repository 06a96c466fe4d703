package wulan.replication.testing;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.function.Supplier;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.store.Operation;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/** Handles flat JSON objects whose fields are {@code long} or {@code keyword}. */
public final class FlatDocumentProcessor implements DocumentProcessor {
  @Override
  public JsonNode validateDocument(
      IndexMetadata index, String id, byte[] source, Supplier<StoredSource> storedSource) {
    JsonNode mapped = index.mapping().toJson().path("properties");
    ObjectNode added = Json.createObject();
    for (Map.Entry<String, JsonNode> field : Json.parseJson(source).properties()) {
      String type = field.getValue().isNumber() ? "long" : "keyword";
      if (!mapped.has(field.getKey())) {
        added.putObject(field.getKey()).put("type", type);
      } else if (!mapped.get(field.getKey()).path("type").asText().equals(type)) {
        throw new WulanException(
            400, "mapper_parsing_exception", "field [" + field.getKey() + "] is not a " + type);
      }
    }
    return added.isEmpty() ? null : Json.createObject().set("properties", added);
  }

  @Override
  public byte[] mergeSource(IndexMetadata index, byte[] source, byte[] partial) {
    ObjectNode original = (ObjectNode) Json.parseJson(source);
    ObjectNode merged = original.deepCopy().setAll((ObjectNode) Json.parseJson(partial));
    return merged.equals(original) ? null : Json.toBytes(merged);
  }

  /** A document whose ID starts with {@code costly} stands for one that analysis multiplies. */
  @Override
  public long estimateIndexingBytes(IndexMetadata index, Operation operation) {
    return operation.id().startsWith("costly") ? Long.MAX_VALUE : 1;
  }
}
