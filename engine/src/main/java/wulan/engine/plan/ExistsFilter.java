package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.column.DocBits;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SegmentKey;

/** Matches the documents that have a field, from a cached set in a sealed segment. */
final class ExistsFilter extends Matcher {
  private final SegmentKey<long[]> key;
  private final LuceneMatcher fallback;

  ExistsFilter(FieldExistsQuery query) {
    fallback = new LuceneMatcher(query, false, 1);
    key =
        new SegmentKey<>('e', query.getField()) {
          @Override
          protected long[] loadValue(SearchSegment segment) throws IOException {
            LeafReader reader = segment.getLeaf().reader();
            FixedBitSet docs = new FixedBitSet(segment.getMaxDoc());
            // Not rewritten: a rewrite could use the deletions, and the set outlives them.
            Scorer scorer =
                query
                    .createWeight(new IndexSearcher(reader), ScoreMode.COMPLETE_NO_SCORES, 1)
                    .scorer(reader.getContext());
            if (scorer != null) {
              docs.or(scorer.iterator());
            }
            return docs.getBits();
          }

          @Override
          protected long computeByteCount(long[] words) {
            return (long) Long.BYTES * words.length;
          }
        };
  }

  @Override
  Cost getCost() {
    return Cost.RANGE;
  }

  @Override
  void bindShard(PlanContext context) {
    fallback.bindShard(context);
  }

  @Override
  void retainMatches(PlanContext context, long[] docs) throws IOException {
    long[] presentDocs = context.segment.findValue(key, 0);
    if (presentDocs == null) {
      fallback.retainMatches(context, docs);
    } else {
      DocBits.intersectSets(docs, presentDocs, context.wordCount);
    }
  }
}
