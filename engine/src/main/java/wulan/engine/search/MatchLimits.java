package wulan.engine.search;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.plan.QueryPlan;

/**
 * Applies {@code min_score} and {@code terminate_after} to one search. A shard terminates after the
 * given number of hits in the order of their sequence numbers, which is the same on every copy and
 * in every order of its segments. Used by one thread.
 */
final class MatchLimits {
  private static final long UNLIMITED = Long.MAX_VALUE;

  private final CompiledSearch search;
  private final @Nullable Float minScore;
  private final int maxHitCount;
  private final Map<SearchShard, Long> lastSeqNos = new HashMap<>();
  private boolean terminatedEarly;

  MatchLimits(CompiledSearch search) {
    this.search = search;
    minScore = search.job().body().minScore();
    maxHitCount = search.job().body().terminateAfter();
  }

  boolean isTerminatedEarly() {
    return terminatedEarly;
  }

  /** Returns the highest sequence number that the search of {@code shard} reaches. */
  long findLastSeqNo(SearchShard shard) throws IOException {
    if (maxHitCount == 0 || maxHitCount >= shard.getSnapshot().getMaxDoc()) {
      return UNLIMITED;
    }
    Long lastSeqNo = lastSeqNos.get(shard);
    if (lastSeqNo == null) {
      lastSeqNo = computeLastSeqNo(shard);
      lastSeqNos.put(shard, lastSeqNo);
      terminatedEarly |= lastSeqNo != UNLIMITED;
    }
    return lastSeqNo;
  }

  /** Returns the sequence number before that of the first hit beyond the limit, if there is one. */
  private long computeLastSeqNo(SearchShard shard) throws IOException {
    QueryPlan plan = search.createPlan(search.query(), minScore != null);
    QueryPlan postFilter = search.createPostFilterPlan();
    plan.bindShard(shard);
    if (postFilter != null) {
      postFilter.bindShard(shard);
    }
    // The heap keeps its highest elements, so it is given the complements.
    LongHeap lowestSeqNos = new LongHeap(maxHitCount + 1);
    DocSet docs = new DocSet();

    long lastSeqNo = UNLIMITED;
    for (int index = 0; index < shard.getSegments().length; index++) {
      SearchSegment segment = shard.getSegments()[index];
      plan.findMatches(index, docs);
      retainAccepted(plan, segment, docs, lastSeqNo);
      if (postFilter != null) {
        postFilter.retainMatches(index, docs);
      }
      Column seqNos = segment.getSeqNos();
      for (int block = docs.getStart(); block < docs.getEnd(); block++) {
        if (lowestSeqNos.size() <= maxHitCount || seqNos.getBlockMin(block) < ~lowestSeqNos.top()) {
          for (long word = docs.getWords()[block]; word != 0; word &= word - 1) {
            int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
            lowestSeqNos.insertWithOverflow(~seqNos.readValue(doc));
          }
        }
      }
      lastSeqNo = lowestSeqNos.size() > maxHitCount ? ~lowestSeqNos.top() - 1 : UNLIMITED;
    }
    return lastSeqNo;
  }

  /** Removes from {@code docs}, which {@code plan} has just found, those beyond the limits. */
  void retainAccepted(QueryPlan plan, SearchSegment segment, DocSet docs, long lastSeqNo)
      throws IOException {
    if (lastSeqNo != UNLIMITED) {
      segment.getSeqNos().retainRange(docs, 0, lastSeqNo);
    }
    if (minScore != null) {
      float limit = minScore;
      plan.scoreInOrder(
          docs,
          (batch, scores, count) -> {
            for (int i = 0; i < count; i++) {
              if (scores[i] < limit) {
                docs.removeDoc(batch[i]);
              }
            }
          });
    }
  }

  /** Returns whether the search has neither limit. */
  boolean acceptsAll() {
    return minScore == null && maxHitCount == 0;
  }
}
