package wulan.engine.store.segment;

import java.io.IOException;
import java.util.*;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.*;
import org.apache.lucene.store.*;
import org.apache.lucene.util.*;
import wulan.engine.index.*;
import wulan.engine.index.format.*;
import wulan.engine.store.file.Section;
import wulan.engine.store.tail.TailIndex;

/**
 * Experiment: the updated fields of a segment's documents, which keep their doc IDs. Recent updates
 * are a second leaf over the segment's postings; older ones are folded into columns of the segment
 * format. It is neither durable nor isolated from running searches, both of which would cost more.
 */
public final class ColumnOverlay {
  public static final int FOLD_COUNT = Integer.getInteger("overlay.fold", 0);
  public static final Set<String> FIELDS =
      Set.of("revision", "price", "status", "bumped_at", "_seq_no", "_version", "_primary_term");

  private SegmentIndex folded;
  private TailIndex delta = new TailIndex();
  private int[] deltaDocs = new int[0];
  private int[] baseDocs = new int[16];
  private FixedBitSet updatedDocs = new FixedBitSet(0);
  private Map<BytesRef, FixedBitSet> docsByStatus = new HashMap<>();
  private SegmentView cachedSource;
  private List<SegmentView> cachedLeaves;

  void addUpdate(int doc, int maxDoc, Document fields, Analyzer analyzer) throws IOException {
    if (deltaDocs.length < maxDoc) {
      deltaDocs = ArrayUtil.grow(deltaDocs, maxDoc + 64);
      updatedDocs = FixedBitSet.ensureCapacity(updatedDocs, deltaDocs.length);
      docsByStatus.replaceAll((_, bits) -> FixedBitSet.ensureCapacity(bits, deltaDocs.length));
    }
    baseDocs = ArrayUtil.grow(baseDocs, delta.getDocCount() + 1);
    baseDocs[delta.getDocCount()] = doc;
    deltaDocs[doc] = delta.getDocCount();
    delta.addDocument(fields, analyzer);
    updatedDocs.set(doc);
    docsByStatus.values().forEach(bits -> bits.clear(doc));
    docsByStatus
        .computeIfAbsent(fields.getBinaryValue("status"), _ -> new FixedBitSet(updatedDocs.length()))
        .set(doc);
    cachedSource = null;
  }

  int getDeltaCount() {
    return delta.getDocCount();
  }

  SegmentIndex getIndex(SegmentIndex base) {
    return folded == null ? base : new Combined(base, folded, base.getFieldInfos());
  }

  void foldDelta(SegmentIndex base) throws IOException {
    if (delta.getDocCount() == 0) {
      return;
    }
    int maxDoc = base.getMaxDoc();
    FixedBitSet kept = new FixedBitSet(maxDoc);
    int[] keptMap = new int[maxDoc];
    for (int doc = 0; doc < maxDoc; doc++) {
      keptMap[doc] = doc < updatedDocs.length() && updatedDocs.get(doc) ? -1 : doc;
      if (keptMap[doc] >= 0) {
        kept.set(doc);
      }
    }
    FixedBitSet latest = new FixedBitSet(delta.getDocCount());
    int[] deltaMap = new int[delta.getDocCount()];
    for (int i = 0; i < deltaMap.length; i++) {
      deltaMap[i] = deltaDocs[baseDocs[i]] == i ? baseDocs[i] : -1;
      if (deltaMap[i] >= 0) {
        latest.set(i);
      }
    }
    SegmentIndex deltaView = delta.createView();
    ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
    try (IndexOutput output = new ByteBuffersIndexOutput(bytes, "fold", "fold")) {
      IndexMerger.writeInOrder(
          List.of(
              new IndexMerger.Input(
                  folded != null ? folded : new Combined(base, base, deltaView.getFieldInfos()),
                  kept,
                  null),
              new IndexMerger.Input(deltaView, latest, null)),
          new int[][] {keptMap, deltaMap},
          maxDoc,
          output);
    }
    Section section = Section.wrapBytes(bytes.toArrayCopy());
    section.preloadBlocks();
    folded = new StoredIndex(section);
    delta = new TailIndex();
    updatedDocs = new FixedBitSet(updatedDocs.length());
    docsByStatus = new HashMap<>();
    cachedSource = null;
  }

