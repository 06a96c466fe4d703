package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.engine.index.format.IndexLayout.VectorParts;
import wulan.engine.store.file.Section;
import wulan.engine.vector.ClusterPostings;
import wulan.engine.vector.CodeEncoder;
import wulan.engine.vector.DistanceKernels;
import wulan.engine.vector.VectorColumn;
import wulan.engine.vector.VectorRows;
import wulan.state.mapping.VectorFormat;

/** The vectors of one field, which are read in place from an index section. */
final class StoredVectors implements VectorColumn {
  private final Section section;
  private final VectorParts parts;
  private final DocIds docs;
  private final int rowBytes;
  private final int codeWords;
  private volatile @Nullable ClusterPostings postings;

  StoredVectors(Section section, VectorParts parts) {
    this.section = section;
    this.parts = parts;
    docs = parts.docs();
    rowBytes = VectorRows.getRowBytes(parts.format());
    codeWords = CodeEncoder.getCodeWords(parts.format());
  }

  @Override
  public VectorFormat getFormat() {
    return parts.format();
  }

  @Override
  public int getRowCount() {
    return docs.count();
  }

  @Override
  public void retainPresent(DocSet set) {
    docs.retainIn(section, set);
  }

  @Override
  public int findRow(int doc) {
    return docs.findRank(docs.loadDocs(section), doc);
  }

  @Override
  public void findRows(int[] selectedDocs, int count, int[] rows) {
    docs.findRanks(docs.loadDocs(section), selectedDocs, count, rows);
  }

  @Override
  public MemorySegment loadRow(int row) {
    long offset = parts.rowsOffset() + (long) row * rowBytes;
    return section.readSlice(offset, rowBytes);
  }

  @Override
  public float @Nullable [] findCenter() {
    return parts.center();
  }

  @Override
  public void gatherCodes(int[] rows, int count, long[] target) {
    MemorySegment memory = section.findMemory();
    if (memory != null) {
      DistanceKernels.INSTANCE.gatherCodes(
          memory, parts.codesOffset(), codeWords, rows, count, target);
      return;
    }
    // The codes of all rows can exceed the block cache.
    long codeBytes = (long) Long.BYTES * codeWords;
    for (int i = 0; i < count; i++) {
      long offset = parts.codesOffset() + codeBytes * rows[i];
      MemorySegment.copy(
          section.loadRange(offset, codeBytes),
          PackedArray.WORD,
          offset,
          target,
          i * codeWords,
          codeWords);
    }
  }

  @Override
  public boolean isInMemory() {
    return section.findMemory() != null;
  }

  @Override
  public boolean canKeepPostings() {
    return true;
  }

  @Override
  public @Nullable ClusterPostings findPostings() {
    return postings;
  }

  @Override
  public void setPostings(ClusterPostings newPostings) {
    postings = newPostings;
  }
}
