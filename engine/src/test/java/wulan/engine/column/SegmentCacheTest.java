package wulan.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.Test;

class SegmentCacheTest {
  private static final class ColumnKey extends SegmentKey<long[]> {
    ColumnKey() {
      super('t', "price");
    }

    @Override
    protected long[] loadValue(SearchSegment segment) {
      return new long[segment.getMaxDoc()];
    }

    @Override
    protected long computeByteCount(long[] values) {
      return (long) Long.BYTES * values.length;
    }
  }

  @Test
  void evictsUnusedPostingsBeforeUnusedColumns() {
    AtomicLong usedBytes = new AtomicLong();
    SegmentCache cache = new SegmentCache(usedBytes);
    TermPostings.Key postingsKey = new TermPostings.Key(new Term("title", "sepeda"), true);
    cache.addValue(postingsKey, DecodedPostings.EMPTY);
    cache.addValue(new ColumnKey(), new long[100]);

    cache.evictUnused();
    cache.evictUnused();
    assertThat(cache.findValue(postingsKey)).isNull();
    assertThat(cache.findValue(new ColumnKey())).hasSize(100);

    for (int i = 0; i < 30; i++) {
      cache.evictUnused();
    }
    assertThat(cache.findValue(new ColumnKey())).isNull();
    assertThat(usedBytes).hasValue(0);
  }
}
