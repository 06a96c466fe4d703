package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.ArrayPostings;
import wulan.engine.index.Column;
import wulan.engine.index.FuzzyMatcher.Match;
import wulan.engine.index.Postings;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.index.Workspace;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.SharedFuzzyQuery;
import wulan.engine.store.shared.SharedSnapshot;

/**
 * Expands fuzzy terms once for all shards of a shared index. Each shard keeps its own most similar
 * terms and its own blended document frequency, as if it were searched alone.
 *
 * <p>Lucene's rewrite of a shard's query depends on how many terms that shard has, and it can
 * change how scores are rounded. So this class expands only where the grouping of sums and boosts
 * is the same for any number: in one {@code match} or {@code multi_match} under at most one boost.
 * It leaves any other fuzzy term, whose rewrite then requires the shards. Used once.
 */
final class SharedFuzzyExpander {
  /** A plan leaves twice as many clauses to Lucene. */
  private static final int MAX_TERM_COUNT = 256;

  /** Bounds the heap for the postings of the terms that only some shards expand to. */
  private static final int MAX_COPIED_POSTING_COUNT = 1 << 20;

  private static final Comparator<Match> EXPANSION_ORDER =
      Comparator.comparingDouble(Match::similarity).reversed().thenComparing(Match::term);

  /** {@code slots} expand to the term, and are all that have it if {@code isComplete}. */
  private record Expansion(GroupTerm term, float boost, BitSet slots, boolean isComplete) {}

  /** Where a clause is in a query, from the outside in. */
  private enum Level {
    QUERY,
    FIELD,
    WORD
  }

  private final PlanContext context;
  private final SharedSnapshot snapshot;
  private final SearchSegment[] segments;
  private final Set<Term> expandedTerms = new HashSet<>();
  private long copiedPostingCount;

  /** {@code context} is bound to {@code snapshot}. */
  SharedFuzzyExpander(PlanContext context, SharedSnapshot snapshot) {
    this.context = context;
    this.snapshot = snapshot;
    segments = context.group.getSegments();
  }

  Query expandQuery(Query query) throws IOException {
    return expandClause(query, Level.QUERY, false);
  }

  private Query expandClause(Query query, Level level, boolean isBoosted) throws IOException {
    return switch (query) {
      case SharedFuzzyQuery fuzzy when fuzzy.getBlendedTermCount() > 0 -> expandTerm(fuzzy);
      case Query _ when level == Level.WORD -> query;
      case BoostQuery boosted when !isBoosted ->
          new BoostQuery(expandClause(boosted.getQuery(), level, true), boosted.getBoost());
      case CombinedScoreQuery combined when level == Level.QUERY && combined.keepsAllMatches() ->
          combined.withQuery(expandClause(combined.getQuery(), level, isBoosted));
      case DisjunctionMaxQuery disjunction when level == Level.QUERY -> {
        List<Query> fields = new ArrayList<>();
        for (Query field : disjunction.getDisjuncts()) {
          fields.add(expandClause(field, Level.FIELD, isBoosted));
        }
        yield new DisjunctionMaxQuery(fields, disjunction.getTieBreakerMultiplier());
      }
      case BooleanQuery bool -> expandBoolean(bool, level, isBoosted);
      default -> query;
    };
  }

  /** Expands the only {@code must} clause of a query, or else the words of one field. */
  private Query expandBoolean(BooleanQuery bool, Level level, boolean isBoosted)
      throws IOException {
    int mustCount = MatcherFactory.getClauses(bool, Occur.MUST).size();
    int shouldCount = MatcherFactory.getClauses(bool, Occur.SHOULD).size();
    boolean hasWords = Math.max(mustCount, shouldCount) == bool.clauses().size();
    BooleanQuery.Builder builder =
        new BooleanQuery.Builder().setMinimumNumberShouldMatch(bool.getMinimumNumberShouldMatch());
    for (BooleanClause clause : bool.clauses()) {
      Query query = clause.query();
      if (level == Level.QUERY && mustCount == 1 && clause.occur() == Occur.MUST) {
        query = expandClause(query, level, isBoosted);
      } else if (hasWords) {
        query = expandClause(query, Level.WORD, isBoosted);
      }
      builder.add(query, clause.occur());
    }
    return builder.build();
  }

  private Query expandTerm(SharedFuzzyQuery fuzzy) throws IOException {
    int[] docFreqs = new int[snapshot.getSlotCount()];
    BooleanQuery.Builder builder = new BooleanQuery.Builder();
    for (Expansion expansion : selectExpansions(fuzzy, docFreqs)) {
      int[] termDocFreqs = new int[docFreqs.length];
      Arrays.setAll(termDocFreqs, slot -> expansion.slots.get(slot) ? docFreqs[slot] : 0);
      @Nullable Postings[] postings = new Postings[segments.length];
      for (int index = 0; index < segments.length; index++) {
        Postings all = expansion.term.getPostings(index);
        postings[index] =
            all == null || expansion.isComplete
                ? all
                : restrictPostings(all, segments[index], expansion.slots);
      }
      builder.add(
          new BoostQuery(
              new SharedBlendedTerm(expansion.term, postings, termDocFreqs), expansion.boost),
          Occur.SHOULD);
    }
    return builder.build();
  }

