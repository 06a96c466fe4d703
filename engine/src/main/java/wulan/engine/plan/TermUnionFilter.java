package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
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
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;

/**
 * Matches a pattern or a large set of terms. It finds a segment's matches when the plan first has
 * candidates there, and keeps them for the rest of the search.
 */
final class TermUnionFilter extends Matcher {
  /** Looking a term up again costs less than iterating over this many postings. */
  private static final int MAX_ITERATED_DOC_COUNT = 64;

  private final MultiTermQuery query;
  private final List<GroupTerm> listedTerms = new ArrayList<>();
  private final IdentityHashMap<SearchSegment, DocSet> matchesBySegment = new IdentityHashMap<>();
  private @Nullable SearchGroup group;

  TermUnionFilter(MultiTermQuery query) {
    this.query = query;
  }

  @Override
  Cost getCost() {
    return Cost.RANGE;
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    if (group != context.group) {
      group = context.group;
      matchesBySegment.clear();
    }
    DocSet matches = matchesBySegment.get(context.segment);
    if (matches == null && docs.trimSpan()) {
      matches = new DocSet();
      matches.resetSpan(0, DocSet.countBlocks(context.segment.getMaxDoc()));
      if (query instanceof TermInSetQuery termSet) {
        addListedTerms(context, termSet, matches);
      } else {
        addMatchingTerms(context, matches);
      }
      matches.trimSpan();
      matchesBySegment.put(context.segment, matches);
    }
    if (matches != null) {
      docs.intersectSet(matches);
    }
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
        matches.addDoc(postings.docID());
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
