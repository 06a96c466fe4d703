package wulan.api.aggregation;

import wulan.api.search.SortKey;
import wulan.runtime.codec.TypeId;

/** Turns each geo point of a field into the value that an aggregation uses. */
public sealed interface GeoFunction {
  /** The distance from {@code origin}. */
  @TypeId(1)
  record Distance(SortKey.Point origin, double metersPerUnit) implements GeoFunction {}

  /** The number of the grid cell that contains the point. */
  sealed interface Grid extends GeoFunction {
    String formatCell(long cell);
  }

  /** Cells of geohashes with {@code length} characters. */
  @TypeId(2)
  record GeohashGrid(int length) implements Grid {
    private static final String ALPHABET = "0123456789bcdefghjkmnpqrstuvwxyz";
    private static final int BITS_PER_CHARACTER = 5;

    /** The bits of a geohash alternate between the axes, and start with the longitude. */
    public long computeCell(double latitude, double longitude) {
      long bits =
          Long.expand(computeIndex((longitude + 180) / 360, 32), 0xAAAA_AAAA_AAAA_AAAAL)
              | Long.expand(computeIndex((latitude + 90) / 180, 32), 0x5555_5555_5555_5555L);
      return bits >>> (Long.SIZE - length * BITS_PER_CHARACTER);
    }

    @Override
    public String formatCell(long cell) {
      StringBuilder text = new StringBuilder();
      for (int i = length - 1; i >= 0; i--) {
        text.append(ALPHABET.charAt((int) (cell >> (i * BITS_PER_CHARACTER)) & 31));
      }
      return text.toString();
    }
  }

  /** The tiles of a Web Mercator map. */
  @TypeId(3)
  record TileGrid(int zoom) implements Grid {
    public long computeRow(double latitude) {
      double sine = Math.sin(Math.toRadians(latitude));
      return computeIndex(0.5 - Math.log((1 + sine) / (1 - sine)) / (4 * Math.PI), zoom);
    }

    public long computeCellInRow(long row, double longitude) {
      return (computeIndex((longitude + 180) / 360, zoom) << Integer.SIZE) | row;
    }

    @Override
    public String formatCell(long cell) {
      return zoom + "/" + (cell >> Integer.SIZE) + "/" + (int) cell;
    }
  }

  /** Returns which of 2^{@code bitCount} equal parts contains {@code fraction}. */
  private static long computeIndex(double fraction, int bitCount) {
    return Math.clamp((long) (fraction * (double) (1L << bitCount)), 0, (1L << bitCount) - 1);
  }
}
