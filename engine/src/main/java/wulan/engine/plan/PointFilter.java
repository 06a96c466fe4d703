package wulan.engine.plan;

import org.apache.lucene.index.PointValues.Relation;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.EncodedBox;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/** Matches the points in an area. Only the blocks whose box crosses its edge are read. */
abstract class PointFilter extends ColumnFilter {
  PointFilter(String field) {
    super(field);
  }

  /** Returns how the box with the encoded corners {@code min} and {@code max} lies to the area. */
  abstract Relation relateBox(long min, long max);

  abstract boolean containsPoint(long point);

  /** Returns a box around the area, or null. */
  @Nullable EncodedBox findEnclosingBox() {
    return null;
  }

  /** Keeps in {@code docs}, which all have points, those with one in the area. */
  void retainContained(Column column, DocSet docs) {
    column.retainMatching(docs, this::containsPoint);
  }

  @Override
  final Cost getCost() {
    return Cost.POINTS;
  }

  @Override
  final void retainMatchingValues(Column column, DocSet docs) {
    column.retainPresent(docs);
    if (column.getBounds() != Column.Bounds.BOX) {
      retainContained(column, docs);
      return;
    }
    Workspace workspace = Workspace.getCurrent();
    DocSet inside = workspace.acquireEmptySet(docs);
    Workspace.Batch batch = workspace.acquireBatch();
    long[] words = docs.getShrinkableWords();
    long[] insideWords = inside.getWords();
    for (int start = 0, end = docs.listBlocks(); start < end; start += DocCursor.BATCH_SIZE) {
      int count = batch.readBounds(column, docs, start, end);
      for (int i = 0; i < count; i++) {
        int block = batch.indexes[i];
        Relation relation = relateBox(batch.minimums[i], batch.maximums[i]);
        insideWords[block] = relation == Relation.CELL_INSIDE_QUERY ? words[block] : 0;
        words[block] = relation == Relation.CELL_CROSSES_QUERY ? words[block] : 0;
      }
    }
    workspace.returnBatch(batch);
    retainContained(column, docs);
    inside.unionSet(docs);
    docs.copyFrom(inside);
    workspace.returnSet(inside);
  }
}
