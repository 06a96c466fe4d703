package wulan.engine.search;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.LivePostings;
import wulan.engine.plan.ColumnWeight;
import wulan.engine.query.BlendedTerm;
import wulan.engine.query.KnnQuery;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ScoreStatistics.FieldCounts;
import wulan.engineapi.search.ScoreStatistics.FieldTerm;
import wulan.engineapi.search.ScoreStatistics.TermCounts;
import wulan.runtime.WulanException;

/** The searcher of one shard. It scores with given statistics, or records the shard's own. */
sealed class StatisticsSearcher extends IndexSearcher
    implements ColumnQuery.Evaluator, BlendedTerm.StatisticsSource, KnnQuery.Evaluator
    permits SharedSearcher {
  private static final ScopedValue<Boolean> IS_EXPLAINING = ScopedValue.newInstance();

  private final IndexSchema schema;
  private final @Nullable ScoreStatistics globalStatistics;
  private @Nullable ScoreStatistics recordedStatistics;
  private boolean countsLivePostings;
  private @Nullable ShardSnapshot snapshot;

  /** Creates a searcher that also evaluates {@code knn} queries. */
  StatisticsSearcher(
      ShardSnapshot snapshot, @Nullable ScoreStatistics globalStatistics, IndexSchema schema) {
    this(snapshot.getReader(), globalStatistics, schema);
    this.snapshot = snapshot;
  }

  StatisticsSearcher(
      IndexReader reader, @Nullable ScoreStatistics globalStatistics, IndexSchema schema) {
    super(reader);
    this.schema = schema;
    setSimilarity(schema.getSimilarities());
    this.globalStatistics = globalStatistics;
    setQueryCache(null);
  }

  /**
   * Returns this shard's statistics of the fields and terms that {@code query} scores with.
   *
   * @param newCountsLivePostings whether those on which no score depends are exact too
   */
  ScoreStatistics collectStatistics(Query query, boolean newCountsLivePostings) throws IOException {
    countsLivePostings = newCountsLivePostings;
    ScoreStatistics statistics = new ScoreStatistics(new LinkedHashMap<>(), new LinkedHashMap<>());
    recordedStatistics = statistics;
    Query rewritten = rewrite(query);
    createWeight(rewritten, ScoreMode.COMPLETE, 1);
    // The rewrite drops the clauses that match nothing on this shard, but other shards score with
    // their fields and terms.
    ScoringTermCollector collector = new ScoringTermCollector();
    query.visit(collector);
    for (String field : collector.fields) {
      collectionStatistics(field);
    }
    for (Term term : collector.terms) {
      int docFreq =
          statistics.terms().containsKey(toKey(term)) ? 0 : getIndexReader().docFreq(term);
      if (docFreq > 0) {
        termStatistics(term, docFreq, getIndexReader().totalTermFreq(term));
      }
    }
    return statistics;
  }

  @Override
  public boolean usesGlobalStatistics() {
    return globalStatistics != null || recordedStatistics != null;
  }

  @Override
  public Query findNeighbors(KnnQuery query) throws IOException {
    if (snapshot == null) {
      throw WulanException.createIllegalArgument("[knn] is not supported in this context");
    }
    return KnnExecutor.searchShard(query, snapshot, schema);
  }

  @Override
  public Explanation explain(Query query, int doc) throws IOException {
    return ScopedValue.where(IS_EXPLAINING, true).call(() -> super.explain(query, doc));
  }

  @Override
  public Weight createWeight(Query query, ScoreMode scoreMode, float boost) throws IOException {
    Weight weight = super.createWeight(query, scoreMode, boost);
    return query instanceof BooleanQuery && IS_EXPLAINING.isBound()
        ? new GuardedBooleanWeight(weight)
        : weight;
  }

  @Override
  public Weight createColumnWeight(ColumnQuery query, ScoreMode scoreMode, float boost) {
    return new ColumnWeight(query, this, scoreMode, boost);
  }

  @Override
  public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq)
      throws IOException {
    String clauseId = BlendedTerm.findCurrentClauseId();
    if (recordedStatistics != null && clauseId != null) {
      IndexReader reader = getIndexReader();
      recordedStatistics.recordBlendedTerm(
          toKey(term),
          new TermCounts(reader.docFreq(term), reader.totalTermFreq(term)),
          clauseId,
          new TermCounts(docFreq, totalTermFreq));
    } else if (recordedStatistics != null) {
      long occurrenceCount =
          countsLivePostings
              ? LivePostings.countOccurrences(getIndexReader(), term)
              : totalTermFreq;
      recordedStatistics.recordTerm(toKey(term), new TermCounts(docFreq, occurrenceCount));
    }
    TermCounts counts =
        globalStatistics == null ? null : globalStatistics.findCounts(toKey(term), clauseId);
    return counts == null
        ? super.termStatistics(term, docFreq, totalTermFreq)
        : new TermStatistics(
            term.bytes(), counts.docFreq(), Math.max(counts.docFreq(), counts.totalTermFreq()));
  }

  @Override
  public @Nullable CollectionStatistics collectionStatistics(String field) throws IOException {
    FieldCounts counts = globalStatistics == null ? null : globalStatistics.fields().get(field);
    if (counts != null) {
      return new CollectionStatistics(
          field,
          counts.maxDoc(),
          counts.docCount(),
          counts.sumTotalTermFreq(),
          counts.sumDocFreq());
    }
    CollectionStatistics local = super.collectionStatistics(field);
    if (recordedStatistics != null
        && local != null
        && !recordedStatistics.fields().containsKey(field)) {
      long postingCount =
          countsLivePostings
              ? LivePostings.countPostings(getIndexReader(), field)
              : local.sumDocFreq();
      recordedStatistics
          .fields()
          .put(
              field,
              new FieldCounts(
                  local.maxDoc(), local.docCount(), local.sumTotalTermFreq(), postingCount));
    }
    return local;
  }

  private static FieldTerm toKey(Term term) {
    BytesRef bytes = term.bytes();
    return FieldTerm.createTerm(term.field(), bytes.bytes, bytes.offset, bytes.length);
  }

  /** Finds the fields and terms of the clauses that contribute to scores. */
  private static final class ScoringTermCollector extends QueryVisitor {
    final Set<String> fields = new LinkedHashSet<>();
    final Set<Term> terms = new LinkedHashSet<>();

    @Override
    public boolean acceptField(String field) {
      fields.add(field);
      return true;
    }

    @Override
    public void consumeTerms(Query query, Term... queryTerms) {
      terms.addAll(Arrays.asList(queryTerms));
    }

    @Override
    public QueryVisitor getSubVisitor(Occur occur, Query parent) {
      return occur == Occur.MUST || occur == Occur.SHOULD ? this : EMPTY_VISITOR;
    }
  }
}
