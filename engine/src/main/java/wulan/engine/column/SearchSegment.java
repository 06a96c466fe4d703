package wulan.engine.column;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;

/** One leaf of a snapshot: its index, and the documents that a search can return. Thread-safe. */
public final class SearchSegment {
  private final LeafReaderContext leaf;
  private final SegmentIndex index;
  private final long @Nullable [] liveDocs;
  private final long @Nullable [] rootDocs;

  SearchSegment(ShardSnapshot snapshot, LeafReaderContext leaf) throws IOException {
    this.leaf = leaf;
    index = SegmentReader.getIndex(leaf);
    FixedBitSet live = ((SegmentReader) leaf.reader()).getLiveDocs();
    liveDocs = live == null ? null : live.getBits();
    FixedBitSet roots = snapshot.getRootDocuments(leaf);
    rootDocs = roots == null ? null : roots.getBits();
  }

  public LeafReaderContext getLeaf() {
    return leaf;
  }

  public SegmentIndex getIndex() {
    return index;
  }

  /** Returns the sequence number of every document, which breaks ties. */
  public Column getSeqNos() throws IOException {
    return requireNonNull(index.findColumn(MetaFields.SEQ_NO));
  }

  /** Sets {@code docs} to the live top-level documents in its span, which is in the segment. */
  public void fillSearchableDocs(DocSet docs) {
    int start = docs.getStart();
    if (liveDocs == null) {
      Arrays.fill(docs.getWords(), start, docs.getEnd(), -1L);
    } else {
      System.arraycopy(liveDocs, start, docs.getWords(), start, docs.getEnd() - start);
    }
    if (rootDocs != null) {
      docs.intersectWords(rootDocs);
    }
    docs.retainRange(0, index.getMaxDoc() - 1);
  }
}
