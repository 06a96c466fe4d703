package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.createIndex;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.Query;
import org.junit.jupiter.api.Test;
import wulan.dsl.query.QueryParser;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.FailureKind;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.memory.HeapGuard;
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
  void limitsTheUnmappedTermsOfANewOneOnly() {
    new SourceValidator(schema, "1", createUnmappedSource(2), () -> null).validateSource();
    byte[] source = createUnmappedSource(4);

    assertThatThrownBy(() -> new SourceValidator(schema, "1", source, () -> null).validateSource())
        .isInstanceOfSatisfying(
            WulanException.class,
            failure ->
                assertThat(failure.getFailure().toString())
                    .contains("at most 32768 terms on no mapped field"));
    assertThat(compileSource(source)).isNotNull();
  }

  @Test
  void stopsACompilationOnceTheHeapIsFull() {
    AtomicLong allocatedBytes = new AtomicLong();
    long capacityBytes = 1 << 30;
    memory.guard.attachHeap(
        new HeapGuard.Heap() {
          @Override
          public long getCapacityBytes() {
            return capacityBytes;
          }

          @Override
          public long getTenuredBytes() {
            return allocatedBytes.get();
          }

          @Override
          public void collectGarbage() {}

          @Override
          public void compactHeap() {}

          @Override
          public long getAllocatedBytes(Thread thread) {
            return allocatedBytes.get();
          }

          @Override
          public void recordTaskStart() {
            allocatedBytes.set(capacityBytes);
            memory.guard.checkHeap(0);
          }
        });

    assertThatThrownBy(() -> memory.callBound(() -> compileSource(createUnmappedSource(1))))
        .hasMessageContaining("full after a garbage collection");
  }

  /** Compiles a saved search as the indexing of a stored one does. */
  private Query compileSource(byte[] source) {
    return QueryCompiler.createForSavedQuery(schema, 0)
        .compileQuery(QueryParser.parseQuery(Json.parseJson(source).get("query")));
  }

  /** Returns a saved search with 10,000 terms on no mapped field in each clause. */
  private static byte[] createUnmappedSource(int clauseCount) {
    String clause =
        "{\"simple_query_string\":{\"fields\":[\"color*\"],\"query\":\"%s\"}}"
            .formatted(("(" + "a ".repeat(100) + ")").repeat(100));
    return "{\"query\":{\"bool\":{\"should\":%s}}}"
        .formatted(Collections.nCopies(clauseCount, clause))
        .getBytes(UTF_8);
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
