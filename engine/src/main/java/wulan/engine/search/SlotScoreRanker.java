package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;
import wulan.engine.plan.ScoreCollector;
import wulan.engine.plan.TierRanker;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * Finds the best hits by score of each shard of a shared index, as a rescore needs them. The plan
 * skips what is below the lowest of the shards' thresholds.
 */
@SuppressWarnings("NullAway.Init") // A segment is bound before it is ranked.
final class SlotScoreRanker implements BoundedRanker, ScoreCollector {
  private final int limit;
  private final int[] selectedSlots;
  private final HitBuffer[] buffersBySlot;

  /** The score of each slot's worst hit, or 0 until its buffer is full. */
  private final float[] minScoresBySlot;

  private float minScore;
  private @Nullable TierRanker tierRanker;
  private HitBuffer.Source source;
  private Column slotColumn;

  /** {@code ranker} has no sort key. */
  SlotScoreRanker(HitRanker ranker, int limit, SharedSnapshot snapshot) {
    this.limit = limit;
    selectedSlots = snapshot.getSelectedSlots().stream().toArray();
    buffersBySlot = new HitBuffer[snapshot.getSlotCount()];
    minScoresBySlot = new float[buffersBySlot.length];
    for (int slot : selectedSlots) {
      buffersBySlot[slot] = new HitBuffer(ranker, limit);
    }
  }

  @Override
  public boolean needsScores() {
    return true;
  }

  @Override
  public void bindSegment(int shardOrdinal, ShardSnapshot snapshot, SearchSegment segment)
      throws IOException {
    source =
        new HitBuffer.Source(shardOrdinal, snapshot, segment.getLeaf(), segment.getSeqNos(), null);
    slotColumn = requireNonNull(segment.findSharedView()).getSlots();
  }

  @Override
  public void findCandidates(QueryPlan plan, int segmentIndex, DocSet docs) throws IOException {
    plan.findCompetitive(segmentIndex, docs, minScore);
  }

  @Override
  public void rankMatches(QueryPlan plan, DocSet docs, int count) throws IOException {
    if (!Float.isNaN(plan.getConstantScore())) {
      throw new ShardRequiredException("the first matches of each shard");
    }
    plan.scoreMatches(docs, count, this);
  }

  @Override
  public boolean bindPlan(QueryPlan plan, SearchGroup group) {
    tierRanker = plan.createTierRanker();
    return tierRanker != null;
  }

  @Override
  public long computeBound(QueryPlan plan, int segmentIndex, SearchSegment segment)
      throws IOException {
    return ScoreRanker.toBound(requireNonNull(tierRanker).computeMaxScore(segmentIndex));
  }

  @Override
  public long rankStep(QueryPlan plan, int segmentIndex) throws IOException {
    return ScoreRanker.toBound(requireNonNull(tierRanker).rankNextTier(segmentIndex, this));
  }

  @Override
  public long getThreshold() {
    return TopHits.toRankKey(minScore);
  }

  @Override
  public long getLastKey() {
    return getThreshold();
  }

  @Override
  public float getMinCompetitiveScore() {
    return minScore;
  }

  @Override
  public void collectScores(int[] docs, float[] scores, int count) throws IOException {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    long[] slots = batch.words;
    long[] keys = batch.maximums;
    slotColumn.readValues(docs, count, slots);
    int offeredCount = 0;
    for (int i = 0; i < count; i++) {
      batch.integers[offeredCount] = docs[i];
      batch.indexes[offeredCount] = i;
      boolean isCompetitive = scores[i] >= minScoresBySlot[(int) slots[i]];
      offeredCount += isCompetitive ? 1 : 0;
      scores[i] = isCompetitive ? scores[i] : -1;
    }
    source.seqNos().readValues(batch.integers, offeredCount, keys);
    for (int offered = 0; offered < offeredCount; offered++) {
      int i = batch.indexes[offered];
      if (!offerHit((int) slots[i], docs[i], TopHits.toRankKey(scores[i]), keys[offered])) {
        scores[i] = -1;
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /** Returns false if the hit ranks after the worst one of its slot. */
  private boolean offerHit(int slot, int doc, long rankKey, long key) throws IOException {
    HitBuffer buffer = buffersBySlot[slot];
    if (buffer.isFull()) {
      long worstRankKey = buffer.getRankKey(limit - 1);
      if (rankKey > worstRankKey || (rankKey == worstRankKey && key > buffer.getSeqNo(limit - 1))) {
        return false;
      }
    }
    buffer.stageCandidate(source, doc, rankKey, key);
    if (buffer.addStaged()) {
      minScoresBySlot[slot] = TopHits.toScore(buffer.getRankKey(limit - 1));
      minScore =
          (float) Arrays.stream(selectedSlots).mapToDouble(i -> minScoresBySlot[i]).min().orElse(0);
    }
    return true;
  }

  /** Returns the hits shard by shard, each shard's in rank order, without a maximum score. */
  @Override
  public Hits toHits(long totalCount) throws IOException {
    List<Hit> hits = new ArrayList<>();
    for (int slot : selectedSlots) {
      HitBuffer buffer = buffersBySlot[slot];
      buffer.sortCandidates();
      for (int index = 0; index < buffer.getSize(); index++) {
        hits.add(buffer.createHit(index, TopHits.toScore(buffer.getRankKey(index)), List.of()));
      }
    }
    return new Hits(totalCount, Float.NaN, hits);
  }
}