  /** Returns the leaf of the documents without a recent update, and that of the others. */
  List<SegmentView> splitView(SegmentView view) {
    if (view == cachedSource) {
      return cachedLeaves;
    }
    int maxDoc = view.content().docCount();
    SegmentIndex index = getIndex(view.getIndex());
    List<SegmentView> leaves = new ArrayList<>();
    if (delta.getDocCount() == 0) {
      leaves.add(createLeaf(view, index, view.liveDocs()));
    } else {
      FixedBitSet old = view.liveDocs() == null ? new FixedBitSet(maxDoc) : view.liveDocs().clone();
      if (view.liveDocs() == null) {
        old.set(0, maxDoc);
      }
      FixedBitSet recent =
          new FixedBitSet(Arrays.copyOf(updatedDocs.getBits(), old.getBits().length), maxDoc);
      recent.and(old);
      old.andNot(recent);
      leaves.add(createLeaf(view, index, old));
      leaves.add(
          createLeaf(
              view,
              new Combined(index, new Delta(delta.createView(), recent), index.getFieldInfos()),
              recent));
    }
    cachedSource = view;
    cachedLeaves = leaves;
    return leaves;
  }

  private static SegmentView createLeaf(SegmentView view, SegmentIndex index, FixedBitSet live) {
    SegmentView.Content content = view.content();
    return new SegmentView(
        view.segment(),
        new SegmentView.Content(
            content.recordCount(), content.tombstoneCount(), content.docCount(), null, 0, 0, index),
        live,
        live == null ? 0 : content.docCount() - live.cardinality(),
        0);
  }

  private record Combined(SegmentIndex base, SegmentIndex updated, FieldInfos infos)
      implements SegmentIndex {
    private SegmentIndex select(String field) {
      return FIELDS.contains(field) ? updated : base;
    }

    public int getMaxDoc() {
      return base.getMaxDoc();
    }

    public FieldInfos getFieldInfos() {
      return infos;
    }

    public Column findColumn(String field) throws IOException {
      return select(field).findColumn(field);
    }

    public Column findNorms(String field) throws IOException {
      return base.findNorms(field);
    }

    public TermLookup startLookup(String field, BytesRef term) {
      return select(field).startLookup(field, term);
    }

    public Terms findTerms(String field) throws IOException {
      return select(field).findTerms(field);
    }
  }

  private final class Delta implements SegmentIndex {
    final SegmentIndex view;
    final FixedBitSet docs;
    final Map<BytesRef, FixedBitSet> statusDocs = docsByStatus;

    Delta(SegmentIndex view, FixedBitSet docs) {
      this.view = view;
      this.docs = docs;
    }

    public int getMaxDoc() {
      return docs.length();
    }

    public FieldInfos getFieldInfos() {
      return view.getFieldInfos();
    }

    public Column findNorms(String field) {
      return null;
    }

    public Terms findTerms(String field) throws IOException {
      return view.findTerms(field);
    }

    public TermLookup startLookup(String field, BytesRef term) {
      FixedBitSet bits = statusDocs.get(term);
      return () -> bits == null ? null : new BitPostings(bits, docs.length());
    }

    public Column findColumn(String field) throws IOException {
      Column column = view.findColumn(field);
      int[] map = deltaDocs;
      return new Column() {
        public int getDocCount() {
          return docs.length();
        }

        public boolean isSingleValued() {
          return true;
        }

        public int findValueIndex(int doc) {
          return docs.get(doc) ? map[doc] : 0;
        }

        public int getValueCount(int doc) {
          return 1;
        }

        public long getValue(int valueIndex) {
          return column.getValue(valueIndex);
        }

        public long getMinValue() {
          return column.getMinValue();
        }

        public long getMaxValue() {
          return column.getMaxValue();
        }

        public int findNextDoc(int doc) {
          return doc >= docs.length() ? Integer.MAX_VALUE : doc;
        }

        public void retainPresent(DocSet candidates) {}

        public TermTable getTerms() {
          return column.getTerms();
        }
      };
    }
  }

  private record BitPostings(FixedBitSet bits, int maxDoc) implements Postings {
    public int getDocFreq() {
      return maxDoc;
    }

    public int getFirstDoc() {
      return 0;
    }

    public int getLastDoc() {
      return maxDoc - 1;
    }

    public void retainIn(DocSet docs) {
      docs.intersectWords(bits.getBits());
    }

    public void addTo(DocSet docs) {
      docs.unionWords(bits.getBits(), 0, bits.getBits().length);
    }

    public void readFrequencies(int[] docs, int count, int[] frequencies) {
      for (int i = 0; i < count; i++) {
        frequencies[i] = bits.get(docs[i]) ? 1 : 0;
      }
    }

    public int[] getBestImpacts() {
      return new int[] {wulan.engine.index.Impacts.toImpact(1, 0)};
    }
  }
}
