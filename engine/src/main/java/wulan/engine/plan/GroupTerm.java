package wulan.engine.plan;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Postings;
import wulan.engine.index.TermLookup;

/** One term of a query, and its postings in each segment of the plan's shards. */
final class GroupTerm {
  /** Bounds the cache lines that one batch of lookups loads before it uses them. */
  private static final int MAX_LOOKUP_COUNT = 256;

  private final Term term;
  private @Nullable Postings[] postingsBySegment = {};

  GroupTerm(Term term) {
    this.term = term;
  }

  /** Finds all {@code terms} in all {@code segments}, with the cache misses of many overlapped. */
  static void lookUpTerms(
      List<GroupTerm> terms, SearchSegment[] segments, Cancellation cancellation)
      throws IOException {
    int termsPerBatch = Math.max(1, MAX_LOOKUP_COUNT / Math.max(1, segments.length));
    for (int start = 0; start < terms.size(); start += termsPerBatch) {
      List<GroupTerm> batch = terms.subList(start, Math.min(terms.size(), start + termsPerBatch));
      TermLookup[] lookups = new TermLookup[batch.size() * segments.length];
      cancellation.countSteps(lookups.length);
      int index = 0;
      for (GroupTerm term : batch) {
        for (SearchSegment segment : segments) {
          lookups[index++] = segment.getIndex().startLookup(term.term.field(), term.term.bytes());
        }
      }
      for (int step = 0; step < TermLookup.PREFETCH_STEP_COUNT; step++) {
        for (TermLookup lookup : lookups) {
          lookup.prefetchStep(step);
        }
      }
      index = 0;
      for (GroupTerm term : batch) {
        term.postingsBySegment = new Postings[segments.length];
        for (int segment = 0; segment < segments.length; segment++) {
          term.postingsBySegment[segment] = lookups[index++].findPostings();
        }
      }
    }
  }

  Term getTerm() {
    return term;
  }

  /** Returns null if the segment with that {@link PlanContext#segmentIndex} lacks the term. */
  @Nullable Postings getPostings(int segmentIndex) {
    return postingsBySegment[segmentIndex];
  }
}
