package wulan.engine.plan;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;

/** Matches the documents that have a term, a phrase or one of some synonyms. */
final class TermFilter extends Matcher {
  private final GroupPostings term;

  TermFilter(GroupPostings term) {
    this.term = term;
  }

  /** Removes from the span of {@code docs} the blocks before and after {@code postings}. */
  static void narrowToPostings(@Nullable Postings postings, DocSet docs) {
    if (postings == null) {
      docs.narrowSpan(0, 0);
    } else {
      postings.narrowSpan(docs);
    }
  }

  static void retainPostings(@Nullable Postings postings, DocSet docs) {
    if (postings == null) {
      docs.narrowSpan(0, 0);
    } else {
      postings.retainIn(docs);
    }
  }

  @Override
  Cost getCost() {
    return term instanceof GroupPhrase ? Cost.POSITIONS : Cost.POSTINGS;
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) {
    narrowToPostings(findPostings(context), docs);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) {
    retainPostings(findPostings(context), docs);
  }

  @Override
  void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    Postings found = findPostings(context);
    if (found != null && term instanceof GroupPhrase) {
      super.addMatches(context, candidates, result);
    } else if (found != null) {
      found.addTo(result);
    }
  }

  @Override
  float estimateShare(PlanContext context) {
    Postings postings = findPostings(context);
    return postings == null ? 0 : (float) postings.getDocFreq() / context.segment.getMaxDoc();
  }

  @Override
  float estimateDensity(PlanContext context) {
    Postings postings = findPostings(context);
    return postings == null ? 0 : postings.estimateDensity();
  }

  @Override
  int findDenseBlock(PlanContext context) {
    Postings postings = findPostings(context);
    return postings == null ? 0 : postings.getFirstDoc() >> DocSet.BLOCK_SHIFT;
  }

  @Override
  void findMatches(PlanContext context, DocSet docs) {
    addAllMatches(context, docs);
  }

  @Override
  void addAllMatches(PlanContext context, DocSet result) {
    Postings postings = findPostings(context);
    if (postings != null) {
      postings.addTo(result);
    }
  }

  private @Nullable Postings findPostings(PlanContext context) {
    return term.getPostings(context);
  }
}
