package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.index.Term;
import wulan.engine.column.TermPostings;

/** Matches the documents that have a term. */
final class TermFilter extends Matcher {
  private final TermPostings.Key key;

  TermFilter(Term term) {
    key = new TermPostings.Key(term, false);
  }

  @Override
  Cost getCost() {
    return Cost.POSTINGS;
  }

  @Override
  void retainMatches(PlanContext context, long[] docs) throws IOException {
    context.segment.getValue(key).retainIn(docs, context.wordCount);
  }

  @Override
  void addMatches(PlanContext context, long[] candidates, long[] result) throws IOException {
    context.segment.getValue(key).addTo(result, context.wordCount);
  }
}
