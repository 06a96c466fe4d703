package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wulan.api.search.Hit;
import wulan.api.search.Rescore;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * The candidates of one shard, or of each shard of a shared index, with their scores after the
 * stages so far. Used by one thread.
 */
final class RescoredHits {
  private final SearchShard shard;
  private final List<Hit> hits;
  private final float[] scores;

  /** Indexes of {@link #hits}. Those of one shard are adjacent, and in rank order. */
  private final int[] order;

  /** Where each shard's hits start in {@link #order}, and then their number. */
  private final int[] shardStarts;

  private final long[] sortKeys;
  private final KeySorter sorter = new KeySorter();

  /** {@code hits} are in the order of {@link #order}. */
  RescoredHits(SearchShard shard, List<Hit> hits) {
    this.shard = shard;
    this.hits = hits;
    scores = new float[hits.size()];
    order = new int[hits.size()];
    sortKeys = new long[hits.size()];
    boolean isShared = shard.getSnapshot() instanceof SharedSnapshot;
    for (int i = 0; i < order.length; i++) {
      scores[i] = hits.get(i).score();
      order[i] = i;
      sortKeys[i] = isShared ? SharedSnapshot.getShardNumber(hits.get(i).seqNo()) : 0;
    }
    List<Integer> starts = new ArrayList<>(List.of(0));
    while (starts.getLast() < order.length) {
      starts.add(KeySorter.findRunEnd(sortKeys, starts.getLast(), order.length));
    }
    shardStarts = starts.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Applies a stage to each shard's window. {@code plan} is its query, bound to the shard. */
  void applyStage(Rescore.Stage stage, QueryPlan plan) throws IOException {
    int[] window = new int[order.length];
    int length = 0;
    for (int i = 0; i + 1 < shardStarts.length; i++) {
      int count = Math.min(stage.windowSize(), shardStarts[i + 1] - shardStarts[i]);
      System.arraycopy(order, shardStarts[i], window, length, count);
      length += count;
    }
    for (int i = 0; i < scores.length; i++) {
      scores[i] *= stage.queryWeight();
    }
    for (int i = 0; i < length; i++) {
      sortKeys[i] = hits.get(window[i]).doc();
    }
    sorter.sortRange(sortKeys, window, 0, length);
    int start = 0;
    for (SearchSegment segment : shard.getSegments()) {
      int end = start;
      while (end < length && sortKeys[end] - segment.getLeaf().docBase < segment.getMaxDoc()) {
        sortKeys[end++] -= segment.getLeaf().docBase;
      }
      if (start < end) {
        scoreSegment(stage, plan, segment.getLeaf().ord, window, start, end);
      }
      start = end;
    }
  }

  /** Scores the hits {@code window[start, end)}, whose doc IDs are in {@link #sortKeys}. */
  private void scoreSegment(
      Rescore.Stage stage, QueryPlan plan, int segmentIndex, int[] window, int start, int end)
      throws IOException {
    DocSet docs = Workspace.getCurrent().acquireSet();
    docs.resetSpan(
        (int) sortKeys[start] >> DocSet.BLOCK_SHIFT,
        ((int) sortKeys[end - 1] >> DocSet.BLOCK_SHIFT) + 1);
    for (int i = start; i < end; i++) {
      docs.addDoc((int) sortKeys[i]);
    }
    docs.listBlocks();
    plan.retainMatches(segmentIndex, docs);
    plan.scoreInOrder(
        docs,
        (matches, stageScores, count) -> {
          int index = Arrays.binarySearch(sortKeys, start, end, matches[0]);
          for (int i = 0; i < count; i++) {
            while (sortKeys[index] != matches[i]) {
              index++;
            }
            int hit = window[index];
            scores[hit] =
                stage.mode().combineScores(scores[hit], stageScores[i] * stage.rescoreWeight());
          }
        });
    Workspace.getCurrent().returnSet(docs);
  }

  /** Restores the rank order within each shard. */
  void sortEachShard() {
    for (int i = 0; i + 1 < shardStarts.length; i++) {
      sortRange(shardStarts[i], shardStarts[i + 1], shardStarts[i + 1]);
    }
  }

  /** Returns the best {@code limit} hits of all shards. No stage may follow. */
  List<Hit> listBestHits(int limit) {
    int count = Math.min(limit, order.length);
    sortRange(0, order.length, count);
    List<Hit> best = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      Hit hit = hits.get(order[i]);
      best.add(
          new Hit(
              hit.shardOrdinal(), hit.seqNo(), hit.doc(), scores[order[i]], List.of(), null, null));
    }
    return best;
  }

  /** Sorts {@code order[from, to)} by score, and breaks the ties before {@code tieLimit}. */
  private void sortRange(int from, int to, int tieLimit) {
    for (int i = from; i < to; i++) {
      sortKeys[i] = TopHits.toRankKey(scores[order[i]]);
    }
    sorter.sortRange(sortKeys, order, from, to);
    for (int start = from, end; start < tieLimit; start = end) {
      end = KeySorter.findRunEnd(sortKeys, start, to);
      for (int i = start; i < end; i++) {
        sortKeys[i] = hits.get(order[i]).seqNo();
      }
      sorter.sortRange(sortKeys, order, start, end);
    }
  }
}
