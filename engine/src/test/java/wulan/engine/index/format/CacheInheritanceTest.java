package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;

/** A merged segment starts with the heap structures that searches have built for its input. */
class CacheInheritanceTest {
  private static final int DOC_COUNT = 40_000;
  private static final String PRICE = "price";

  private StoredIndex input;
  private StoredIndex merged;

  @BeforeEach
  void mergeSegments() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    input =
        sortSegment(
            RandomSegments.indexDocuments(
                DOC_COUNT,
                _ -> {
                  Document document = new Document();
                  document.add(new KeywordField("kind", "" + random.nextInt(8), Field.Store.NO));
                  document.add(new SortedNumericDocValuesField(PRICE, random.nextInt(100_000)));
                  return document;
                }),
            0,
            Map.of("absent", 1f));
    merged = sortSegment(input, 1000, Map.of("kind", 1f));
  }

  private static StoredIndex sortSegment(
      SegmentIndex index, int deletedCount, Map<String, Float> shares) throws IOException {
    FixedBitSet liveDocs = new FixedBitSet(index.getMaxDoc());
    liveDocs.set(deletedCount, index.getMaxDoc());
    return RandomSegments.mergeSegments(
            List.of(new IndexMerger.Input(index, liveDocs, null)),
            RandomSegments.createGoal(shares))
        .index();
  }

  private static DocSet createFullSet(StoredIndex index) {
    DocSet docs = new DocSet();
    docs.resetSpan(0, DocSet.countBlocks(index.getMaxDoc()));
    docs.fillSpan();
    docs.retainRange(0, index.getMaxDoc() - 1);
    return docs;
  }

  private static long[] findBitmap(StoredIndex index, long max) {
    return index.findColumn(PRICE).findRangeBitmap(0, max, createFullSet(index));
  }

  private static boolean filterByQuantiles(StoredIndex index, DocSet docs) {
    return ((StoredColumn) index.findColumn(PRICE)).tryRetainLargeRange(docs, 20_000, 70_000);
  }

  @Test
  void hasTheBitmapsOfTheRangesThatWereUsed() {
    for (int use = 0; use < 3; use++) {
      long[] _ = findBitmap(input, 30_000);
    }
    long[] _ = findBitmap(input, 40_000);

    merged.inheritCaches(input);

    long[] words = findBitmap(merged, 30_000);
    assertMatches(
        doc -> (words[(int) doc >> DocSet.BLOCK_SHIFT] >>> doc & 1) != 0, price -> price <= 30_000);
    assertThat(findBitmap(merged, 40_000)).isNull();
  }

  @Test
  void hasQuantileBitmapsOnlyIfTheInputHad() {
    merged.inheritCaches(input);
    assertThat(filterByQuantiles(merged, createFullSet(merged))).isFalse();
    for (int use = 0; use < 100; use++) {
      boolean _ = filterByQuantiles(input, createFullSet(input));
    }

    merged.inheritCaches(input);

    DocSet docs = createFullSet(merged);
    assertThat(filterByQuantiles(merged, docs)).isTrue();
    assertMatches(doc -> docs.containsDoc((int) doc), price -> price >= 20_000 && price <= 70_000);
  }

  @Test
  void pacedTaskFailsWithTheExceptionOfItsCheck() {
    for (int use = 0; use < 100; use++) {
      boolean _ = filterByQuantiles(input, createFullSet(input));
    }
    IOException abort = new IOException("aborted");

    assertThatThrownBy(
            () ->
                Cancellation.runPaced(
                    () -> {
                      throw abort;
                    },
                    () -> {
                      merged.inheritCaches(input);
                      return true;
                    }))
        .isSameAs(abort);
  }

  private void assertMatches(LongPredicate isMatchingDoc, LongPredicate isMatchingPrice) {
    Column prices = merged.findColumn(PRICE);
    for (int doc = 0; doc < merged.getMaxDoc(); doc++) {
      assertThat(isMatchingDoc.test(doc)).isEqualTo(isMatchingPrice.test(prices.readValue(doc)));
    }
  }
}
