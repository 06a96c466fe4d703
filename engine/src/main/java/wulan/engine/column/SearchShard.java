package wulan.engine.column;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import wulan.engine.store.ShardSnapshot;

/** A snapshot as the executor reads it. Thread-safe; valid while the snapshot is open. */
public final class SearchShard {
  private final ShardSnapshot snapshot;
  private final SearchSegment[] segments;

  /** Replaced as a whole when a field is added; a lost race only repeats a computation. */
  private volatile FieldStatistics[] fieldStatistics = {};

  private SearchShard(ShardSnapshot snapshot) {
    this.snapshot = snapshot;
    List<LeafReaderContext> leaves = snapshot.getReader().leaves();
    segments = new SearchSegment[leaves.size()];
    try {
      for (int i = 0; i < segments.length; i++) {
        segments[i] = new SearchSegment(snapshot, leaves.get(i));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the one instance of {@code snapshot}. */
  public static SearchShard getShard(ShardSnapshot snapshot) {
    return snapshot.getAttachment(SearchShard.class, SearchShard::new);
  }

  public ShardSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the segments in leaf order. Do not modify. */
  public SearchSegment[] getSegments() {
    return segments;
  }

  /** Returns the statistics of the live documents, which Lucene's queries score with too. */
  public FieldStatistics getFieldStatistics(String field) throws IOException {
    FieldStatistics[] known = fieldStatistics;
    for (FieldStatistics statistics : known) {
      if (statistics.getField().equals(field)) {
        return statistics;
      }
    }
    long docCount = 0;
    long termCount = 0;
    for (SearchSegment segment : segments) {
      Terms terms = Terms.getTerms(segment.getLeaf().reader(), field);
      docCount += terms.getDocCount();
      termCount += terms.getSumTotalTermFreq();
    }
    FieldStatistics[] extended = Arrays.copyOf(known, known.length + 1);
    extended[known.length] = new FieldStatistics(field, docCount, termCount);
    fieldStatistics = extended;
    return extended[known.length];
  }
}
