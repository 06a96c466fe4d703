package wulan.engine.plan;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.PhrasePostings;
import wulan.engine.index.Postings;

/** A phrase without slop. Its postings are computed from those of its terms. */
final class GroupPhrase implements GroupPostings {
  private final List<GroupTerm> terms;
  private final int[] positions;
  private final IdentityHashMap<SearchSegment, PhrasePostings> postingsBySegment =
      new IdentityHashMap<>();

  /** {@code terms} are in the order of their {@code positions}. */
  GroupPhrase(List<GroupTerm> terms, int[] positions) {
    this.terms = terms;
    this.positions = positions;
  }

  @Override
  public @Nullable Postings getPostings(PlanContext context) {
    PhrasePostings phrase = postingsBySegment.get(context.segment);
    if (phrase == null) {
      List<Postings> postings = new ArrayList<>(terms.size());
      for (GroupTerm term : terms) {
        Postings termPostings = term.getPostings(context);
        if (termPostings == null) {
          return null;
        }
        postings.add(termPostings);
      }
      SchemaField field = context.schema.findField(terms.getFirst().getTerm().field());
      phrase =
          new PhrasePostings(
              postings,
              positions,
              field != null && field.getIndexAnalyzer().hasDistinctPositions());
      postingsBySegment.put(context.segment, phrase);
    }
    return phrase;
  }

  @Override
  public List<GroupTerm> listTerms() {
    return terms;
  }
}
