package wulan.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteResult;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RawJson;
import wulan.runtime.Failure;

/** Writes the outcome of a write, as a response or as a bulk item. */
final class WriteResponses {
  private WriteResponses() {}

  static int getStatus(WriteResult result) {
    return switch (result) {
      case WriteResult.Failed failed -> failed.failure().status();
      case WriteResult.Success success ->
          switch (success.kind()) {
            case CREATED -> 201;
            case NOT_FOUND -> 404;
            case UPDATED, DELETED, NOOP -> 200;
          };
    };
  }

  /** Writes the members of the response object of a successful write. */
  static void writeSuccess(
      JsonGenerator generator,
      WriteOutcome outcome,
      WriteResult.Success success,
      RefreshPolicy refresh)
      throws IOException {
    generator.writeStringField("_index", outcome.index());
    generator.writeStringField("_id", outcome.id());
    generator.writeNumberField("_version", success.version());
    generator.writeStringField(
        "result",
        switch (success.kind()) {
          case CREATED -> "created";
          case UPDATED -> "updated";
          case DELETED -> "deleted";
          case NOT_FOUND -> "not_found";
          case NOOP -> "noop";
        });
    if (refresh == RefreshPolicy.IMMEDIATE && success.kind() != WriteResult.Kind.NOOP) {
      generator.writeBooleanField("forced_refresh", true);
    }
    generator.writeObjectFieldStart("_shards");
    generator.writeNumberField("total", success.totalCopyCount());
    generator.writeNumberField("successful", success.successfulCopyCount());
    generator.writeNumberField("failed", 0);
    generator.writeEndObject();
    writeSequenceNumber(generator, success.seqNo(), success.primaryTerm());
    if (success.source() != null) {
      writeGet(
          generator,
          new WriteOutcome.CurrentDocument(
              success.seqNo(), success.primaryTerm(), success.source()));
    } else if (outcome.substitute() != null) {
      writeGet(generator, outcome.substitute());
    }
  }

  private static void writeGet(JsonGenerator generator, WriteOutcome.SourceSubstitute content)
      throws IOException {
    generator.writeObjectFieldStart("get");
    switch (content) {
      case WriteOutcome.CurrentDocument(long seqNo, long primaryTerm, byte[] source) -> {
        writeSequenceNumber(generator, seqNo, primaryTerm);
        generator.writeBooleanField("found", true);
        generator.writeFieldName("_source");
        RawJson.writeValue(generator, source);
      }
      case WriteOutcome.DeletedDocument _ -> generator.writeBooleanField("found", false);
      case WriteOutcome.UnreadableDocument(Failure failure) -> {
        generator.writeBooleanField("found", false);
        generator.writeFieldName("error");
        FailureWriter.writeFailure(generator, failure);
      }
    }
    generator.writeEndObject();
  }

  static void writeSequenceNumber(JsonGenerator generator, long seqNo, long primaryTerm)
      throws IOException {
    generator.writeNumberField("_seq_no", seqNo);
    generator.writeNumberField("_primary_term", primaryTerm);
  }
}
