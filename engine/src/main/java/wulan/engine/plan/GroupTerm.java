package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;

/** One term of a query, and its postings in each segment of the plan's shards. */
final class GroupTerm implements GroupPostings {
  /** Bounds the cache lines that one batch of lookups loads before it uses them. */
  private static final int MAX_LOOKUP_COUNT = 256;

  private final Term term;
  private @Nullable Postings[] postingsBySegment = {};

  /** The segments whose postings the current lookup has taken from a row. */
  private boolean[] isKnown = {};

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
    terms.forEach(term -> term.resetPostings(segments.length));
    lookUpUnknown(terms, segments, prefetcher, cancellation);
  }

  private static void lookUpUnknown(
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

  /** As {@link #lookUpTerms} for a whole group, and takes what it can from {@link PostingsRows}. */
  static void lookUpInGroup(List<GroupTerm> terms, SearchGroup group, Cancellation cancellation)
      throws IOException {
    long[] fileIds = group.getFileIds();
    if (fileIds.length == 0) {
      return;
    }
    // The oldest file of the first shard rarely changes.
    int groupHash = 31 * Long.hashCode(fileIds[0]) + group.getShardCount();
    List<GroupTerm> incompleteTerms = new ArrayList<>();
    for (GroupTerm term : terms) {
      if (!term.copyRow(PostingsRows.SHARED.findRow(term.term, groupHash), fileIds)) {
        incompleteTerms.add(term);
      }
    }
    lookUpUnknown(terms, group.getSegments(), group.getPrefetcher(), cancellation);
    for (GroupTerm term : incompleteTerms) {
      PostingsRows.SHARED.offerRow(term.term, groupHash, fileIds, term.postingsBySegment);
    }
  }

  /**
   * Starts a lookup with the postings of {@code row}; returns whether it had those of every file.
   */
  private boolean copyRow(PostingsRows.@Nullable Row row, long[] fileIds) {
    resetPostings(fileIds.length);
    boolean isComplete = true;
    for (int segment = 0, expectedIndex = 0; segment < fileIds.length; segment++) {
      int index = row == null ? -1 : row.findFile(fileIds[segment], expectedIndex);
      if (row != null && index >= 0) {
        postingsBySegment[segment] = row.postings()[index];
        isKnown[segment] = true;
        expectedIndex = index + 1;
      } else {
        isComplete &= fileIds[segment] == SegmentIndex.NO_FILE_ID;
      }
    }
    return isComplete;
  }

  private void resetPostings(int segmentCount) {
    postingsBySegment = new Postings[segmentCount];
    isKnown = new boolean[segmentCount];
  }

  private static void lookUpBatch(
      GroupTerm[] terms, SearchSegment[] segments, Prefetcher prefetcher) throws IOException {
    // Neighbors are of one segment, so that the type of the next lookup is predictable.
    List<TermLookup> lookups = new ArrayList<>(terms.length * segments.length);
    for (int segment = 0; segment < segments.length; segment++) {
      for (GroupTerm term : terms) {
        if (!term.isKnown[segment]) {
          lookups.add(
              segments[segment].getIndex().startLookup(term.term.field(), term.term.bytes()));
        }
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
    int index = 0;
    for (int segment = 0; segment < segments.length; segment++) {
      for (GroupTerm term : terms) {
        if (!term.isKnown[segment]) {
          term.postingsBySegment[segment] = lookups.get(index++).findPostings();
        }
        Postings postings = term.postingsBySegment[segment];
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
