package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import wulan.api.query.MatchOptions;

/** Analyzes text into a query on several fields with one analyzer, as if they were one field. */
final class CrossFieldMatch extends FieldMatch {
  private final List<BoostedField> fields;
  private final float tieBreaker;
  private final boolean lenient;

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
  }

  @Override
  Query createTermQuery(Term term) {
    return blendTerms(List.of(term.bytes()));
  }

  @Override
  protected Query newSynonymQuery(String path, TermAndBoost[] terms) {
    compilation.countLeaf();
    return blendTerms(Arrays.stream(terms).map(TermAndBoost::term).toList());
  }

  @Override
  protected Query analyzePhrase(String path, TokenStream stream, int slop) throws IOException {
    List<Query> disjuncts = new ArrayList<>();
    // The stream of one path through a token graph cannot be reset, so its tokens are cached.
    TokenStream cached = new org.apache.lucene.analysis.CachingTokenFilter(stream);
    for (BoostedField boosted : fields) {
      compilation.countLeaf();
      disjuncts.add(
          Compilation.applyBoost(
              Phrases.createPhraseQuery(boosted.field(), cached, slop, 0), boosted.boost()));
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
                () -> compilation.values.createTermQuery(boosted.field(), value.utf8ToString()));
        if (query instanceof org.apache.lucene.search.TermQuery termQuery) {
          terms.add(new CrossFieldTermQuery.BoostedTerm(termQuery.getTerm(), boosted.boost()));
        } else {
          disjuncts.add(Compilation.applyBoost(requireNonNull(query), boosted.boost()));
        }
      }
    }
    if (!terms.isEmpty()) {
      disjuncts.add(new CrossFieldTermQuery(terms, tieBreaker));
    }
    return disjuncts.size() == 1 ? disjuncts.getFirst() : new DisjunctionMaxQuery(disjuncts, 0);
  }
}
