package wulan.engine.aggregation.metric;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.HitLoader;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.bucket.BucketCollector;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.search.HitRanker;
import wulan.engine.search.SearchLimits;
import wulan.engine.search.ShardHitsCollector;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * Computes {@code top_hits}. Each bucket buffers its matches and ranks them when the buffer is full
 * or the result is built, so the many buckets that a terms aggregation omits are never ranked.
 */
public final class TopHitsCollector implements BucketCollector {
  /** A match is a segment index, a doc ID and the bits of a score. */
  private static final int INTS_PER_MATCH = 3;

  private static final int MAX_BUFFER_LENGTH = 4096 * INTS_PER_MATCH;

  private static final class BucketState {
    int[] matches = {};
    int length;
    Hits ranked = Hits.EMPTY;

    /** With a rescorer, the best hits of each shard by its ordinal, instead of {@link #ranked}. */
    @Nullable Map<Integer, Hits> candidatesByShard;
  }

  private static final class FixedScore extends Scorable {
    float value;

    @Override
    public float score() {
      return value;
    }
  }

  private final AggregationContext context;
  private final HitsRequest request;
  private final HitRanker ranker;
  private final HitLoader loader;
  private final HitLoader.@Nullable Rescorer rescorer;
  private final int candidateCount;
  private final Map<Integer, Segment> segmentsByShard = new HashMap<>();
  private final List<Segment> segments = new ArrayList<>();

  private BucketState[] buckets = {};

  public TopHitsCollector(
      AggregationContext context, HitsRequest request, @Nullable String nestedPath) {

    this.context = context;
    this.request = request;
    SearchLimits.checkInnerWindow(context.compiler.getSchema(), request);
    HitRanker requestRanker = new HitRanker(request, context.compiler);
    loader = context.hitLoaders.createLoader(requestRanker, nestedPath);
    rescorer = HitLoader.Rescorer.appliesToHits(request, nestedPath) ? context.rescorer : null;
    candidateCount =
        Math.max(request.getLimit(), rescorer == null ? 0 : rescorer.getMaxWindowSize());
    ranker =
        rescorer == null
            ? requestRanker
            : new HitRanker(
                new HitsRequest(
                    0, candidateCount, List.of(), request.trackScores(), request.fetch()),
                context.compiler);
    context.needsScores |= request.needsScores();
  }

  @Override
  public void beginSegment(Segment segment) {
    if (rescorer != null && segment.snapshot() instanceof SharedSnapshot) {
      throw new ShardRequiredException("the best hits of a bucket in each shard");
    }
    segments.add(segment);
    segmentsByShard.putIfAbsent(segment.shardOrdinal(), segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    if (buckets.length < batch.bucketCount) {
      buckets =
          Arrays.copyOf(buckets, context.reserveCapacity(buckets.length, batch.bucketCount, 48));
    }
    for (int entry = 0; entry < batch.size; entry++) {
      if (buckets[batch.buckets[entry]] == null) {
        buckets[batch.buckets[entry]] = new BucketState();
      }
      BucketState bucket = buckets[batch.buckets[entry]];
      if (bucket.length == MAX_BUFFER_LENGTH) {
        rankMatches(bucket);
      }
      bucket.matches = context.growArray(bucket.matches, bucket.length + (long) INTS_PER_MATCH);
      bucket.matches[bucket.length++] = segments.size() - 1;
      bucket.matches[bucket.length++] = batch.docs[entry];
      bucket.matches[bucket.length++] = Float.floatToRawIntBits(batch.scores[entry]);
    }
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    if (parent >= buckets.length || buckets[parent] == null) {
      return new AggregationResult.TopHits(Hits.EMPTY);
    }
    rankMatches(buckets[parent]);
    rescoreCandidates(buckets[parent]);
    List<Hit> hits = new ArrayList<>();
    for (Hit hit : buckets[parent].ranked.hits()) {
      Hit fetched = loader.loadHit(hit);
      context.reserveBytes(Hits.BYTES_PER_RANKED_HIT + fetched.estimateContentBytes());
      hits.add(fetched);
    }
    return new AggregationResult.TopHits(buckets[parent].ranked.withHits(hits));
  }

  private void rankMatches(BucketState bucket) throws IOException {
    List<Hits> parts = new ArrayList<>(List.of(bucket.ranked));
    for (int offset = 0; offset < bucket.length; ) {
      Segment first = segments.get(bucket.matches[offset]);
      ShardHitsCollector collector = ranker.createCollector(first.snapshot(), first.shardOrdinal());
      while (offset < bucket.length
          && segments.get(bucket.matches[offset]).shardOrdinal() == first.shardOrdinal()) {
        offset = replaySegment(bucket, offset, collector);
      }
      if (rescorer == null) {
        parts.add(collector.toHits());
      } else {
        addCandidates(bucket, first.shardOrdinal(), collector.toHits());
      }
    }
    bucket.ranked = Hits.mergeHits(parts, request.sort(), request.getLimit());
    bucket.length = 0;
  }

  private void addCandidates(BucketState bucket, int shardOrdinal, Hits hits) {
    if (bucket.candidatesByShard == null) {
      bucket.candidatesByShard = new TreeMap<>();
    }
    Hits previous = bucket.candidatesByShard.getOrDefault(shardOrdinal, Hits.EMPTY);
    Hits merged = Hits.mergeHits(List.of(previous, hits), List.of(), candidateCount);
    context.reserveBytes(
        Hits.BYTES_PER_RANKED_HIT * (merged.hits().size() - previous.hits().size()));
    bucket.candidatesByShard.put(shardOrdinal, merged);
  }

  private void rescoreCandidates(BucketState bucket) throws IOException {
    if (rescorer == null || bucket.candidatesByShard == null) {
      return;
    }
    List<Hits> parts = new ArrayList<>();
    for (Map.Entry<Integer, Hits> shard : bucket.candidatesByShard.entrySet()) {
      context.cancellation.checkNow();
      Segment segment = requireNonNull(segmentsByShard.get(shard.getKey()));
      parts.add(rescorer.rescoreHits(segment.shard(), shard.getValue(), request.getLimit()));
    }
    bucket.ranked = Hits.mergeHits(parts, List.of(), request.getLimit());
    bucket.candidatesByShard = null;
  }

  /** Collects the matches of the segment that starts at {@code start}; returns where they end. */
  private int replaySegment(BucketState bucket, int start, ShardHitsCollector collector)
      throws IOException {
    int[] matches = bucket.matches;
    FixedScore score = new FixedScore();
    LeafCollector leafCollector = collector.getLeafCollector(segments.get(matches[start]).leaf());
    leafCollector.setScorer(score);
    int offset = start;
    for (; offset < bucket.length && matches[offset] == matches[start]; offset += INTS_PER_MATCH) {
      score.value = Float.intBitsToFloat(matches[offset + 2]);
      leafCollector.collect(matches[offset + 1]);
    }
    leafCollector.finish();
    return offset;
  }
}
