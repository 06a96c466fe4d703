package wulan.engine.plan;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Postings;
import wulan.engine.index.UnionPostings;

/** Terms of one field that score as one term. Their postings are the union of the terms'. */
final class GroupSynonyms implements GroupPostings {
  private final List<GroupTerm> terms;
  private final IdentityHashMap<SearchSegment, Postings> postingsBySegment =
      new IdentityHashMap<>();

  GroupSynonyms(List<GroupTerm> terms) {
    this.terms = terms;
  }

  @Override
  public @Nullable Postings getPostings(PlanContext context) {
    Postings union = postingsBySegment.get(context.segment);
    if (union != null) {
      return union;
    }
    List<Postings> postings = new ArrayList<>(terms.size());
    for (GroupTerm term : terms) {
      Postings termPostings = term.getPostings(context);
      if (termPostings != null) {
        postings.add(termPostings);
      }
    }
    if (postings.isEmpty()) {
      return null;
    }
    union = postings.size() == 1 ? postings.getFirst() : new UnionPostings(postings);
    postingsBySegment.put(context.segment, union);
    return union;
  }

  @Override
  public List<GroupTerm> listTerms() {
    return terms;
  }
}
