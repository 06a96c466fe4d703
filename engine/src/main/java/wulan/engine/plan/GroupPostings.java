package wulan.engine.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Postings;

/**
 * A term, a phrase or synonyms of one field, and its postings in each segment of the plan's shards.
 */
sealed interface GroupPostings permits GroupTerm, GroupPhrase, GroupSynonyms, SharedBlendedTerm {
  /** Returns null if the context's segment certainly has no match. */
  @Nullable Postings getPostings(PlanContext context);

  /** Returns the terms whose document frequencies determine the weight. */
  List<GroupTerm> listTerms();
}
