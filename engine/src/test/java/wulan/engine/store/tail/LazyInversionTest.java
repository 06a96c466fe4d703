package wulan.engine.store.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;

class LazyInversionTest {
  private record CountedView(SegmentIndex view, int docCount) {}

  private final Analyzer analyzer = new WhitespaceAnalyzer();
  private final TailIndex index = new TailIndex();

  @Test
  void invertsOnlyTheFieldsAndDocumentsThatAViewReads() throws IOException {
    addDocuments(300);
    SegmentIndex earlier = index.createView();
    addDocuments(2);
    SegmentIndex latest = index.createView();
    assertThat(latest.getFieldInfos().size()).isEqualTo(2);
    assertThat(index.listUninvertedFields()).containsExactly("title", "serial");

    earlier.findColumn("serial");
    assertThat(index.listUninvertedFields()).containsExactly("title", "serial");
    latest.findColumn("serial");
    assertThat(index.listUninvertedFields()).containsExactly("title");

    checkView(new CountedView(latest, 302));
    checkView(new CountedView(earlier, 300));
    assertThat(index.listUninvertedFields()).isEmpty();
  }

  @Test
  void flushInvertsAllFieldsInSlicesAndCanResumeAfterAnAbort() throws IOException {
    addDocuments(1_000);
    SegmentIndex view = index.createView();
    AtomicLong checkCount = new AtomicLong();
    IORunnable abortCheck =
        () -> {
          if (checkCount.incrementAndGet() == 3) {
            throw new IOException("aborted");
          }
        };

    assertThatIOException().isThrownBy(() -> TailIndex.invertFields(view, abortCheck));
    assertThat(index.listUninvertedFields()).containsExactly("title", "serial");
    TailIndex.invertFields(view, abortCheck);

    assertThat(index.listUninvertedFields()).isEmpty();
    checkView(new CountedView(view, 1_000));
  }

  @Test
  void countsTheFieldsOfPendingDocumentsAndReportsTheGrowthByAReader() throws IOException {
    for (int doc = 0; doc < 6; doc++) {
      List<IndexableField> fields = new ArrayList<>();
      for (int field = 150 * doc; field < 150 * (doc + 1); field++) {
        fields.add(new TextField("a" + field, "meja", Field.Store.NO));
      }
      index.addDocument(AnalyzedDocument.analyzeDocument(fields, analyzer));
    }
    long pendingBytes = index.getMemoryBytes();
    AtomicLong growthBytes = new AtomicLong();
    index.setGrowthListener(growthBytes::addAndGet);

    describeIndex(index.createView());

    assertThat(index.getMemoryBytes())
        .isLessThan(pendingBytes * 3 / 2)
        .isEqualTo(pendingBytes + growthBytes.get());
  }

  /** The estimate depends on a hash seed, so the bounds are over five standard errors away. */
  @ParameterizedTest
  @ValueSource(ints = {10, 5_000, Integer.MAX_VALUE})
  void estimatesTheHeapOfValuesBeforeTheirInversion(int vocabularySize) throws IOException {
    Random random = new Random(1);
    for (int doc = 0; doc < 2_000; doc++) {
      String text =
          random
              .ints(50, 0, vocabularySize)
              .mapToObj(word -> Integer.toString(word, Character.MAX_RADIX))
              .collect(Collectors.joining(" "));
      index.addDocument(List.of(new TextField("title", text, Field.Store.NO)), analyzer);
    }
    long estimatedBytes = index.getMemoryBytes();

    index.createView().findTerms("title");

    assertThat(index.getMemoryBytes()).isBetween(estimatedBytes / 2, estimatedBytes * 2);
  }

  @Test
  void invertsALargeDocumentAtOnce() throws IOException {
    addDocuments(3);
    index.addDocument(
        AnalyzedDocument.analyzeDocument(
            List.of(new TextField("title", "meja ".repeat(100_000), Field.Store.NO)), analyzer));
    assertThat(index.listUninvertedFields()).containsExactly("serial");
  }

