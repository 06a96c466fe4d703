package wulan.engine.percolate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Percolate;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Cancellation;
import wulan.engine.index.IdentityQuery;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.percolate.PercolatedDocuments.Matches;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.runtime.WulanException;
import wulan.state.mapping.TypeVariant;

/**
 * Matches the saved searches that match one of its documents, with the highest score that they give
 * one. Each candidate is compiled by the {@link QueryCompiler} and run on the documents.
 * Thread-safe.
 */
public final class PercolateQuery extends IdentityQuery {
  /** Above the cost of every other clause, which can exclude a saved search that fails. */
  private static final float MATCH_COST = 1e7f;

  private final Percolate request;
  private final SavedQueryFields fields;
  private final PercolatedDocuments documents;
  private final List<DocumentFeatures> features;

  /** A search can ask for a segment's scorer once for each range of documents, or for each hit. */
  private final Map<SegmentIndex, FixedBitSet> candidatesBySegment = new ConcurrentHashMap<>();

  /** Throws a 400 if the field is no {@code percolator}, or if a document could not be indexed. */
  public PercolateQuery(Percolate request, IndexSchema schema, long nowMillis) {
    SchemaField field = schema.findField(request.field());
    if (field == null) {
      throw WulanException.createIllegalArgument("field [" + request.field() + "] does not exist");
    } else if (field.getMapping().findVariant() != TypeVariant.PERCOLATOR) {
      throw WulanException.createIllegalArgument(
          "expected field [%s] to be of type [percolator], but is of type [%s]"
              .formatted(request.field(), field.getMapping().getTypeName()));
    }
    this.request = request;
    fields = new SavedQueryFields(field.getPath());
    try {
      documents = new PercolatedDocuments(request.documents(), schema, nowMillis);
      features = documents.readFeatures();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  Percolate getRequest() {
    return request;
  }

  PercolatedDocuments getDocuments() {
    return documents;
  }

  /** Returns the saved search of {@code doc}, or null if it has none. */
  @Nullable SavedQuery findSavedQuery(LeafReaderContext leaf, int doc) throws IOException {
    SortedSetDocValues chunks = DocValues.getSortedSet(leaf.reader(), fields.getJson());
    return chunks.advanceExact(doc) ? SavedQueryFields.readQuery(chunks) : null;
  }

  /** A failure names the saved search, because it fails every percolation until it is removed. */
  private Matches verifyCandidate(LeafReaderContext leaf, int doc, boolean scored)
      throws IOException {
    Cancellation.getCurrent().checkNow();
    try {
      SavedQuery saved = findSavedQuery(leaf, doc);
      return saved == null ? Matches.NONE : documents.findMatches(saved, scored);
    } catch (WulanException failure) {
      if (!failure.getKind().isRequestError()) {
        throw failure;
      }
      throw WulanException.createIllegalArgument(
              "the saved search [%s] failed; correct or delete it: %s"
                  .formatted(findId(leaf, doc), failure.getFailure().reason()))
          .getFailure()
          .withCause(failure.getFailure())
          .toException();
    }
  }

  private static String findId(LeafReaderContext leaf, int doc) throws IOException {
    TermsEnum ids = Terms.getTerms(leaf.reader(), MetaFields.ID).iterator();
    for (BytesRef id = ids.next(); id != null; id = ids.next()) {
      if (ids.postings(null, PostingsEnum.NONE).advance(doc) == doc) {
        return id.utf8ToString();
      }
    }
    throw new IllegalStateException("document " + doc + " has no ID");
  }

  private FixedBitSet getCandidates(LeafReaderContext leaf) throws IOException {
    SegmentIndex segment = SegmentReader.getIndex(leaf);
    FixedBitSet candidates = candidatesBySegment.get(segment);
    if (candidates == null) {
      candidates =
          new CandidateSelector(fields, leaf).selectCandidates(features, documents.getSignatures());
      candidatesBySegment.put(segment, candidates);
    }
    return candidates;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new Weight(this) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        return new DefaultScorerSupplier(new CandidateScorer(leaf, scoreMode.needsScores(), boost));
      }

      @Override
      public Explanation explain(LeafReaderContext leaf, int doc) throws IOException {
        Matches matches = verifyCandidate(leaf, doc, true);
        return matches.slots().isEmpty()
            ? Explanation.noMatch("the saved search matches no document")
            : Explanation.match(
                boost * matches.maxScore(),
                "the saved search matches the documents " + matches.slots());
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  private final class CandidateScorer extends Scorer {
    private final TwoPhaseIterator matches;
    private float score;

    CandidateScorer(LeafReaderContext leaf, boolean scored, float boost) throws IOException {
      FixedBitSet candidates = getCandidates(leaf);
      Bits liveDocs = leaf.reader().getLiveDocs();
      matches =
          new TwoPhaseIterator(
              new BitSetIterator(candidates, candidates.approximateCardinality())) {
            @Override
            public boolean matches() throws IOException {
              int doc = approximation.docID();
              if (liveDocs != null && !liveDocs.get(doc)) {
                return false;
              }
              Matches found = verifyCandidate(leaf, doc, scored);
              score = boost * found.maxScore();
              return !found.slots().isEmpty();
            }

            @Override
            public float matchCost() {
              return MATCH_COST;
            }
          };
    }

    @Override
    public TwoPhaseIterator twoPhaseIterator() {
      return matches;
    }

    @Override
    public DocIdSetIterator iterator() {
      return TwoPhaseIterator.asDocIdSetIterator(matches);
    }

    @Override
    public int docID() {
      return matches.approximation().docID();
    }

    @Override
    public float score() {
      return score;
    }

    @Override
    public float getMaxScore(int upTo) {
      return Float.POSITIVE_INFINITY;
    }
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return "percolate(" + fields.path() + ")";
  }
}
