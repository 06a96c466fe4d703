package wulan.engine.index.format;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.store.file.Section;
import wulan.engine.store.tail.TailIndex;
import wulan.runtime.codec.FormatVersions;

/** Generates segments whose fields cover every encoding of the format, and merges them. */
final class RandomSegments {
  /** A merged segment, and where the documents of its inputs went. */
  record Merged(StoredIndex index, int[][] docMaps, long byteCount) {}

  static final String POINT_FIELD = "location";

  private static final FieldType FREQUENCIES_TYPE = new FieldType(TextField.TYPE_NOT_STORED);

  static {
    FREQUENCIES_TYPE.setIndexOptions(IndexOptions.DOCS_AND_FREQS);
    FREQUENCIES_TYPE.setOmitNorms(true);
  }

  private final SplittableRandom random;
  private long nextSerial;

  RandomSegments(SplittableRandom random) {
    this.random = random;
  }

  static Merged mergeSegments(List<IndexMerger.Input> inputs, OrderGoal goal) throws IOException {
    ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
    int[][] docMaps;
    try (IndexOutput output = new ByteBuffersIndexOutput(bytes, "test", "index")) {
      docMaps = IndexMerger.writeIndex(inputs, goal, output, () -> {});
    }
    return new Merged(
        new StoredIndex(Section.wrapBytes(bytes.toArrayCopy())), docMaps, bytes.size());
  }

  static OrderGoal createGoal(Map<String, Float> filterShares) {
    return new OrderGoal(null, filterShares, POINT_FIELD::equals, FormatVersions.getLatest());
  }

  static SegmentIndex indexDocuments(int docCount, IntFunction<Document> documents)
      throws IOException {
    TailIndex tail = new TailIndex();
    try (WhitespaceAnalyzer analyzer = new WhitespaceAnalyzer()) {
      for (int doc = 0; doc < docCount; doc++) {
        tail.addDocument(documents.apply(doc), analyzer);
      }
    }
    return tail.createView();
  }

  /** Deletes about a fifth of the blocks; with {@code nested}, a block has up to 4 documents. */
  IndexMerger.Input generateInput(SegmentIndex index, boolean nested) {
    FixedBitSet liveDocs = new FixedBitSet(index.getMaxDoc());
    FixedBitSet rootDocs = new FixedBitSet(index.getMaxDoc());
    for (int start = 0; start < index.getMaxDoc(); ) {
      int end = Math.min(index.getMaxDoc(), start + 1 + (nested ? random.nextInt(4) : 0));
      rootDocs.set(end - 1);
      if (start == 0 || random.nextInt(5) > 0) {
        liveDocs.set(start, end);
      }
      start = end;
    }
    return new IndexMerger.Input(index, liveDocs, nested ? rootDocs : null);
  }

  Document generateDocument() {
    Document document = new Document();
    long serial = nextSerial++;
    document.add(new NumericDocValuesField("serial", serial));
    document.add(new StringField("id", "listing-" + serial, Field.Store.NO));
    document.add(new KeywordField("category", "c" + skewValue(6), Field.Store.NO));
    document.add(new SortedNumericDocValuesField("constant", -7));
    document.add(new SortedNumericDocValuesField("year", 1990 + random.nextInt(40)));
    document.add(new SortedNumericDocValuesField("mileage", random.nextInt(30_000) - 100));
    document.add(new SortedNumericDocValuesField("time", 1_700_000_000_000L + serial * 60_000));
    addValues(
        document, 0.9, 1, () -> new SortedNumericDocValuesField("price", skewValue(1L << 40)));
    addValues(document, 0.9, 1, () -> new SortedNumericDocValuesField("wide", generateWideValue()));
    addValues(document, 0.05, 1, () -> new SortedNumericDocValuesField("sparse", random.nextInt()));
    addValues(document, 0.004, 2, () -> new SortedNumericDocValuesField("rare", random.nextLong()));
    addValues(document, 0.7, 4, () -> new SortedNumericDocValuesField("sizes", random.nextInt(50)));
    addValues(
        document, 0.8, 1, () -> new KeywordField("seller", "s" + skewValue(900), Field.Store.NO));
    addValues(
        document, 0.5, 3, () -> new KeywordField("tags", "t" + skewValue(40), Field.Store.NO));
    addValues(document, 0.3, 2, () -> new SortedSetDocValuesField("unindexed", generateBytes()));
    addValues(document, 0.5, 1, () -> new StringField("mixed", generateBytes(), Field.Store.NO));
    addValues(document, 0.5, 1, () -> new SortedSetDocValuesField("mixed", generateBytes()));
    addValues(document, 0.9, 2, () -> new TextField("title", generateText(12), Field.Store.NO));
    addValues(document, 0.02, 1, () -> new TextField("notes", generateText(400), Field.Store.NO));
    addValues(document, 0.6, 1, () -> new Field("counted", generateText(8), FREQUENCIES_TYPE));
    addValues(
        document,
        0.9,
        1,
        () ->
            new LatLonDocValuesField(
                POINT_FIELD, random.nextDouble(-90, 90), random.nextDouble(-180, 180)));
    return document;
  }

  private void addValues(
      Document document, double probability, int maxCount, Supplier<Field> values) {
    for (int count = random.nextDouble() < probability ? 1 + random.nextInt(maxCount) : 0;
        count > 0;
        count--) {
      document.add(values.get());
    }
  }

  private long skewValue(long limit) {
    return (long) Math.pow((double) limit + 1, random.nextDouble()) - 1;
  }

  private long generateWideValue() {
    return switch (random.nextInt(20)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }

  /** Includes the empty term, terms that are prefixes of others, and long terms. */
  private BytesRef generateBytes() {
    byte[] bytes = new byte[random.nextInt(100) == 0 ? 300 : random.nextInt(4)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (random.nextInt(4) * 85);
    }
    return new BytesRef(bytes);
  }

  private String generateText(int maxWordCount) {
    return IntStream.range(0, random.nextInt(maxWordCount))
        .mapToObj(_ -> "w" + skewValue(2_000))
        .collect(Collectors.joining(" "));
  }
}
