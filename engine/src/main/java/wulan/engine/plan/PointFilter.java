package wulan.engine.plan;

import org.apache.lucene.index.PointValues.Relation;
import wulan.engine.index.Column;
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

  @Override
  final Cost getCost() {
    return Cost.POINTS;
  }

  @Override
  final void retainMatchingValues(Column column, DocSet docs) {
    column.retainPresent(docs);
    DocSet inside = Workspace.getCurrent().acquireEmptySet(docs);
    long[] words = docs.getWords();
    boolean hasBoxes = column.getBounds() == Column.Bounds.BOX;
    for (int block = docs.getStart(); hasBoxes && block < docs.getEnd(); block++) {
      if (words[block] != 0) {
        Relation relation = relateBox(column.getBlockMin(block), column.getBlockMax(block));
        inside.getWords()[block] = relation == Relation.CELL_INSIDE_QUERY ? words[block] : 0;
        words[block] = relation == Relation.CELL_CROSSES_QUERY ? words[block] : 0;
      }
    }
    column.retainMatching(docs, this::containsPoint);
    docs.unionSet(inside);
    Workspace.getCurrent().returnSet(inside);
  }
}
