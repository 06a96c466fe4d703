package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.DocumentProcessor;
import wulan.state.IndexMetadata;

/** Validates and merges sources for primaries. Thread-safe. */
public final class SourceProcessor implements DocumentProcessor {
  private final IndexSchemas schemas;

  public SourceProcessor(IndexSchemas schemas) {
    this.schemas = schemas;
  }

  @Override
  public @Nullable JsonNode validateDocument(
      IndexMetadata index, String id, byte[] source, Supplier<byte @Nullable []> storedSource) {
    return new SourceValidator(schemas.getSchema(index), id, source, storedSource).validateSource();
  }

  @Override
  public byte @Nullable [] mergeSource(IndexMetadata index, byte[] source, byte[] partial) {
    return SourceMerger.mergeSource(schemas.getSchema(index), source, partial);
  }
}
