package wulan.engine.store.tail;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import wulan.engine.index.SegmentIndex;

class DeferredIndexTest {
  private record CountedView(DeferredIndex.View view, int docCount) {}

  private final Analyzer analyzer = new WhitespaceAnalyzer();
  private final DeferredIndex index = new DeferredIndex();

  @Test
  void invertsInBatchesUntilViewsAreReadOftenAndThenAtOnce() throws IOException {
    addDocuments(300);
    assertThat(index.getPendingDocCount()).isEqualTo(300 - 256);

    checkView(new CountedView(index.createView(), 300));
    addDocuments(2);
    assertThat(index.getPendingDocCount()).isEqualTo(2);

    checkView(new CountedView(index.createView(), 302));
    addDocuments(256);
    assertThat(index.getPendingDocCount()).isZero();

    addDocuments(10);
    assertThat(index.getPendingDocCount()).isEqualTo(10);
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
    assertThat(index.getPendingDocCount()).isEqualTo(6);
    long pendingBytes = index.getMemoryBytes();
    AtomicLong growthBytes = new AtomicLong();
    index.setGrowthListener(growthBytes::addAndGet);

    index.createView().getIndex();

    assertThat(index.getMemoryBytes())
        .isLessThan(pendingBytes * 3 / 2)
        .isEqualTo(pendingBytes + growthBytes.get());
  }

  @Test
  void invertsALargeDocumentAtOnce() throws IOException {
    addDocuments(3);
    index.addDocument(
        AnalyzedDocument.analyzeDocument(
            List.of(new TextField("title", "meja ".repeat(100_000), Field.Store.NO)), analyzer));
    assertThat(index.getPendingDocCount()).isZero();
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

  private static void checkView(CountedView counted) throws IOException {
    SegmentIndex view = counted.view().getIndex();
    int docCount = counted.docCount();
    assertThat(view.getMaxDoc()).isEqualTo(docCount);
    assertThat(view.findTerms("title").size()).isEqualTo(docCount + 1);
    assertThat(view.findTerms("title").getSumTotalTermFreq()).isEqualTo(3L * docCount);
    assertThat(view.findPostings("title", new BytesRef("meja")).getDocFreq()).isEqualTo(docCount);
    assertThat(view.findPostings("title", new BytesRef("model" + docCount))).isNull();
    assertThat(view.findColumn("serial").getMaxValue()).isEqualTo(docCount - 1);
  }
}
