package wulan.engine.aggregation.terms;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.index.TermTable;
import wulan.engine.store.tail.TermDictionary;

/**
 * Consecutive IDs for the terms of one field, shared by all segments and shards of an index on this
 * node, so that an aggregation counts by ID and decodes only the terms that it returns. A term gets
 * its ID when a search first matches it, so a refresh or a merge rebuilds nothing. Thread-safe.
 */
public final class Vocabulary {
  private record Key(String index, String field) {}

  /** The vocabularies, and likewise the {@link TermHashes}, take at most this much of the heap. */
  static final long MAX_CACHED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final int FIXED_BYTES = 1024;

  /** An evicted vocabulary lives on until the searches that use it have ended. */
  private static final Cache<Key, Vocabulary> BY_FIELD =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((Key _, Vocabulary vocabulary) -> vocabulary.computeWeight())
          .executor(Runnable::run)
          .build();

  private final Key key;
  private final TermDictionary dictionary = new TermDictionary();
  private final AtomicLong byteCount = new AtomicLong(FIXED_BYTES);

  /** An entry lives as long as its segment's table of terms. */
  private final Cache<TermTable, int[]> idsByTable =
      Caffeine.newBuilder()
          .weakKeys()
          .evictionListener(
              (@Nullable TermTable _, int @Nullable [] ids, RemovalCause _) ->
                  byteCount.addAndGet(-(long) Integer.BYTES * requireNonNull(ids).length))
          .executor(Runnable::run)
          .build();

  private Vocabulary(Key key) {
    this.key = key;
  }

  /** Returns a vocabulary for one collector, which no other search shares. */
  static Vocabulary createUncached() {
    return new Vocabulary(new Key("", ""));
  }

  public static Vocabulary getCurrent(String index, String field) {
    return BY_FIELD.get(new Key(index, field), Vocabulary::new);
  }

  /**
   * Returns, by ordinal of {@code table}, the term's ID + 1, or 0 if no search has stored it yet.
   * All threads store the same values, so they need no lock.
   */
  int[] getIds(AggregationContext context, TermTable table) {
    int[] ids = idsByTable.getIfPresent(table);
    if (ids == null) {
      long addedBytes = (long) Integer.BYTES * table.getTermCount();
      context.reserveBytes(addedBytes);
      context.markGrown(this);
      ids =
          idsByTable.get(
              table,
              _ -> {
                byteCount.addAndGet(addedBytes);
                return new int[table.getTermCount()];
              });
    }
    return ids;
  }

  /** Returns the ID of {@code term}, and charges any growth to the search that adds it. */
  public int addTerm(AggregationContext context, BytesRef term) {
    int id;
    long addedBytes;
    synchronized (this) {
      long oldBytes = dictionary.getMemoryBytes();
      id = dictionary.addTerm(term);
      addedBytes = dictionary.getMemoryBytes() - oldBytes;
    }
    if (addedBytes > 0) {
      byteCount.addAndGet(addedBytes);
      context.markGrown(this);
      context.reserveBytes(addedBytes);
    }
    return id;
  }

  /** Returns at least the terms whose IDs the calling thread has seen. */
  synchronized TermDictionary.View getTerms() {
    return dictionary.createView();
  }

  /** Reports the growth to the cache, which then evicts what exceeds its bound. */
  public void updateWeight() {
    BY_FIELD.asMap().replace(key, this, this);
  }

  public static long getCachedBytes() {
    return BY_FIELD.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private int computeWeight() {
    return Math.clamp(byteCount.get(), 0, Integer.MAX_VALUE);
  }
}
