package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/** Matches all required clauses, no prohibited one, and a minimum number of optional ones. */
final class BooleanFilter extends Matcher {
  /**
   * Below this share of the documents, skipping empty blocks saves more than listing them costs.
   */
  private static final float MAX_SPARSE_SHARE = 1f / 256;

  /** A clause that keeps more of the candidates leads no conjunction, and follows the threshold. */
  private static final float MAX_SELECTIVE_DENSITY = 0.5f;

  private static final Matcher[] NO_MATCHERS = {};

  private final Matcher[] required;
  private final Matcher[] optional;
  private final Matcher[] prohibited;

  /** The prohibited clauses with {@link Cost#SCRIPT}, which {@link #prohibited} lacks. */
  private final Matcher[] fallibleProhibited;

  private final int minimumMatchCount;
  private final Cost cost;

  /** Whether every clause sees every segment, which {@link ScoringMatcher} requires. */
  private final boolean evaluatesAllClauses;

  /** The segment for which the first required clause is the lead, and has {@link #leadDensity}. */
  private @Nullable SearchSegment leadSegment;

  private float leadDensity;

  BooleanFilter(
      List<? extends Matcher> required,
      List<? extends Matcher> optional,
      int minimumMatchCount,
      List<Matcher> prohibited,
      boolean evaluatesAllClauses) {
    this.required = sortByCost(toArray(required));
    this.optional = toArray(optional);
    Matcher[] allProhibited = toArray(prohibited);
    boolean canFail = getHighestCost(allProhibited, Cost.POSTINGS) == Cost.SCRIPT;
    this.prohibited = canFail ? selectMatchers(prohibited, false) : allProhibited;
    fallibleProhibited = canFail ? selectMatchers(prohibited, true) : NO_MATCHERS;
    this.minimumMatchCount = minimumMatchCount;
    this.evaluatesAllClauses = evaluatesAllClauses;
    this.cost =
        getHighestCost(
            allProhibited,
            getHighestCost(this.optional, getHighestCost(this.required, Cost.POSTINGS)));
  }

  private static Matcher[] toArray(List<? extends Matcher> matchers) {
    return matchers.isEmpty() ? NO_MATCHERS : matchers.toArray(new Matcher[matchers.size()]);
  }

  private static Matcher[] selectMatchers(List<Matcher> matchers, boolean canFail) {
    return matchers.stream()
        .filter(matcher -> (matcher.getCost() == Cost.SCRIPT) == canFail)
        .toArray(Matcher[]::new);
  }

  /** A stable insertion sort, which is linear for the usual long list of equal costs. */
  private static Matcher[] sortByCost(Matcher[] matchers) {
    for (int end = 1; end < matchers.length; end++) {
      Matcher matcher = matchers[end];
      int index = end;
      for (; index > 0 && matchers[index - 1].getCost().compareTo(matcher.getCost()) > 0; index--) {
        matchers[index] = matchers[index - 1];
      }
      matchers[index] = matcher;
    }
    return matchers;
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
    bindAll(fallibleProhibited, context);
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    for (int i = 0; i < required.length && docs.getStart() < docs.getEnd(); i++) {
      required[i].narrowSpan(context, docs);
    }
    if (minimumMatchCount == 0) {
      return;
    }
    int start = docs.getStart();
    int end = docs.getEnd();
    int unionStart = end;
    int unionEnd = start;
    for (Matcher matcher : optional) {
      docs.resetSpan(start, end);
      matcher.narrowSpan(context, docs);
      if (docs.getStart() < docs.getEnd()) {
        unionStart = Math.min(unionStart, docs.getStart());
        unionEnd = Math.max(unionEnd, docs.getEnd());
      }
    }
    docs.resetSpan(unionStart, Math.max(unionStart, unionEnd));
  }

  /** Assumes that the required clauses are independent, and the optional ones disjoint. */
  @Override
  float estimateShare(PlanContext context) {
    float share = minimumMatchCount == 0 ? 1 : 0;
    for (int i = 0; i < optional.length && share < 1; i++) {
      share = Math.min(1, share + optional[i].estimateShare(context));
    }
    for (Matcher matcher : required) {
      share *= matcher.estimateShare(context);
    }
    return share;
  }

  @Override
  float estimateDensity(PlanContext context) {
    float density = minimumMatchCount == 0 ? 1 : 0;
    for (int i = 0; i < optional.length && density < 1; i++) {
      density = Math.min(1, density + optional[i].estimateDensity(context));
    }
    for (Matcher matcher : required) {
      density *= matcher.estimateDensity(context);
    }
    return density;
  }

