package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.junit.jupiter.api.Test;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.tail.TailIndex;
import wulan.engineapi.store.StoreRefusedException;

class MergePlannerTest {
  @Test
  void refusesAMergeWhoseTermsCouldExhaustTheHeap() throws IOException {
    Document document = new Document();
    for (int i = 0; i < 10_000; i++) {
      document.add(new StringField("token", "t" + i, Field.Store.NO));
    }
    TailIndex index = new TailIndex();
    index.addDocument(document, new KeywordAnalyzer());
    SegmentView view =
        new SegmentView(
            null, new SegmentView.Content(1, 0, 1, null, 0, 0, index::createView), null, 0, 0);

    new MergePlanner(1_000_000).checkHeap(List.of(view, view));
    new MergePlanner(1_000).checkHeap(List.of(view));
    assertThatThrownBy(() -> new MergePlanner(500_000).checkHeap(List.of(view, view)))
        .isInstanceOf(StoreRefusedException.class)
        .hasMessageContaining("max_num_segments");
  }
}