  @Test
  void viewHasOnlyItsDocumentsWhenItIsFirstReadLater() throws IOException {
    List<CountedView> views = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      addDocuments(1 + step % 3);
      views.add(new CountedView(index.createView(), index.getDocCount()));
    }
    for (CountedView view : views.reversed()) {
      checkView(view);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void viewsThatAreReadInAnyOrderEqualIndexesOfOnlyTheirDocuments(long seed) throws IOException {
    Random random = new Random(seed);
    List<AnalyzedDocument> documents = new ArrayList<>();
    List<CountedView> views = new ArrayList<>();
    for (int doc = 0; doc < 400; doc++) {
      documents.add(AnalyzedDocument.analyzeDocument(generateFields(random, doc), analyzer));
      index.addDocument(documents.getLast());
      if (doc < 8 || doc % 64 == 63 || random.nextInt(20) == 0) {
        views.add(new CountedView(index.createView(), doc + 1));
      }
      if (random.nextInt(50) == 0) {
        index.createView().findTerms(random.nextBoolean() ? "title" : "mixed");
      }
    }
    Collections.shuffle(views, random);

    for (CountedView counted : views) {
      TailIndex expected = new TailIndex();
      documents.subList(0, counted.docCount()).forEach(expected::addDocument);
      assertThat(describeIndex(counted.view())).isEqualTo(describeIndex(expected.createView()));
    }
  }

  @Test
  void readersInvertWhileDocumentsAreAdded() throws Exception {
    int viewsPerReader = 40;
    BlockingQueue<CountedView> views = new LinkedBlockingQueue<>();
    List<Future<?>> readers = new ArrayList<>();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (int reader = 0; reader < 3; reader++) {
        readers.add(
            executor.submit(
                () -> {
                  for (int count = 0; count < viewsPerReader; count++) {
                    checkView(views.take());
                  }
                  return null;
                }));
      }
      for (int count = 0; count < readers.size() * viewsPerReader; count++) {
        addDocuments(211);
        views.add(new CountedView(index.createView(), index.getDocCount()));
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private void addDocuments(int count) throws IOException {
    for (int added = 0; added < count; added++) {
      int doc = index.getDocCount();
      index.addDocument(
          AnalyzedDocument.analyzeDocument(
              List.of(
                  new TextField("title", "meja meja model" + doc, Field.Store.NO),
                  new NumericDocValuesField("serial", doc)),
              analyzer));
    }
  }

  private static List<IndexableField> generateFields(Random random, int doc) {
    List<IndexableField> fields = new ArrayList<>();
    fields.add(new NumericDocValuesField("serial", random.nextInt(1 + doc) - doc / 2));
    for (int count = random.nextInt(6); count > 0; count--) {
      String term = "w" + random.nextInt(1 + doc);
      String text = (term + " meja ").repeat(random.nextInt(100) == 0 ? 6_000 : random.nextInt(3));
      fields.add(
          switch (random.nextInt(8)) {
            case 0, 1 -> new TextField("title", text, Field.Store.NO);
            case 2 -> new KeywordField("city", term, Field.Store.NO);
            case 3 -> new KeywordField("mixed", term, Field.Store.NO);
            case 4 -> new StringField(doc < 100 ? "id" : "mixed", term, Field.Store.NO);
            case 5 -> new SortedSetDocValuesField(doc < 200 ? "tag" : "id", new BytesRef(term));
            case 6 -> new SortedNumericDocValuesField("sizes", 1 + random.nextInt(1 + doc));
            default -> new SortedNumericDocValuesField("rare" + doc / 50, doc);
          });
    }
    return fields;
  }

  private static List<String> describeIndex(SegmentIndex view) throws IOException {
    List<String> lines = new ArrayList<>();
    for (FieldInfo info : view.getFieldInfos()) {
      lines.add(
          List.of(info.name, info.number, info.getIndexOptions(), info.getDocValuesType())
              .toString());
      describeColumn(view.findColumn(info.name), view.getMaxDoc(), lines);
      describeColumn(view.findNorms(info.name), view.getMaxDoc(), lines);
      Terms terms = view.findTerms(info.name);
      if (terms != null) {
        describeTerms(terms, lines);
        describeColumn(((TailTerms) terms).findLengths(), view.getMaxDoc(), lines);
      }
    }
    return lines;
  }

  private static void describeTerms(Terms terms, List<String> lines) throws IOException {
    lines.add(
        List.of(
                terms.size(),
                terms.getDocCount(),
                terms.getSumDocFreq(),
                terms.getSumTotalTermFreq())
            .toString());
    TermsEnum iterator = terms.iterator();
    for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
      StringBuilder line = new StringBuilder(term.utf8ToString() + " " + iterator.totalTermFreq());
      PostingsEnum postings = iterator.postings(null, PostingsEnum.POSITIONS);
      while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        line.append(' ').append(postings.docID()).append('@').append(postings.nextPosition());
      }
      lines.add(line.toString());
    }
  }

  private static void describeColumn(@Nullable Column column, int maxDoc, List<String> lines)
      throws IOException {
    if (column == null) {
      lines.add("no column");
      return;
    }
    lines.add(List.of(column.getDocCount(), column.getMinValue(), column.getMaxValue()).toString());
    if (column.getTerms() != null) {
      lines.add("terms: " + column.getTerms().getTermCount());
    }
    for (int doc = column.findNextDoc(0); doc < maxDoc; doc = column.findNextDoc(doc + 1)) {
      for (int offset = 0; offset < column.getValueCount(doc); offset++) {
        long value = column.getValue(column.findValueIndex(doc) + offset);
        int block = doc >> DocSet.BLOCK_SHIFT;
        assertThat(value).isBetween(column.getBlockMin(block), column.getBlockMax(block));
        lines.add(doc + "=" + value);
        if (column.getTerms() != null) {
          lines.add(column.getTerms().readTerm((int) value, new BytesRefBuilder()).utf8ToString());
        }
      }
    }
    assertThat(column.findNextDoc(maxDoc)).isEqualTo(PostingsEnum.NO_MORE_DOCS);
  }

  private static void checkView(CountedView counted) throws IOException {
    SegmentIndex view = counted.view();
    int docCount = counted.docCount();
    assertThat(view.getMaxDoc()).isEqualTo(docCount);
    assertThat(view.findTerms("title").size()).isEqualTo(docCount + 1);
    assertThat(view.findTerms("title").getSumTotalTermFreq()).isEqualTo(3L * docCount);
    assertThat(view.findPostings("title", new BytesRef("meja")).getDocFreq()).isEqualTo(docCount);
    assertThat(view.findPostings("title", new BytesRef("model" + docCount))).isNull();
    assertThat(view.findColumn("serial").getMaxValue()).isEqualTo(docCount - 1);
  }
}
