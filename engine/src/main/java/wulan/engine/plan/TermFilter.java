package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;

/** Matches the documents that have a term. */
final class TermFilter extends Matcher {
  private final Term term;

  /** The segment that {@link #postings} belong to. */
  private @Nullable SearchSegment segment;

  private @Nullable Postings postings;

  TermFilter(Term term) {
    this.term = term;
  }

  /** Removes from the span of {@code docs} the blocks before and after {@code postings}. */
  static void narrowToPostings(@Nullable Postings postings, DocSet docs) {
    if (postings == null) {
      docs.narrowSpan(0, 0);
    } else {
      docs.narrowSpan(
          postings.getFirstDoc() >> DocSet.BLOCK_SHIFT,
          (postings.getLastDoc() >> DocSet.BLOCK_SHIFT) + 1);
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
    return Cost.POSTINGS;
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    narrowToPostings(findPostings(context), docs);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    retainPostings(findPostings(context), docs);
  }

  @Override
  void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    Postings found = findPostings(context);
    if (found != null) {
      found.addTo(result);
    }
  }

  private @Nullable Postings findPostings(PlanContext context) throws IOException {
    if (segment != context.segment) {
      postings = context.segment.getIndex().findPostings(term.field(), term.bytes());
      segment = context.segment;
    }
    return postings;
  }
}
