package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engine.percolate.SavedQueryFields;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.runtime.Json;
import wulan.state.index.IndexMetadata;

/** Validates and merges sources for primaries. Thread-safe. */
public final class SourceProcessor implements DocumentProcessor {
  private final IndexSchemas schemas;

  public SourceProcessor(IndexSchemas schemas) {
    this.schemas = schemas;
  }

  @Override
  public @Nullable JsonNode validateDocument(
      IndexMetadata index,
      String id,
      byte[] source,
      Supplier<@Nullable StoredSource> storedSource) {
    return new SourceValidator(schemas.getSchema(index), id, source, storedSource).validateSource();
  }

  @Override
  public @Nullable JsonNode validateCopy(
      IndexMetadata index,
      String id,
      byte[] source,
      Supplier<@Nullable StoredSource> storedSource) {
    return ScopedValue.where(SavedQueryFields.IS_COPY, true)
        .<@Nullable JsonNode, RuntimeException>call(
            () -> validateDocument(index, id, source, storedSource));
  }

  @Override
  public boolean isValidEdit(IndexMetadata index, Operation stored, byte[] partial, byte[] merged) {
    // The other values have passed the same checks when they were stored.
    return stored.mappingVersion() == index.mapping().version()
        && !stored.isFormat1()
        && new SourceValidator(schemas.getSchema(index), stored.id(), partial, () -> null)
            .isValidPart(merged.length);
  }

  @Override
  public ValueSelector selectIndexedValues(IndexMetadata index) {
    return schemas.getSchema(index).selectIndexedValues(index.mapping().version());
  }

  @Override
  public ValueSelector selectUpdatedValues(byte[] partial) {
    SourceJson.readSource(Json.MAPPER, partial, JsonParser::skipChildren);
    return PathValues.selectUpdatedValues(partial);
  }

  @Override
  public long estimateIndexingBytes(IndexMetadata index, Operation operation) {
    return schemas.getSchema(index).estimateIndexingBytes(operation);
  }

  @Override
  public byte @Nullable [] mergeSource(IndexMetadata index, byte[] source, byte[] partial) {
    return SourceMerger.mergeSource(schemas.getSchema(index), source, partial);
  }
}
