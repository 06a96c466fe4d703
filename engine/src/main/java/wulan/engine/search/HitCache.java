package wulan.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitContent;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.file.RingCache;
import wulan.runtime.memory.NodeMemory;

/**
 * The contents of the hits that this process has fetched most recently, in one {@link Format}. An
 * entry is found by its store and its sequence number, which identify one immutable document. So it
 * needs no invalidation, outlives merges, and saves the lookup of the document, the decompression
 * and the filtering. Thread-safe. See journal/decisions/hit-cache.md.
 */
@SuppressWarnings("ByteBufferBackingArray") // BUFFER is from ByteBuffer.allocate.
final class HitCache {
  /** All that the content of a document's hit depends on, if it has no extras. */
  private record Format(
      SourceFilter mappingFilter,
      SourceFilter requestFilter,
      boolean includeVersion,
      boolean includeSeqNo) {}

  private static final RingCache ENTRIES = createRing();
  private static final HitCache DEFAULT_INSTANCE = new HitCache(0);
  private static final AtomicLong NEXT_FORMAT_ID = new AtomicLong(1);

  /** Bounds the heap of the filters that have an ID, in characters. */
  private static final int MAX_FILTER_WEIGHT = 1 << 18;

  private static final int WEIGHT_PER_PATTERN = 64;

  /** An evicted format gets a new ID, so its entries are no longer found. */
  private static final Cache<Format, HitCache> INSTANCES =
      Caffeine.newBuilder()
          .maximumWeight(MAX_FILTER_WEIGHT)
          .<Format, HitCache>weigher((format, _) -> computeWeight(format))
          .executor(Runnable::run)
          .build();

  /** The three parts of the key, three versions, and the lengths of the ID and the routing. */
  private static final int HEADER_BYTES = 6 * Long.BYTES + 2 * Integer.BYTES;

  /** Holds an entry while it is read or written. No result keeps a reference to it. */
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocate(RingCache.MAX_VALUE_BYTES).order(ByteOrder.nativeOrder()));

  private final long formatId;

  private HitCache(long formatId) {
    this.formatId = formatId;
  }

  /** Returns the cache for {@code options}, which request the source. */
  static HitCache getInstance(SourceFilter mappingFilter, FetchOptions options) {
    return mappingFilter == SourceFilter.ALL
            && options.source().includes().isEmpty()
            && options.source().excludes().isEmpty()
            && !options.includeVersion()
            && !options.includeSeqNo()
        ? DEFAULT_INSTANCE
        : INSTANCES.get(
            new Format(
                mappingFilter, options.source(), options.includeVersion(), options.includeSeqNo()),
            _ -> new HitCache(NEXT_FORMAT_ID.getAndIncrement()));
  }

  /** Prepares {@link #findContent} for some results of {@link #computeKey}. */
  static void prefetchEntries(long[] keys, Prefetcher prefetcher) {
    ENTRIES.prefetchValues(keys, prefetcher);
  }

  /** Returns what {@link #putContent} got for the document, with {@code indexName}, or null. */
  @Nullable HitContent findContent(long storeId, long seqNo, String indexName) {
    ByteBuffer entry = BUFFER.get().clear();
    int length = ENTRIES.readValue(computeKey(storeId, seqNo), entry.array());
    if (length < 0
        || entry.getLong() != storeId
        || entry.getLong() != seqNo
        || entry.getLong() != formatId) {
      return null;
    }
    long version = entry.getLong();
    long externalVersion = entry.getLong();
    long primaryTerm = entry.getLong();
    String id = readString(entry, entry.getInt());
    int routingLength = entry.getInt();
    String routing = routingLength < 0 ? null : readString(entry, routingLength);
    byte[] source = Arrays.copyOfRange(entry.array(), entry.position(), length);
    return new HitContent(
        indexName, id, routing, version, externalVersion, primaryTerm, source, null);
  }

  /** Keeps {@code content}, which has no extras, if it has a small source. */
  void putContent(long storeId, long seqNo, HitContent content) {
    byte[] source = content.source();
    byte[] id = content.id().getBytes(UTF_8);
    byte[] routing = content.routing() == null ? null : content.routing().getBytes(UTF_8);
    int textLength = id.length + (routing == null ? 0 : routing.length);
    if (source == null || source.length > RingCache.MAX_VALUE_BYTES - HEADER_BYTES - textLength) {
      return;
    }
    ByteBuffer entry = BUFFER.get().clear();
    entry.putLong(storeId).putLong(seqNo).putLong(formatId);
    entry.putLong(content.version()).putLong(content.externalVersion());
    entry.putLong(content.primaryTerm()).putInt(id.length).put(id);
    if (routing == null) {
      entry.putInt(-1);
    } else {
      entry.putInt(routing.length).put(routing);
    }
    entry.put(source);
    ENTRIES.putValue(computeKey(storeId, seqNo), entry.array(), entry.position());
  }

  /** Never 0. Two documents can have the same key, so an entry also has its parts. */
  long computeKey(long storeId, long seqNo) {
    return (storeId * 0xD6E8FEB86659FD93L + formatId * 0xCA5A826395121157L + seqNo) << 1 | 1;
  }

  private static String readString(ByteBuffer entry, int length) {
    String text = new String(entry.array(), entry.position(), length, UTF_8);
    entry.position(entry.position() + length);
    return text;
  }

  private static int computeWeight(Format format) {
    long weight = WEIGHT_PER_PATTERN;
    for (SourceFilter filter : List.of(format.mappingFilter(), format.requestFilter())) {
      for (List<String> patterns : List.of(filter.includes(), filter.excludes())) {
        for (String pattern : patterns) {
          weight += WEIGHT_PER_PATTERN + pattern.length();
        }
      }
    }
    return (int) Math.min(weight, Integer.MAX_VALUE);
  }

  private static RingCache createRing() {
    try {
      return new RingCache(NodeMemory.measureProcess().getHitCacheBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
