package wulan.engine.aggregation.source;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;
import wulan.api.aggregation.GeoFunction;
import wulan.api.search.SortKey;
import wulan.engine.column.EncodedPoints;

/** Converts the doc values of a geo point field. */
final class GeoValues {
  private GeoValues() {}

  /** Returns the conversion of a point to a cell number, or to a distance as a sortable long. */
  static LongUnaryOperator createConverter(GeoFunction function) {
    return switch (function) {
      case GeoFunction.TileGrid grid -> new TileConverter(grid);
      case GeoFunction.GeohashGrid grid ->
          point ->
              grid.computeCell(
                  EncodedPoints.decodeLatitude(point), EncodedPoints.decodeLongitude(point));
      case GeoFunction.Distance(SortKey.Point origin, double metersPerUnit) ->
          point ->
              NumericUtils.doubleToSortableLong(
                  SloppyMath.haversinMeters(
                          origin.latitude(),
                          origin.longitude(),
                          EncodedPoints.decodeLatitude(point),
                          EncodedPoints.decodeLongitude(point))
                      / metersPerUnit);
    };
  }

  /**
   * A tile's row takes a sine and a logarithm, so it is cached for bands of latitude that are much
   * lower than a tile, and that lie within one row.
   */
  private static final class TileConverter implements LongUnaryOperator {
    private static final int BANDS_PER_ROW_BITS = 4;
    private static final int CACHE_SIZE = 2048;
    private static final int SEVERAL_ROWS = -1;

    private final GeoFunction.TileGrid grid;
    private final int bandShift;
    private final long[] bands = new long[CACHE_SIZE];
    private final long[] rows = new long[CACHE_SIZE];

    TileConverter(GeoFunction.TileGrid grid) {
      this.grid = grid;
      bandShift = 2 * Integer.SIZE - Math.min(Integer.SIZE, grid.zoom() + BANDS_PER_ROW_BITS);
      Arrays.fill(bands, Long.MIN_VALUE);
    }

    @Override
    public long applyAsLong(long point) {
      long band = point >> bandShift;
      int slot = (int) band & (CACHE_SIZE - 1);
      if (bands[slot] != band) {
        bands[slot] = band;
        long row = computeRow(band << bandShift);
        rows[slot] = row == computeRow(((band + 1) << bandShift) - 1) ? row : SEVERAL_ROWS;
      }
      return grid.computeCellInRow(
          rows[slot] == SEVERAL_ROWS ? computeRow(point) : rows[slot],
          EncodedPoints.decodeLongitude(point));
    }

    private long computeRow(long point) {
      return grid.computeRow(EncodedPoints.decodeLatitude(point));
    }
  }
}
