package wulan.engine.plan;

import java.io.IOException;
import java.util.List;
import wulan.engine.column.DocBits;

/**
 * Evaluates one clause on whole sets of documents. Used by one thread, shard after shard, and
 * within a shard segment after segment.
 */
abstract class Matcher {
  /** How the work depends on the candidates; a conjunction runs its clauses in this order. */
  enum Cost {
    POSTINGS,
    RANGE,
    DISTANCE,
    LUCENE
  }

  abstract Cost getCost();

  /** Prepares for the segments of the context's shard. */
  void bindShard(PlanContext context) throws IOException {}

  /** Removes from {@code docs} the documents that do not match. */
  abstract void retainMatches(PlanContext context, long[] docs) throws IOException;

  /** Adds to {@code result} the matches among {@code candidates}, and possibly other matches. */
  void addMatches(PlanContext context, long[] candidates, long[] result) throws IOException {
    long[] matches = context.workspace.acquireCopy(candidates, context.wordCount);
    retainMatches(context, matches);
    DocBits.unionSets(result, matches, context.wordCount);
    context.workspace.returnDocSet(matches);
  }

  /** Returns the highest cost among {@code matchers}. */
  static Cost getHighestCost(List<? extends Matcher> matchers) {
    Cost highest = Cost.POSTINGS;
    for (Matcher matcher : matchers) {
      highest = matcher.getCost().compareTo(highest) > 0 ? matcher.getCost() : highest;
    }
    return highest;
  }
}
