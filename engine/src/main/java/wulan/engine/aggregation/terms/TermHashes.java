package wulan.engine.aggregation.terms;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.index.TermTable;

/** Converts ordinals to hashes that are the same on every node. Used by one thread. */
public final class TermHashes implements TermValues {
  /** By ordinal, the hash, or 0 if no search has stored it yet. */
  private static final Cache<TermTable, long[]> BY_TABLE =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumWeight(Vocabulary.MAX_CACHED_BYTES / Long.BYTES)
          .weigher((TermTable _, long[] hashes) -> hashes.length)
          .executor(Runnable::run)
          .build();

  private final AggregationContext context;
  private final BytesRefBuilder buffer = new BytesRefBuilder();
  private @Nullable TermTable table;
  private long[] hashes = {};
  private int reservedLength;

  public TermHashes(AggregationContext context) {
    this.context = context;
  }

  @Override
  public void bindTable(TermTable newTable) {
    table = newTable;
    hashes = BY_TABLE.get(newTable, this::allocateHashes);
  }

  public static long getCachedBytes() {
    return Long.BYTES * BY_TABLE.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private long[] allocateHashes(TermTable terms) {
    context.hasGrownHashes = true;
    context.reserveBytes((long) Long.BYTES * Math.max(0, terms.getTermCount() - reservedLength));
    reservedLength = Math.max(reservedLength, terms.getTermCount());
    return new long[terms.getTermCount()];
  }

  @Override
  public void convertOrdinals(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      int ordinal = (int) values[i];
      // A 64-bit JVM stores a long atomically, and all threads store the same value.
      long hash = hashes[ordinal];
      if (hash == 0) {
        hash = convertTerm(requireNonNull(table).readTerm(ordinal, buffer));
        hashes[ordinal] = hash;
      }
      values[i] = hash;
    }
  }

  @Override
  public long convertTerm(BytesRef term) {
    return StringHelper.murmurhash3_x64_128(term.bytes, term.offset, term.length, 0)[0];
  }
}
