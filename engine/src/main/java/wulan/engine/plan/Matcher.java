package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.index.DocSet;

/**
 * Evaluates one clause on whole sets of documents. Used by one thread. If its cost is below {@link
 * Cost#LUCENE}, a plan can visit a shard or a segment several times, in any order.
 */
abstract class Matcher {
  /** How the work depends on the candidates; a conjunction runs its clauses in this order. */
  enum Cost {
    POSTINGS,
    /** The threshold of the ranking, which usually leaves few candidates. */
    THRESHOLD,
    /** Most blocks are outside an area. */
    POINTS,
    RANGE,
    /** The positions of a phrase's terms. */
    POSITIONS,
    LUCENE,
    /** A script or a {@code min_score} can fail on the documents that another clause excludes. */
    SCRIPT
  }

  abstract Cost getCost();

  /** Prepares for the segments of the context's shard. */
  void bindShard(PlanContext context) throws IOException {}

  /**
   * Removes from both ends of the span of the empty {@code docs} blocks that certainly have no
   * match. It is optional, and cheaper than {@link #retainMatches}.
   */
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {}

  /** Returns about which share of the segment's documents match, or 1 if that is unknown. */
  float estimateShare(PlanContext context) {
    return 1;
  }

  /** As {@link #estimateShare}, among the documents that {@link #narrowSpan} keeps. */
  float estimateDensity(PlanContext context) {
    return 1;
  }

  /** Returns the first block of a part of the segment in which the matches are dense, or 0. */
  int findDenseBlock(PlanContext context) {
    return 0;
  }

  /** Adds to the empty {@code docs} the matches in its span, which it may narrow. */
  void findMatches(PlanContext context, DocSet docs) throws IOException {
    context.fillSpan(docs);
    retainMatches(context, docs);
  }

  /** Adds to {@code result} the matches in its span. */
  void addAllMatches(PlanContext context, DocSet result) throws IOException {
    DocSet matches = context.workspace.acquireEmptySet(result);
    narrowSpan(context, matches);
    findMatches(context, matches);
    result.unionSet(matches);
    context.workspace.returnSet(matches);
  }

  /** Removes from {@code docs} the documents that do not match. */
  abstract void retainMatches(PlanContext context, DocSet docs) throws IOException;

  /**
   * Adds to {@code result}, which has the span of {@code candidates}, the matches among them, and
   * possibly other matches.
   */
  void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    DocSet matches = context.workspace.acquireCopy(candidates);
    retainMatches(context, matches);
    result.unionSet(matches);
    context.workspace.returnSet(matches);
  }

  /** Returns the highest among {@code minCost} and the costs of {@code matchers}. */
  static Cost getHighestCost(Matcher[] matchers, Cost minCost) {
    Cost highest = minCost;
    for (Matcher matcher : matchers) {
      highest = matcher.getCost().compareTo(highest) > 0 ? matcher.getCost() : highest;
    }
    return highest;
  }
}
