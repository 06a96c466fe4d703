package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.createIndex;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.junit.jupiter.api.Test;
import wulan.runtime.FailureKind;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;

/** A saved search whose compilation does not fit beside the node's other work. */
class SavedQueryMemoryTest {
  private static final byte[] SOURCE =
      "{\"query\":{\"terms\":{\"attributes.%s\":%s}}}"
          .formatted("k".repeat(30_000), IntStream.range(0, 100).boxed().toList())
          .getBytes(UTF_8);

  private final IndexSchema schema =
      SCHEMAS.getSchema(
          createIndex(
              "{'properties': {'query': {'type': 'percolator'}, 'attributes': {'type': 'flat_object'}}}",
              "{}"));
  private final MemoryBudgets memory = new MemoryBudgets();

  private List<Document> indexSource() {
    return memory.callBound(
        () -> SourceIndexer.parseDocuments(schema, "1", SOURCE, false, Long.MAX_VALUE));
  }

  @Test
  void rejectsANewOneWithARetryableFailure() {
    memory.responses.addBytes(memory.responses.getLimitBytes() - (1 << 20));

    assertThatThrownBy(
            () ->
                memory.callBound(
                    () -> new SourceValidator(schema, "1", SOURCE, () -> null).validateSource()))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(FailureKind.REJECTED));
  }

  @Test
  void indexesACommittedOneAsACandidateForEveryDocument() {
    assertThat(indexSource().getLast().getFields("query._clause0")).hasSize(100);

    memory.responses.addBytes(memory.responses.getLimitBytes() - (1 << 20));
    Document document = indexSource().getLast();

    assertThat(document.getFields("query._clause0")).hasSize(1);
    assertThat(document.getField("query._json")).isNotNull();
  }
}
