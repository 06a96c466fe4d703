package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.query.ShortPrefixQuery;

/**
 * Matches a pattern or a large set of terms. It finds a segment's matches when the plan first has
 * candidates there, and keeps them for the rest of the search.
 */
final class TermUnionFilter extends Matcher {
  /**
   * The matches in the blocks {@code [start, end)}, of whose documents they are {@code share}.
   *
   * @param words the words from {@code firstBlock} on; the other blocks have no match
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Union(int start, int end, int firstBlock, long[] words, float share) {}

  /** Looking a term up again costs less than iterating over this many postings. */
  private static final int MAX_ITERATED_DOC_COUNT = 64;

  private final MultiTermQuery query;
  private final List<GroupTerm> listedTerms = new ArrayList<>();
  private @Nullable Union[] unionsBySegment = {};
  private @Nullable SearchGroup group;

  TermUnionFilter(MultiTermQuery query) {
    this.query = query;
  }

  @Override
  Cost getCost() {
    // A pattern can scan a whole dictionary, which an earlier clause without a match avoids.
    return query instanceof ShortPrefixQuery ? Cost.POINTS : Cost.RANGE;
  }

  @Override
  float estimateShare(PlanContext context) {
    Union union = findUnion(context);
    return union == null ? 1 : union.share;
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    if (!docs.trimSpan()) {
      return;
    }
    Union union = findUnion(context);
    if (union == null || docs.getStart() < union.start || docs.getEnd() > union.end) {
      boolean isInSpan =
          union == null
              && context.spanSegment == context.segment
              && docs.getStart() >= context.spanStart
              && docs.getEnd() <= context.spanEnd;
      union =
          isInSpan
              ? computeUnion(context, context.spanStart, context.spanEnd)
              : computeUnion(context, 0, DocSet.countBlocks(context.segment.getMaxDoc()));
      unionsBySegment[context.segmentIndex] = union;
    }
    docs.intersectWords(union.words, union.firstBlock);
  }

  private @Nullable Union findUnion(PlanContext context) {
    if (group != context.group) {
      group = context.group;
      unionsBySegment = new Union[group.getSegments().length];
    }
    return unionsBySegment[context.segmentIndex];
  }

  private Union computeUnion(PlanContext context, int start, int end) throws IOException {
    DocSet matches = context.workspace.acquireSet();
    matches.resetSpan(start, end);
    if (query instanceof TermInSetQuery termSet) {
      addListedTerms(context, termSet, matches);
    } else if (query instanceof ShortPrefixQuery prefix
        && context.segment.getIndex().findTerms(query.getField()) instanceof FieldTerms terms) {
      terms.visitPrefix(prefix.getPrefix(), postings -> addPostings(context, postings, matches));
    } else {
      addMatchingTerms(context, matches);
    }
    matches.trimSpan();
    Union union =
        new Union(
            start,
            end,
            matches.getStart(),
            Arrays.copyOfRange(matches.getShrinkableWords(), matches.getStart(), matches.getEnd()),
            (float) matches.countDocs() / DocSet.BLOCK_SIZE / (end - start));
    context.workspace.returnSet(matches);
    return union;
  }

  private void addListedTerms(PlanContext context, TermInSetQuery termSet, DocSet matches)
      throws IOException {
    if (listedTerms.isEmpty()) {
      BytesRefIterator terms = termSet.getBytesRefIterator();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        listedTerms.add(new GroupTerm(new Term(query.getField(), term)));
      }
    }
    GroupTerm.lookUpTerms(
        listedTerms,
        new SearchSegment[] {context.segment},
        context.group.getPrefetcher(),
        context.cancellation);
    for (GroupTerm term : listedTerms) {
      addPostings(context, term.getPostings(0), matches);
    }
  }

  private void addMatchingTerms(PlanContext context, DocSet matches) throws IOException {
    SegmentIndex index = context.segment.getIndex();
    Terms terms = index.findTerms(query.getField());
    TermsEnum matchingTerms = terms == null ? TermsEnum.EMPTY : query.getTermsEnum(terms);
    for (BytesRef term = matchingTerms.next(); term != null; term = matchingTerms.next()) {
      if (matchingTerms.docFreq() > MAX_ITERATED_DOC_COUNT) {
        addPostings(context, index.findPostings(query.getField(), term), matches);
        continue;
      }
      PostingsEnum postings = matchingTerms.postings(null, PostingsEnum.NONE);
      while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        int block = postings.docID() >> DocSet.BLOCK_SHIFT;
        if (block >= matches.getStart() && block < matches.getEnd()) {
          matches.addDoc(postings.docID());
        }
      }
    }
  }

  private static void addPostings(
      PlanContext context, @Nullable Postings postings, DocSet matches) {
    if (postings != null) {
      context.cancellation.countSteps(1 + postings.getDocFreq() / DocSet.BLOCK_SIZE);
      postings.addTo(matches);
    }
  }
}
