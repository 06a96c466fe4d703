package wulan.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteResult;
import wulan.runtime.Failure;
import wulan.runtime.Json;

/** The {@code get} of an update whose own source is gone. */
class WriteResponsesTest {
  @Test
  void currentDocumentHasItsOwnSequenceNumber() throws IOException {
    JsonNode response =
        renderResponse(new WriteOutcome.CurrentDocument(9, 2, "{\"price\":8}".getBytes(UTF_8)));

    assertThat(response.path("_seq_no").asLong()).isEqualTo(5);
    assertThat(response.path("get"))
        .hasToString(
            "{\"_seq_no\":9,\"_primary_term\":2,\"found\":true,\"_source\":{\"price\":8}}");
  }

  @Test
  void deletedDocumentIsNotFound() throws IOException {
    assertThat(renderResponse(new WriteOutcome.DeletedDocument()).path("get"))
        .hasToString("{\"found\":false}");
  }

  @Test
  void unreadableDocumentNamesItsError() throws IOException {
    Failure failure = new Failure(403, "cluster_block_exception", "blocked");

    JsonNode response = renderResponse(new WriteOutcome.UnreadableDocument(failure));

    assertThat(response.at("/get/error/type").asText()).isEqualTo(failure.type());
    assertThat(response.at("/get/found").asBoolean(true)).isFalse();
  }

  private static JsonNode renderResponse(WriteOutcome.SourceSubstitute substitute)
      throws IOException {
    WriteResult.Success success =
        new WriteResult.Success(WriteResult.Kind.UPDATED, 2, 5, 1, 2, 2, null);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = new JsonFactory().createGenerator(output)) {
      generator.writeStartObject();
      WriteResponses.writeSuccess(
          generator,
          new WriteOutcome("listings", "1", success, substitute),
          success,
          RefreshPolicy.NONE);
      generator.writeEndObject();
    }
    return Json.parseJson(output.toByteArray());
  }
}