  /** Sets {@code maxDocFreqs} to the highest document frequency among each slot's expansions. */
  private List<Expansion> selectExpansions(SharedFuzzyQuery fuzzy, int[] maxDocFreqs)
      throws IOException {
    List<Match> matches = findMatches(fuzzy);
    List<GroupTerm> terms =
        matches.stream()
            .map(match -> new GroupTerm(new Term(fuzzy.getField(), match.term())))
            .toList();
    GroupTerm.lookUpTerms(terms, segments, context.group.getPrefetcher(), context.cancellation);
    BitSet selectedSlots = snapshot.getSelectedSlots();
    int[] termCounts = new int[maxDocFreqs.length];
    int incompleteSlotCount = selectedSlots.cardinality();
    List<Expansion> expansions = new ArrayList<>();
    for (int i = 0; i < terms.size() && incompleteSlotCount > 0; i++) {
      int[] docFreqs = SharedTermWeight.countLiveDocs(context, terms.get(i), maxDocFreqs.length);
      BitSet slots = new BitSet();
      boolean isComplete = true;
      for (int slot = selectedSlots.nextSetBit(0);
          slot >= 0;
          slot = selectedSlots.nextSetBit(slot + 1)) {
        if (termCounts[slot] == fuzzy.getBlendedTermCount()) {
          isComplete &= docFreqs[slot] == 0;
        } else if (docFreqs[slot] > 0) {
          slots.set(slot);
          maxDocFreqs[slot] = Math.max(maxDocFreqs[slot], docFreqs[slot]);
          incompleteSlotCount -= ++termCounts[slot] == fuzzy.getBlendedTermCount() ? 1 : 0;
        }
      }
      if (!slots.isEmpty()) {
        // Lucene merges the equal terms of two clauses in the shards where their frequencies agree.
        if (!expandedTerms.add(terms.get(i).getTerm()) || expandedTerms.size() > MAX_TERM_COUNT) {
          throw new ShardRequiredException("repeated or numerous expansions of fuzzy terms");
        }
        expansions.add(
            new Expansion(
                terms.get(i), Math.max(0, matches.get(i).similarity()), slots, isComplete));
      }
    }
    return expansions;
  }

  /** Returns the similar terms of all segments in the order in which a shard selects them. */
  private List<Match> findMatches(SharedFuzzyQuery fuzzy) throws IOException {
    Set<Match> matches = new TreeSet<>(EXPANSION_ORDER);
    for (SearchSegment segment : segments) {
      Terms terms = segment.getIndex().findTerms(fuzzy.getField());
      List<Match> segmentMatches = terms == null ? List.of() : fuzzy.findSimilarTerms(terms);
      if (segmentMatches == null) {
        throw new ShardRequiredException("the automata of a fuzzy term");
      }
      matches.addAll(segmentMatches);
    }
    return List.copyOf(matches);
  }

  /** Returns the postings of {@code slots}, or null if there are none. */
  private @Nullable Postings restrictPostings(Postings all, SearchSegment segment, BitSet slots) {
    copiedPostingCount += all.getDocFreq();
    if (copiedPostingCount > MAX_COPIED_POSTING_COUNT) {
      throw new ShardRequiredException("frequent expansions that differ between shards");
    }
    Column slotColumn = requireNonNull(segment.findSharedView()).getSlots();
    Workspace.Batch batch = context.workspace.acquireBatch();
    int[] docs = batch.integers;
    // Pairs of a document and its frequency.
    int[] entries = {};
    int length = 0;
    for (int doc = 0, count; doc <= all.getLastDoc(); doc = docs[count - 1] + 1) {
      count = all.readDocs(doc, docs);
      context.cancellation.countSteps(count);
      slotColumn.readValues(docs, count, batch.words);
      all.readFrequencies(docs, count, batch.indexes);
      entries = ArrayUtil.grow(entries, length + 2 * count);
      for (int i = 0; i < count; i++) {
        entries[length] = docs[i];
        entries[length + 1] = batch.indexes[i];
        length += slots.get((int) batch.words[i]) ? 2 : 0;
      }
    }
    context.workspace.returnBatch(batch);
    return length == 0 ? null : createPostings(entries, length, all.getBestImpacts());
  }

  private static Postings createPostings(int[] entries, int length, int[] bestImpacts) {
    return new ArrayPostings(entries, 0, length, 2, null) {
      @Override
      protected int getFrequency(int index) {
        return entries[index + 1];
      }

      @Override
      public int[] getBestImpacts() {
        return bestImpacts;
      }
    };
  }
}
