package wulan.engine.plan;

import java.util.function.LongPredicate;
import org.apache.lucene.index.PointValues.Relation;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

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
    boolean hasBoxes = column.getBounds() == Column.Bounds.BOX;
    LongPredicate predicate = this::containsPoint;
    long[] words = docs.getWords();
    for (int block = docs.getStart(); block < docs.getEnd(); block++) {
      if (words[block] != 0) {
        Relation relation =
            hasBoxes
                ? relateBox(column.getBlockMin(block), column.getBlockMax(block))
                : Relation.CELL_CROSSES_QUERY;
        if (relation == Relation.CELL_OUTSIDE_QUERY) {
          words[block] = 0;
        } else if (relation == Relation.CELL_CROSSES_QUERY) {
          words[block] = column.matchValues(block, words[block], predicate);
        }
      }
    }
  }
}
