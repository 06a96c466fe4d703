package wulan.engine.store.shared;

import java.io.IOException;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.index.TermLookup;
import wulan.engine.vector.VectorColumn;

/**
 * A shared segment as searches read it. A request for an {@linkplain SharedFields#isOmitted omitted
 * field} throws a {@link ShardRequiredException}, instead of reporting that no document has it.
 */
final class OmissionGuard implements SegmentIndex {
  private final SegmentIndex index;

  /** Created on first use, because most searches need none. */
  private volatile @Nullable FieldInfos fieldInfos;

  OmissionGuard(SegmentIndex index) {
    this.index = index;
  }

  @Override
  public int getMaxDoc() {
    return index.getMaxDoc();
  }

  @Override
  public FieldInfos getFieldInfos() {
    FieldInfos infos = fieldInfos;
    if (infos == null) {
      infos = FieldInfoFactory.observeLookups(index.getFieldInfos(), OmissionGuard::checkField);
      fieldInfos = infos;
    }
    return infos;
  }

  @Override
  public @Nullable Column findColumn(String field) throws IOException {
    Column column = index.findColumn(field);
    if (column == null) {
      checkField(field);
    }
    return column;
  }

  @Override
  public @Nullable Column findNorms(String field) throws IOException {
    return index.findNorms(field);
  }

  /** A shared index has no vectors. */
  @Override
  public VectorColumn findVectors(String field) {
    throw new ShardRequiredException(field);
  }

  @Override
  public void prefetchObjects(Prefetcher prefetcher) {
    index.prefetchObjects(prefetcher);
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    TermLookup lookup = index.startLookup(field, term);
    if (lookup == TermLookup.EMPTY) {
      checkField(field);
    }
    return lookup;
  }

  @Override
  public @Nullable Terms findTerms(String field) throws IOException {
    checkField(field);
    return index.findTerms(field);
  }

  private static void checkField(String field) {
    if (SharedFields.isOmitted(field)) {
      throw new ShardRequiredException(field);
    }
  }
}
