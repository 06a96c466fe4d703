package wulan.engine.plan;

import org.apache.lucene.index.PointValues.Relation;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedBox;

/** Matches the points in a bounding box. */
final class BoxFilter extends PointFilter {
  private final EncodedBox encodedBox;

  BoxFilter(String field, ColumnQuery.Box box) {
    super(field);
    encodedBox = box.bounds();
  }

  @Override
  EncodedBox findEnclosingBox() {
    return encodedBox;
  }

  @Override
  Relation relateBox(long min, long max) {
    if (!encodedBox.overlapsBox(min, max)) {
      return Relation.CELL_OUTSIDE_QUERY;
    }
    return containsPoint(min) && containsPoint(max)
        ? Relation.CELL_INSIDE_QUERY
        : Relation.CELL_CROSSES_QUERY;
  }

  @Override
  boolean containsPoint(long point) {
    return encodedBox.overlapsBox(point, point);
  }
}
