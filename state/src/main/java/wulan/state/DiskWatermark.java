package wulan.state;

import wulan.runtime.Disk;
import wulan.runtime.Units;

/** A disk usage limit: a used fraction such as {@code 85%}, or free space such as {@code 50gb}. */
public record DiskWatermark(double maxUsedFraction, long minFreeBytes) {
  static Setting<DiskWatermark> defineSetting(String key, String defaultText) {
    return Setting.ofScalar(key, defaultText, text -> parseWatermark(key, text));
  }

  public boolean isExceededBy(Disk.Usage usage) {
    return usage.freeBytes() < minFreeBytes
        || usage.totalBytes() - usage.freeBytes() > maxUsedFraction * usage.totalBytes();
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
