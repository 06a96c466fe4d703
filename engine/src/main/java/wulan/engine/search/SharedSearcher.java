package wulan.engine.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexReaderContext;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermStatistics;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * Runs on a shared index the clauses that Lucene evaluates. A clause whose rewriting reads the
 * index, or that scores with statistics, depends on the shard, and throws a {@link
 * ShardRequiredException}.
 */
final class SharedSearcher extends StatisticsSearcher {
  private static final IndexSearcher REWRITER =
      new IndexSearcher(SegmentReader.combineLeaves(new IndexReader[0])) {
        @Override
        public IndexReader getIndexReader() {
          throw new ShardRequiredException("terms");
        }

        @Override
        public List<LeafReaderContext> getLeafContexts() {
          throw new ShardRequiredException("terms");
        }

        @Override
        public IndexReaderContext getTopReaderContext() {
          throw new ShardRequiredException("terms");
        }
      };

  SharedSearcher(SharedSnapshot snapshot, IndexSchema schema) {
    super(snapshot.getReader(), null, schema);
  }

  @Override
  public Query rewrite(Query query) throws IOException {
    return REWRITER.rewrite(query);
  }

  @Override
  public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq) {
    throw new ShardRequiredException("statistics");
  }

  @Override
  public CollectionStatistics collectionStatistics(String field) {
    throw new ShardRequiredException("statistics");
  }
}
