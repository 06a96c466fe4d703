package wulan.rest.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.document.StoredFieldExtractor;
import wulan.engineapi.store.StoredDocument;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RawJson;
import wulan.runtime.Failure;
import wulan.state.index.IndexMetadata;

/**
 * One get with the options that shape its response.
 *
 * @param storedFields the paths or patterns of fields with {@code store: true} to return
 * @param version the version that the document must have, or a negative number
 */
record GetSpec(
    DocumentRead read, SourceFilter sourceFilter, List<String> storedFields, long version) {
  /**
   * Without an explicit {@code sourceFilter}, the source is returned unless stored fields are asked
   * for instead.
   */
  static GetSpec createSpec(
      String index,
      String id,
      @Nullable String routing,
      @Nullable SourceFilter sourceFilter,
      List<String> storedFields,
      long version) {
    SourceFilter filter =
        sourceFilter != null
            ? sourceFilter
            : storedFields.isEmpty() || storedFields.contains("_source")
                ? SourceFilter.ALL
                : SourceFilter.NONE;
    return new GetSpec(
        new DocumentRead(
            index,
            id,
            routing == null || routing.isEmpty() ? null : routing,
            storedFields.isEmpty() ? filter : SourceFilter.ALL,
            !storedFields.isEmpty()),
        filter,
        storedFields,
        version);
  }

  /** Returns this get with {@link DocumentRead#needsMapping}. */
  GetSpec withMapping() {
    return new GetSpec(
        new DocumentRead(read.index(), read.id(), read.routing(), read.sourceFilter(), true),
        sourceFilter,
        storedFields,
        version);
  }

  /** Returns the read's failure or a version conflict; null if there is neither. */
  @Nullable Failure findFailure(ReadOutcome outcome) {
    StoredDocument document = outcome.document();
    if (document == null || version < 0 || document.version() == version) {
      return outcome.failure();
    }
    return new Failure(
            409,
            "version_conflict_engine_exception",
            "["
                + read.id()
                + "]: version conflict, current version ["
                + document.version()
                + "] is different than the one provided ["
                + version
                + "]")
        .withDetail("index", getIndexName(outcome));
  }

  String getIndexName(ReadOutcome outcome) {
    return outcome.index() == null ? read.index() : outcome.index().name();
  }

  /** Writes the response of a get, or one element of a multi-get's. */
  void writeOutcome(JsonGenerator generator, ReadOutcome outcome, StoredFieldExtractor extractor)
      throws IOException {
    generator.writeStartObject();
    generator.writeStringField("_index", getIndexName(outcome));
    generator.writeStringField("_id", read.id());
    Failure failure = findFailure(outcome);
    if (failure != null) {
      FailureWriter.writeErrorField(generator, failure);
    } else if (outcome.document() == null) {
      generator.writeBooleanField("found", false);
    } else {
      writeDocument(generator, requireNonNull(outcome.index()), outcome.document(), extractor);
    }
    generator.writeEndObject();
  }

  /** Returns the parts of the source that both the mapping and this get select. */
  byte[] selectSource(IndexMetadata index, StoredDocument document) {
    return sourceFilter.filterSource(
        SourceFilter.parseMappingFilter(index.mapping().findSourceFilter())
            .filterSource(requireNonNull(document.source())));
  }

  private void writeDocument(
      JsonGenerator generator,
      IndexMetadata index,
      StoredDocument document,
      StoredFieldExtractor extractor)
      throws IOException {
    generator.writeNumberField("_version", document.version());
    WriteResponses.writeSequenceNumber(generator, document.seqNo(), document.primaryTerm());
    if (document.routing() != null) {
      generator.writeStringField("_routing", document.routing());
    }
    generator.writeBooleanField("found", true);
    if (sourceFilter.enabled()) {
      generator.writeFieldName("_source");
      RawJson.writeValue(generator, selectSource(index, document));
    }
    if (!storedFields.isEmpty()) {
      ObjectNode fields =
          extractor.extractFields(index, storedFields, requireNonNull(document.source()));
      if (!fields.isEmpty()) {
        generator.writeFieldName("fields");
        generator.writeTree(fields);
      }
    }
  }
}
