package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexableField;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import wulan.engineapi.document.DocumentProcessor.StoredSource;
import wulan.engineapi.store.Operation;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** Index definitions for tests. JSON is written with single quotes. */
final class TestSchemas {
  static final IndexSchemas SCHEMAS = new IndexSchemas();

  private TestSchemas() {}

  static byte[] toBytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  static JsonNode toJson(String json) {
    return Json.parseJson(toBytes(json));
  }

  /** {@code settings} has flat keys without the prefix {@code index.}. */
  static IndexMetadata createIndex(String mapping, String settings) {
    SortedMap<String, JsonNode> values = new TreeMap<>();
    toJson(settings).forEachEntry((key, value) -> values.put("index." + key, value));
    return new IndexMetadata(
        new IndexUuid(1),
        "listings",
        1,
        0,
        new Settings(values),
        Mapping.EMPTY.mergePatch(toJson(mapping)),
        new TreeMap<>());
  }

  /** Asserts a 400 whose failure, with its causes, contains each of {@code expectedMessages}. */
  static void assertRefusal(ThrowingCallable action, String... expectedMessages) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            WulanException.class,
            exception -> {
              assertThat(exception.getFailure().status()).isEqualTo(400);
              assertThat(exception.getFailure().toString()).contains(expectedMessages);
            });
  }

  /**
   * Validates a write over {@code storedSource}, which is null or of mapping version 1, and returns
   * the new index.
   */
  static IndexMetadata validateWrite(IndexMetadata index, String storedSource, String source) {
    JsonNode patch =
        new SourceProcessor(SCHEMAS)
            .validateDocument(
                index,
                "1",
                toBytes(source),
                () -> storedSource == null ? null : new StoredSource(toBytes(storedSource), 1));
    return patch == null ? index : index.withMapping(index.mapping().mergePatch(patch));
  }

  static Operation createWrite(byte[] source, long mappingVersion) {
    return new Operation(
        1, 0, "1", null, 1, source, mappingVersion, Operation.NO_EXTERNAL_VERSION, 0);
  }

  static Document parseRootDocument(IndexMetadata index, String source) {
    return SCHEMAS
        .getSchema(index)
        .parseDocument(createWrite(toBytes(source), index.mapping().version()))
        .getLast();
  }

  /** Returns the terms that a copy indexes for the text fields of a committed {@code source}. */
  static List<String> listIndexedTerms(IndexMetadata index, String source) {
    List<String> terms = new ArrayList<>();
    for (IndexableField field : parseRootDocument(index, source)) {
      if (field instanceof AnalyzedField text) {
        try {
          text.emitTerms((term, _) -> terms.add(term.utf8ToString()));
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    }
    return terms;
  }
}
