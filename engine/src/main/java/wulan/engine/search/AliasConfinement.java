package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;
import wulan.engine.query.NestedDocuments;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.memory.TaskMemory;

/**
 * Restricts snapshots to the documents of one alias filter. Statistics count only live documents,
 * so no score and no selection of terms then depends on an excluded document. Used by one thread.
 */
final class AliasConfinement {
  private final QueryPlan filterPlan;

  AliasConfinement(Query filter, IndexSchema schema) throws IOException {
    filterPlan =
        new QueryPlan(
            filter,
            false,
            null,
            schema,
            snapshot -> new StatisticsSearcher(snapshot.getReader(), null, schema));
  }

  /** Returns {@code snapshot} with only the filter's matches and their nested documents live. */
  ShardSnapshot restrictSnapshot(ShardSnapshot snapshot) throws IOException {
    SearchShard shard = SearchShard.getShard(snapshot);
    filterPlan.bindShard(shard);
    DocSet matches = Workspace.getCurrent().acquireSet();
    List<FixedBitSet> liveDocsByLeaf = new ArrayList<>();
    for (SearchSegment segment : shard.getSegments()) {
      FixedBitSet liveDocs = new FixedBitSet(segment.getMaxDoc());
      TaskMemory.reserveBytes(liveDocs.ramBytesUsed());
      filterPlan.findMatches(liveDocsByLeaf.size(), matches);
      int start = matches.getStart();
      System.arraycopy(
          matches.getShrinkableWords(), start, liveDocs.getBits(), start, matches.getEnd() - start);
      FixedBitSet rootDocs = segment.findRootDocs();
      if (rootDocs != null) {
        for (int doc = matches.findNextDoc(0);
            doc != DocIdSetIterator.NO_MORE_DOCS;
            doc = matches.findNextDoc(doc + 1)) {
          liveDocs.set(NestedDocuments.findBlockStart(rootDocs, doc), doc);
        }
      }
      liveDocsByLeaf.add(liveDocs);
    }
    Workspace.getCurrent().returnSet(matches);
    return snapshot.restrictDocuments(liveDocsByLeaf);
  }
}
