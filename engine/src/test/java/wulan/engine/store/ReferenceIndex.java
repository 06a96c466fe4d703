package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import wulan.engine.document.IndexSchema;
import wulan.engine.field.IpHandler;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.TermSortField;
import wulan.engineapi.source.LargeValues;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.runtime.Json;

/** Compares a snapshot with a plain Lucene index of the same operations. */
final class ReferenceIndex {
  private final IndexSchema schema;
  private final List<Operation> history;
  private final RandomListings listings;
  private final Random random;

  /** {@code history} is indexed by sequence number. */
  ReferenceIndex(IndexSchema schema, List<Operation> history, long seed) {
    this.schema = schema;
    this.history = history;
    random = new Random(seed);
    listings = new RandomListings(random, RandomListings.IndexKind.FLAT);
  }

  void verifySnapshot(ShardSnapshot snapshot) throws IOException {
    Map<String, Operation> latest = new HashMap<>();
    history
        .subList(0, (int) snapshot.getVisibleSeqNo() + 1)
        .forEach(operation -> latest.put(operation.id(), operation));
    latest.values().removeIf(Operation::isDelete);
    assertThat(TestIndices.listVisibleIds(snapshot))
        .hasSize(latest.size())
        .hasSameElementsAs(latest.keySet());

    SortedSet<Long> presentSeqNos = new TreeSet<>();
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      CheckIndex.testLiveDocs(SlowCodecReaderWrapper.wrap(leaf.reader()), null, true);
      // CheckIndex expects statistics that include deleted documents.
      checkLeaf(SlowCodecReaderWrapper.wrap(SegmentReader.openWithDeletedDocs(leaf)));
      NumericDocValues seqNos = DocValues.getNumeric(leaf.reader(), MetaFields.SEQ_NO);
      Bits roots = snapshot.getRootDocuments(leaf);
      for (int doc = seqNos.nextDoc();
          doc != NumericDocValues.NO_MORE_DOCS;
          doc = seqNos.nextDoc()) {
        presentSeqNos.add(seqNos.longValue());
        if (roots == null || roots.get(doc)) {
          Operation expected = history.get((int) seqNos.longValue());
          Bits liveDocs = leaf.reader().getLiveDocs();
          // A garbage collection can have dropped the large values of a deleted document.
          if (liveDocs == null
              || liveDocs.get(doc)
              || !PartialSource.canHaveLargeValues(expected.source())) {
            assertThat(snapshot.readDocument(leaf.docBase + doc, ValueSelector.ALL).source())
                .asString(UTF_8)
                .isEqualTo(new String(expected.source(), UTF_8));
          } else {
            verifySmallValues(
                snapshot.readDocument(leaf.docBase + doc, ValueSelector.NONE).source(),
                expected.source());
          }
          assertThat(snapshot.getSeqNo(leaf, doc)).isEqualTo(expected.seqNo());
          assertThat(snapshot.readDocument(leaf.docBase + doc, null).header().routing())
              .isEqualTo(expected.routing());
          assertThat(snapshot.readDocument(leaf.docBase + doc, null).header().version())
              .isEqualTo(expected.version());
        }
      }
    }
    try (DirectoryReader reference = buildReference(presentSeqNos)) {
      IndexReader[] leaves =
          snapshot.getReader().leaves().stream()
              .map(SegmentReader::openWithDeletedDocs)
              .toArray(IndexReader[]::new);
      compareStatistics(new MultiReader(leaves, false), reference);
    }
    SortedSet<Long> liveSeqNos = new TreeSet<>();
    latest.values().forEach(operation -> liveSeqNos.add(operation.seqNo()));
    try (DirectoryReader reference = buildReference(liveSeqNos)) {
      compareStatistics(snapshot.getReader(), reference);
      for (int count = 0; count < 60; count++) {
        Query query = createQuery(2);
        Sort sort =
            new Sort(createSortField(), new SortField(MetaFields.SEQ_NO, SortField.Type.LONG));
        int size = random.nextBoolean() ? 3 : 1000;
        assertThat(searchReader(snapshot.getReader(), query, toSnapshotSort(sort), size))
            .as("%s sorted by %s", query, sort)
            .isEqualTo(searchReader(reference, query, sort, size));
      }
    }
  }

  private static void checkLeaf(CodecReader reader) throws IOException {
    CheckIndex.testFieldInfos(reader, null, true);
    CheckIndex.testFieldNorms(reader, null, true);
    CheckIndex.testPostings(reader, null, false, CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS, true);

    CheckIndex.testDocValues(reader, null, true);
  }

  private DirectoryReader buildReference(SortedSet<Long> seqNos) throws IOException {
    ByteBuffersDirectory directory = new ByteBuffersDirectory();
    IndexWriterConfig config =
        new IndexWriterConfig(schema.getIndexAnalyzer()).setMergePolicy(NoMergePolicy.INSTANCE);
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      for (long seqNo : seqNos) {
        Operation operation = history.get((int) seqNo);
        List<Document> block = schema.parseDocument(operation);
        block.getLast().add(new StringField(MetaFields.ID, operation.id(), Field.Store.NO));
        for (Document document : block) {
          document.add(new NumericDocValuesField(MetaFields.SEQ_NO, seqNo));
        }
        writer.addDocuments(block);
      }
    }
    return DirectoryReader.open(directory);
  }

  private void compareStatistics(IndexReader actual, IndexReader expected) throws IOException {
    assertThat(actual.numDocs()).isEqualTo(expected.numDocs());
    for (String field : List.of("title", "summary", "label", "tags", "offers.note")) {
      Term term = new Term(field, listings.createWord());
      assertThat(readStatistics(actual, term, actual.hasDeletions()))
          .as("%s", term)
          .isEqualTo(readStatistics(expected, term, actual.hasDeletions()));
      assertThat(actual.totalTermFreq(term)).isGreaterThanOrEqualTo(expected.totalTermFreq(term));
      assertThat(actual.getSumDocFreq(field))
          .isBetween(expected.getSumDocFreq(field), expected.getSumTotalTermFreq(field));
    }
  }

  /** With {@code scoredOnly}, omits the statistics that are upper bounds after a deletion. */
  private static List<Number> readStatistics(IndexReader reader, Term term, boolean scoredOnly)
      throws IOException {
    return List.of(
        reader.docFreq(term),
        scoredOnly ? 0 : reader.totalTermFreq(term),
        reader.getDocCount(term.field()),
        scoredOnly ? 0 : reader.getSumDocFreq(term.field()),
        reader.getSumTotalTermFreq(term.field()));
  }

  private static List<Object> searchReader(IndexReader reader, Query query, Sort sort, int size)
      throws IOException {
    IndexSearcher searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
    List<Object> result = new ArrayList<>(List.of(searcher.count(query)));
    for (var hit :
        searcher.search(query, new TopFieldCollectorManager(sort, size, size)).scoreDocs) {
      result.add(Arrays.asList(((FieldDoc) hit).fields));
    }
    return result;
  }

  /** Replaces the keyword keys of the reference's {@code sort} by those that searches use. */
  private static Sort toSnapshotSort(Sort sort) {
    return new Sort(
        Arrays.stream(sort.getSort())
            .map(
                key ->
                    key instanceof SortedSetSortField keyword
                        ? new TermSortField(
                            key.getField(), key.getReverse(), keyword.getSelector(), false)
                        : key)
            .toArray(SortField[]::new));
  }

  private SortField createSortField() {
    boolean reverse = random.nextBoolean();
    return switch (random.nextInt(8)) {
      case 0 -> new SortedNumericSortField("price", SortField.Type.LONG, reverse);
      case 1 -> new SortedNumericSortField("posted", SortField.Type.LONG, reverse);
      case 2 -> new SortedNumericSortField("area", SortField.Type.DOUBLE, reverse);
      case 3 -> new SortedSetSortField(reverse ? "tags" : "city", random.nextBoolean());
      case 4 -> LatLonDocValuesField.newDistanceSort("location", -7, 107);
      default -> SortField.FIELD_SCORE;
    };
  }

  private Query createQuery(int depth) {
    String textField =
        List.of("title", "summary", "label", "tags", "offers.note").get(random.nextInt(5));
    String word = listings.createWord();
    long low = random.nextLong(-20, 80);
    return switch (random.nextInt(depth == 0 ? 16 : 24)) {
      case 0 -> MatchAllDocsQuery.INSTANCE;
      case 1 -> new PhraseQuery(random.nextInt(3), "title", word, listings.createWord());
      case 2 -> new PrefixQuery(new Term(textField, word.substring(0, 1)));
      case 3 -> new FuzzyQuery(new Term(textField, word), 1);
      case 4 -> TermRangeQuery.newStringRange(textField, "c", word, true, false);
      case 5 -> SortedNumericDocValuesField.newSlowRangeQuery("price", low, low + 30);
      case 6 -> SortedNumericDocValuesField.newSlowSetQuery("price", low, low + 7, low - 11);
      case 7 ->
          LatLonDocValuesField.newSlowDistanceQuery("location", -7, 107, random.nextInt(150_000));
      case 8 -> LatLonDocValuesField.newSlowBoxQuery("location", -7, -6.5, 106.2, 107.5);
      case 9 ->
          new FieldExistsQuery(
              List.of("title", "tags", "rooms", "address", "sold").get(random.nextInt(5)));
      case 10 ->
          KeywordField.newSetQuery(
              "tags", List.of(new BytesRef(word), new BytesRef(listings.createWord())));
      case 11 ->
          SortedSetDocValuesField.newSlowRangeQuery(
              "tags", new BytesRef("c"), new BytesRef(word), true, true);
      case 12 -> TestIndices.createIdsQuery(List.of("id" + random.nextInt(50), "id7"));
      case 13 ->
          SortedSetDocValuesField.newSlowRangeQuery(
              "address",
              IpHandler.encodeAddress("10.0.0.8"),
              IpHandler.encodeAddress("10.0.0.15"),
              true,
              true);
      case 14, 15, 16, 17 -> new TermQuery(new Term(textField, word));
      default ->
          new BooleanQuery.Builder()
              .add(
                  createQuery(depth - 1),
                  random.nextBoolean() ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD)
              .add(createQuery(0), BooleanClause.Occur.values()[random.nextInt(4)])
              .build();
    };
  }

  private static void verifySmallValues(byte[] source, byte[] expectedSource) {
    JsonNode actual = Json.parseJson(source);
    for (Map.Entry<String, JsonNode> field : Json.parseJson(expectedSource).properties()) {
      // The stored text of a value can be longer than its compact form.
      if (field.getValue().toString().getBytes(UTF_8).length < LargeValues.MIN_VALUE_BYTES / 2) {
        assertThat(actual.get(field.getKey())).as(field.getKey()).isEqualTo(field.getValue());
      }
    }
  }
}
