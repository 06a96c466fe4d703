package wulan.state.node;

import wulan.runtime.Units;
import wulan.runtime.disk.Disk;
import wulan.state.settings.Setting;

/** A disk usage limit: a used fraction such as {@code 85%}, or free space such as {@code 50gb}. */
public record DiskWatermark(double maxUsedFraction, long minFreeBytes) {
  public static Setting<DiskWatermark> defineSetting(String key, String defaultText) {
    return Setting.ofScalar(key, defaultText, text -> parseWatermark(key, text));
  }

  /** Returns how many more bytes fit below the limit, which is negative above it. */
  public long computeHeadroomBytes(Disk.Usage usage) {
    long usedBytes = usage.totalBytes() - usage.freeBytes();
    return Math.min(
        usage.freeBytes() - minFreeBytes,
        (long) (maxUsedFraction * usage.totalBytes()) - usedBytes);
  }

  private static DiskWatermark parseWatermark(String key, String text) {
    if (!text.matches("\\d+(\\.\\d+)?%?")) {
      return new DiskWatermark(1, Units.parseBytes(key, text));
    }
    double fraction = Double.parseDouble(text.replace("%", "")) / (text.endsWith("%") ? 100 : 1);
    if (fraction > 1) {
      throw Setting.createParseFailure(key, text, "at most 100%");
    }
    return new DiskWatermark(fraction, 0);
  }
}
