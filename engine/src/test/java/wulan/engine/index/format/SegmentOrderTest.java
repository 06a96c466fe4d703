package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.Column;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.store.TestIndices;
import wulan.runtime.Nanos;
import wulan.runtime.codec.FormatVersions;
import wulan.state.index.IndexMetadata;

/** A segment's order follows the observed searches, and changes when they do. */
class SegmentOrderTest {
  private static final int DOC_COUNT = 8_192;

  private long nowNanos;
  private int changeCount;
  private final FilterStatistics statistics =
      new FilterStatistics(() -> nowNanos, () -> changeCount++);

  @Test
  void sortsByTheFiltersThatExcludeMost() throws IOException {
    StoredIndex index =
        sortListings(
            RandomSegments.createGoal(
                Map.of("a", 1f, "b", 0.8f, "c", 0.3f, "d", 0.5f, "location", 0.1f, "absent", 1f)));
    // Nearly every document has the same a, and d would leave runs of 8 documents.
    assertThat(index.getSortFields()).containsExactly("b", "c", "location");
    Postings category = index.findPostings("b", new BytesRef("3"));
    assertThat(category.getLastDoc() - category.getFirstDoc() + 1).isEqualTo(category.getDocFreq());
    assertThat(index.findColumn("location").getBounds()).isEqualTo(Column.Bounds.BOX);
  }

  @Test
  void putsAnIndexSortFirst() throws IOException {
    Sort sort = new Sort(new SortedNumericSortField("c", SortField.Type.LONG, true));
    StoredIndex index =
        sortListings(new OrderGoal(sort, Map.of("b", 1f), _ -> false, FormatVersions.getLatest()));
    assertThat(index.getSortFields()).containsExactly("c", "b");
    Column column = index.findColumn("c");
    assertThat(IntStream.range(0, DOC_COUNT).mapToObj(column::readValue).toList())
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @ParameterizedTest
  @CsvSource({
    "keyword,a,b",
    "ip,10.0.0.9,10.0.0.10",
    "boolean,false,true",
    "integer,-5,3",
    "float,-2.5,-1.5",
    "double,-2.5,-1.5",
    "date,2020-01-01,2021-01-01"
  })
  void sortsByAnIndexSortOfAnyType(String type, String lowValue, String highValue)
      throws IOException {
    IndexMetadata metadata =
        TestIndices.createIndex(
            "{\"key\":{\"type\":\"%s\"}}".formatted(type),
            "index.sort.field",
            "key",
            "index.sort.order",
            "desc");
    IndexSchema schema = new IndexSchemas().getSchema(metadata);
    List<IndexMerger.Input> inputs = new ArrayList<>();
    for (String source :
        List.of("{}", "{\"key\":\"" + lowValue + "\"}", "{\"key\":\"" + highValue + "\"}")) {
      Document document =
          schema.parseDocument(TestIndices.createOperation(metadata, 0, "id", source)).getLast();
      inputs.add(
          new IndexMerger.Input(RandomSegments.indexDocuments(1, _ -> document), null, null));
    }
    OrderGoal goal =
        new OrderGoal(schema.getIndexSort(), Map.of(), _ -> false, FormatVersions.getLatest());
    assertThat(RandomSegments.mergeSegments(inputs, goal).docMaps())
        .isDeepEqualTo(new int[][] {{2}, {1}, {0}});
  }

  @Test
  void keepsTheOrderOfItsLargestInputUntilSearchesAreObserved() throws IOException {
    StoredIndex sorted = sortListings(RandomSegments.createGoal(Map.of("b", 1f)));
    StoredIndex merged =
        RandomSegments.mergeSegments(
                List.of(new IndexMerger.Input(sorted, null, null)),
                RandomSegments.createGoal(statistics.getShares()))
            .index();
    assertThat(merged.getSortFields()).containsExactly("b");
    assertThat(statistics.isOrderOutdated(merged)).isFalse();
  }

  @Test
  void outdatesAnOrderOnlyAfterAClearChangeOfTraffic() throws IOException {
    StoredIndex unsorted = sortListings(RandomSegments.createGoal(statistics.getShares()));
    assertThat(unsorted.getSortFields()).isEmpty();
    recordSearches("b", 10);
    assertThat(statistics.isOrderOutdated(unsorted)).isTrue();
    StoredIndex sorted = sortListings(RandomSegments.createGoal(statistics.getShares()));
    assertThat(statistics.isOrderOutdated(sorted)).isFalse();

    recordSearches("c", 10);
    assertThat(statistics.isOrderOutdated(sorted)).as("soon after the last change").isFalse();
    nowNanos += Nanos.ofSeconds(60);
    recordSearches("c", 10);
    assertThat(statistics.isOrderOutdated(sorted)).isTrue();
    nowNanos += Nanos.ofSeconds(60);
    recordSearches("c", 8);
    assertThat(changeCount).as("after a small change").isEqualTo(2);
  }

  @Test
  void guessesThatSearchesFilterOnPointsAndOnKeywordsThatRepeat() throws IOException {
    SegmentIndex sample =
        RandomSegments.indexDocuments(
            100,
            doc -> {
              Document document = new Document();
              document.add(new KeywordField("constant", "0", Field.Store.NO));
              document.add(new KeywordField("kind", "" + doc % 8, Field.Store.NO));
              document.add(new KeywordField("id", "" + doc, Field.Store.NO));
              document.add(new SortedNumericDocValuesField("price", doc % 4));
              document.add(new LatLonDocValuesField("location", 1, 2));
              return document;
            });

    assertThat(FilterGuess.guessShares(sample, "location"::equals))
        .containsOnlyKeys("kind", "location");
  }

  @Test
  void sortsByAFieldThatHasManyTermsOnlyInDeletedDocuments() throws IOException {
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            DOC_COUNT,
            doc -> {
              Document document = new Document();
              document.add(new KeywordField("b", "" + (doc < 500 ? doc : doc % 8), Field.Store.NO));
              return document;
            });
    FixedBitSet liveDocs = new FixedBitSet(DOC_COUNT);
    liveDocs.set(500, DOC_COUNT);

    assertThat(
            RandomSegments.mergeSegments(
                    List.of(new IndexMerger.Input(tail, liveDocs, null)),
                    RandomSegments.createGoal(Map.of("b", 1f)))
                .index()
                .getSortFields())
        .containsExactly("b");
  }

  /** Of every 10 searches, {@code filteredCount} filter on {@code field}. */
  private void recordSearches(String field, int filteredCount) {
    for (int i = 0; i < 1_000; i++) {
      statistics.recordSearch(i % 10 < filteredCount ? Set.of(field) : Set.of());
    }
  }

  private static StoredIndex sortListings(OrderGoal goal) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            DOC_COUNT,
            doc -> {
              Document document = new Document();
              document.add(new KeywordField("a", doc % 500 == 0 ? "0" : "1", Field.Store.NO));
              document.add(new KeywordField("b", "" + random.nextInt(8), Field.Store.NO));
              document.add(new SortedNumericDocValuesField("c", random.nextInt(4)));
              document.add(new KeywordField("d", "" + random.nextInt(1_000), Field.Store.NO));
              document.add(
                  new LatLonDocValuesField("location", random.nextDouble(), random.nextDouble()));
              return document;
            });
    return RandomSegments.mergeSegments(List.of(new IndexMerger.Input(tail, null, null)), goal)
        .index();
  }
}
