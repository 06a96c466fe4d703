package wulan.engine.plan;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import wulan.engine.column.DocBits;

/** Matches all required clauses, no prohibited one, and a minimum number of optional ones. */
final class BooleanFilter extends Matcher {
  private final Matcher[] required;
  private final Matcher[] optional;
  private final Matcher[] prohibited;
  private final int minimumMatchCount;
  private final Cost cost;

  /** Whether every clause sees every segment, which {@link ScoringMatcher} requires. */
  private final boolean evaluatesAllClauses;

  BooleanFilter(
      List<? extends Matcher> required,
      List<? extends Matcher> optional,
      int minimumMatchCount,
      List<Matcher> prohibited,
      boolean evaluatesAllClauses) {
    this.required = required.toArray(new Matcher[0]);
    Arrays.sort(this.required, Comparator.comparing(Matcher::getCost));
    this.optional = optional.toArray(new Matcher[0]);
    this.prohibited = prohibited.toArray(new Matcher[0]);
    this.minimumMatchCount = minimumMatchCount;
    this.evaluatesAllClauses = evaluatesAllClauses;
    this.cost =
        Collections.max(
            List.of(
                getHighestCost(required), getHighestCost(optional), getHighestCost(prohibited)));
  }

  static BooleanFilter matchAll(List<? extends Matcher> matchers) {
    return new BooleanFilter(matchers, List.of(), 0, List.of(), false);
  }

  static BooleanFilter matchAny(List<? extends Matcher> matchers) {
    return new BooleanFilter(List.of(), matchers, 1, List.of(), true);
  }

  @Override
  Cost getCost() {
    return cost;
  }

  @Override
  void bindShard(PlanContext context) throws IOException {
    bindAll(required, context);
    bindAll(optional, context);
    bindAll(prohibited, context);
  }

  @Override
  void retainMatches(PlanContext context, long[] docs) throws IOException {
    int wordCount = context.wordCount;
    for (Matcher matcher : required) {
      matcher.retainMatches(context, docs);
      if (!evaluatesAllClauses && DocBits.isEmpty(docs, wordCount)) {
        return;
      }
    }
    if (prohibited.length > 0) {
      long[] excluded = findUnion(prohibited, context, docs);
      DocBits.subtractSet(docs, excluded, wordCount);
      context.workspace.returnDocSet(excluded);
    }
    if (minimumMatchCount > 1) {
      retainFrequentMatches(context, docs);
    } else if (minimumMatchCount == 1 || optional.length > 0) {
      long[] union = findUnion(optional, context, docs);
      if (minimumMatchCount == 1) {
        DocBits.intersectSets(docs, union, wordCount);
      }
      context.workspace.returnDocSet(union);
    }
  }

  @Override
  void addMatches(PlanContext context, long[] candidates, long[] result) throws IOException {
    if (minimumMatchCount != 1 || required.length > 0 || prohibited.length > 0) {
      super.addMatches(context, candidates, result);
      return;
    }
    for (Matcher matcher : optional) {
      matcher.addMatches(context, candidates, result);
    }
  }

  /** Keeps the documents that match at least {@link #minimumMatchCount} optional clauses. */
  private void retainFrequentMatches(PlanContext context, long[] docs) throws IOException {
    Workspace workspace = context.workspace;
    int wordCount = context.wordCount;
    // At index k, the documents that have matched more than k clauses.
    long[][] levels = new long[minimumMatchCount][];
    Arrays.setAll(levels, _ -> workspace.acquireEmptyDocSet(wordCount));
    for (Matcher matcher : optional) {
      long[] matches = workspace.acquireCopy(docs, wordCount);
      matcher.retainMatches(context, matches);
      for (int k = minimumMatchCount - 1; k > 0; k--) {
        long[] level = levels[k];
        long[] previousLevel = levels[k - 1];
        for (int i = 0; i < wordCount; i++) {
          level[i] |= previousLevel[i] & matches[i];
        }
      }
      DocBits.unionSets(levels[0], matches, wordCount);
      workspace.returnDocSet(matches);
    }
    DocBits.intersectSets(docs, levels[minimumMatchCount - 1], wordCount);
    Arrays.stream(levels).forEach(workspace::returnDocSet);
  }

  private static long[] findUnion(Matcher[] matchers, PlanContext context, long[] candidates)
      throws IOException {
    long[] union = context.workspace.acquireEmptyDocSet(context.wordCount);
    for (Matcher matcher : matchers) {
      matcher.addMatches(context, candidates, union);
    }
    return union;
  }

  private static void bindAll(Matcher[] matchers, PlanContext context) throws IOException {
    for (Matcher matcher : matchers) {
      matcher.bindShard(context);
    }
  }
}
