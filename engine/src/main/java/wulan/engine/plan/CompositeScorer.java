package wulan.engine.plan;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import wulan.engine.index.DocSet;

/** A clause whose matches are those of a {@link BooleanFilter} over its children. */
abstract class CompositeScorer extends ScoringMatcher {
  static final Comparator<ScoringMatcher> HIGHEST_BOUND_FIRST =
      (left, right) -> Float.compare(right.getMaxScore(), left.getMaxScore());

  private final BooleanFilter filter;
  private final List<ScoringMatcher> children;

  CompositeScorer(BooleanFilter filter, List<ScoringMatcher> children) {
    this.filter = filter;
    this.children = children;
  }

  @Override
  final Cost getCost() {
    return filter.getCost();
  }

  @Override
  final void bindShard(PlanContext context) throws IOException {
    filter.bindShard(context);
  }

  @Override
  final void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    filter.narrowSpan(context, docs);
  }

  @Override
  final float estimateShare(PlanContext context) {
    return filter.estimateShare(context);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    filter.retainMatches(context, docs);
  }

  @Override
  final void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    if (isPureDisjunction()) {
      filter.addMatches(context, candidates, result);
    } else {
      super.addMatches(context, candidates, result);
    }
  }

  @Override
  final int findDenseBlock(PlanContext context) {
    return filter.findDenseBlock(context);
  }

  @Override
  final float estimateDensity(PlanContext context) {
    return filter.estimateDensity(context);
  }

  @Override
  void findMatches(PlanContext context, DocSet docs) throws IOException {
    filter.findMatches(context, docs);
  }

  @Override
  final void addAllMatches(PlanContext context, DocSet result) throws IOException {
    if (isPureDisjunction()) {
      filter.addAllMatches(context, result);
    } else {
      super.addAllMatches(context, result);
    }
  }

  @Override
  final boolean isUnionOfLeaves() {
    for (ScoringMatcher child : children) {
      if (!child.isUnionOfLeaves()) {
        return false;
      }
    }
    return isPureDisjunction();
  }

  @Override
  boolean isStateless() {
    for (ScoringMatcher child : children) {
      if (!child.isStateless()) {
        return false;
      }
    }
    return true;
  }

  /** Sums and maxima rise with each of their arguments. */
  @Override
  final boolean isMonotonic() {
    for (ScoringMatcher child : children) {
      if (!child.isMonotonic()) {
        return false;
      }
    }
    return true;
  }

  @Override
  final void collectLeaves(List<Leaf> leaves) {
    for (ScoringMatcher child : children) {
      child.collectLeaves(leaves);
    }
  }

  /** Returns whether a document matches exactly if any child does. */
  abstract boolean isPureDisjunction();
}
