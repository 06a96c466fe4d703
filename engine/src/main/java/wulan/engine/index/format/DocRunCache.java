package wulan.engine.index.format;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Postings;

/**
 * The {@link DocRuns} of one keyword field's frequent terms, found when a search first looks a term
 * up. They take under half a byte for each posting. Thread-safe: entries are immutable, and a lost
 * race only repeats a computation.
 */
final class DocRunCache {
  private static final int MIN_DOC_FREQ = 256;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Open addressing; at most half full. */
  private final @Nullable DocRuns[] table;

  DocRunCache(int termCount, long sumDocFreq) {
    table = new DocRuns[2 * (int) Math.min(termCount, sumDocFreq / MIN_DOC_FREQ)];
  }

  boolean isEmpty() {
    return Arrays.stream(table).allMatch(Objects::isNull);
  }

  /** Returns null if the term is rare or scattered. */
  @Nullable DocRuns findRuns(Postings postings) {
    if (postings.getDocFreq() < MIN_DOC_FREQ
        || postings.getDocFreq() > postings.getLastDoc() - postings.getFirstDoc()) {
      return null;
    }
    long termId = postings.getTermId();
    int index = (int) Math.unsignedMultiplyHigh(termId * HASH_MULTIPLIER, table.length);
    for (int probeCount = 0; probeCount < table.length; probeCount++) {
      DocRuns runs = table[index];
      if (runs == null) {
        runs = DocRuns.findRuns(postings);
        table[index] = runs;
      }
      if (runs.termId() == termId) {
        return runs.boundaries().length == 0 ? null : runs;
      }
      index = index + 1 == table.length ? 0 : index + 1;
    }
    return null;
  }
}
