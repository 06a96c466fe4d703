package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Impacts;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.format.RandomSegments.Merged;
import wulan.engine.store.file.Section;
import wulan.engine.store.tail.TailIndex;

/** A merged index holds exactly what the live documents of its inputs hold, in any order. */
class IndexFormatTest {
  private static final Map<String, Float> SHARES =
      Map.of("category", 0.9f, "tags", 0.3f, "year", 0.2f, RandomSegments.POINT_FIELD, 0.1f);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.test.seed_count", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void preservesTheContentOfItsInputs(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomSegments segments = new RandomSegments(random);
    boolean nested = seed % 2 == 1;
    List<IndexMerger.Input> inputs = new ArrayList<>();
    for (int maxDocCount : List.of(2, 200, 1 + seed % 4 * 2_000)) {
      SegmentIndex tail =
          RandomSegments.indexDocuments(
              1 + random.nextInt(maxDocCount), _ -> segments.generateDocument());
      inputs.add(segments.generateInput(tail, nested));
      checkOperations(tail, random);
    }
    Merged first = mergeAndCompare(inputs, seed % 3 == 0 ? Map.of() : SHARES, random);
    SegmentIndex tail = RandomSegments.indexDocuments(300, _ -> segments.generateDocument());
    mergeAndCompare(
        List.of(
            segments.generateInput(first.index(), nested), segments.generateInput(tail, nested)),
        Map.of("year", 1f),
        random);
  }

  @Test
  void findsTermsInEveryChunkOfALargeField() throws IOException {
    int docCount = 70_000;
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            docCount,
            doc -> {
              Document document = new Document();
              for (int i = 0; i < 12; i++) {
                document.add(new StringField("tags", i + "-" + doc % (500 + i), Field.Store.NO));
              }
              document.add(
                  new KeywordField(
                      "address", "https://example.com/listings/" + doc, Field.Store.NO));
              return document;
            });
    Merged merged =
        mergeAndCompare(
            List.of(new IndexMerger.Input(tail, null, null)), Map.of(), new SplittableRandom(1));
    assertThat(merged.byteCount())
        .as("several chunks of postings and of entries")
        .isGreaterThan(4_000_000);
  }

  @Test
  void mergesATermWithTooManyPositionsToKeep() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<IndexMerger.Input> inputs = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      SegmentIndex tail =
          RandomSegments.indexDocuments(
              300,
              doc -> {
                Document document = new Document();
                document.add(new KeywordField("category", "c" + doc % 3, Field.Store.NO));
                document.add(
                    new TextField(
                        "text", "b ".repeat(doc % 7) + "a ".repeat(1_700 + doc), Field.Store.NO));
                return document;
              });
      inputs.add(new IndexMerger.Input(tail, null, null));
    }
    Merged merged = RandomSegments.mergeSegments(inputs, RandomSegments.createGoal(SHARES));
    assertThat(merged.index().getSortFields()).containsExactly("category");
    TermsEnum terms = merged.index().findTerms("text").iterator();
    assertThat(terms.seekExact(new BytesRef("a"))).isTrue();
    assertThat(terms.totalTermFreq()).isGreaterThan(1 << 20);
    for (int doc : random.ints(100, 0, 300).toArray()) {
      PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
      postings.advance(merged.docMaps()[doc % 2][doc]);
      int[] positions = new int[postings.freq()];
      for (int i = 0; i < positions.length; i++) {
        positions[i] = postings.nextPosition();
      }
      assertThat(positions).isEqualTo(IntStream.range(doc % 7, doc % 7 + 1_700 + doc).toArray());
    }
  }

  @Test
  void storesFieldLengths() throws IOException {
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            100,
            doc -> {
              Document document = new Document();
              document.add(new TextField("body", "meja ".repeat(doc), Field.Store.NO));
              return document;
            });
    StoredIndex index =
        RandomSegments.mergeSegments(
                List.of(new IndexMerger.Input(tail, null, null)),
                new OrderGoal(null, Map.of(), _ -> false, 4))
            .index();
    Column lengths = ((StoredTerms) index.findTerms("body")).findLengths();

    for (int doc = 0; doc < 100; doc++) {
      assertThat(lengths.findValueIndex(doc) == Column.NO_VALUE ? 0 : lengths.readValue(doc))
          .isEqualTo(doc);
    }
  }

  /**
   * The fixture is a section as this format's first release writes it, of the documents below. It
   * fails if an encoding changes. A change of {@link RandomSegments} must keep these documents.
   */
  @Test
  void readsTheCommittedSection() throws IOException {
    RandomSegments segments = new RandomSegments(new SplittableRandom(2));
    SegmentIndex tail = RandomSegments.indexDocuments(500, _ -> segments.generateDocument());
    StoredIndex index;
    try (InputStream fixture = IndexFormatTest.class.getResourceAsStream("section-version-2.bin")) {
      index = new StoredIndex(Section.wrapBytes(fixture.readAllBytes()));
    }
    assertThat(describeDocuments(new SegmentReader(index, null, 500)))
        .containsExactlyInAnyOrderElementsOf(describeDocuments(new SegmentReader(tail, null, 500)));
    checkOperations(index, new SplittableRandom(1));
  }

  @Test
  void dropsTheFieldsThatOnlyDeletedDocumentsHave() throws IOException {
    RandomSegments segments = new RandomSegments(new SplittableRandom(1));
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            200, doc -> doc == 7 ? new Document() : segments.generateDocument());
    FixedBitSet liveDocs = new FixedBitSet(200);
    liveDocs.set(7);
    Merged merged =
        mergeAndCompare(
            List.of(new IndexMerger.Input(tail, liveDocs, null)), SHARES, new SplittableRandom(1));
    assertThat(merged.index().getFieldInfos()).isEmpty();
  }

  @Test
  void findsNarrowRangesInALargeColumn() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long[] values = random.longs(20_000, -30_000, 30_000).map(value -> value * 1_000).toArray();
    values[1] = Long.MIN_VALUE;
    values[2] = Long.MAX_VALUE;
    Column column = createColumnWithGaps(values);
    for (int round = 0; round < 300; round++) {
      long min = values[round];
      long max = Math.max(min, min + round % 3 * random.nextLong(100_000));
      checkRange(column, values, generateSet(values.length, random), min, max);
    }
  }

  /** The early rounds compare codes, and the later ones use {@link QuantileBitmaps}. */
  @ParameterizedTest
  @ValueSource(longs = {3, 40, 1_000, 1L << 40})
  void findsRangesOfAnyWidthInALargeColumn(long distinctCount) throws IOException {
    SplittableRandom random = new SplittableRandom(distinctCount);
    long[] values =
        random.longs(30_011, 0, distinctCount).map(value -> value * 1_000 - 7_000).toArray();
    Column column = createColumnWithGaps(values);
    for (int round = 0; round < 1_000; round++) {
      long first = round % 7 == 0 ? Long.MIN_VALUE : values[round] + random.nextInt(-1, 2);
      long second =
          round % 11 == 0
              ? Long.MAX_VALUE
              : round % 5 == 0 && round % 7 != 0
                  ? first + random.nextLong(30 * distinctCount)
                  : values[round + 1_000] + random.nextInt(-1, 2);
      DocSet docs = generateSet(values.length, random);
      checkRange(column, values, docs, Math.min(first, second), Math.max(first, second));
    }
  }

  /** Every tenth document lacks its value. */
  private static Column createColumnWithGaps(long[] values) throws IOException {
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            values.length,
            doc -> {
              Document document = new Document();
              if (doc % 10 != 0) {
                document.add(new SortedNumericDocValuesField("price", values[doc]));
              }
              return document;
            });
    return RandomSegments.mergeSegments(
            List.of(new IndexMerger.Input(tail, null, null)), RandomSegments.createGoal(Map.of()))
        .index()
        .findColumn("price");
  }

  private static void checkRange(Column column, long[] values, DocSet docs, long min, long max) {
    int[] expected =
        listDocs(docs, doc -> doc % 10 != 0 && values[doc] >= min && values[doc] <= max);
    column.retainRange(docs, min, max);
    assertThat(listDocs(docs, _ -> true)).as("from %d to %d", min, max).isEqualTo(expected);
    assertThat(docs.countDocs()).isEqualTo(expected.length);
  }

  @Test
  void sparseFieldsCostWhatTheyHold() throws IOException {
    TailIndex tail = new TailIndex();
    for (int doc = 0; doc < 100_000; doc++) {
      Document document = new Document();
      if (doc % 50 == 0) {
        document.add(new SortedNumericDocValuesField("number" + doc / 50 % 500, doc));
        document.add(new KeywordField("keyword" + doc / 50 % 500, "v" + doc, Field.Store.NO));
      }
      tail.addDocument(document, new org.apache.lucene.analysis.core.KeywordAnalyzer());
    }
    Merged merged =
        RandomSegments.mergeSegments(
            List.of(new IndexMerger.Input(tail.createView(), null, null)),
            RandomSegments.createGoal(Map.of()));
    // A single bit for each document and field would take 12.5 MB.
    assertThat(tail.getMemoryBytes()).isLessThan(2_000_000);
    assertThat(merged.byteCount()).isLessThan(200_000);
    assertThat(merged.index().findColumn("number499").readValue(99_950)).isEqualTo(99_950);
  }

  private static Merged mergeAndCompare(
      List<IndexMerger.Input> inputs, Map<String, Float> shares, SplittableRandom random)
      throws IOException {
    Merged merged = RandomSegments.mergeSegments(inputs, RandomSegments.createGoal(shares));
    StoredIndex index = merged.index();
    SegmentReader reader = new SegmentReader(index, null, index.getMaxDoc());
    List<List<String>> actual = describeDocuments(reader);
    int liveCount = 0;
    for (int i = 0; i < inputs.size(); i++) {
      IndexMerger.Input input = inputs.get(i);
      int[] docMap = merged.docMaps()[i];
      List<List<String>> expected =
          describeDocuments(new SegmentReader(input.index(), null, docMap.length));
      for (int doc = 0; doc < docMap.length; doc++) {
        if (input.liveDocs() != null && !input.liveDocs().get(doc)) {
          assertThat(docMap[doc]).isEqualTo(IndexMerger.DELETED);
          continue;
        }
        liveCount++;
        assertThat(actual.get(docMap[doc])).isEqualTo(expected.get(doc));
        if (input.rootDocs() != null && !input.rootDocs().get(doc)) {
          assertThat(docMap[doc + 1]).as("the next document of a block").isEqualTo(docMap[doc] + 1);
        }
      }
    }
    assertThat(index.getMaxDoc()).isEqualTo(liveCount);
    // Lucene checks the statistics, seeking, skipping, ordinals and the order of terms.
    CodecReader codecReader = SlowCodecReaderWrapper.wrap(reader);
    CheckIndex.testPostings(
        codecReader, null, false, CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS, true);
    CheckIndex.testDocValues(codecReader, null, true);
    CheckIndex.testFieldNorms(codecReader, null, true);
    checkOperations(index, random);
    return merged;
  }

  /** Returns, for each document, a line for each of its terms, values and norms. */
  private static List<List<String>> describeDocuments(LeafReader reader) throws IOException {
    List<List<String>> documents = new ArrayList<>();
    for (int doc = 0; doc < reader.maxDoc(); doc++) {
      documents.add(new ArrayList<>());
    }
    for (FieldInfo info : reader.getFieldInfos()) {
      TermsEnum terms = Terms.getTerms(reader, info.name).iterator();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          for (int count = postings.freq(); count > 0; count--) {
            documents.get(postings.docID()).add(info.name + term + postings.nextPosition());
          }
        }
      }
      NumericDocValues norms = reader.getNormValues(info.name);
      while (norms != null && norms.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        documents.get(norms.docID()).add(info.name + " norm " + norms.longValue());
      }
      if (info.getDocValuesType() == DocValuesType.SORTED_SET) {
        SortedSetDocValues values = DocValues.getSortedSet(reader, info.name);
        while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          for (int i = 0; i < values.docValueCount(); i++) {
            documents.get(values.docID()).add(info.name + i + values.lookupOrd(values.nextOrd()));
          }
        }
      } else if (info.getDocValuesType() != DocValuesType.NONE) {
        SortedNumericDocValues values = DocValues.getSortedNumeric(reader, info.name);
        while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          for (int i = 0; i < values.docValueCount(); i++) {
            documents.get(values.docID()).add(info.name + i + "=" + values.nextValue());
          }
        }
      }
    }
    documents.forEach(Collections::sort);
    return documents;
  }

  /** The operations on sets agree with reading one document at a time. */
  private static void checkOperations(SegmentIndex index, SplittableRandom random)
      throws IOException {
    for (FieldInfo info : index.getFieldInfos()) {
      Column column = index.findColumn(info.name);
      for (int round = 0; column != null && round < 12; round++) {
        checkColumn(column, index.getMaxDoc(), random);
      }
      Terms terms = index.findTerms(info.name);
      TermsEnum iterator = terms == null ? TermsEnum.EMPTY : terms.iterator();
      for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
        if (random.nextInt(200)
            < Math.min(iterator.docFreq(), 2_000_000 / index.getMaxDoc() / 10)) {
          checkPostings(index, info.name, iterator, random);
        }
      }
      assertThat(index.findPostings(info.name, new BytesRef("absent"))).isNull();
    }
  }

  private static void checkColumn(Column column, int maxDoc, SplittableRandom random) {
    List<long[]> valuesByDoc = new ArrayList<>();
    for (int doc = 0; doc < maxDoc; doc++) {
      int start = column.findValueIndex(doc);
      int end = start == Column.NO_VALUE ? start : start + column.getValueCount(doc);
      valuesByDoc.add(IntStream.range(start, end).mapToLong(column::getValue).toArray());
    }
    long[] values = valuesByDoc.stream().flatMapToLong(Arrays::stream).toArray();
    long first = values[random.nextInt(values.length)] + random.nextInt(-1, 2);
    long second = random.nextInt(5) == 0 ? first : values[random.nextInt(values.length)];
    long min = random.nextInt(8) == 0 ? Long.MIN_VALUE : Math.min(first, second);
    long max = random.nextInt(8) == 0 ? Long.MAX_VALUE : Math.max(first, second);
    DocSet candidates = generateSet(maxDoc, random);
    DocSet inRange = new DocSet().copyFrom(candidates);
    column.retainRange(inRange, min, max);
    assertThat(listDocs(inRange, _ -> true))
        .isEqualTo(
            listDocs(
                candidates,
                doc -> Arrays.stream(valuesByDoc.get(doc)).anyMatch(v -> v >= min && v <= max)));
    DocSet present = new DocSet().copyFrom(candidates);
    column.retainPresent(present);
    if (column.isSingleValued()) {
      long[] limits = random.nextBoolean() ? new long[] {min, max} : new long[] {min, first, max};
      int[] lowerCounts = new int[limits.length];
      column.countBelow(present, limits, lowerCounts);
      assertThat(lowerCounts)
          .isEqualTo(
              Arrays.stream(limits)
                  .mapToInt(
                      limit -> listDocs(present, doc -> valuesByDoc.get(doc)[0] < limit).length)
                  .toArray());
    }
    int[] presentDocs = listDocs(candidates, doc -> valuesByDoc.get(doc).length > 0);
    assertThat(listDocs(present, _ -> true)).isEqualTo(presentDocs);
    long[] firstValues = new long[presentDocs.length];
    column.readValues(presentDocs, presentDocs.length, firstValues);
    assertThat(firstValues)
        .isEqualTo(Arrays.stream(presentDocs).mapToLong(doc -> valuesByDoc.get(doc)[0]).toArray());
    if (column.getTerms() != null) {
      int[] expectedCounts = new int[column.getTerms().getTermCount()];
      for (int doc : presentDocs) {
        Arrays.stream(valuesByDoc.get(doc)).forEach(ordinal -> expectedCounts[(int) ordinal]++);
      }
      int[] counts = new int[expectedCounts.length];
      column.countOrdinals(present, counts);
      assertThat(counts).isEqualTo(expectedCounts);
    }
  }

  private static void checkPostings(
      SegmentIndex index, String field, TermsEnum terms, SplittableRandom random)
      throws IOException {
    Postings postings = index.findPostings(field, terms.term());
    Column norms = index.findNorms(field);
    Postings.TopTier topTier = postings.findTopTier();
    DocSet topDocs = new DocSet();
    topDocs.resetSpan(0, DocSet.countBlocks(index.getMaxDoc()));
    if (topTier != null) {
      topTier.docs().addTo(topDocs);
    }
    int[] frequencyByDoc = new int[index.getMaxDoc()];
    PostingsEnum iterator = terms.postings(null, PostingsEnum.FREQS);
    while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      int frequency = iterator.freq();
      long norm = norms == null ? Impacts.DEFAULT_NORM : norms.readValue(iterator.docID());
      frequencyByDoc[iterator.docID()] = frequency;
      boolean isTop = topTier == null || topDocs.containsDoc(iterator.docID());
      assertThat(
              Arrays.stream(isTop ? postings.getBestImpacts() : topTier.otherImpacts())
                  .anyMatch(
                      best ->
                          Impacts.getFrequency(best) >= frequency && Impacts.getNorm(best) <= norm))
          .as("an impact bounds each posting")
          .isTrue();
    }
    DocSet candidates = generateSet(index.getMaxDoc(), random);
    int[] docs = listDocs(candidates, _ -> true);
    int[] frequencies = new int[docs.length];
    postings.readFrequencies(docs, docs.length, frequencies);
    assertThat(frequencies)
        .isEqualTo(Arrays.stream(docs).map(doc -> frequencyByDoc[doc]).toArray());
    if (postings.getTermId() != Postings.NO_TERM_ID) {
      int[] probes = random.ints(200, 0, index.getMaxDoc()).toArray();
      int[] members = Arrays.stream(probes).filter(doc -> frequencyByDoc[doc] > 0).toArray();
      int memberCount = postings.selectMembers(probes, probes.length);
      assertThat(Arrays.copyOf(probes, memberCount)).isEqualTo(members);
    }
    DocSet added = new DocSet().clearWithSpan(candidates);
    postings.addTo(added);
    assertThat(listDocs(added, _ -> true))
        .isEqualTo(
            IntStream.range(64 * added.getStart(), Math.min(index.getMaxDoc(), 64 * added.getEnd()))
                .filter(doc -> frequencyByDoc[doc] > 0)
                .toArray());
    int[] expected = listDocs(candidates, doc -> frequencyByDoc[doc] > 0);
    postings.retainIn(candidates);
    assertThat(listDocs(candidates, _ -> true)).isEqualTo(expected);
  }

  private static DocSet generateSet(int maxDoc, SplittableRandom random) {
    int blockCount = DocSet.countBlocks(maxDoc);
    DocSet docs = new DocSet();
    docs.resetSpan(0, blockCount);
    int maskCount = random.nextBoolean() ? random.nextInt(4) : 9;
    Arrays.setAll(
        docs.getWords(), _ -> random.longs(maskCount).reduce(-1L, (left, right) -> left & right));
    int firstDoc = random.nextBoolean() ? 0 : random.nextInt(maxDoc);
    docs.retainRange(
        firstDoc, random.nextBoolean() ? maxDoc - 1 : random.nextInt(firstDoc, maxDoc));
    if (random.nextBoolean()) {
      docs.listBlocks();
    }
    return docs;
  }

  private static int[] listDocs(DocSet docs, IntPredicate filter) {
    return IntStream.iterate(
            docs.findNextDoc(0),
            doc -> doc != DocIdSetIterator.NO_MORE_DOCS,
            doc -> docs.findNextDoc(doc + 1))
        .filter(filter)
        .toArray();
  }
}
