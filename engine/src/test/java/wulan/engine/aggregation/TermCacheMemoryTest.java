package wulan.engine.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import wulan.engine.aggregation.terms.TermHashes;
import wulan.engine.aggregation.terms.Vocabulary;
import wulan.runtime.memory.MemoryBudgets;

class TermCacheMemoryTest {
  @Test
  void countsCachedTermsInTheNodeMemoryAfterTheirSearch() {
    MemoryBudgets memory = new MemoryBudgets();
    memory.bindTask(() -> addTerms("first")).run();
    long uncachedBytes = memory.heap.getUsedBytes() - getCachedBytes();
    memory.bindTask(() -> addTerms("second")).run();
    assertThat(memory.heap.getUsedBytes() - getCachedBytes())
        .isBetween(uncachedBytes - (4 << 20), uncachedBytes + (4 << 20));
  }

  private static long getCachedBytes() {
    return Vocabulary.getCachedBytes() + TermHashes.getCachedBytes();
  }

  /** Adds 10 MB of terms, as an aggregation of {@code field} does. */
  private static void addTerms(String field) {
    AggregationContext context = new AggregationContext(null, null, null, null);
    Vocabulary vocabulary = Vocabulary.getCurrent("term-cache-memory", field);
    for (int i = 0; i < 10_000; i++) {
      vocabulary.addTerm(context, new BytesRef("x".repeat(1_000) + i));
    }
    context.releaseMemory();
  }
}
