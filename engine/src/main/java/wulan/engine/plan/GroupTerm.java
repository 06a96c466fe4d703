package wulan.engine.plan;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.TermLookup;

/** One term of a query, and its postings in each segment of the plan's shards. */
final class GroupTerm implements GroupPostings {
  /** Bounds the cache lines that one batch of lookups loads before it uses them. */
  private static final int MAX_LOOKUP_COUNT = 256;

  private final Term term;
  private @Nullable Postings[] postingsBySegment = {};

  GroupTerm(Term term) {
    this.term = term;
  }

  /** Finds all {@code terms} in all segments, with the cache misses of many overlapped. */
  static void lookUpTerms(
      List<GroupTerm> terms,
      SearchSegment[] segments,
      Prefetcher prefetcher,
      Cancellation cancellation)
      throws IOException {
    int segmentCount = segments.length;
    int termsPerBatch = Math.max(1, MAX_LOOKUP_COUNT / Math.max(1, segmentCount));
    for (int start = 0; start < terms.size(); start += termsPerBatch) {
      GroupTerm[] batch =
          terms
              .subList(start, Math.min(terms.size(), start + termsPerBatch))
              .toArray(new GroupTerm[0]);
      cancellation.countSteps(batch.length * segmentCount);
      lookUpBatch(batch, segments, prefetcher);
    }
  }

  private static void lookUpBatch(
      GroupTerm[] terms, SearchSegment[] segments, Prefetcher prefetcher) throws IOException {
    // Neighbors are of one segment, so that the type of the next lookup is predictable.
    TermLookup[] lookups = new TermLookup[terms.length * segments.length];
    int index = 0;
    for (SearchSegment segment : segments) {
      for (GroupTerm term : terms) {
        lookups[index++] = segment.getIndex().startLookup(term.term.field(), term.term.bytes());
      }
    }
    for (TermLookup lookup : lookups) {
      lookup.prefetchDictionary(prefetcher);
    }
    for (TermLookup lookup : lookups) {
      lookup.prefetchSlot(prefetcher);
    }
    prefetcher.loadLines();
    for (TermLookup lookup : lookups) {
      lookup.prefetchEntry(prefetcher);
    }
    prefetcher.loadLines();
    for (GroupTerm term : terms) {
      term.postingsBySegment = new Postings[segments.length];
    }
    index = 0;
    for (int segment = 0; segment < segments.length; segment++) {
      for (GroupTerm term : terms) {
        Postings postings = lookups[index++].findPostings();
        term.postingsBySegment[segment] = postings;
        if (postings != null) {
          postings.prefetchPostings(prefetcher);
        }
      }
    }
    prefetcher.loadLines();
  }

  Term getTerm() {
    return term;
  }

  /** Returns null if the segment with that {@link PlanContext#segmentIndex} lacks the term. */
  @Nullable Postings getPostings(int segmentIndex) {
    return postingsBySegment[segmentIndex];
  }

  @Override
  public @Nullable Postings getPostings(PlanContext context) {
    return getPostings(context.segmentIndex);
  }

  @Override
  public List<GroupTerm> listTerms() {
    return List.of(this);
  }
}
