package wulan.engine.search;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;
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
      lastSeqNo =
          new FirstHits(
                  shard,
                  search.createPlan(search.query(), minScore != null),
                  search.createPostFilterPlan())
              .computeLastSeqNo();
      lastSeqNos.put(shard, lastSeqNo);
      terminatedEarly |= lastSeqNo != UNLIMITED;
    }
    return lastSeqNo;
  }

  /** Finds the lowest sequence numbers of one shard's hits, one more than the limit. */
  private final class FirstHits implements OrderedScan.WindowRanker {
    /** The heap keeps its highest elements, so it is given the complements. */
    private final LongHeap lowestSeqNos = new LongHeap(maxHitCount + 1);

    private final SearchShard shard;
    private final QueryPlan plan;
    private final @Nullable QueryPlan postFilter;
    private int segmentIndex;

    FirstHits(SearchShard shard, QueryPlan plan, @Nullable QueryPlan postFilter)
        throws IOException {
      this.shard = shard;
      this.plan = plan;
      this.postFilter = postFilter;
      plan.bindShard(shard);
      if (postFilter != null) {
        postFilter.bindShard(shard);
      }
    }

    /**
     * Returns the sequence number before that of the first hit beyond the limit, if there is one.
     */
    long computeLastSeqNo() throws IOException {
      DocSet docs = Workspace.getCurrent().acquireSet();
      for (; segmentIndex < shard.getSegments().length; segmentIndex++) {
        SearchSegment segment = shard.getSegments()[segmentIndex];
        ValueOrder order = plan.isIncremental() ? segment.getSeqNos().getValueOrder() : null;
        OrderedScan scan =
            order == null ? null : new OrderedScan(order, false, plan, segmentIndex, this);
        if (scan == null || !scan.scanWindows(maxHitCount + 1, Integer.MAX_VALUE)) {
          findCandidates(plan, segmentIndex, segment, docs, getLastSeqNo());
          if (scan != null) {
            scan.removeVisited(docs);
          }
          rankWindow(docs, docs.countDocs());
        }
      }
      Workspace.getCurrent().returnSet(docs);
      return getLastSeqNo();
    }

    private long getLastSeqNo() {
      return lowestSeqNos.size() > maxHitCount ? ~lowestSeqNos.top() - 1 : UNLIMITED;
    }

    @Override
    public ColumnQuery.Range getCompetitiveValues() {
      return new ColumnQuery.Range(0, getLastSeqNo());
    }

    @Override
    public void rankWindow(DocSet docs, int count) throws IOException {
      SearchSegment segment = shard.getSegments()[segmentIndex];
      retainAccepted(plan, segment, docs, getLastSeqNo());
      if (postFilter != null) {
        postFilter.retainMatches(segmentIndex, docs);
      }
      Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
      DocCursor cursor = batch.cursor.resetCursor(docs);
      Column seqNos = segment.getSeqNos();
      for (int size = cursor.readValues(seqNos); size > 0; size = cursor.readValues(seqNos)) {
        for (int i = 0; i < size; i++) {
          lowestSeqNos.insertWithOverflow(~cursor.values[i]);
        }
      }
      Workspace.getCurrent().returnBatch(batch);
    }
  }

  /** Sets {@code docs} to a segment's matches, and may leave out those after {@code lastSeqNo}. */
  static void findCandidates(
      QueryPlan plan, int segmentIndex, SearchSegment segment, DocSet docs, long lastSeqNo)
      throws IOException {
    if (lastSeqNo == UNLIMITED) {
      plan.findMatches(segmentIndex, docs);
    } else if (plan.findSpan(segmentIndex, docs)) {
      docs.fillSpan();
      segment.getSeqNos().retainRange(docs, 0, lastSeqNo);
      plan.retainMatches(segmentIndex, docs);
    }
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
