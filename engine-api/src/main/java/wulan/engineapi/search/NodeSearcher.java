package wulan.engineapi.search;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DeferredHit;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/**
 * Searches the shard copies of one node. Thread-safe. Every method but {@link #acquireReader}
 * blocks, and either includes all given shards or throws. Shards are in ascending ordinal order.
 */
public interface NodeSearcher {
  /** A reference-counted, immutable view of one copy. Thread-safe; never blocks. */
  interface ShardReader {
    /** Returns the heap that stays in use while this reader or an equal one is open. */
    default long estimateRetainedBytes() {
      return 0;
    }

    /** Returns about how many documents a search has to consider. */
    long getDocumentCount();

    /** Returns whether the reader keeps heap that the copy itself no longer needs. */
    default boolean pinsMemory() {
      return false;
    }

    void retainReference();

    void releaseReference();
  }

  /** The readers of several shards of one index, with one reference for all of them. */
  interface GroupReader extends ShardReader {
    /** Returns a reader that has no reference of its own until it is retained. */
    ShardReader getMemberReader(int shardNumber);
  }

  /** See {@link #prepareSearch}. Thread-safe. */
  @FunctionalInterface
  interface PreparedSearch {
    /**
     * Compiles the search for the indices of {@code shards}, so that concurrent later calls need
     * not each do so. Leaves the error of an invalid search to {@link #searchShards}.
     */
    default void compileSearch(List<Shard> shards, Runnable checkDeadline) throws IOException {}

    /**
     * Returns into how many parts, at most {@code maxCount}, to split the search of {@code shards}
     * with {@link #trySearchPart}. Returns 0 unless they share an index or a threshold, in which
     * case each subset of the shards would repeat most of the work.
     */
    default int countParts(List<Shard> shards, int maxCount) {
      return 0;
    }

    /**
     * Returns the result of a part of the documents of {@code shards}. After null for any part, the
     * caller discards the other parts and calls {@link #searchShards}, which reports any error.
     */
    default @Nullable PartialResult trySearchPart(
        List<Shard> shards, int part, int partCount, Runnable checkDeadline) {
      return null;
    }

    /** As {@link NodeSearcher#searchShards}. */
    PartialResult searchShards(List<Shard> shards, Runnable checkDeadline) throws IOException;
  }

  /**
   * A shard to search.
   *
   * @param ordinal the {@link Hit#shardOrdinal} of its hits
   * @param index the same for all shards of one index, and not older than any of their readers
   * @param filter the alias filter, the same for all shards of one index
   */
  record Shard(
      int ordinal, ShardId id, IndexMetadata index, @Nullable Query filter, ShardReader reader) {
    public Shard withReader(ShardReader newReader) {
      return new Shard(ordinal, id, index, filter, newReader);
    }

    public Shard withIndex(IndexMetadata newIndex) {
      return new Shard(ordinal, id, newIndex, filter, reader);
    }
  }

  /**
   * Returns the copy as of its last refresh, to be released by the caller, or null if it is not
   * open.
   */
  @Nullable ShardReader acquireReader(ShardId shardId);

  /**
   * A shortcut for {@link #acquireReader} of each of {@code shardNumbers} and {@link
   * #alignReaders}. Returns null if the caller has to use those methods. Never blocks.
   */
  default @Nullable GroupReader tryAcquireAligned(IndexUuid index, int[] shardNumbers) {

    return null;
  }

  /**
   * Can replace readers in {@code shards} with the same or later ones of the same stores, which are
   * searched faster together. It releases the replaced readers, and never blocks.
   */
  default void alignReaders(List<Shard> shards) {}

  /**
   * Returns whether open copies wait for their import into a shared index. Until then, searching
   * them takes several times the CPU time. Never blocks.
   */
  default boolean isImportingCopies() {
    return false;
  }

  /**
   * Returns a reader of the shard's copy, at or past the shard's own reader, that costs little heap
   * when it is kept for minutes. The caller releases both.
   */
  default ShardReader acquireLongLivedReader(Shard shard) throws IOException {
    shard.reader().retainReference();
    return shard.reader();
  }

  /**
   * Returns the best hits, without content, and the aggregations of {@code shards}. Calls {@code
   * checkDeadline}, which throws once the result is no longer needed, at least once for each shard,
   * and after every few thousand documents or terms, so that its exception ends the search within
   * milliseconds.
   */
  PartialResult searchShards(ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline)
      throws IOException;

  /**
   * Returns a search of {@code request} for several calls, which can run concurrently, on subsets
   * of one list of shards. The calls share what the searcher compiles for each index. Does not
   * block.
   */
  default PreparedSearch prepareSearch(ShardSearchRequest request) {
    return (shards, checkDeadline) -> searchShards(request, shards, checkDeadline);
  }

  /**
   * Returns {@code hits}, which {@link #searchShards} found in {@code shards}, with their content.
   * Calls {@code checkDeadline} for each hit.
   */
  List<Hit> fetchHits(
      ShardSearchRequest job, List<Shard> shards, List<Hit> hits, Runnable checkDeadline)
      throws IOException;

  /**
   * As {@link #fetchHits}, for the hits that {@link #searchShards} left without content because of
   * {@link ShardSearchRequest#defersTopHits}. A searcher that leaves none is never asked.
   */
  default List<Hit> fetchTopHits(
      ShardSearchRequest job, List<Shard> shards, List<DeferredHit> hits, Runnable checkDeadline)
      throws IOException {
    throw new UnsupportedOperationException("this searcher defers no hits");
  }

  /**
   * Returns the statistics of the fields and terms that the job's query scores with. Calls {@code
   * checkDeadline} as {@link #searchShards} does.
   */
  ScoreStatistics collectStatistics(
      ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException;
}
