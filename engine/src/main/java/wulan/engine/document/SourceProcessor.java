package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.replication.DocumentProcessor;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.IndexMetadata;
import wulan.state.Settings;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;

/** Validates and merges sources for primaries. Thread-safe. */
public final class SourceProcessor implements DocumentProcessor {
  private final IndexSchemas schemas;

  public SourceProcessor(IndexSchemas schemas) {
    this.schemas = schemas;
  }

  @Override
  public @Nullable JsonNode validateDocument(IndexMetadata index, String id, byte[] source) {
    return SourceParser.validateSource(schemas.getSchema(index), id, source);
  }

  /**
   * Leaves out a patch that would exceed a limit, and the fields that an earlier patch or the
   * mapping defines. Their documents are accepted or refused when they are validated again.
   */
  @Override
  public JsonNode combineMappingPatches(IndexMetadata index, List<JsonNode> patches) {
    Mapping mapping = index.mapping();
    ObjectNode combined = Json.createObject();
    ObjectNode combinedFields = combined.putObject("properties");
    for (JsonNode patch : patches) {
      ObjectNode remainder = Json.createObject();
      ObjectNode newFields = remainder.putObject("properties");
      for (Map.Entry<String, JsonNode> field : patch.path("properties").properties()) {
        if (isUnclaimed(mapping, field.getKey())) {
          newFields.set(field.getKey(), field.getValue());
        }
      }
      Mapping extended =
          newFields.isEmpty() ? null : tryMerge(mapping, remainder, index.settings());
      if (extended != null) {
        mapping = extended;
        combinedFields.setAll(newFields);
      }
    }
    return combined;
  }

  @Override
  public byte @Nullable [] mergeSource(byte[] source, byte[] partial) {
    return SourceMerger.mergeSource(source, partial);
  }

  /** Returns whether {@code path} is unmapped and none of its ancestors is a leaf field. */
  private static boolean isUnclaimed(Mapping mapping, String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
      FieldMapping existing = mapping.getField(path.substring(0, end));
      if (existing != null) {
        return end < path.length() && existing.type().isContainer();
      }
    }
    return true;
  }

  private static @Nullable Mapping tryMerge(Mapping mapping, JsonNode patch, Settings settings) {
    try {
      Mapping merged = mapping.mergePatch(patch);
      MappingLimits.checkLimits(merged, settings);
      return merged;
    } catch (WulanException _) {
      return null;
    }
  }
}
