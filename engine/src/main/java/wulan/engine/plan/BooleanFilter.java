package wulan.engine.plan;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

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
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    for (int i = 0; i < required.length && docs.getStart() < docs.getEnd(); i++) {
      required[i].narrowSpan(context, docs);
    }
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    for (Matcher matcher : required) {
      context.countPass(docs);
      matcher.retainMatches(context, docs);
      if (!docs.trimSpan() && !evaluatesAllClauses) {
        return;
      }
    }
    if (prohibited.length > 0) {
      DocSet excluded = findUnion(prohibited, context, docs);
      docs.subtractSet(excluded);
      context.workspace.returnSet(excluded);
    }
    if (minimumMatchCount > 1) {
      retainFrequentMatches(context, docs);
    } else if (minimumMatchCount == 1 || optional.length > 0) {
      DocSet union = findUnion(optional, context, docs);
      if (minimumMatchCount == 1) {
        docs.intersectSet(union);
      }
      context.workspace.returnSet(union);
    }
  }

  @Override
  void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    if (minimumMatchCount != 1 || required.length > 0 || prohibited.length > 0) {
      super.addMatches(context, candidates, result);
      return;
    }
    for (Matcher matcher : optional) {
      context.countPass(candidates);
      matcher.addMatches(context, candidates, result);
    }
  }

  /** Keeps the documents that match at least {@link #minimumMatchCount} optional clauses. */
  private void retainFrequentMatches(PlanContext context, DocSet docs) throws IOException {
    Workspace workspace = context.workspace;
    // At index k, the documents that have matched more than k clauses.
    DocSet[] levels = new DocSet[minimumMatchCount];
    Arrays.setAll(levels, _ -> workspace.acquireEmptySet(docs));
    for (Matcher matcher : optional) {
      context.countPass(docs);
      DocSet matches = workspace.acquireCopy(docs);
      matcher.retainMatches(context, matches);
      long[] matchWords = matches.getWords();
      for (int k = minimumMatchCount - 1; k > 0; k--) {
        long[] level = levels[k].getWords();
        long[] previousLevel = levels[k - 1].getWords();
        for (int i = matches.getStart(); i < matches.getEnd(); i++) {
          level[i] |= previousLevel[i] & matchWords[i];
        }
      }
      levels[0].unionSet(matches);
      workspace.returnSet(matches);
    }
    docs.intersectSet(levels[minimumMatchCount - 1]);
    Arrays.stream(levels).forEach(workspace::returnSet);
  }

  private static DocSet findUnion(Matcher[] matchers, PlanContext context, DocSet candidates)
      throws IOException {
    DocSet union = context.workspace.acquireEmptySet(candidates);
    for (Matcher matcher : matchers) {
      context.countPass(candidates);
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
