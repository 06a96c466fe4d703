package wulan.engine.search;

import java.io.IOException;
import java.util.LinkedHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.ScoreStatistics;
import wulan.coordinator.search.ScoreStatistics.FieldCounts;
import wulan.coordinator.search.ScoreStatistics.FieldTerm;
import wulan.coordinator.search.ScoreStatistics.TermCounts;

/** The searcher of one shard. It scores with given statistics, or records the shard's own. */
final class StatisticsSearcher extends IndexSearcher {
  private final @Nullable ScoreStatistics globalStatistics;
  private @Nullable ScoreStatistics recordedStatistics;

  StatisticsSearcher(IndexReader reader, @Nullable ScoreStatistics globalStatistics) {
    super(reader);
    this.globalStatistics = globalStatistics;
    setQueryCache(null);
  }

  /** Returns this shard's statistics of the fields and terms that {@code query} scores with. */
  ScoreStatistics collectStatistics(Query query) throws IOException {
    ScoreStatistics statistics = new ScoreStatistics(new LinkedHashMap<>(), new LinkedHashMap<>());
    recordedStatistics = statistics;
    Query rewritten = rewrite(query);
    createWeight(rewritten, ScoreMode.COMPLETE, 1);
    return statistics;
  }

  @Override
  public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq)
      throws IOException {
    if (recordedStatistics != null) {
      recordedStatistics.terms().put(toKey(term), new TermCounts(docFreq, totalTermFreq));
    }
    TermCounts counts = globalStatistics == null ? null : globalStatistics.terms().get(toKey(term));
    return counts == null
        ? super.termStatistics(term, docFreq, totalTermFreq)
        : new TermStatistics(term.bytes(), counts.docFreq(), counts.totalTermFreq());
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
    if (recordedStatistics != null && local != null) {
      recordedStatistics
          .fields()
          .put(
              field,
              new FieldCounts(
                  local.maxDoc(), local.docCount(), local.sumTotalTermFreq(), local.sumDocFreq()));
    }
    return local;
  }

  private static FieldTerm toKey(Term term) {
    BytesRef bytes = term.bytes();
    return FieldTerm.createTerm(term.field(), bytes.bytes, bytes.offset, bytes.length);
  }
}
