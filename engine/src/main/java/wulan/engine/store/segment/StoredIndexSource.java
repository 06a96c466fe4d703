package wulan.engine.store.segment;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;

/**
 * The index of a file. It keeps what the fetch of each hit needs, because a lookup by field name
 * misses the processor's cache several times. Thread-safe: a lost race only repeats a lookup.
 */
final class StoredIndexSource implements SegmentView.IndexSource {
  private final SegmentIndex index;
  private volatile @Nullable Column seqNos;
  private volatile @Nullable Boolean hasIgnoredValues;

  StoredIndexSource(SegmentIndex index) {
    this.index = index;
  }

  @Override
  public SegmentIndex getIndex() {
    return index;
  }

  @Override
  public Column getSeqNos() throws IOException {
    Column result = seqNos;
    if (result == null) {
      result = SegmentView.IndexSource.super.getSeqNos();
      seqNos = result;
    }
    return result;
  }

  @Override
  public boolean mayHaveIgnoredValues() throws IOException {
    Boolean result = hasIgnoredValues;
    if (result == null) {
      result = SegmentView.IndexSource.super.mayHaveIgnoredValues();
      hasIgnoredValues = result;
    }
    return result;
  }
}
