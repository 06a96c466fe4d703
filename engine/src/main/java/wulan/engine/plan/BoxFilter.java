package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.geo.GeoEncodingUtils;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DocBits;
import wulan.engine.column.DocCursor;
import wulan.engine.column.SortedColumn;

/** Matches the points in a bounding box. */
final class BoxFilter extends ColumnFilter {
  private final int minLatitude;
  private final int maxLatitude;
  private final int minLongitude;
  private final int maxLongitude;

  /** The box is rounded inwards to encoded coordinates, as {@code LatLonPoint} does. */
  BoxFilter(ColumnQuery query, ColumnQuery.Box box) {
    super(query);
    minLatitude = GeoEncodingUtils.encodeLatitudeCeil(box.bottom());
    maxLatitude = GeoEncodingUtils.encodeLatitude(box.top());
    minLongitude = GeoEncodingUtils.encodeLongitudeCeil(box.left());
    maxLongitude = GeoEncodingUtils.encodeLongitude(box.right());
  }

  @Override
  Cost getCost() {
    return Cost.RANGE;
  }

  @Override
  void retainMatchingValues(PlanContext context, long[] values, long[] docs) throws IOException {
    SortedColumn sorted = findSortedColumn(context, docs);
    if (sorted != null) {
      sorted.retainBuckets(
          docs,
          context.wordCount,
          (long) minLatitude << 32,
          (long) maxLatitude << 32 | 0xFFFFFFFFL);
    }
    DocCursor cursor = context.workspace.openCursor(docs, context.wordCount, false);
    for (int count = cursor.gatherValues(values); count > 0; count = cursor.gatherValues(values)) {
      for (int i = 0; i < count; i++) {
        int latitude = (int) (cursor.values[i] >> 32);
        int longitude = (int) cursor.values[i];
        if (latitude < minLatitude
            || latitude > maxLatitude
            || longitude < minLongitude
            || longitude > maxLongitude) {
          DocBits.removeDoc(docs, cursor.docs[i]);
        }
      }
    }
  }
}
