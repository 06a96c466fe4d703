package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/**
 * Scores the matches of the context's segment, and skips those that its leaves' bounds rule out.
 */
final class MatchScorer {
  /** Up to this many matches are all scored, which costs less than pruning. */
  private static final int MAX_UNPRUNED_COUNT = 24;

  /** In a long span, pruning costs as much as scoring one match for so many blocks. */
  private static final int BLOCKS_PER_UNPRUNED_DOC = 64;

  /** The matches of a leaf are scored in windows that start at about this many and then double. */
  private static final int FIRST_WINDOW_DOC_COUNT = 128;

  final ScoringMatcher root;
  final List<ScoringMatcher.Leaf> leaves = new ArrayList<>();
  private final PlanContext context;
  private final boolean onlyTerms;

  /** Whether each leaf is a term that lists its matches without candidates, as a phrase cannot. */
  private final boolean listsAllMatches;

  /** Whether scores depend on no earlier evaluation of the documents. */
  private final boolean stateless;

  MatchScorer(PlanContext context, ScoringMatcher root) {
    this.context = context;
    this.root = root;
    root.collectLeaves(leaves);
    boolean allTerms = true;
    boolean allPostings = true;
    for (ScoringMatcher.Leaf leaf : leaves) {
      allTerms &= leaf instanceof TermScorer;
      allPostings &= leaf.getCost() == Matcher.Cost.POSTINGS;
    }
    onlyTerms = allTerms;
    listsAllMatches = allTerms && allPostings;
    stateless = onlyTerms && root.isStateless();
  }

  boolean hasOnlyTerms() {
    return onlyTerms;
  }

  void restoreMatches(DocSet docs) throws IOException {
    if (!stateless) {
      root.retainMatches(context, docs);
    }
  }

  /**
   * Sets {@code docs} to the documents of its span with one of the best terms, given that the
   * others together do not reach {@code minScore}. Returns false if a document needs no term to
   * reach it.
   */
  boolean findEssentialDocs(DocSet docs, float minScore) throws IOException {
    if (!listsAllMatches) {
      return false;
    }
    resetMaxScores(docs);
    for (ScoringMatcher.Leaf leaf = findBestLeaf();
        leaf != null && root.getMaxScore() >= minScore;
        leaf = findBestLeaf()) {
      context.countPass(docs);
      leaf.addMatches(context, docs, docs);
      leaf.maxScore = ScoringMatcher.NO_MATCH;
    }
    return !(root.getMaxScore() >= minScore);
  }

  /**
   * See {@link QueryPlan#scoreMatches}. The leaf with the highest bound has its matches scored
   * first. The remaining documents lack that leaf, which lowers the query's bound, until it is no
   * longer competitive.
   */
  void scoreMatches(DocSet docs, int count, ScoreCollector collector) throws IOException {
    resetMaxScores(docs);
    int remainingCount = count;
    int maxUnprunedCount =
        Math.max(MAX_UNPRUNED_COUNT, (docs.getEnd() - docs.getStart()) / BLOCKS_PER_UNPRUNED_DOC);
    while (remainingCount > 0 && root.getMaxScore() >= collector.getMinCompetitiveScore()) {
      ScoringMatcher.Leaf leaf = remainingCount <= maxUnprunedCount ? null : findBestLeaf();
      if (leaf == null) {
        root.setMinScore(collector.getMinCompetitiveScore());
        scoreAll(docs, collector);
        return;
      }
      DocSet leafDocs = context.workspace.acquireCopy(docs);
      leaf.retainKnownMatches(context, leafDocs);
      int leafCount = leafDocs.countDocs();
      remainingCount -= leafCount;
      docs.subtractSet(leafDocs);
      scoreCompetitive(leafDocs, leafCount, collector);
      context.workspace.returnSet(leafDocs);
      leaf.maxScore = ScoringMatcher.NO_MATCH;
    }
  }

  /** Scores {@code count} documents, and applies the risen threshold before each further window. */
  private void scoreCompetitive(DocSet docs, int count, ScoreCollector collector)
      throws IOException {
    DocSet window = context.workspace.acquireSet();
    long length =
        1 + (long) (docs.getEnd() - docs.getStart()) * FIRST_WINDOW_DOC_COUNT / (count + 1);
    for (long start = docs.getStart();
        count > 0
            && start < docs.getEnd()
            && root.getMaxScore() >= collector.getMinCompetitiveScore();
        start += length, length *= 2) {
      window.copyBlocks(docs, (int) start, (int) Math.min(docs.getEnd(), start + length));
      root.setMinScore(collector.getMinCompetitiveScore());
      root.retainCompetitive(context, window, collector.getMinCompetitiveScore());
      scoreAll(window, collector);
    }
    context.workspace.returnSet(window);
  }

  /** See {@link QueryPlan#scoreInOrder}. */
  void scoreInOrder(DocSet docs, ScoreCollector collector) throws IOException {
    if (docs.trimSpan()) {
      resetMaxScores(docs);
      root.setMinScore(ScoringMatcher.NO_MATCH);
      scoreAll(docs, collector);
    }
  }

  /** Scores {@code docs} under the leaves' current bounds and the root's minimum score. */
  void scoreAll(DocSet docs, ScoreCollector collector) throws IOException {
    Workspace.Batch batch = context.workspace.acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      context.cancellation.countSteps(count * (1 + leaves.size()));
      root.computeScores(context, cursor.docs, count, batch.scores);
      collector.collectScores(cursor.docs, batch.scores, count);
    }
    context.workspace.returnBatch(batch);
  }

  private void resetMaxScores(DocSet docs) throws IOException {
    for (ScoringMatcher.Leaf leaf : leaves) {
      leaf.resetMaxScore(context, docs);
    }
  }

  private ScoringMatcher.@Nullable Leaf findBestLeaf() {
    ScoringMatcher.Leaf best = null;
    for (ScoringMatcher.Leaf leaf : leaves) {
      if (leaf.maxScore > (best == null ? ScoringMatcher.NO_MATCH : best.maxScore)) {
        best = leaf;
      }
    }
    return best;
  }
}