  /** A sorted segment has the terms that depend on its sort keys in a small part of it. */
  @Override
  int findDenseBlock(PlanContext context) {
    int block = 0;
    float maxDensity = 0;
    for (int i = 0; i < optional.length && minimumMatchCount > 0; i++) {
      float density = optional[i].estimateDensity(context);
      if (density > maxDensity) {
        maxDensity = density;
        block = optional[i].findDenseBlock(context);
      }
    }
    for (Matcher matcher : required) {
      block = Math.max(block, matcher.findDenseBlock(context));
    }
    return block;
  }

  /**
   * Orders the required clauses on postings for the segment: the one with the lowest density comes
   * first, and those that remove little last. Returns the first one's density, or 1 without a lead.
   */
  private float selectLead(PlanContext context) {
    if (leadSegment == context.segment) {
      return leadDensity;
    }
    leadSegment = context.segment;
    leadDensity = 1;
    int end = 0;
    while (end < required.length && required[end].getCost().compareTo(Cost.THRESHOLD) <= 0) {
      end++;
    }
    int earlyCount = 0;
    for (int i = 0; i < end; i++) {
      float density = required[i].estimateDensity(context);
      boolean isEarly = density == 1 || density <= MAX_SELECTIVE_DENSITY;
      if (required[i].getCost() == Cost.POSTINGS && isEarly) {
        moveClause(i, density < leadDensity ? 0 : earlyCount);
        leadDensity = Math.min(leadDensity, density);
        earlyCount++;
      } else if (required[i].getCost() == Cost.THRESHOLD) {
        moveClause(i, earlyCount);
      }
    }
    return leadDensity;
  }

  /** Moves a required clause to the front, and keeps the order of the others. */
  private void moveClause(int fromIndex, int toIndex) {
    Matcher clause = required[fromIndex];
    for (int index = fromIndex; index > toIndex; index--) {
      required[index] = required[index - 1];
    }
    required[toIndex] = clause;
  }

  private boolean isDisjunction() {
    return minimumMatchCount == 1
        && required.length == 0
        && prohibited.length == 0
        && fallibleProhibited.length == 0;
  }

  @Override
  void findMatches(PlanContext context, DocSet docs) throws IOException {
    if (isDisjunction()) {
      addAllMatches(context, docs);
    } else if (selectLead(context) < 1) {
      context.countPass(docs);
      required[0].findMatches(context, docs);
      if (docs.trimSpan() || evaluatesAllClauses) {
        retainMatches(context, docs, 1);
      }
    } else {
      super.findMatches(context, docs);
    }
  }

  @Override
  void addAllMatches(PlanContext context, DocSet result) throws IOException {
    if (!isDisjunction()) {
      super.addAllMatches(context, result);
      return;
    }
    for (Matcher matcher : optional) {
      context.countPass(result);
      matcher.addAllMatches(context, result);
    }
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    retainMatches(context, docs, 0);
  }

  /** Omits the required clauses before {@code firstIndex}. */
  private void retainMatches(PlanContext context, DocSet docs, int firstIndex) throws IOException {
    boolean isSparse = required.length > 1 && selectLead(context) < MAX_SPARSE_SHARE;
    int index = firstIndex;
    for (; index < required.length && required[index].getCost() != Cost.SCRIPT; index++) {
      context.countPass(docs);
      required[index].retainMatches(context, docs);
      if (!(isSparse ? docs.trimToList() : docs.trimSpan()) && !evaluatesAllClauses) {
        return;
      }
    }
    if (prohibited.length > 0) {
      removeMatches(prohibited, context, docs);
    }
    if (cost != Cost.SCRIPT) {
      retainOptionalMatches(context, docs);
      return;
    }
    List<IOConsumer<DocSet>> steps = new ArrayList<>();
    if (getHighestCost(optional, Cost.POSTINGS) == Cost.SCRIPT) {
      steps.add(candidates -> retainOptionalMatches(context, candidates));
    } else {
      retainOptionalMatches(context, docs);
    }
    for (; index < required.length; index++) {
      Matcher matcher = required[index];
      steps.add(candidates -> matcher.retainMatches(context, candidates));
    }
    for (Matcher matcher : fallibleProhibited) {
      steps.add(candidates -> removeMatches(new Matcher[] {matcher}, context, candidates));
    }
    FallibleSteps.applySteps(steps, context, docs);
  }

  private static void removeMatches(Matcher[] matchers, PlanContext context, DocSet docs)
      throws IOException {
    DocSet excluded = findUnion(matchers, context, docs);
    docs.subtractSet(excluded);
    context.workspace.returnSet(excluded);
  }

  private void retainOptionalMatches(PlanContext context, DocSet docs) throws IOException {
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
    if (!isDisjunction()) {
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
