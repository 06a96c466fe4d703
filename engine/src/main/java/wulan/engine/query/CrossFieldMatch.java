package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;

/** Analyzes text into a query on several fields with one analyzer, as if they were one field. */
final class CrossFieldMatch extends FieldMatch {
  private final List<BoostedField> fields;
  private final float tieBreaker;
  private final boolean lenient;
  private final @Nullable String analyzerName;

  CrossFieldMatch(
      Compilation compilation,
      List<BoostedField> fields,
      MatchOptions options,
      boolean lenient,
      float tieBreaker) {
    super(compilation, fields.getFirst().field(), options, lenient);
    this.fields = fields;
    this.tieBreaker = tieBreaker;
    this.lenient = lenient;
    analyzerName = options.analyzer();
  }

  @Override
  Query createTermQuery(BytesRef term) {
    return blendTerms(List.of(term));
  }

  @Override
  Query createSynonymQuery(List<BytesRef> terms) {
    return blendTerms(terms);
  }

  @Override
  Query createSynonymPhraseQuery(
      NavigableMap<Integer, List<BytesRef>> termsByPosition, int expansionCount) {
    List<Query> disjuncts = new ArrayList<>();
    for (BoostedField boosted : fields) {
      compilation.countLeaf();
      disjuncts.add(
          Compilation.applyBoost(
              Phrases.createPhraseQuery(boosted.field(), termsByPosition, 0, expansionCount),
              boosted.boost()));
    }
    return new DisjunctionMaxQuery(disjuncts, tieBreaker);
  }

  private Query blendTerms(List<BytesRef> values) {
    List<Query> disjuncts = new ArrayList<>();
    List<CrossFieldTermQuery.BoostedTerm> terms = new ArrayList<>();
    for (BytesRef value : values) {
      for (BoostedField boosted : fields) {
        Query query =
            createLeniently(
                lenient,
                () ->
                    compilation.adaptToLevel(
                        boosted.field(),
                        compilation.values.createTermQuery(boosted.field(), value.utf8ToString())));
        if (query instanceof org.apache.lucene.search.TermQuery termQuery) {
          terms.add(new CrossFieldTermQuery.BoostedTerm(termQuery.getTerm(), boosted.boost()));
        } else {
          disjuncts.add(Compilation.applyBoost(requireNonNull(query), boosted.boost()));
        }
      }
    }
    if (!terms.isEmpty()) {
      CrossFieldTermQuery.Clause clause =
          new CrossFieldTermQuery.Clause(
              fields.getFirst().requestedPatterns(),
              analyzerName,
              values.stream().map(BytesRef::utf8ToString).toList());
      disjuncts.add(new CrossFieldTermQuery(terms, tieBreaker, clause));
    }
    return disjuncts.size() == 1
        ? disjuncts.getFirst()
        : new DisjunctionMaxQuery(disjuncts, tieBreaker);
  }
}
