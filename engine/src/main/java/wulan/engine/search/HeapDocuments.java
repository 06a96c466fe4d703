package wulan.engine.search;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.SegmentReader;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.tail.TailIndex;

/**
 * An index on the heap of a few documents, each of which has its position as its <em>slot</em>.
 * Thread-safe.
 */
public final class HeapDocuments {
  private final SegmentReader reader;
  private final IndexSearcher searcher;

  /** The top-level document of each slot, which is the last of its block. */
  private final int[] rootDocs;

  public HeapDocuments(IndexSchema schema, List<List<Document>> blocks) throws IOException {
    TailIndex index = new TailIndex();
    rootDocs = new int[blocks.size()];
    for (int slot = 0; slot < rootDocs.length; slot++) {
      for (Document document : blocks.get(slot)) {
        index.addDocument(document, schema.getIndexAnalyzer());
      }
      rootDocs[slot] = index.getDocCount() - 1;
    }
    reader = new SegmentReader(index.createView(), null, index.getDocCount());
    searcher = new StatisticsSearcher(reader, null, schema);
  }

  public int getCount() {
    return rootDocs.length;
  }

  public LeafReader getReader() {
    return reader;
  }

  /** Returns the slot of a top-level or nested {@code doc}. */
  public int findSlot(int doc) {
    int index = Arrays.binarySearch(rootDocs, doc);
    return index >= 0 ? index : -index - 1;
  }

  /**
   * Omits the searcher's count of nested clauses, because the compiler has its own limit. Nested
   * disjunctions stay nested if one query cannot hold all of their clauses.
   */
  @SuppressWarnings("ReferenceEquality")
  private Query rewriteQuery(Query original) throws IOException {
    Query query = original;
    try {
      for (Query next = query.rewrite(searcher); next != query; next = query.rewrite(searcher)) {
        query = next;
      }
      return query;
    } catch (IndexSearcher.TooManyClauses exception) {
      return switch (query) {
        case BoostQuery boosted ->
            new BoostQuery(rewriteQuery(boosted.getQuery()), boosted.getBoost());
        case ConstantScoreQuery constant ->
            new ConstantScoreQuery(rewriteQuery(constant.getQuery()));
        case BooleanQuery bool -> {
          BooleanQuery.Builder builder =
              new BooleanQuery.Builder()
                  .setMinimumNumberShouldMatch(bool.getMinimumNumberShouldMatch());
          for (BooleanClause clause : bool) {
            builder.add(rewriteQuery(clause.query()), clause.occur());
          }
          yield builder.build();
        }
        default -> throw exception;
      };
    }
  }

  /**
   * Passes the slots that {@code query} matches to {@code consumer}, in order. Returns their
   * highest score, or 0 unless {@code scored}.
   */
  public float findMatches(Query query, boolean scored, IntConsumer consumer) throws IOException {
    try {
      ScoreMode mode = scored ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES;
      Scorer scorer =
          searcher.createWeight(rewriteQuery(query), mode, 1).scorer(reader.getContext());
      if (scorer == null) {
        return 0;
      }
      // Only top-level documents are verified, because a function can fail on a nested one.
      TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
      DocIdSetIterator matches = twoPhase == null ? scorer.iterator() : twoPhase.approximation();
      float maxScore = 0;
      for (int slot = 0; slot < rootDocs.length; slot++) {
        int doc =
            matches.docID() < rootDocs[slot] ? matches.advance(rootDocs[slot]) : matches.docID();
        if (doc == rootDocs[slot] && (twoPhase == null || twoPhase.matches())) {
          maxScore = scored ? Math.max(maxScore, scorer.score()) : 0;
          consumer.accept(slot);
        }
      }
      return maxScore;
    } catch (RuntimeException exception) {
      throw QueryCompiler.translateFailure(exception);
    }
  }
}
